#pragma once

#include "forwarder/recovery_policy.hpp"

namespace ridgecast {

/// The protocol between poles and cameras, over a radio or a tunnel. A whole subtree waits for each
/// request, so a gap is repaired at once; on a saturated channel every timeout grows.
class BackboneRecovery final : public RecoveryPolicy {
 public:
  using RecoveryPolicy::RecoveryPolicy;

  void schedule_renewal(PendingEntry& entry, TimePoint expiry) override;
  /// Omits a repetition while the latest request may still be waiting for a busy channel.
  bool try_omit_request(PendingEntry& entry, RequestTerms& terms, bool is_first) override;
  TimePoint compute_retry_time(const PendingEntry& entry) override;
  TimePoint compute_repair_time(const PendingEntry& entry) override;

 protected:
  Duration compute_queue_delay() override;
  double compute_contention_factor() override;
  Duration compute_silence_allowance() override;
  bool check_delivery(const PendingEntry& entry) override;
  unsigned compute_repair_factor(unsigned idle_retry_count) const override;
  bool is_sender_known(const Reception& reception) const override;
  void prepare_request(PendingEntry& entry, BlockRequest& request) override;
  void on_symbol() override { last_symbol_at_ = get_environment().now(); }
  void on_progress(const Reception& reception) override;

 private:
  /// Returns true if the neighbour has the next layer of a transfer and answers, but no symbol
  /// arrives although the channel has room.
  /// Returns true if the radio's retries must suffice for `request`, because its status and the
  /// repetitions until that arrives would delay base layers.
  bool can_omit_status(const PendingEntry& entry, const BlockRequest& request);
  bool is_enhancement_transfer_stuck(const PendingEntry& entry);

  TimePoint last_symbol_at_;
};

}  // namespace ridgecast
