#include "night/messages.hpp"

#include <cmath>

#include "base/wire.hpp"
#include "night/schedule.hpp"

namespace ridgecast::night {
namespace {

constexpr std::uint8_t kMainsPower = 255;
constexpr double kDecimetersPerMeter = 10;

}  // namespace

Bytes encode_message(const Message& message) {
  const Candidate& sender = message.sender;
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_integer(message.type);
  writer.write_integer(message.sequence);
  writer.write_integer<std::uint32_t>(message.duration / 1ms);
  writer.write_integer<std::uint8_t>(sender.battery_level ? std::lround(100 * *sender.battery_level)
                                                          : kMainsPower);
  writer.write_integer<std::uint8_t>(sender.is_guardian);
  writer.write_integer<std::uint8_t>(sender.position.has_value());
  const SitePosition position = sender.position.value_or(SitePosition{});
  for (const double meters : {position.x, position.y})
    writer.write_integer<std::int32_t>(std::lround(kDecimetersPerMeter * meters));
  for (const NodeId link : sender.links) writer.write_integer(link);
  return bytes;
}

std::optional<Message> decode_message(ByteSpan bytes) {
  ByteReader reader(bytes);
  Message message{reader.read_integer<MessageType>(), reader.read_integer<std::uint32_t>(),
                  1ms * reader.read_integer<std::uint32_t>()};
  Candidate& sender = message.sender;
  if (const auto percent = reader.read_integer<std::uint8_t>(); percent != kMainsPower)
    sender.battery_level = percent / 100.0;
  sender.is_guardian = reader.read_integer<std::uint8_t>() != 0;
  const bool has_position = reader.read_integer<std::uint8_t>() != 0;
  const SitePosition position{reader.read_integer<std::int32_t>() / kDecimetersPerMeter,
                              reader.read_integer<std::int32_t>() / kDecimetersPerMeter};
  if (has_position) sender.position = position;
  while (reader.has_more() && sender.links.size() < kMaxLinkCount)
    sender.links.push_back(reader.read_integer<NodeId>());
  if (!reader.is_complete() || message.duration > kMaxTurnLength) return std::nullopt;
  return message;
}

}  // namespace ridgecast::night
