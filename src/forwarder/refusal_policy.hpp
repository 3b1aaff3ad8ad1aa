#pragma once

#include "base/environment.hpp"
#include "cache/content_store.hpp"
#include "forwarder/neighbor_feedback.hpp"
#include "forwarder/pending_entry.hpp"

namespace ridgecast {

/// The requesting side of admission, for a whole node: which layers its requests claim to have been
/// getting, and what a refusal means for the neighbour and for later requests.
class RefusalPolicy {
 public:
  virtual ~RefusalPolicy() = default;

  /// Returns how many layers of the segments before `entry` have arrived and are still admitted.
  virtual std::uint8_t count_established_layers(const PendingEntry& entry) const = 0;
  /// Returns true if an earlier refusal forbids a request for `entry` now.
  virtual bool should_defer_request(const PendingEntry& /*entry*/) const { return false; }
  /// Returns true if the ceiling in a status for `entry` also holds for later segments.
  virtual bool is_ceiling_lasting(const PendingEntry& /*entry*/) const { return true; }
  /// Records that the neighbour of `entry` has sent new data.
  virtual void record_progress(const PendingEntry& /*entry*/) {}
  /// Reports the neighbour of `entry`, which has refused. Returns true if the waiters must fail
  /// without a request to another neighbour.
  virtual bool on_refusal(const PendingEntry& entry, ErrorCode reason) = 0;
};

/// Returns true if `reason` says that the target is unreachable or lacks the segment.
constexpr bool is_absence(ErrorCode reason) {
  return reason == ErrorCode::not_found || reason == ErrorCode::no_route;
}

/// A pole tries its other neighbours.
std::unique_ptr<RefusalPolicy> create_pole_refusal_policy(const Scheduler& scheduler,
                                                          const ContentStore& store,
                                                          NeighborFeedback& feedback);
/// A phone has no other pole to ask, so a refused new viewer fails at once and waits.
std::unique_ptr<RefusalPolicy> create_phone_refusal_policy(const Scheduler& scheduler,
                                                           Random& random,
                                                           const ContentStore& store,
                                                           NeighborFeedback& feedback);

}  // namespace ridgecast
