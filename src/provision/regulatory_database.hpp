#pragma once

#include <vector>

#include "base/buffer.hpp"
#include "wifi/wifi_channel.hpp"

namespace ridgecast::provision {

/// The check that a radio makes before it starts on a channel, valued in minutes.
enum class RadarCheck { none = 0, standard = 1, weather = 10 };

/// Older radios and phones lack it.
inline constexpr WifiChannel kChannel144{144};

struct LegalChannel : WifiChannel {
  RadarCheck radar_check = RadarCheck::none;
  int max_eirp_dbm = 0;
};

/// Returns the 20, 40 and 80 MHz channels on which a pole may start a network outdoors in
/// `country`, by width and then by number. `database` is wireless-regdb's regulatory.db.
/// Throws Failure if it is malformed or lacks `country`.
std::vector<LegalChannel> list_outdoor_channels(ByteSpan database, std::string_view country);

/// Returns true if radios in `country` must keep to ETSI's minimum EDCA parameters. Throws as
/// list_outdoor_channels() does.
bool has_etsi_minimums(ByteSpan database, std::string_view country);

}  // namespace ridgecast::provision
