#pragma once

#include <vector>

#include "base/buffer.hpp"

namespace ridgecast::provision {

/// A 5 GHz channel. Its primary 20 MHz channel is its lowest.
struct WifiChannel {
  int number = 0;
  int width_mhz = 20;
  bool needs_radar_detection = false;

  int get_frequency_mhz() const { return 5000 + 5 * number; }
  int get_start_mhz() const { return get_frequency_mhz() - 10; }
  int get_end_mhz() const { return get_start_mhz() + width_mhz; }
  int get_center_number() const { return number + (width_mhz - 20) / 10; }
  bool overlaps(const WifiChannel& other) const {
    return get_start_mhz() < other.get_end_mhz() && other.get_start_mhz() < get_end_mhz();
  }
};

/// Returns the 20, 40 and 80 MHz channels on which a pole may start a network outdoors in
/// `country`, by width and then by number. `database` is wireless-regdb's regulatory.db.
/// Throws Failure if it is malformed or lacks `country`.
std::vector<WifiChannel> list_outdoor_channels(ByteSpan database, std::string_view country);

}  // namespace ridgecast::provision
