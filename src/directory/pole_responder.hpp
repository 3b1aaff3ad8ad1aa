#pragma once

#include "directory/query_quota.hpp"
#include "directory/readiness.hpp"
#include "directory/resolver.hpp"

namespace ridgecast::directory {

/// Answers the queries sent to a pole. While the pole catches up, it relays those of its phones to
/// a neighbour that is ready.
class PoleResponder {
 public:
  PoleResponder(const Context& context, const Readiness& readiness, Resolver& resolver);

 private:
  void on_request(Neighbor sender, const QueryRequest& request);
  void relay_request(Neighbor sender, const QueryRequest& request);
  void start_lookup(Neighbor sender, const QueryRequest& request, Duration timeout);
  /// Charges `requester` for a missing name. Beyond its quota, refuses or drops `request`.
  bool try_admit_miss(Neighbor requester, const QueryRequest& request);
  void send_reply(Neighbor requester, const QueryRequest& request,
                  const Result<CatalogPage>& result);

  const Context& context_;
  const Readiness& readiness_;
  Resolver& resolver_;
  QueryQuota query_quota_;
  QueryQuota miss_quota_;
  QueryQuota refusal_quota_;
  std::map<std::uint32_t, OperationHandle> relayed_lookups_;
};

}  // namespace ridgecast::directory
