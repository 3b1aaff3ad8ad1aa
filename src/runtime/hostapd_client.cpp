#include "runtime/hostapd_client.hpp"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string.hpp>
#include <charconv>

#include "runtime/station_address.hpp"

namespace ridgecast {
namespace {

constexpr Duration kStatusPollInterval = 1s;
constexpr Duration kStationListingInterval = 30s;
constexpr Duration kNeighborLifetime = 60s;
constexpr std::size_t kMaxReportedNeighborCount = 8;

unsigned get_channel_number(unsigned frequency_mhz) {
  return (frequency_mhz - (frequency_mhz < 5000 ? 2407 : 5000)) / 5;
}

/// Returns the global operating class of a 20 MHz channel (IEEE 802.11, table E-4).
unsigned get_operating_class(unsigned channel) {
  if (channel < 36) return 81;
  if (channel < 52) return 115;
  if (channel < 100) return 118;
  return channel < 149 ? 121 : 125;
}

/// The fields of a neighbour report element that follow the BSSID (IEEE 802.11, figure 9-336).
struct NeighborFields {
  std::uint32_t bssid_information = 0;
  unsigned operating_class = 0;
  unsigned channel = 0;
  unsigned phy_type = 0;
};

NeighborFields describe_neighbor(const AccessPointId& neighbor) {
  // Reachable, with the same security and key scope, QoS and HT.
  constexpr std::uint32_t kHtInformation = 0x82f;
  constexpr std::uint32_t kVhtFlag = 0x1000;
  constexpr unsigned kHtPhyType = 7, kVhtPhyType = 9;
  const unsigned channel = get_channel_number(neighbor.channel_id);
  const bool has_vht = neighbor.channel_id >= 5000;  // It does not exist at 2.4 GHz.
  return {kHtInformation | (has_vht ? kVhtFlag : 0), get_operating_class(channel), channel,
          has_vht ? kVhtPhyType : kHtPhyType};
}

/// Returns the text after `key` up to the next space or newline, or an empty string.
std::string_view find_value(std::string_view text, std::string_view key) {
  const std::size_t start = text.find(key);
  if (start == std::string_view::npos) return {};
  text.remove_prefix(start + key.size());
  return text.substr(0, text.find_first_of(" \n"));
}

}  // namespace

HostapdClient::HostapdClient(EventLoop& loop, Counters& counters, std::string socket_path,
                             StationEventHandler on_station_event)
    : loop_(loop),
      counters_(counters),
      socket_path_(std::move(socket_path)),
      on_station_event_(std::move(on_station_event)),
      poll_timer_(loop.get_scheduler(), [this] { poll_hostapd(); }) {
  connect_socket();
  poll_timer_.start_after(0s);
}

void HostapdClient::request_station_move(LinkAddress station,
                                         std::span<const AccessPointId> candidates) {
  // `abridged` excludes every access point that is not listed, this one included. `valid_int` is
  // in beacon intervals; its default of 1 expires before a phone has scanned.
  std::string command =
      fmt::format("BSS_TM_REQ {} pref=1 abridged=1 valid_int=255", format_mac_address(station));
  unsigned preference = 255;
  for (const AccessPointId& candidate : candidates) {
    const NeighborFields fields = describe_neighbor(candidate);
    // Subelement 3 is the preference.
    command += fmt::format(" neighbor={},{},{},{},{},0301{:02x}",
                           format_mac_address(candidate.address), fields.bssid_information,
                           fields.operating_class, fields.channel, fields.phy_type, preference--);
  }
  send_counted_command(std::move(command));
  for (const AccessPointId& candidate : candidates) report_neighbor(candidate);
}

void HostapdClient::disassociate_station(LinkAddress station) {
  // After DISASSOCIATE the station would hold its slot for 30 s. Reason 5: the access point is
  // full.
  send_counted_command(fmt::format("DEAUTHENTICATE {} reason=5", format_mac_address(station)));
}

void HostapdClient::poll_hostapd() {
  poll_timer_.start_after(kStatusPollInterval);
  if (!socket_->get_failure().empty()) {
    access_point_id_.reset();
    connect_socket();
    if (!socket_->get_failure().empty()) {
      while (!stations_.empty()) report_station(*stations_.begin(), false);
      return;
    }
  }
  socket_->send_command("STATUS", std::bind_front(&HostapdClient::handle_status, this));
  if (loop_.get_scheduler().now() >= next_listing_time_) start_station_listing();
  remove_expired_neighbors();
}

void HostapdClient::connect_socket() {
  socket_.emplace(loop_, socket_path_, std::bind_front(&HostapdClient::handle_event, this));
  if (!socket_->get_failure().empty()) return;
  next_listing_time_ = {};
  neighbors_.clear();
}

void HostapdClient::handle_status(std::string_view status) {
  const auto address = parse_station_address(find_value(status, "\nbssid[0]="));
  const std::string_view frequency = find_value(status, "\nfreq=");
  std::uint16_t frequency_mhz = 0;
  std::from_chars(frequency.begin(), frequency.end(), frequency_mhz);
  access_point_id_.reset();
  if (address && status.starts_with("state=ENABLED")) access_point_id_ = {*address, frequency_mhz};
}

void HostapdClient::handle_event(std::string_view event) {
  const bool is_associated = event.starts_with("AP-STA-CONNECTED ");
  if (!is_associated && !event.starts_with("AP-STA-DISCONNECTED ")) return;
  if (const auto station = parse_station_address(find_value(event, " ")))
    report_station(*station, is_associated);
}

void HostapdClient::report_station(LinkAddress station, bool is_associated) {
  unlisted_stations_.erase(station);
  if (is_associated) {
    stations_.insert(station);
  } else {
    stations_.erase(station);
  }
  on_station_event_({station, is_associated});
}

void HostapdClient::start_station_listing() {
  next_listing_time_ = loop_.get_scheduler().now() + kStationListingInterval;
  unlisted_stations_ = stations_;
  // hostapd detaches a client to which it could not send several events.
  socket_->send_command("ATTACH");
  socket_->send_command("STA-FIRST", std::bind_front(&HostapdClient::handle_listed_station, this));
  socket_->send_command("SHOW_NEIGHBOR",
                        std::bind_front(&HostapdClient::handle_neighbor_list, this));
}

void HostapdClient::handle_listed_station(std::string_view reply) {
  if (reply.empty()) {
    while (!unlisted_stations_.empty()) report_station(*unlisted_stations_.begin(), false);
    return;
  }
  const auto station = parse_station_address(find_value(reply, ""));
  if (!station) {
    // The previous station has left the table, so the next poll starts again.
    next_listing_time_ = {};
    return;
  }
  if (find_value(reply, "\nflags=").find("[AUTHORIZED]") != std::string_view::npos) {
    unlisted_stations_.erase(*station);
    if (!stations_.contains(*station)) report_station(*station, true);
  }
  socket_->send_command("STA-NEXT " + format_mac_address(*station),
                        std::bind_front(&HostapdClient::handle_listed_station, this));
}

void HostapdClient::handle_neighbor_list(std::string_view reply) {
  // With 802.11k on, the list has at least this access point.
  ssid_hex_ = find_value(reply, " ssid=");
  std::vector<std::string> lines;
  for (const std::string& line : boost::split(lines, reply, boost::is_any_of("\n"))) {
    // An entry from this daemon's previous run is adopted as expired.
    const auto address = parse_station_address(find_value(line, ""));
    if (address && access_point_id_ && *address != access_point_id_->address)
      neighbors_.try_emplace(*address);
  }
}

void HostapdClient::report_neighbor(const AccessPointId& neighbor) {
  if (ssid_hex_.empty()) return;
  if (neighbors_.size() >= kMaxReportedNeighborCount && !neighbors_.contains(neighbor.address))
    return;
  ReportedNeighbor& entry = neighbors_[neighbor.address];
  entry.expiry = loop_.get_scheduler().now() + kNeighborLifetime;
  if (std::exchange(entry.frequency_mhz, neighbor.channel_id) == neighbor.channel_id) return;
  const NeighborFields fields = describe_neighbor(neighbor);
  // The BSSID information is little-endian.
  send_counted_command(fmt::format("SET_NEIGHBOR {} ssid={} nr={}{:08x}{:02x}{:02x}{:02x}",
                                   format_mac_address(neighbor.address), ssid_hex_,
                                   format_mac_address(neighbor.address, ""),
                                   boost::endian::endian_reverse(fields.bssid_information),
                                   fields.operating_class, fields.channel, fields.phy_type));
}

void HostapdClient::remove_expired_neighbors() {
  std::erase_if(neighbors_, [&](const auto& entry) {
    if (entry.second.expiry > loop_.get_scheduler().now()) return false;
    send_counted_command("REMOVE_NEIGHBOR " + format_mac_address(entry.first));
    return true;
  });
}

void HostapdClient::send_counted_command(std::string command) {
  const auto on_reply = [this](std::string_view reply) {
    if (!reply.starts_with("OK")) return record_failure("hostapd refused it");
    counters_.increment("device.hostapd_commands");
  };
  if (socket_->send_command(std::move(command), on_reply)) return;
  record_failure(socket_->get_failure().empty() ? "the queue is full" : socket_->get_failure());
}

void HostapdClient::record_failure(std::string_view reason) {
  constexpr std::string_view kCounter = "drop.hostapd_command";
  if (counters_.get_value(kCounter) == 0)
    spdlog::warn("a command to {} failed: {}", socket_path_, reason);
  counters_.increment(kCounter);
}

}  // namespace ridgecast
