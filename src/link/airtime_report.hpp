#pragma once

#include <optional>
#include <vector>

#include "base/buffer.hpp"
#include "base/time.hpp"

namespace ridgecast {

/// What a node tells its neighbours on one backbone radio about their shared channel.
struct AirtimeReport {
  /// What the whole channel costs, in viewers.
  double price = 0;
  /// Summed over the sender's flows.
  double viewer_count = 0;
  /// The share of the channel that the sender has allocated, less the share that it has been using.
  double airtime_change = 0;
  /// How long the neighbours must pause enhancement layers, because a base layer is late.
  Duration pause{};
  double busy_ratio = 0;
  /// The share of the channel that its base layers take.
  double base_airtime = 0;
  /// 1 if the sender has been sending transfers, and otherwise 0.
  unsigned transfer_sender_count = 0;
  /// The LinkProperties::channel_id of an access radio on which a base layer is late, or 0.
  std::uint16_t congested_channel_id = 0;
  /// Asks the neighbours to relay `congested_channel_id`.
  bool is_congestion_severe = false;
  /// The channels that the sender's neighbours have asked it to relay. They are not relayed again.
  std::vector<std::uint16_t> relayed_channel_ids;
};

Bytes encode_airtime_report(const AirtimeReport& report);
std::optional<AirtimeReport> decode_airtime_report(ByteSpan bytes);

}  // namespace ridgecast
