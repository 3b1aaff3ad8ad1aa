#pragma once

#include <algorithm>

#include "link/airtime_report.hpp"

namespace ridgecast {

/// What a face has measured of its unicasts, or of its broadcasts. Rates are frames a second.
struct QueueState {
  /// The channel time of delivering one full frame, retries included.
  double frame_seconds = 0;
  /// The time for which one frame occupies the driver's queue while it has a backlog. It includes
  /// the waits for other senders, fades and DTIM beacons, so its inverse is the queue's capacity.
  double service_seconds = 0;
  /// The copies that the airtime controller has allocated for playback.
  double allocated_rate = 0;
  /// The enhancement layers of custody and downloads.
  double transfer_rate = 0;
  /// Everything else: control, repair, the first segments of new viewers, and base-layer custody.
  double other_rate = 0;
  /// The part of all these that is base layers.
  double base_rate = 0;

  /// Returns the share of the queue's capacity that `rate` takes, with the other frames.
  double compute_utilization(double rate) const { return (rate + other_rate) * service_seconds; }
};

/// The number of other backbone nodes in interference range.
struct ContenderEstimate {
  /// With line of sight, from the number of nodes in range.
  double max_count = 0;
  /// From the busy time that the neighbours' transmissions do not explain; at most `max_count`.
  double count = 0;

  /// Returns false if the contenders are too few for their retries to fill the channel.
  bool can_be_many() const { return max_count > kOrdinaryCount; }
  /// Returns the share of the contenders that are near this node: 1 up to kOrdinaryCount.
  double compute_local_share() const { return kOrdinaryCount / std::max(count, kOrdinaryCount); }
  /// Returns 1 if there can be no more than kOrdinaryCount, and falls with the square beyond it.
  double compute_sparsity() const {
    const double ratio = kOrdinaryCount / std::max(max_count, kOrdinaryCount);
    return ratio * ratio;
  }

  /// The contenders on a site whose obstacles end interference soon after a link's range.
  static constexpr double kOrdinaryCount = 24;
};

/// One face's view of its channel over the last few seconds.
struct ChannelState {
  QueueState unicast;
  QueueState broadcast;
  /// The time that the gateway's TCP takes for each frame while it saturates the radio.
  double tcp_frame_seconds = 0;
  /// The same over the latest `recent_time_constant` of saturation. It follows a step sooner, but
  /// is too noisy for admission.
  double recent_tcp_frame_seconds = 0;
  /// The share of the time in which any radio in range, this one included, occupied the channel.
  double busy_ratio = 0;
  /// The same over the last few hundred milliseconds; on a wire, for the incoming direction.
  double recent_busy_ratio = 0;
  /// On a backbone radio with many contenders, rises from 0 to 1 in a second with almost no idle
  /// time, and falls as fast otherwise. The bursts of an ordinary load stay below 0.5.
  double saturation = 0;
  /// For how long every sample of a backbone radio has had less idle time than the backoffs of the
  /// mesh's own senders leave, however overloaded they are.
  Duration jam_time{};
  /// The share of the time in which enhancement layers were paused.
  double pause_ratio = 0;
  /// See Face::is_congested().
  bool is_congested = false;
  /// The estimated share of the time in which this face transmitted, without the gateway's TCP.
  double transmit_ratio = 0;
  /// True if another pole uses this access channel, whether or not this one hears it.
  bool is_shared = false;
  ContenderEstimate contenders;
  /// How many neighbours have sent a report, and the sum of their reports, with the highest busy
  /// ratio.
  std::size_t neighbor_count = 0;
  AirtimeReport neighbor_total;

  /// Returns true if a foreign transmitter leaves this node almost no turns.
  bool is_jammed() const { return jam_time >= kMinJamTime; }

  /// Returns the share of the channel that this node's and its neighbours' base layers take.
  double compute_base_airtime() const {
    return unicast.base_rate * unicast.frame_seconds + neighbor_total.base_airtime;
  }
  /// Returns how much longer a message and its reply can wait for the channel. Backoffs advance
  /// only in idle time, so a timeout that ignores this delay repeats frames that are merely queued,
  /// and those repeats keep the channel saturated.
  Duration compute_saturation_delay() const {
    return from_seconds(std::max(2 * saturation - 1, 0.0) * to_seconds(kMaxSaturationDelay));
  }
  /// Returns 1 where a detour can avoid a busy area. It falls with the square of the contenders
  /// beyond those of 16 neighbours with line of sight: a detour then stays on the same channel.
  double compute_locality() const {
    const double ratio = std::max(contenders.max_count / kMaxLocalContenderCount, 1.0);
    return 1 / (ratio * ratio);
  }
  static constexpr Duration kMinJamTime = 250ms;
  static constexpr double kMaxLocalContenderCount = 144;
  /// The radio's retries of one frame can take over 1 s on a saturated channel.
  static constexpr Duration kMaxSaturationDelay = 1500ms;
  /// The highest busy ratio that a radio reports, since every transmission follows an idle wait.
  static constexpr double kMaxBusyRatio = 0.97;
};

}  // namespace ridgecast
