#pragma once

#include "forwarder/recovery_policy.hpp"
#include "forwarder/refusal_policy.hpp"
#include "forwarder/standing_requester.hpp"
#include "forwarder/upstream_selector.hpp"

namespace ridgecast {

/// Keeps one request outstanding for each pending entry, and moves it when its neighbour refuses or
/// fails. The selector chooses the neighbour, and the RecoveryPolicy of its face does the rest.
class UpstreamRequester {
 public:
  /// `recovery_policies` has one element for each face. Without `standing_requester`, each
  /// segment is requested by itself.
  UpstreamRequester(const Scheduler& scheduler, UpstreamSelector& selector,
                    std::unique_ptr<RefusalPolicy> refusal_policy,
                    std::vector<std::unique_ptr<RecoveryPolicy>> recovery_policies,
                    StandingRequester* standing_requester = nullptr)
      : scheduler_(scheduler),
        selector_(selector),
        refusal_policy_(std::move(refusal_policy)),
        recovery_policies_(std::move(recovery_policies)),
        standing_requester_(standing_requester) {}

  /// Sends the request for `terms`, the merged terms of an unsatisfied `entry`, if it is due.
  void update_request(PendingEntry& entry, const RequestTerms& terms);
  /// Marks the waiters of `entry` whose deadline has passed as failed.
  void expire_waiters(PendingEntry& entry);
  void cancel_request(const PendingEntry& entry);
  /// Cancels the request and any search, until the next call of update_request().
  void suspend_request(PendingEntry& entry);
  /// Treats the request in `entry.upstream` as one that its neighbour has just accepted.
  void record_implied_request(PendingEntry& entry);
  void on_status(PendingEntry& entry, Neighbor sender, const BlockStatus& status);
  /// Takes a status that has `is_standing`, whether or not its own segment has an entry.
  void on_standing_status(Neighbor sender, const BlockStatus& status);
  void on_reception(Neighbor sender, const Reception& reception);

 private:
  void advance_request(PendingEntry& entry, const RequestTerms& terms);
  /// Leaves the neighbour of `entry` if it has failed.
  void check_neighbor(PendingEntry& entry);
  void send_request(PendingEntry& entry, const RequestTerms& terms);
  /// Leaves the neighbour of `entry`, which has refused its request or failed to serve it.
  void abandon_neighbor(PendingEntry& entry);
  void change_neighbor(PendingEntry& entry, std::optional<Neighbor> neighbor);
  void apply_ceiling(PendingEntry& entry, std::uint8_t ceiling);
  void on_refusal(PendingEntry& entry, ErrorCode reason);
  /// `entry` must have a neighbour.
  RecoveryPolicy& get_recovery_policy(const PendingEntry& entry) {
    return *recovery_policies_[entry.upstream.neighbor->face];
  }

  const Scheduler& scheduler_;
  UpstreamSelector& selector_;
  std::unique_ptr<RefusalPolicy> refusal_policy_;
  std::vector<std::unique_ptr<RecoveryPolicy>> recovery_policies_;
  StandingRequester* standing_requester_;
};

/// Creates the requester of a node of `role`, with that role's policies for the faces of `link`.
UpstreamRequester create_upstream_requester(NodeRole role, Environment& environment,
                                            LinkLayer& link, const ContentStore& store,
                                            const BlockAssembler& assembler,
                                            UpstreamSelector& selector,
                                            StandingRequester* standing_requester = nullptr);

}  // namespace ridgecast
