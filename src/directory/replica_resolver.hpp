#pragma once

#include "base/token_bucket.hpp"
#include "directory/replica.hpp"
#include "directory/resolver.hpp"

namespace ridgecast::directory {

/// Resolves on a pole or publisher, from its own records. It asks neighbouring poles while it
/// catches up, and for an unknown stream identifier or name, whose record it may have missed.
class ReplicaResolver final : public Resolver {
 public:
  ReplicaResolver(const Context& context, Replica& replica, ndn::Name site_prefix)
      : Resolver(context), replica_(replica), site_prefix_(std::move(site_prefix)) {}

  void set_coverage_source(CoverageSource source) { poll_coverage_ = std::move(source); }
  /// Returns true unless the latest denial's evidence excludes that an unseen pole holds `name`.
  bool may_be_on_unseen_pole(const ndn::Name& name) const {
    return denial_coverage_ != Coverage::acknowledged && site_prefix_.is_prefix_of(name);
  }

 private:
  void advance_lookup(Lookup& lookup, bool is_expired) override;
  void handle_reply(Lookup& lookup, Neighbor sender, const QueryReply& reply) override;
  bool should_search_neighbors(const Lookup& lookup);
  /// Finishes `lookup` from this node's records, or waits for the evidence that it lacks none.
  void answer_when_covered(Lookup& lookup, bool is_expired);
  /// Asks one neighbouring pole for the records of `name`. On a busy backbone, the control budget
  /// can delay a reconciliation by minutes.
  void search_neighbor_catalog(const Lookup& lookup, const ndn::Name& name);
  bool has_producer_prefix(const ndn::Name& name) const;

  Replica& replica_;
  ndn::Name site_prefix_;
  CoverageSource poll_coverage_;
  /// A neighbour's denial, while this node catches up, leaves it partial.
  Coverage denial_coverage_ = Coverage::partial;
  Readiness& readiness_ = replica_.get_readiness();
  TokenBucket search_budget_{250ms, 40};
  /// Low, because a crowd can ask for one missing name at all poles at once.
  TokenBucket name_search_budget_{2s, 3};
};

}  // namespace ridgecast::directory
