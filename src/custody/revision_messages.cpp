#include "custody/revision_messages.hpp"

#include "base/storage_codec.hpp"

namespace ridgecast::custody {
namespace {

/// "rvsn", with which no offer, receipt or inventory message begins.
constexpr std::uint32_t kRevisionTag = 0x7276736e;

}  // namespace

Bytes encode_revision_message(const RevisionMessage& message) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_integer(kRevisionTag);
  writer.write_integer<std::uint8_t>(message.is_confirmation);
  writer.write_integer(message.stream);
  writer.write_integer(message.revision);
  return body;
}

std::optional<RevisionMessage> decode_revision_message(ByteSpan body) {
  ByteReader reader(body);
  if (reader.read_integer<std::uint32_t>() != kRevisionTag) return std::nullopt;
  const RevisionMessage message{reader.read_integer<std::uint8_t>() != 0,
                                reader.read_integer<StreamId>(),
                                reader.read_integer<std::uint32_t>()};
  return reader.is_complete() ? std::optional(message) : std::nullopt;
}

}  // namespace ridgecast::custody
