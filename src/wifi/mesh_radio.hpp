#pragma once

#include "runtime/nl80211.hpp"
#include "wifi/wifi_channel.hpp"

namespace ridgecast {

struct MeshPower {
  int transmit_dbm = 0;
  /// A pole whose beacons are weaker than this does not become a peer.
  int peering_threshold_dbm = 0;
};

/// Drives one 802.11s interface through nl80211. Every function blocks, and throws if the
/// kernel refuses it. The kernel leaves the mesh when this object or its process ends.
///
/// It never announces a channel switch: Linux peers follow one to any channel, indoor ones too.
class MeshRadio {
 public:
  MeshRadio(const std::string& interface_name, std::string mesh_id);

  /// Runs the radar check first, if `channel` needs one. Returns false if radar blocks `channel`.
  bool join_mesh(WifiChannel channel, MeshPower power);
  void leave_mesh();
  /// Returns true as soon as there is radar on `channel`, or false after `timeout`. Throws if a
  /// peer starts a channel switch, which only deleting the interface cancels.
  bool wait_for_radar(WifiChannel channel, Duration timeout);
  /// Returns true if a peer has been heard in the last seconds.
  bool has_live_peer();
  /// Listens on the 20 MHz channel `number` for one beacon interval, outside the mesh. Returns the
  /// announced channel of each pole that is at least as strong as `min_signal_dbm`.
  std::vector<WifiChannel> scan_channel(int number, int min_signal_dbm);

 private:
  using EventPredicate = std::function<bool(nl_msg&)>;

  int send_join_command(WifiChannel channel, MeshPower power);
  /// Linux refuses to join a channel that has not passed.
  void run_radar_check(WifiChannel channel);
  /// Returns false if no event satisfies `is_expected` within `timeout`.
  bool wait_for_event(Duration timeout, const EventPredicate& is_expected);
  void check_result(int error, const char* operation) const;

  std::string interface_name_;
  std::string mesh_id_;
  Nl80211Socket command_socket_;
  Nl80211Socket event_socket_;
  int event_descriptor_;
};

}  // namespace ridgecast
