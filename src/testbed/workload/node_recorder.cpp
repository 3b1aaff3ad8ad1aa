#include "testbed/workload/node_recorder.hpp"

#include "testbed/radio/traffic.hpp"

namespace ridgecast::testbed {

std::chrono::seconds NodeRecorder::read_wall_clock(Duration wall_clock_start) const {
  return std::chrono::floor<std::chrono::seconds>(wall_clock_start + get_run_time() +
                                                  clock_offset_);
}

void NodeRecorder::on_request_started(std::uint64_t request_id, TimePoint deadline) {
  record_event(RequestStarted{request_id, deadline - run_start_});
}

void NodeRecorder::on_request_ended(std::uint64_t request_id, RequestOutcome outcome) {
  static_assert(static_cast<int>(RequestOutcome::cancelled) ==
                static_cast<int>(RequestResult::cancelled));
  record_event(RequestEnded{request_id, static_cast<RequestResult>(outcome)});
}

void NodeRecorder::on_layers_requested(SegmentKey key, unsigned layer_count) {
  record_event(SegmentRequested{to_reference(key), layer_count});
}

void NodeRecorder::on_base_layer_dropped(const BaseLayerDrop& drop) {
  const auto receiver = drop.receiver ? std::optional(to_node_index(*drop.receiver)) : std::nullopt;
  record_event(BaseLayerDropped{to_reference(drop.key), static_cast<unsigned>(drop.face_index),
                                receiver, drop.wait});
}

void NodeRecorder::on_custody_acknowledged(SegmentKey key, unsigned layer, NodeId custodian) {
  record_event(
      CustodyAcknowledged{to_reference(key), layer, static_cast<std::uint64_t>(custodian)});
}

}  // namespace ridgecast::testbed
