#pragma once

#include "base/token_bucket.hpp"
#include "directory/replica.hpp"
#include "directory/resolver.hpp"

namespace ridgecast::directory {

/// Resolves on a pole or publisher, from its own records. It asks neighbouring poles while it
/// catches up, and for an unknown stream identifier, whose record may still be on its way.
class ReplicaResolver final : public Resolver {
 public:
  ReplicaResolver(const Context& context, Replica& replica)
      : Resolver(context), replica_(replica) {}

 private:
  void advance_lookup(Lookup& lookup, bool is_expired) override;
  void handle_reply(Lookup& lookup, Neighbor sender, const QueryReply& reply) override;
  bool should_search_neighbors(const Lookup& lookup);

  Replica& replica_;
  Readiness& readiness_ = replica_.get_readiness();
  TokenBucket search_budget_{250ms, 40};
};

}  // namespace ridgecast::directory
