#pragma once

#include <string>

namespace ridgecast {

/// The primary 20 MHz channel of a wider channel is its lowest.
struct WifiChannel {
  int number = 0;
  int width_mhz = 20;

  bool is_2ghz() const { return number < 36; }
  int get_frequency_mhz() const { return (is_2ghz() ? 2407 : 5000) + 5 * number; }
  int get_start_mhz() const { return get_frequency_mhz() - 10; }
  int get_end_mhz() const { return get_start_mhz() + width_mhz; }
  int get_center_mhz() const { return get_start_mhz() + width_mhz / 2; }
  /// The backbone's rate for multicast and beacons. A narrower channel runs at a lower power, and
  /// these frames are always 20 MHz wide, so they need a lower rate for the same range.
  int get_mesh_broadcast_mbps() const { return width_mhz == 80 ? 54 : width_mhz == 40 ? 36 : 24; }
  bool overlaps(const WifiChannel& other) const {
    return get_start_mhz() < other.get_end_mhz() && other.get_start_mhz() < get_end_mhz();
  }
  auto operator<=>(const WifiChannel&) const = default;
};

/// Returns "NUMBER/WIDTH", such as "100/80".
std::string format_wifi_channel(const WifiChannel& channel);
/// Throws Failure unless `text` is "NUMBER/WIDTH" with a width of 20, 40 or 80.
WifiChannel parse_wifi_channel(const std::string& text);

}  // namespace ridgecast
