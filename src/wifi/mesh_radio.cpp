#include "wifi/mesh_radio.hpp"

#include <linux/nl80211.h>
#include <net/if.h>
#include <poll.h>

#include <map>

#include "runtime/event_loop.hpp"
#include "runtime/failure.hpp"
#include "runtime/netlink_attributes.hpp"
#include "wifi/mesh_search.hpp"

namespace ridgecast {
namespace {

/// In units of 1,024 us. The beacons of 20 poles then take about 1% of a channel.
constexpr std::uint32_t kBeaconInterval = 300;
/// Linux is deaf for about 20 ms of each 128 ms scan, which can hide one beacon but not the next.
constexpr Duration kScanDuration = 1024us * kBeaconInterval * 2;
constexpr Duration kScanTimeout = 10s;
/// Longer than any regulator's check, which the kernel times.
constexpr Duration kRadarCheckTimeout = 660s;
constexpr std::uint32_t kMaxPeerInactivityMs = 5000;
/// The smallest station table of a supported chip. Linux's default is 32.
constexpr std::uint16_t kMaxPeerCount = 128;
/// 6, 12 and 24 Mbit/s, in units of 500 kbit/s. A CTS at these rates reaches hidden senders.
constexpr std::array<std::uint8_t, 3> kBasicRates{12, 24, 48};

unsigned find_interface_index(const std::string& name) {
  const unsigned index = if_nametoindex(name.c_str());
  if (index == 0) throw_invalid_input("interface {:?} does not exist", name);
  return index;
}

void add_channel_attributes(WifiChannel channel, nl_msg& request) {
  nla_put_u32(&request, NL80211_ATTR_WIPHY_FREQ, channel.get_frequency_mhz());
  nla_put_u32(&request, NL80211_ATTR_CENTER_FREQ1, channel.get_center_mhz());
  nla_put_u32(&request, NL80211_ATTR_CHANNEL_WIDTH,
              channel.width_mhz == 80   ? NL80211_CHAN_WIDTH_80
              : channel.width_mhz == 40 ? NL80211_CHAN_WIDTH_40
                                        : NL80211_CHAN_WIDTH_20);
}

bool is_radar_event(nl_msg& event, nl80211_radar_event type) {
  return get_netlink_command(event) == NL80211_CMD_RADAR_DETECT &&
         find_integer<std::uint32_t>(event, NL80211_ATTR_RADAR_EVENT) == type;
}

/// Any radio of this pole may have detected the radar, and on a channel of another width.
bool is_radar_on_channel(WifiChannel channel, nl_msg& event) {
  if (!is_radar_event(event, NL80211_RADAR_DETECTED)) return false;
  const auto get_value = [&](int type) {
    return static_cast<int>(find_integer<std::uint32_t>(event, type).value_or(0));
  };
  const int width = get_value(NL80211_ATTR_CHANNEL_WIDTH);
  const int width_mhz = width <= NL80211_CHAN_WIDTH_20   ? 20
                        : width == NL80211_CHAN_WIDTH_40 ? 40
                                                         : 80;
  return 2 * std::abs(get_value(NL80211_ATTR_CENTER_FREQ1) - channel.get_center_mhz()) <
         width_mhz + channel.width_mhz;
}

ByteSpan get_attribute_bytes(const nlattr* attribute) {
  if (attribute == nullptr) return {};
  return {static_cast<const std::uint8_t*>(nla_data(attribute)),
          static_cast<std::size_t>(nla_len(attribute))};
}

}  // namespace

MeshRadio::MeshRadio(const std::string& interface_name, std::string mesh_id)
    : interface_name_(interface_name),
      mesh_id_(std::move(mesh_id)),
      command_socket_(find_interface_index(interface_name)),
      event_socket_(find_interface_index(interface_name)),
      event_descriptor_(event_socket_.subscribe_to_group(NL80211_MULTICAST_GROUP_MLME)) {
  event_socket_.subscribe_to_group(NL80211_MULTICAST_GROUP_SCAN);
}

bool MeshRadio::join_mesh(WifiChannel channel, MeshPower power) {
  const auto add_power = [&](nl_msg& request) {
    nla_put_u32(&request, NL80211_ATTR_WIPHY_TX_POWER_SETTING, NL80211_TX_POWER_LIMITED);
    nla_put_u32(&request, NL80211_ATTR_WIPHY_TX_POWER_LEVEL, 100 * power.transmit_dbm);
  };
  check_result(command_socket_.run_command(NL80211_CMD_SET_WIPHY, add_power), "set its power");
  int error = send_join_command(channel, power);
  if (error == -NLE_INVAL) {
    run_radar_check(channel);
    error = send_join_command(channel, power);
  }
  if (error == -NLE_INVAL) return false;
  check_result(error, "join the mesh");
  return true;
}

int MeshRadio::send_join_command(WifiChannel channel, MeshPower power) {
  return command_socket_.run_command(NL80211_CMD_JOIN_MESH, [&](nl_msg& request) {
    add_channel_attributes(channel, request);
    nla_put(&request, NL80211_ATTR_MESH_ID, mesh_id_.size(), mesh_id_.data());
    nla_put_flag(&request, NL80211_ATTR_HANDLE_DFS);
    nla_put_flag(&request, NL80211_ATTR_SOCKET_OWNER);
    nla_put_u32(&request, NL80211_ATTR_BEACON_INTERVAL, kBeaconInterval);
    nla_put(&request, NL80211_ATTR_BSS_BASIC_RATES, kBasicRates.size(), kBasicRates.data());
    nla_put_u32(&request, NL80211_ATTR_MCAST_RATE, 10 * channel.get_mesh_broadcast_mbps());
    nlattr* parameters = nla_nest_start(&request, NL80211_ATTR_MESH_CONFIG);
    // Ridgecast routes for itself. With 802.11s forwarding, each broadcast would flood the site.
    nla_put_u8(&request, NL80211_MESHCONF_FORWARDING, 0);
    nla_put_u8(&request, NL80211_MESHCONF_TTL, 1);
    nla_put_u8(&request, NL80211_MESHCONF_NOLEARN, 1);
    nla_put_u16(&request, NL80211_MESHCONF_MAX_PEER_LINKS, kMaxPeerCount);
    nla_put_s32(&request, NL80211_MESHCONF_RSSI_THRESHOLD, power.peering_threshold_dbm);
    nla_nest_end(&request, parameters);
  });
}

void MeshRadio::run_radar_check(WifiChannel channel) {
  const int error = command_socket_.run_command(NL80211_CMD_RADAR_DETECT,
                                                std::bind_front(add_channel_attributes, channel));
  if (error == -NLE_INVAL) return;
  check_result(error, "detect radar");
  bool has_radar = false;
  wait_for_event(kRadarCheckTimeout, [&](nl_msg& event) {
    has_radar = is_radar_on_channel(channel, event);
    // If another radio finishes the same check first, Linux cancels this one without an event.
    const bool has_passed =
        is_radar_event(event, NL80211_RADAR_CAC_FINISHED) &&
        find_integer<std::int32_t>(event, NL80211_ATTR_CENTER_FREQ1) == channel.get_center_mhz();
    return has_radar || has_passed || is_radar_event(event, NL80211_RADAR_CAC_ABORTED);
  });
  // If another radio has detected it, Linux lets this check go on and then frees the channel.
  if (has_radar) throw std::runtime_error(interface_name_ + " has met radar during its check");
}

void MeshRadio::leave_mesh() {
  check_result(command_socket_.run_command(NL80211_CMD_LEAVE_MESH), "leave the mesh");
}

bool MeshRadio::wait_for_radar(WifiChannel channel, Duration timeout) {
  return wait_for_event(timeout, std::bind_front(is_radar_on_channel, channel));
}

bool MeshRadio::has_live_peer() {
  bool has_peer = false;
  const auto on_station = [&](nl_msg& message) {
    const nlattr* info = find_attribute(message, NL80211_ATTR_STA_INFO);
    has_peer |=
        find_integer<std::uint8_t>(info, NL80211_STA_INFO_PLINK_STATE) == NL80211_PLINK_ESTAB &&
        find_integer<std::uint32_t>(info, NL80211_STA_INFO_INACTIVE_TIME) < kMaxPeerInactivityMs;
  };
  check_result(command_socket_.run_command(NL80211_CMD_GET_STATION, {}, on_station),
               "list its peers");
  return has_peer;
}

std::vector<WifiChannel> MeshRadio::scan_channel(int number, int min_signal_dbm) {
  // Without an SSID the scan is passive, which is legal before a radar check.
  const auto add_scan_attributes = [&](nl_msg& request) {
    nla_put_u32(&request, NL80211_ATTR_SCAN_FLAGS, NL80211_SCAN_FLAG_FLUSH);
    nlattr* frequencies = nla_nest_start(&request, NL80211_ATTR_SCAN_FREQUENCIES);
    nla_put_u32(&request, 1, WifiChannel{number}.get_frequency_mhz());
    nla_nest_end(&request, frequencies);
  };
  const auto is_scan_end = [](nl_msg& event) {
    const std::uint8_t command = get_netlink_command(event);
    return command == NL80211_CMD_NEW_SCAN_RESULTS || command == NL80211_CMD_SCAN_ABORTED;
  };
  std::map<std::string, WifiChannel> channels_by_address;
  const auto on_result = [&](nl_msg& message) {
    const nlattr* bss = find_attribute(message, NL80211_ATTR_BSS);
    const auto get_bytes = [&](int type) { return get_attribute_bytes(find_attribute(bss, type)); };
    const auto channel = parse_mesh_beacon(get_bytes(NL80211_BSS_INFORMATION_ELEMENTS), mesh_id_);
    const int signal_mbm = find_integer<std::int32_t>(bss, NL80211_BSS_SIGNAL_MBM).value_or(0);
    if (channel && channel->number == number && signal_mbm >= 100 * min_signal_dbm)
      channels_by_address[std::string(to_string_view(get_bytes(NL80211_BSS_BSSID)))] = *channel;
  };
  // A driver listens for about 110 ms, and few let it be longer.
  for (const TimePoint end = EventLoop::read_clock() + kScanDuration;
       EventLoop::read_clock() < end;) {
    const int error = command_socket_.run_command(NL80211_CMD_TRIGGER_SCAN, add_scan_attributes);
    if (error == -NLE_INVAL) break;  // The radio lacks this channel.
    check_result(error, "scan");
    wait_for_event(kScanTimeout, is_scan_end);
    check_result(command_socket_.run_command(NL80211_CMD_GET_SCAN, {}, on_result), "read its scan");
  }
  std::vector<WifiChannel> channels;
  channels.reserve(channels_by_address.size());
  for (const auto& [address, channel] : channels_by_address) channels.push_back(channel);
  return channels;
}

bool MeshRadio::wait_for_event(Duration timeout, const EventPredicate& is_expected) {
  bool has_occurred = false;
  bool is_switching = false;
  const auto on_event = [&](nl_msg& event) {
    is_switching |= get_netlink_command(event) == NL80211_CMD_CH_SWITCH_STARTED_NOTIFY;
    has_occurred = has_occurred || is_expected(event);
  };
  const TimePoint end = EventLoop::read_clock() + timeout;
  for (Duration remaining = timeout; !has_occurred && remaining > 0s;
       remaining = end - EventLoop::read_clock()) {
    pollfd descriptor{event_descriptor_, POLLIN};
    if (poll(&descriptor, 1, std::chrono::ceil<std::chrono::milliseconds>(remaining).count()) <= 0)
      continue;
    // An overflow is an error too, because the lost event may have been radar.
    const int result = event_socket_.receive_messages(on_event);
    if (result != -NLE_AGAIN) check_result(result, "receive events");
    if (is_switching) {
      throw std::runtime_error(interface_name_ + " refuses to follow a peer's channel switch");
    }
  }
  return has_occurred;
}

void MeshRadio::check_result(int error, const char* operation) const {
  if (error >= 0) return;
  throw std::runtime_error(
      fmt::format("{} cannot {}: {}", interface_name_, operation, nl_geterror(error)));
}

}  // namespace ridgecast
