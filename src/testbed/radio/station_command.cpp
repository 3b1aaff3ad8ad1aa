#include "testbed/radio/station_command.hpp"

namespace ridgecast::testbed {
namespace {

/// A private NDNLPv2 field that is not a MessageType.
constexpr std::uint64_t kCommandField = 856;
/// With this body, the frame has about the size of an 802.11v request with three candidates.
constexpr std::size_t kBodySize = 56;
/// One element of an 802.11k beacon report.
constexpr std::size_t kReportEntrySize = 31;

}  // namespace

Frame encode_station_command(const StationCommand& command) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_integer(command.type);
  writer.write_integer<std::uint8_t>(command.candidates.size());
  for (const auto& [address, channel_id] : command.candidates) {
    writer.write_integer(address);
    writer.write_integer(channel_id);
  }
  writer.write_integer<std::uint8_t>(command.channel_ids.size());
  for (const std::uint16_t channel_id : command.channel_ids) writer.write_integer(channel_id);
  body.resize(std::max(body.size(), kBodySize));
  Frame frame;
  ByteWriter(frame.fields).write_element(kCommandField, body);
  return frame;
}

bool is_station_command(const Frame& frame) {
  return frame.fields.size() > kBodySize && frame.fragment.empty() &&
         ByteReader(frame.get_fields()).read_element().type == kCommandField;
}

StationCommand decode_station_command(const Frame& frame) {
  ByteReader reader(ByteReader(frame.get_fields()).read_element().value);
  StationCommand command{reader.read_integer<StationCommand::Type>()};
  command.candidates.resize(reader.read_integer<std::uint8_t>());
  for (AccessPointId& candidate : command.candidates)
    candidate = {reader.read_integer<LinkAddress>(), reader.read_integer<std::uint16_t>()};
  command.channel_ids.resize(reader.read_integer<std::uint8_t>());
  for (std::uint16_t& channel_id : command.channel_ids)
    channel_id = reader.read_integer<std::uint16_t>();
  return command;
}

Frame encode_beacon_report(std::span<const HeardAccessPoint> access_points) {
  Bytes body;
  ByteWriter writer(body);
  for (const auto& [id, distance_m] : access_points) {
    const std::size_t end = body.size() + kReportEntrySize;
    writer.write_integer(id.address);
    writer.write_integer(id.channel_id);
    writer.write_integer(distance_m);
    body.resize(end);
  }
  Frame frame;
  ByteWriter(frame.fields).write_element(kCommandField, body);
  return frame;
}

std::vector<HeardAccessPoint> decode_beacon_report(const Frame& frame) {
  std::vector<HeardAccessPoint> access_points;
  for (ByteReader reader(ByteReader(frame.get_fields()).read_element().value); reader.has_more();) {
    ByteReader entry(reader.read_bytes(kReportEntrySize));
    access_points.push_back(
        {{entry.read_integer<LinkAddress>(), entry.read_integer<std::uint16_t>()},
         entry.read_integer<std::uint16_t>()});
  }
  return access_points;
}

}  // namespace ridgecast::testbed
