#pragma once

#include "base/backlog_meter.hpp"
#include "testbed/radio/traffic.hpp"

namespace ridgecast::testbed {

/// The CPU of a simulated pole. Each frame takes time, during which the pole handles no event.
class CpuModel {
 public:
  /// `core_share` is the speed relative to the core of docs/daemon-benchmarks.md.
  explicit CpuModel(double core_share) : core_share_(core_share) {}

  /// Returns when the work so far ends.
  TimePoint get_free_time() const { return free_at_; }
  Duration get_overload_time() const { return backlog_.get_overload_time(); }

  /// Starts a turn of the loop at `now`, for events of which the first was due at `ready_at`.
  void begin_turn(TimePoint ready_at, TimePoint now) {
    if (ready_at > free_at_) backlog_.record_idle();
    backlog_.record_work(ready_at, now);
    free_at_ = now;
  }
  void charge_reception(const Notification& notification) {
    if (!notification.frames) return;
    // The cost of a TCP segment includes its acknowledgement.
    notification.visit_frames([this](const ModelFrame& frame) {
      if (!frame.kind.is_tcp()) charge_time(kReceptionCost);
    });
  }
  void charge_transmission(const ModelFrame& frame) {
    charge_time(frame.kind.is_tcp() ? kTcpSegmentCost : kTransmissionCost);
  }

 private:
  /// Fitted to bench/pole/pole_load.py; see journal/cpu-capacity.md.
  static constexpr Duration kReceptionCost = 8us;
  static constexpr Duration kTransmissionCost = 10us;
  static constexpr Duration kTcpSegmentCost = 10us;

  void charge_time(Duration cost) { free_at_ += from_seconds(to_seconds(cost) / core_share_); }

  double core_share_;
  TimePoint free_at_;
  BacklogMeter backlog_;
};

}  // namespace ridgecast::testbed
