#include "testbed/cdn/caching_proxy.hpp"

namespace ridgecast::testbed {
namespace {

/// A phone whose response has waited this long is asked to move, at most one in each interval.
constexpr Duration kSteeringQueueDelay = 2s;
constexpr Duration kSteeringInterval = 50ms;

/// An origin serves from its disk.
std::size_t get_cache_size(const NodeConfig& config) {
  return config.role == NodeRole::publisher ? config.custody_bytes : config.cache_bytes;
}

}  // namespace

CachingProxy::CachingProxy(HttpHost& host)
    : HttpServer(host, {.max_connection_count = 16384, .idle_timeout = 75s}),
      cache_(get_cache_size(host.node.get_config())),
      live_edges_(host.node.get_environment(), host.node.get_consumer()),
      phone_responses_(host.get_scheduler(), /*category_count=*/1) {}

CachingProxy::~CachingProxy() { stop_server(); }

bool CachingProxy::is_phone(Neighbor client) const {
  Node& node = get_host().node;
  return node.get_link_layer().get_properties(client.face).is_access &&
         !node.get_router().get_neighbor_role(client);
}

void CachingProxy::steer_phone(Neighbor phone) {
  if (get_host().now() < next_steering_at_) return;
  next_steering_at_ = get_host().now() + kSteeringInterval;
  get_host()
      .node.get_link_layer()
      .get_face(phone.face)
      .get_device()
      .request_station_move(phone.address, {});
}

void CachingProxy::serve_segment(ServerExchange& exchange, const StreamPtr& stream,
                                 const HttpQuery& query) {
  if (is_phone(exchange.get_client()))
    get_host().node.get_router().mark_stream_watched(stream->id, stream->origin);
  const RenditionKey key{query.key, query.layer_count};
  if (const RenditionPtr rendition = cache_.find_rendition(key))
    return queue_response(exchange, stream, query.key.segment, rendition);

  PendingFetch& pending = pending_[key];
  if (!pending.fetch) {
    pending.fetch.emplace(get_host(), upstream_pools_, stream, key,
                          std::bind_front(&CachingProxy::store_rendition, this, key));
  }
  auto waiter = std::make_unique<Waiter>();
  waiter->on_done = std::bind_front(&CachingProxy::queue_response, this, std::ref(exchange), stream,
                                    query.key.segment);
  pending.waiters.push_back(*waiter);
  exchange.hold_operation(std::move(waiter));
}

void CachingProxy::store_rendition(RenditionKey key, const Result<RenditionPtr>& rendition) {
  if (rendition) {
    cache_.insert_rendition(key, *rendition);
    live_edges_.record_arrival(key.segment);
  }
  const auto pending = pending_.extract(key);
  if (!pending) return;
  for (const Waiter& waiter : pending.mapped().waiters) waiter.on_done(rendition);
}

void CachingProxy::queue_response(ServerExchange& exchange, const StreamPtr& stream,
                                  SegmentNumber segment, const Result<RenditionPtr>& rendition) {
  if (!rendition) return send_error(exchange, rendition.error().code);
  const auto write_response = [=, this, &exchange, stored = *rendition,
                               queued_at = get_host().now()](AccessCategory category) {
    if (get_host().now() - queued_at >= kSteeringQueueDelay) steer_phone(exchange.get_client());
    const HttpResponse response{
        .live_position = live_edges_.estimate_live_position(stream, segment, stored->published_at),
        .age = std::max(get_host().now() - stored->published_at, 0us),
        .layer_count = stored->rendition,
        .parts = {stored->payload}};
    exchange.send_response(encode_http_response(
        response, stored->rendition == 1 ? category : AccessCategory::best_effort));
  };
  // On the backbone, the video category's short contention window causes collisions.
  if (!is_phone(exchange.get_client())) return write_response(AccessCategory::best_effort);
  exchange.hold_operation(
      phone_responses_.add_response({get_host().now(), write_response,
                                     [&exchange] { return exchange.get_outstanding_bytes(); }}));
}

}  // namespace ridgecast::testbed
