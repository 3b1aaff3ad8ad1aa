#pragma once

#include <optional>

#include "base/buffer.hpp"

namespace ridgecast {

/// The playback that some faces carry.
struct PlaybackLoad {
  /// The share of the channel that the admitted layers take.
  double airtime = 0;
  /// The part of it that base layers take.
  double base_airtime = 0;
  /// Summed over the flows, so a viewer counts once for each hop.
  double viewer_count = 0;
};

/// What a node tells its backbone neighbours about their shared channel.
struct AirtimeReport {
  PlaybackLoad load;
  /// What the whole channel costs, in viewers.
  double price = 0;
  bool has_transfer_backlog = false;
};

Bytes encode_airtime_report(const AirtimeReport& report);
std::optional<AirtimeReport> decode_airtime_report(ByteSpan bytes);

}  // namespace ridgecast
