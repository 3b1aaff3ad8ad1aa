#pragma once

#include <optional>

#include "base/buffer.hpp"

namespace ridgecast {

/// What the whole channel costs, in viewers: for a layer that is added, and for one that is kept.
struct Prices {
  double add_price = 0;
  double keep_price = 0;
};

/// The playback that some faces carry.
struct PlaybackLoad {
  /// The share of the channel that the admitted layers take.
  double airtime = 0;
  /// Summed over the flows, so a viewer counts once for each hop.
  double viewer_count = 0;
};

/// What a node tells its backbone neighbours about their shared channel.
struct AirtimeReport {
  PlaybackLoad load;
  Prices prices;
  /// Positive while base layers are late: 2 at the sender, 1 at one of its neighbours.
  std::uint8_t distress_hop_count = 0;
  bool has_transfer_backlog = false;
};

Bytes encode_airtime_report(const AirtimeReport& report);
std::optional<AirtimeReport> decode_airtime_report(ByteSpan bytes);

}  // namespace ridgecast
