#pragma once

#include "forwarder/pending_entry.hpp"

namespace ridgecast {

/// Decides when a pole requests each live base layer from a neighbouring camera, while those base
/// layers nearly fill a slow path. One enters at a time, once the previous one is two hops away, so
/// the hops downstream take turns with no message and no common clock.
class IngressSchedule {
 public:
  /// Returns true if `entry` may be requested from its camera now. Otherwise it sets the entry's
  /// `retry_at`.
  bool try_acquire_slot(PendingEntry& entry, TimePoint now);
  /// Records that a packet of the base layer of `entry` has arrived.
  void record_reception(const PendingEntry& entry, TimePoint now);
  /// Records that the pole is forwarding the base layer of `entry`, in frames of `frame_seconds`
  /// each, and that the driver's queue will be empty at `end`.
  void record_transmission(const PendingEntry& entry, double frame_seconds, TimePoint end);
  /// Counts the attempts since a failure. Under loss, burst times vary too much for a schedule.
  void record_statistics(const LinkStatistics& statistics);

 private:
  /// The driver's totals at the previous sample.
  LinkStatistics::Station totals_;
  std::uint64_t consecutive_success_count_ = 0;
  TimePoint active_until_;
  TimePoint next_request_at_;
  /// When the hops downstream will be free for the next base layer.
  TimePoint next_transmission_at_;
  SegmentKey burst_key_;
  TimePoint burst_started_at_;
};

}  // namespace ridgecast
