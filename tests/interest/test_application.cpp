#include "interest/test_application.hpp"

#include <fmt/format.h>

#include "interest/rib_manager.hpp"

namespace ridgecast::interest {
namespace {

namespace tlv = ndn::tlv;

void sign_interest(ndn::Interest& interest, const Identity& signer) {
  ndn::Encoder info;
  info.add_number(tlv::kSignatureType, ndn::signature_type::kEcdsaSha256)
      .add_nested(tlv::kKeyLocator,
                  ndn::Encoder().add_bytes(tlv::kName, signer.certificate->name.get_value()));
  ndn::Encoder parameters;
  parameters.add_bytes(tlv::kApplicationParameters, {})
      .add_nested(tlv::kInterestSignatureInfo, info);
  const Bytes signature = signer.key.sign_message(ndn::Encoder()
                                                      .add_encoded(interest.name.get_value())
                                                      .add_encoded(parameters.get_bytes())
                                                      .get_bytes());
  ByteWriter(interest.parameters)
      .write_bytes(parameters.add_bytes(tlv::kInterestSignatureValue, signature).get_bytes());
  interest.name.append_component(
      {ndn::component_type::kParametersDigest, compute_sha256(interest.parameters)});
}

}  // namespace

TestApplication::TestApplication(Node& node, FaceScope scope, std::optional<std::size_t> client)
    : face_(node.get_interest_plane().open_face(
          scope, [this](ByteSpan wire) { record_packet(wire); }, client)) {}

void TestApplication::send_frame(const Frame& frame) {
  Bytes wire;
  encode_frame(frame, wire);
  send_bytes(wire);
}

void TestApplication::send_interest(const ndn::Interest& interest, const LinkHeader& header) {
  send_frame(build_plain_frame(header, ndn::encode_interest(interest)));
}

std::string TestApplication::send_command(std::string_view verb, std::string_view prefix,
                                          const Identity* signer, ByteSpan extra_parameters) {
  const Buffer parameters = ndn::Encoder()
                                .add_bytes(tlv::kName, parse_name(prefix).get_value())
                                .add_encoded(extra_parameters)
                                .to_packet(management_tlv::kControlParameters);
  ndn::Interest command{
      parse_name("/localhop/nfd/rib").append_text(verb).append_component({.value = parameters})};
  if (signer) sign_interest(command, *signer);
  send_interest(command);

  const ndn::Data reply = data.at(data.size() - 1);
  data.pop_back();
  ByteReader response(ndn::decode_element(reply.content, management_tlv::kControlResponse).value());
  const std::uint64_t code = ndn::decode_number(response.read_element().value).value();
  return fmt::format("{} {}", code, to_string_view(response.read_element().value));
}

void TestApplication::record_packet(ByteSpan wire) {
  const Frame frame = decode_frame(wire).value();
  const LinkHeader header = decode_link_header(frame).value();
  last_pit_token.assign(header.pit_token.begin(), header.pit_token.end());
  if (header.nack) {
    nacks.push_back(*header.nack);
  } else if (const auto interest = ndn::decode_interest(frame.fragment)) {
    interests.push_back(*interest);
  } else {
    data.push_back(ndn::decode_data(frame.fragment).value());
  }
}

}  // namespace ridgecast::interest
