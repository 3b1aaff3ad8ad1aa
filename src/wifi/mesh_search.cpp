#include "wifi/mesh_search.hpp"

#include "base/wire.hpp"

namespace ridgecast {

std::optional<WifiChannel> parse_mesh_beacon(ByteSpan elements, std::string_view mesh_id) {
  // IEEE 802.11, section 9.4.2.
  constexpr std::uint8_t kHtOperation = 61, kMeshId = 114, kVhtOperation = 192;
  constexpr std::uint8_t kSecondaryOffsetMask = 3, kVhtWidth80 = 1;
  WifiChannel channel;
  bool has_mesh_id = false;
  for (ByteReader reader(elements); reader.has_more();) {
    const auto id = reader.read_integer<std::uint8_t>();
    const ByteSpan value = reader.read_bytes(reader.read_integer<std::uint8_t>());
    if (id == kMeshId) has_mesh_id = to_string_view(value) == mesh_id;
    if (value.size() < 2) continue;
    if (id == kHtOperation) {
      channel.number = value[0];
      if ((value[1] & kSecondaryOffsetMask) != 0)
        channel.width_mhz = std::max(channel.width_mhz, 40);
    }
    if (id == kVhtOperation && value[0] == kVhtWidth80) channel.width_mhz = 80;
  }
  return has_mesh_id && channel.number != 0 ? std::optional(channel) : std::nullopt;
}

WifiChannel select_mesh_channel(const std::vector<WifiChannel>& beacons, WifiChannel current,
                                WifiChannel configured) {
  if (beacons.empty()) return configured;
  return std::ranges::max(beacons, {}, [&](const WifiChannel& channel) {
    return std::pair(channel != current, std::ranges::count(beacons, channel));
  });
}

void MeshSearchSchedule::restart(TimePoint now, bool is_planned_channel, Duration jitter) {
  last_majority_time_ = now + jitter;
  last_peer_time_ = is_planned_channel ? now + jitter : now;
  is_planned_channel_ = is_planned_channel;
}

bool MeshSearchSchedule::update(TimePoint now, bool has_peer, std::optional<bool> has_majority) {
  if (has_peer) last_peer_time_ = now;
  if (has_majority.value_or(true)) last_majority_time_ = now;
  if (has_majority.value_or(false))
    minority_timeout_ = is_planned_channel_ ? kPartitionTimeout : kUnplannedChannelTimeout;
  if (now - last_peer_time_ >= (is_planned_channel_ ? kIsolationTimeout : kUnplannedChannelTimeout))
    return true;
  if (now - last_majority_time_ < minority_timeout_) return false;
  minority_timeout_ *= 2;
  return true;
}

}  // namespace ridgecast
