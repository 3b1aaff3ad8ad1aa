#pragma once

#include <set>

#include "base/environment.hpp"
#include "link/link_device.hpp"
#include "runtime/hostapd_socket.hpp"

namespace ridgecast {

/// Controls the hostapd of one interface and follows its state, without blocking. hostapd may be
/// absent or restart at any time. The functions are those of LinkDevice.
class HostapdClient {
 public:
  /// `loop` and `counters` outlive this object. `on_station_event` never runs inside a function of
  /// this class.
  HostapdClient(EventLoop& loop, Counters& counters, std::string socket_path,
                StationEventHandler on_station_event);

  std::optional<AccessPointId> get_access_point_id() const { return access_point_id_; }
  /// Also lists `candidates` in the 802.11k neighbour report for a minute.
  void request_station_move(LinkAddress station, std::span<const AccessPointId> candidates);
  void disassociate_station(LinkAddress station);

 private:
  struct ReportedNeighbor {
    std::uint16_t frequency_mhz = 0;
    TimePoint expiry;
  };

  void poll_hostapd();
  void connect_socket();
  void handle_status(std::string_view status);
  void handle_event(std::string_view event);
  void report_station(LinkAddress station, bool is_associated);
  /// Walks hostapd's station table, which corrects `stations_` for events that were missed.
  void start_station_listing();
  void handle_listed_station(std::string_view reply);
  void handle_neighbor_list(std::string_view reply);
  void report_neighbor(const AccessPointId& neighbor);
  void remove_expired_neighbors();
  /// Counts the outcome of a command whose reply is "OK".
  void send_counted_command(std::string command);
  void record_failure(std::string_view reason);

  EventLoop& loop_;
  Counters& counters_;
  std::string socket_path_;
  StationEventHandler on_station_event_;
  std::optional<HostapdSocket> socket_;
  std::optional<AccessPointId> access_point_id_;
  /// hostapd's table has at most 2,007 stations.
  std::set<LinkAddress> stations_;
  /// The members of `stations_` that the current listing has not reached.
  std::set<LinkAddress> unlisted_stations_;
  TimePoint next_listing_time_;
  std::string ssid_hex_;
  std::map<LinkAddress, ReportedNeighbor> neighbors_;
  Timer poll_timer_;
};

}  // namespace ridgecast
