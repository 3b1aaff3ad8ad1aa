#include "content/stream.hpp"

#include <fmt/format.h>

#include "base/utf8.hpp"
#include "content/naming.hpp"
#include "content/stream_record.hpp"
#include "security/signed_data.hpp"

namespace ridgecast {
namespace {

/// How long an NDN cache may answer version discovery with a record.
constexpr std::chrono::milliseconds kRecordFreshness = 1s;

template <typename... Arguments>
auto reject_input(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::invalid_input,
                    fmt::format(format, std::forward<Arguments>(arguments)...));
}

Result<> validate_name(const ndn::Name& name) {
  if (name.empty()) return reject_input("a content name needs at least one component");
  if (name.get_value().size() > kMaxStreamNameSize) {
    return reject_input("the name takes {} bytes when encoded; the limit is {}",
                        name.get_value().size(), kMaxStreamNameSize);
  }
  if (get_content_name(name) != name) {
    return reject_input("name {} has a typed component; write '=' as %3D", name.to_uri());
  }
  if (name.is_scoped()) {
    return reject_input("name {} has a prefix that NDN reserves", name.to_uri());
  }
  return {};
}

/// Returns the stream, without its packet, if `publisher` may publish `description`.
Result<std::shared_ptr<Stream>> create_stream(const StreamDescription& description,
                                              const CertificatePtr& publisher) {
  if (const auto result = validate_description(description); !result) {
    return tl::unexpected(result.error());
  }
  if (!publisher->can_publish(description.name)) {
    return make_error(ErrorCode::unauthorized,
                      fmt::format("the {} key '{}' is certified for {} and cannot publish {}",
                                  to_string(publisher->role), publisher->label,
                                  publisher->prefix.to_uri(), description.name.to_uri()));
  }
  auto stream = std::make_shared<Stream>(Stream{description});
  stream->id = compute_stream_id(description.name, description.version);
  stream->versioned_name = make_versioned_name(description.name, description.version);
  stream->publisher = publisher;
  return stream;
}

/// `verify_signature` returns the certificate of the signer of a packet.
Result<StreamPtr> verify_record(
    const Buffer& packet,
    const std::function<Result<CertificatePtr>(const ndn::Data&)>& verify_signature) {
  const auto data = ndn::decode_data(packet);
  const auto description = data ? decode_stream_record(*data) : std::nullopt;
  if (!description) return reject_input("malformed stream record");
  return verify_signature(*data)
      .and_then([&](const CertificatePtr& signer) { return create_stream(*description, signer); })
      .map([&](const auto& stream) {
        stream->packet = packet;
        return StreamPtr(stream);
      });
}

}  // namespace

Result<> validate_description(const StreamDescription& description) {
  if (description.title.size() > kMaxTitleSize) {
    return reject_input("the title has {} bytes; the limit is {}", description.title.size(),
                        kMaxTitleSize);
  }
  if (!is_valid_utf8(description.title)) return reject_input("the title is not valid UTF-8");
  if (description.media_parameters.size() > kMaxMediaParametersSize) {
    return reject_input("media_parameters has {} bytes; the limit is {}",
                        description.media_parameters.size(), kMaxMediaParametersSize);
  }
  const std::size_t layer_count = description.layer_kbps.size();
  if (layer_count > kMaxLayerCount ||
      (layer_count == 0 && description.kind != StreamKind::prefix)) {
    return reject_input("layer_kbps has {} layers; expected 1 to {}", layer_count, kMaxLayerCount);
  }
  if (description.cut && description.cut->parents.size() > kMaxCutParentCount) {
    return reject_input("the cut is made through {} other cuts; the limit is {}",
                        description.cut->parents.size(), kMaxCutParentCount);
  }
  if (description.retention > kMaxRetention) {
    return reject_input("retention is {} s; the limit is {} s", description.retention->count(),
                        kMaxRetention.count());
  }
  return validate_name(description.name);
}

Result<StreamPtr> sign_stream(const StreamDescription& description, const Identity& publisher) {
  return create_stream(description, publisher.certificate).map([&](const auto& stream) {
    stream->packet =
        sign_data({.name = make_record_name(stream->name, stream->version, stream->revision),
                   .content = encode_record_content(description).get_bytes(),
                   .freshness_period = kRecordFreshness},
                  publisher);
    return StreamPtr(stream);
  });
}

Result<StreamPtr> verify_stream(const Buffer& packet, const TrustStore& trust) {
  return verify_record(packet, [&](const ndn::Data& data) { return verify_data(data, trust); });
}

Result<StreamPtr> verify_stream(const Buffer& packet, const CertificatePtr& signer) {
  return verify_record(packet, [&](const ndn::Data& data) -> Result<CertificatePtr> {
    if (is_signed_by(data, *signer)) return signer;
    return make_error(ErrorCode::unauthorized, "the signature of the stream record is invalid");
  });
}

}  // namespace ridgecast
