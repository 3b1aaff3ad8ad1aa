#pragma once

#include "base/time.hpp"

namespace ridgecast {

/// The constants of airtime allocation, the same on every site and link. A load or a utilization is
/// a share of the time, from 0 to 1. journal/airtime-controller.md has the measurements.
struct Tuning {
  /// The load at which a layer of average value is just kept. Beyond it, backoffs hardly advance.
  double target_load = 0.8;
  /// The rise of the load that multiplies the price by e. A steeper curve oscillates, and a flatter
  /// one leaves airtime unused.
  double price_scale = 0.18;
  /// The price counts this many viewers for each pole that shares the channel but is no neighbour.
  /// Otherwise a crowd's first viewers take airtime that the next ones need for base layers.
  double viewers_per_contender = 4;
  /// The share of its bid that an average viewer pays for one hop at the target load.
  double hop_budget = 0.3;
  /// A new layer must be worth its price at a load that is higher by `add_margin`, and by
  /// `foreign_margin` times the load that this face does not control. The margin is the room for a
  /// burst of new viewers, and keeps the picture steady.
  double add_margin = 0.05;
  double foreign_margin = 0.5;
  /// How many senders nearby, this one included, relay a layer or decide alike at the same time.
  double max_sender_count = 8;
  /// The most utilization of a driver queue with the layers that are kept. New ones need
  /// `add_utilization_margin` more room.
  double max_utilization = 0.96;
  double add_utilization_margin = 0.04;
  /// Within `barrier_width` of the highest busy ratio that a radio reports, the price also grows
  /// with the inverse square of the distance, by at most `max_barrier_factor`.
  double saturated_busy_ratio = 0.97;
  double barrier_width = 0.12;
  double max_barrier_factor = 25;
  /// Neighbours learn at once of a change in this face's airtime by more than this share.
  double urgent_airtime_change = 0.02;
  /// A layer's charge grows with this power of the rate up to it. At 1, each doubling of a viewer's
  /// rate would be worth the same; more favours the lower layers.
  double charge_exponent = 0.9;
  /// Frames a second at which the exponent has no effect: about 1,500 kbps.
  double reference_frame_rate = 141;
  /// A feed's bid at a pole grows with this power of its viewers there, so that popular feeds do
  /// not keep the others at the base layer. It equals their number at `typical_audience_share`.
  double audience_exponent = 0.5;
  double typical_audience_share = 0.25;
  /// The most that one viewer of a clip bids, because later viewers find its segments in the cache.
  double max_clip_bid = 3;
  /// The share of the channel that transfers get under any load, so that custody keeps up with a
  /// camera.
  double min_transfer_share = 0.05;
  /// Transfers take more while the load is below this value, where they delay nothing.
  double transfer_load = 0.4;
  /// Base layers that take more of a shared channel need its idle time to get past hidden senders.
  /// At twice this airtime, transfers all but stop.
  double heavy_base_airtime = 0.15;

  /// A layer is dropped once it has been unpaid for one to two times this long. Viewers' buffers
  /// absorb the excess, and the neighbours that drop first lower the price for the others.
  Duration drop_delay = 1500ms;
  /// A layer whose charge exceeds this many times its bid is dropped with no delay.
  double max_unpaid_ratio = 4;
  /// A dropped layer is not added again for one to two times this long. Each further drop triples
  /// the delay.
  Duration raise_delay = 4s;
  Duration max_raise_delay = 30s;
  /// New branches of live feeds first fetch a backlog, which no measurement shows yet. Unless the
  /// channel is idle, one gets a base-only segment for each `catch_up_airtime` that its base layer
  /// takes.
  double catch_up_airtime = 0.002;
  double max_catch_up_count = 4;

  /// Above this recent busy ratio, phones' requests for base layers count as late. Broadcasts go
  /// before them, so a sudden interferer leaves them no airtime.
  double max_access_busy_ratio = 0.9;
  /// The load that a constant pause adds. It grows with the square of the paused share of the time.
  double pause_load = 0.5;
};

}  // namespace ridgecast
