#pragma once

#include "base/environment.hpp"
#include "testbed/history/event.hpp"

namespace ridgecast::testbed {

inline SegmentReference to_reference(SegmentKey key) {
  return {static_cast<std::uint64_t>(key.stream), key.segment};
}

/// One node's connection to the history: its Environment's observer and wall clock.
class NodeRecorder final : public NodeObserver {
 public:
  /// `run_start` is time 0 of the run on the clock of `scheduler`, also after a restart.
  NodeRecorder(NodeIndex node, Scheduler& scheduler, TimePoint run_start, EventSink& sink)
      : node_(node), scheduler_(scheduler), run_start_(run_start), sink_(sink) {}

  Scheduler& get_scheduler() const { return scheduler_; }
  Duration get_run_time() const { return scheduler_.now() - run_start_; }
  TimePoint to_time_point(Duration run_time) const { return run_start_ + run_time; }
  void record_event(EventData data) {
    sink_.record_event({get_run_time(), node_, std::move(data)});
  }

  /// For Environment::read_wall_clock. It includes the offset of `skew` faults.
  std::chrono::seconds read_wall_clock(Duration wall_clock_start) const;
  void set_clock_offset(Duration offset) { clock_offset_ = offset; }

  void on_request_started(std::uint64_t request_id, TimePoint deadline) override;
  void on_request_ended(std::uint64_t request_id, RequestOutcome outcome) override;
  void on_layers_requested(SegmentKey key, unsigned layer_count) override;
  void on_base_layer_dropped(const BaseLayerDrop& drop) override;
  void on_custody_acknowledged(SegmentKey key, unsigned layer, NodeId custodian) override;

 private:
  NodeIndex node_;
  Scheduler& scheduler_;
  TimePoint run_start_;
  EventSink& sink_;
  Duration clock_offset_{};
};

}  // namespace ridgecast::testbed
