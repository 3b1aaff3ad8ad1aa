#pragma once

#include "forwarder/recovery_policy.hpp"

namespace ridgecast {

/// Records the notice that a segment will be broadcast, so that its request can be omitted.
void record_notice(StreamState& state, const BlockStatus& status, TimePoint now);

/// The protocol of a phone with its pole or a peer. A whole crowd shares the channel and loses the
/// same broadcast, so requests are omitted where possible and otherwise spread over time. The face
/// must have a FeedbackGate.
class PhoneRecovery final : public RecoveryPolicy {
 public:
  using RecoveryPolicy::RecoveryPolicy;

  /// Omits the request for a segment whose broadcast has been announced. A sample of the cell's
  /// viewers still send theirs, so that the pole can count them; their `terms` stand for the rest.
  bool try_omit_request(PendingEntry& entry, RequestTerms& terms, bool is_first) override;
  void on_waiter_expired(const PendingEntry& entry) override;
  TimePoint compute_retry_time(const PendingEntry& entry) override;
  TimePoint compute_repair_time(const PendingEntry& entry) override;

 protected:
  /// A pole has far more phones than backbone neighbours in its queue.
  double compute_contention_factor() override { return 2; }
  Duration compute_silence_allowance() override;
  bool check_delivery(const PendingEntry& entry) override;
  unsigned compute_repair_factor(unsigned idle_retry_count) const override;
  bool is_sender_known(const Reception& /*reception*/) const override { return true; }

 private:
  bool try_join_broadcast(PendingEntry& entry, RequestTerms& terms);
  TimePoint add_crowd_delay(TimePoint time, const PendingEntry& entry);
};

}  // namespace ridgecast
