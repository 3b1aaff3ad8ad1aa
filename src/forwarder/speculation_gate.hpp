#pragma once

#include "forwarder/miss_limiter.hpp"
#include "forwarder/pending_table.hpp"

namespace ridgecast {

/// Keeps most speculative entries (see StreamState::is_speculative()) from sending a request. A few
/// are forwarded all the same, and the feed's newest segment is looked up, because this node's
/// knowledge of a feed can be out of date.
class SpeculationGate {
 public:
  SpeculationGate(Scheduler& scheduler, SegmentTransport& transport)
      : scheduler_(scheduler), transport_(transport), limiter_(scheduler) {}

  /// Returns false if `entry` must have no request now, and schedules its next service.
  bool try_admit_entry(PendingEntry& entry);
  /// Returns the token of an entry whose segment has turned out to exist.
  void return_token_if_found(PendingEntry& entry);
  /// Cancels the lookups of newest segments, which are waiters of the pending table.
  void cancel_edge_lookups() { edge_lookups_.clear(); }

 private:
  void start_edge_lookup(StreamState& state);

  Scheduler& scheduler_;
  SegmentTransport& transport_;
  MissLimiter limiter_;
  std::map<StreamId, OperationHandle> edge_lookups_;
};

}  // namespace ridgecast
