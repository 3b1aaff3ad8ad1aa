#include "testbed/cdn/caching_proxy.hpp"

namespace ridgecast::testbed {
namespace {

/// An origin serves from its disk.
std::size_t get_cache_size(const NodeConfig& config) {
  return config.role == NodeRole::publisher ? config.custody_bytes : config.cache_bytes;
}

}  // namespace

CachingProxy::CachingProxy(HttpHost& host)
    : host_(host), cache_(get_cache_size(host.node.get_config())) {}

OperationHandle CachingProxy::fetch_rendition(const StreamPtr& stream, RenditionKey key,
                                              Callback<RenditionPtr> on_done) {
  if (const RenditionPtr rendition = cache_.find_rendition(key)) {
    on_done(rendition);
    return nullptr;
  }
  PendingFetch& pending = pending_[key];
  if (!pending.fetch) {
    pending.fetch.emplace(host_, upstream_pools_, stream, key,
                          std::bind_front(&CachingProxy::store_rendition, this, key));
  }
  auto waiter = std::make_unique<Waiter>();
  waiter->on_done = std::move(on_done);
  pending.waiters.push_back(*waiter);
  return waiter;
}

void CachingProxy::store_rendition(RenditionKey key, const Result<RenditionPtr>& rendition) {
  if (rendition) cache_.insert_rendition(key, *rendition);
  const auto pending = pending_.extract(key);
  if (!pending) return;
  for (const Waiter& waiter : pending.mapped().waiters) waiter.on_done(rendition);
}

}  // namespace ridgecast::testbed
