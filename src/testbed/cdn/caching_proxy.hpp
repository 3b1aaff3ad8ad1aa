#pragma once

#include "base/waiter_list.hpp"
#include "testbed/cdn/upstream_fetch.hpp"

namespace ridgecast::testbed {

/// The cache of the `cdn` baseline on each pole, and its origin on each publisher. It collapses the
/// requests for one rendition of one segment, and holds a live one until its segment is published.
class CachingProxy {
 public:
  explicit CachingProxy(HttpHost& host);

  /// On a hit, `on_done` runs at once. It must not destroy the handle.
  [[nodiscard]] OperationHandle fetch_rendition(const StreamPtr& stream, RenditionKey key,
                                                Callback<RenditionPtr> on_done);
  /// Caches `rendition` and answers the requests that wait for it.
  void store_rendition(RenditionKey key, const Result<RenditionPtr>& rendition);

 private:
  struct Waiter final : Operation, WaiterHook {
    Callback<RenditionPtr> on_done;
  };
  struct PendingFetch {
    std::optional<UpstreamFetch> fetch;
    WaiterList<Waiter> waiters;
  };

  HttpHost& host_;
  RenditionCache cache_;
  UpstreamPools upstream_pools_;
  std::map<RenditionKey, PendingFetch> pending_;
};

}  // namespace ridgecast::testbed
