#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace ridgecast::fleet {

/// What a pole offers to phones. A release passes only if it keeps all of it.
struct Services {
  struct Channel {
    std::uint16_t frequency_mhz = 0;  ///< Of the primary channel.
    std::uint16_t width_mhz = 0;
  };

  /// The numeric address on which the player listens. Empty if the player does not answer.
  std::string player_host;
  /// As configured, so 0 stands for any port.
  std::uint16_t player_port = 0;
  bool has_https = false;
  bool has_access_interface = false;
  /// The access radio's radar check takes 10 minutes, for which an attempt waits.
  bool has_long_radar_check = false;
  /// Identifies the radio settings that the release has delivered; 0 if it has none.
  std::uint64_t radio_digest = 0;
  /// This start of the daemon has replaced other radio settings, so the radios restart.
  bool has_changed_radio_settings = false;
  /// The backbone channels of those settings.
  std::vector<Channel> backbone_channels;
};

/// Describes the first service of `previous` that `current` lacks; empty if there is none.
std::string describe_lost_service(const Services& previous, const Services& current);

}  // namespace ridgecast::fleet
