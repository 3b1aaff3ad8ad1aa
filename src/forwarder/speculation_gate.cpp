#include "forwarder/speculation_gate.hpp"

namespace ridgecast {

bool SpeculationGate::try_admit_entry(PendingEntry& entry) {
  const TimePoint now = scheduler_.now();
  if (!entry.state.is_speculative(entry.segment_number)) {
    entry.token_wait.reset();
    return true;
  }
  if (now < entry.token_expiry) return true;
  const auto record_token = [this, &entry] {
    entry.token_expiry = scheduler_.now() + kMaxRequestLifetime;
    entry.token_wait.reset();
    entry.table.schedule_service(entry);
  };
  if (!entry.token_wait) {
    if (limiter_.try_acquire_token({entry.get_key()})) {
      record_token();
      return true;
    }
    entry.token_wait = limiter_.wait_for_token({entry.get_key()}, record_token);
  }
  start_edge_lookup(entry.state);
  entry.table.schedule_service(entry, now + kTransportTuning.speculation_check_interval);
  return false;
}

void SpeculationGate::return_token_if_found(PendingEntry& entry) {
  if (entry.segment != nullptr && scheduler_.now() < std::exchange(entry.token_expiry, {}))
    limiter_.return_token({entry.get_key()});
}

void SpeculationGate::start_edge_lookup(StreamState& state) {
  const StreamId id = state.stream->id;
  if (scheduler_.now() < state.next_edge_lookup_at || edge_lookups_.contains(id)) return;
  state.next_edge_lookup_at = scheduler_.now() + kTransportTuning.edge_lookup_interval;
  edge_lookups_[id] = transport_.find_live_edge(
      state.stream, kMaxRequestLifetime,
      [this, id](const Result<SegmentNumber>&) { edge_lookups_.erase(id); });
}

}  // namespace ridgecast
