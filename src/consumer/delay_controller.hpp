#pragma once

#include <optional>

#include "content/playout_target.hpp"
#include "content/roam_time.hpp"

namespace ridgecast {

/// The highest recent sample of a time, which decreases at a constant rate.
class DecayingPeak {
 public:
  void record_sample(Duration sample, TimePoint now);
  Duration get_peak(TimePoint now) const;

 private:
  Duration peak_{};
  TimePoint recorded_at_;
};

/// How late one feed's segments have reached one node, from their publication.
class TransitEstimator {
 public:
  explicit TransitEstimator(TimePoint now);

  void record_base_transit_time(Duration elapsed, TimePoint now);
  /// All the fetched layers of one segment have arrived.
  void record_layer_transit_time(Duration elapsed);
  /// Returns the base layer's longest time in the last minutes.
  Duration get_peak_transit_time(TimePoint now) const { return base_peak_.get_peak(now); }
  /// Returns a time that the layers of few segments exceed.
  Duration estimate_layer_transit_time() const;

 private:
  DecayingPeak base_peak_;
  /// The moving average of the layers' times, and their mean deviation.
  Duration layer_mean_;
  Duration layer_deviation_{};
  int layer_sample_count_ = 0;
};

/// What a node has measured of the way from the camera to one viewer.
struct DeliveryConditions {
  /// From a segment's publication until this node has its base layer.
  Duration transit_time{};
  /// See TransitEstimator::get_peak_transit_time().
  Duration peak_transit_time{};
  /// The transit time of all the layers that the node fetches.
  Duration layer_transit_time{};
  /// About how many links lie between the camera and this node.
  double link_count = 1;
  /// How long the access radio takes to send one segment to all the viewers of the feed.
  Duration burst_time{};
  /// The share of the access radio's capacity that base layers take, or soon may.
  double load = 0;
  /// The buffer that a change of pole takes, or 0 for a viewer that is not on an access radio.
  Duration roam_time = kMinRoamTime;
  /// The viewer gets each base layer ahead, so it keeps that buffer while it waits for other
  /// layers.
  bool has_fallback = false;
  /// The most parts for each segment that the feed, the mesh and the viewer support now.
  unsigned max_part_count = 1;
};

/// Chooses one live viewer's PlayoutTarget: the capture of a segment, its time in the mesh, and a
/// reserve for the last hop. It has no clock and does no I/O. journal/adaptive-delay.md has the
/// measurements.
class DelayController {
 public:
  /// With `fixed_delay`, every target has that delay.
  explicit DelayController(std::optional<Duration> fixed_delay = {}) : fixed_delay_(fixed_delay) {}

  /// The last hop took `elapsed` for one segment.
  void record_transfer(Duration elapsed, TimePoint now);
  /// The viewer has stalled, or else changed poles, and now plays at `delay`. Its target stays at
  /// least there at first, since the cause is likely to recur.
  void record_interruption(Duration delay, bool has_stalled, TimePoint now);
  /// Enhancement layers have come too late for a segment that played at `delay`.
  void record_late_layers(Duration delay, TimePoint now);
  /// The viewer plays at `current_delay`, if it has started.
  PlayoutTarget compute_target(const DeliveryConditions& conditions,
                               std::optional<Duration> current_delay, TimePoint now) const;

 private:
  std::optional<Duration> fixed_delay_;
  DecayingPeak transfer_time_;
  DecayingPeak interrupted_delay_;
};

}  // namespace ridgecast
