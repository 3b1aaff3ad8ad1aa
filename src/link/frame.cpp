#include "link/frame.hpp"

#include "ndn/lp.hpp"
#include "ndn/tlv.hpp"

namespace ridgecast {
namespace {

std::size_t get_value_size(const Frame& frame) {
  return frame.fields.size() +
         (frame.fragment.empty() ? 0 : get_element_size(ndn::lp::kFragment, frame.fragment.size()));
}

}  // namespace

std::size_t Frame::get_wire_size() const {
  return get_element_size(ndn::lp::kLpPacket, get_value_size(*this));
}

void Frame::add_message(MessageType type, ByteSpan body) {
  ByteWriter writer(fields);
  writer.write_var_number(static_cast<std::uint64_t>(type));
  writer.write_var_number(body.size() + 1);
  writer.write_integer(kProtocolVersion);
  writer.write_bytes(body);
}

bool is_plain_frame(const Frame& frame) {
  ByteReader reader(frame.get_fields());
  while (reader.has_more()) {
    if (is_message_field(reader.read_element().type)) return false;
  }
  return true;
}

void encode_frame(const Frame& frame, Bytes& output) {
  ByteWriter writer(output);
  writer.write_var_number(ndn::lp::kLpPacket);
  writer.write_var_number(get_value_size(frame));
  writer.write_bytes(frame.get_fields());
  if (!frame.fragment.empty()) writer.write_element(ndn::lp::kFragment, frame.fragment);
}

std::optional<Frame> decode_frame(ByteSpan wire) {
  ByteReader outer(wire);
  const auto [type, value] = outer.read_element();
  if (!outer.is_complete()) return std::nullopt;
  if (type == ndn::tlv::kInterest || type == ndn::tlv::kData) return Frame{{}, Buffer(wire)};
  if (type != ndn::lp::kLpPacket) return std::nullopt;

  Frame frame;
  ByteReader reader(value);
  std::size_t fields_size = 0;
  while (reader.has_more()) {
    const auto field = reader.read_element();
    if (field.type == ndn::lp::kFragment) {
      frame.fragment = Buffer(field.value);
      break;
    }
    fields_size = value.size() - reader.get_remaining().size();
  }
  if (!reader.is_complete()) return std::nullopt;
  frame.fields.assign(value.begin(), value.begin() + fields_size);
  return frame;
}

std::optional<MessageType> find_first_message_type(const Frame& frame) {
  std::optional<MessageType> first_type;
  visit_messages(frame, [&](MessageType type, ByteSpan) {
    if (!first_type && type != MessageType::addressee && type != MessageType::credential)
      first_type = type;
  });
  return first_type;
}

TrafficClass classify_frame(const Frame& frame) {
  if (const auto first_type = find_first_message_type(frame)) {
    if (*first_type < MessageType::block_request || *first_type == MessageType::copy_chunk)
      return TrafficClass::data;
    return *first_type < MessageType::name_reply ? TrafficClass::request : TrafficClass::control;
  }
  if (frame.fragment.empty()) return TrafficClass::control;
  return frame.fragment.data()[0] == ndn::tlv::kInterest ? TrafficClass::request
                                                         : TrafficClass::data;
}

}  // namespace ridgecast
