#pragma once

#include "base/time.hpp"

namespace ridgecast {

/// The constants of airtime allocation, the same on every site and link. A load or a utilization is
/// a share of the time, from 0 to 1. docs/design/layer-control.md explains the loop, and
/// journal/airtime-controller.md and journal/layer-herding.md have the measurements.
struct Tuning {
  /// The load at which a layer of average value is just kept. Beyond it, backoffs hardly advance.
  double target_load = 0.8;
  /// The rise of the load that multiplies the price by e. A steeper curve oscillates, and a flatter
  /// one leaves airtime unused.
  double price_scale = 0.18;
  /// The price counts this many viewers for each distant contender. Otherwise a crowd's first
  /// viewers take airtime that the next ones need for base layers.
  double viewers_per_contender = 4;
  /// A neighbour's busy ratio counts, less this value times the ratio of local to distant
  /// contenders. With a lower one, a past peak circulates in the reports for too long.
  double busy_ratio_decrement = 0.12;
  /// The share of its bid that an average viewer pays for one hop at the target load.
  double hop_budget = 0.3;
  /// Congestion begins at this load. A layer in use pays nothing for it here, and the whole price
  /// as far above the target.
  double min_priced_load = 0.65;
  /// In a fast mesh, a layer in use pays at least `keep_share` of a new layer's charge at
  /// `contended_load`, and from two thirds of that load a part of it. At 1, the loop oscillates.
  double keep_share = 0.3;
  double contended_load = 0.45;
  /// With slower frames, one layer moves the price across that dead band.
  double max_fast_frame_seconds = 90e-6;
  /// A new layer must be worth its price at a load that is higher by this many times the load that
  /// this face does not control. The margin is the room for a burst of new viewers.
  double foreign_margin = 0.45;
  /// A flow that has settled gets another layer only with this much more load and utilization to
  /// spare, so that free airtime goes to new flows first and a climb is seldom undone.
  double raise_margin = 0.16;
  /// How many senders nearby, this one included, relay a layer or decide alike at the same time.
  double max_sender_count = 8;
  /// The most utilization of a driver queue with the layers that are kept. New ones need
  /// `add_utilization_margin` more room.
  double max_utilization = 0.96;
  double add_utilization_margin = 0.04;
  /// The same for DTIM beacons, which keep room for segments above the nominal size and for the
  /// copies of viewers who arrive late.
  double max_beacon_utilization = 0.9;
  /// Within `barrier_width` of the highest busy ratio that a radio reports, the price also grows
  /// with the inverse square of the distance, by at most `max_barrier_factor`.
  double barrier_width = 0.12;
  double max_barrier_factor = 25;
  /// Neighbours learn at once of a change in this face's airtime by more than this share.
  double urgent_airtime_change = 0.02;
  /// The most that one viewer of a clip bids, because later viewers find its segments in the cache.
  double max_clip_bid = 3;
  /// The most that one sender takes for the hand-over of new video, under any load. Viewers'
  /// enhancement layers give way to it.
  double max_handover_share = 0.4;
  /// The share of the channel that other transfers get under any load, so that repair proceeds.
  double min_transfer_share = 0.05;
  /// Transfers take more while the load is below this value, where they delay nothing.
  double transfer_load = 0.4;
  /// Base layers that take more of a shared channel need its idle time to get past hidden senders.
  /// At twice this airtime, transfers all but stop, and any more counts twice in the load.
  double heavy_base_airtime = 0.15;

  /// A layer is dropped once it has been unpaid for this long, and up to a segment duration more. A
  /// pulse of 1 s has then left the estimator's window of 4 s.
  Duration drop_delay = 5s;
  /// Unpaid layers go at once if pauses take more of that window. Between two pauses they would
  /// refill the driver's queue, from which no frame can be recalled.
  double max_pause_ratio = 0.35;
  /// A dropped layer is not added again for one to two times this long, which is several times the
  /// loop's whole delay. One that a browser has missed stays away for two to three times as long.
  Duration raise_delay = 15s;
  /// Replaces `raise_delay` between poles when pauses cause a flow's first drop for a while. A
  /// crowd's arrival makes base layers late for a few seconds, whatever the enhancement layers
  /// take.
  Duration short_raise_delay = 5s;
  /// A camera starts each enhancement layer after the one below it by the airtime of this many
  /// frames, at most `max_layer_interval`. Sent at once, they would saturate the channel while the
  /// base layer is still on its way.
  double layer_interval_frame_count = 2800;
  Duration max_layer_interval = 250ms;
  /// New branches of live feeds first fetch a backlog, which no measurement shows yet. Unless the
  /// channel is idle, one gets a base-only segment for each `catch_up_airtime` that its base layer
  /// takes.
  double catch_up_airtime = 0.002;
  double max_catch_up_count = 2;

  /// Above this recent busy ratio, phones' requests for base layers count as late. Broadcasts go
  /// before them, so a sudden interferer leaves them no airtime.
  double max_access_busy_ratio = 0.9;
  /// The load that a constant pause adds. It grows with the square of the paused share of the time.
  double pause_load = 0.5;
};

}  // namespace ridgecast
