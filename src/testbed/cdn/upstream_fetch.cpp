#include "testbed/cdn/upstream_fetch.hpp"

#include <fmt/format.h>

#include <sstream>
#include <utility>

// journal/baseline-tuning.md has the sweeps behind these constants.
namespace ridgecast::testbed {
namespace {

constexpr Duration kUpstreamCheckPeriod = 100ms;
constexpr Duration kUpstreamKeepalivePeriod = 700ms;
/// A neighbour that leaves a request or keepalive unanswered for this long is reported as silent.
constexpr Duration kUpstreamTimeout = 1s;

}  // namespace

RenditionKey decode_rendition_request(const Message& request) {
  std::uint64_t stream = 0;
  SegmentNumber segment = 0;
  unsigned rendition = 0;
  std::istringstream(request.text) >> stream >> segment >> rendition;
  return {{StreamId{stream}, segment}, static_cast<std::uint8_t>(rendition)};
}

UpstreamFetch::UpstreamFetch(HttpHost& host, UpstreamPools& pools, StreamPtr stream,
                             RenditionKey key, Callback<RenditionPtr> on_done)
    : host_(host),
      pools_(pools),
      router_(host.node.get_router()),
      stream_(std::move(stream)),
      key_(key),
      on_done_(std::move(on_done)),
      deadline_(host.now() + kMaxRequestLifetime),
      timer_(host.get_scheduler(), [this] { check_upstream(); }) {
  timer_.start_after(0s);
}

void UpstreamFetch::check_upstream() {
  if (host_.now() >= deadline_)
    return finish_fetch(make_error(ErrorCode::timeout, "the upstream proxy did not respond"));
  timer_.start_after(kUpstreamCheckPeriod);
  const std::optional<Identity>& identity = host_.node.get_config().identity;
  if (identity && identity->get_id() == stream_->origin) return fetch_from_custody();
  if (socket_) {
    if (host_.now() >= next_keepalive_at_ && socket_->get_outstanding_bytes() == 0) {
      next_keepalive_at_ = host_.now() + kUpstreamKeepalivePeriod;
      socket_->write(encode_message({MessageKind::keepalive}, host_.slice_size));
    }
    if (socket_->get_unanswered_time() >= kUpstreamTimeout) {
      router_.report_silence(socket_->get_peer());
    } else if (response_start_ || router_.is_successor(stream_->origin, socket_->get_peer())) {
      return;
    }
  }
  const auto next_hop = router_.select_next_hop(stream_->origin, stream_->id, {});
  if (!next_hop) return fetch_from_custody();
  // A handshake that has timed out starts again, because its retries are limited.
  if (!socket_ || socket_->get_peer() != next_hop || !socket_->is_connected())
    return send_request(*next_hop);
  timer_.start_after(kUpstreamTimeout);
}

void UpstreamFetch::send_request(Neighbor next_hop) {
  socket_ = pools_[next_hop].take_socket();
  if (!socket_) socket_ = host_.tcp.connect(next_hop, kProxyTcpSettings);
  response_start_.reset();
  next_keepalive_at_ = host_.now() + kUpstreamKeepalivePeriod;
  const auto on_progress = [this] {
    if (!response_start_) response_start_ = host_.now();
    next_keepalive_at_ = host_.now() + kUpstreamKeepalivePeriod;
  };
  socket_->set_handlers({.on_message = std::bind_front(&UpstreamFetch::on_response, this),
                         .on_progress = on_progress,
                         .on_closed = [this] { socket_.reset(); }});
  const std::string path = fmt::format("{} {} {}", static_cast<std::uint64_t>(key_.segment.stream),
                                       key_.segment.segment, key_.rendition);
  socket_->write(encode_message({MessageKind::rendition_request, path}, host_.slice_size));
}

void UpstreamFetch::on_response(const Slices& slices) {
  const TimePoint written_at = response_start_.value_or(host_.now());
  const Neighbor server = socket_->get_peer();
  router_.report_reply(server);
  pools_[server].add_socket(std::move(socket_));
  Message response = decode_message(slices);
  if (response.body.parts.empty()) return;
  router_.mark_stream_carried(stream_->id, stream_->origin);
  finish_fetch(std::make_shared<Rendition>(
      Rendition{response.body.layer_count, std::move(response.body.parts[0]),
                written_at - Duration(std::stoll(response.text))}));
}

void UpstreamFetch::fetch_from_custody() {
  if (custody_fetch_) return;
  const auto to_rendition = [this](const Segment& segment) -> RenditionPtr {
    const auto published_at = host_.node.get_transport().estimate_publication_time(key_.segment);
    return std::make_shared<Rendition>(
        Rendition{1, split_into_slices(assemble_layer(segment, 0), host_.slice_size),
                  published_at.value_or(host_.now())});
  };
  custody_fetch_ = host_.node.get_consumer().fetch_segment(
      {.stream = stream_, .segment = key_.segment.segment, .layer_count = 1},
      [=, this](const Result<Segment>& segment) { finish_fetch(segment.map(to_rendition)); });
}

void UpstreamFetch::finish_fetch(Result<RenditionPtr> result) {
  std::exchange(on_done_, {})(std::move(result));
}

}  // namespace ridgecast::testbed
