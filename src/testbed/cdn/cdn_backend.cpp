#include "testbed/cdn/cdn_backend.hpp"

#include "baselines/baselines.hpp"

// journal/baseline-tuning.md has the sweeps behind these constants.
namespace ridgecast::testbed {
namespace {

/// With this much left in the buffer, a higher rendition that has not reached the pole is replaced
/// by the lowest.
constexpr Duration kFallbackBufferedTime = 1500ms;
/// The throughput with which a player that arrives from another pole keeps its rendition.
constexpr Duration kRoamingFetchTime = 500ms;

struct RenditionResponse : gateway::PlayerResponse {
  RenditionPtr rendition;
};

MessageBody to_body(const Rendition& rendition) {
  return {.layer_count = rendition.rendition, .parts = {rendition.payload}};
}

}  // namespace

class CdnBackend::Request final : public Operation {
 public:
  Request(CdnBackend& owner, gateway::PlayerRequest request, gateway::PlayerConnection connection)
      : owner_(owner),
        request_(std::move(request)),
        connection_(std::move(connection)),
        policy_(
            owner.get_policy(connection_.client ? connection_.client->id : ViewerId{}, request_)),
        timer_(owner.host_.get_scheduler(), [this] { fetch_ ? fall_back() : admit_request(); }) {
    // A player asks no earlier than this.
    timer_.start_after(std::max(get_buffered_time() - policy_->get_request_lead(), 0us));
  }

  ~Request() override {
    if (!sent_) return;
    FetchReport report{.received_layer_count = sent_->rendition,
                       .received_bytes = count_bytes(sent_->payload),
                       .elapsed = now() - std::max(started_at_, sent_->published_at)};
    policy_->record_fetch(report);
  }

 private:
  TimePoint now() const { return owner_.host_.now(); }
  Duration get_buffered_time() const {
    return std::max(created_at_ + request_.buffered_time.value_or(0s) - now(), 0us);
  }

  void admit_request() {
    Node& node = owner_.host_.node;
    started_at_ = now();
    node.get_router().mark_stream_watched(request_.stream->id, request_.stream->origin);
    if (connection_.client) {
      node.get_cell()->set_late(owner_.responses_->compute_slack() < -kSegmentDuration);
      const cell::Admission admission = node.get_cell()->admit_browser(
          *connection_.client, owner_.rendition_kbps_[0] * 125.0, request_.is_playing);
      if (admission != cell::Admission::admitted)
        return connection_.send_response({tl::unexpected(cell::to_error(admission))});
    }
    const Duration spare_time = get_buffered_time() - kFallbackBufferedTime;
    const unsigned rendition =
        spare_time > 0s ? policy_->choose_layer_count(kMaxLayerCount, get_buffered_time()) : 1;
    if (rendition > 1) timer_.start_after(spare_time);
    fetch_rendition(rendition);
  }

  void fall_back() {
    policy_->record_fetch({.elapsed = now() - started_at_, .has_timed_out = true});
    fetch_rendition(1);
  }

  void fetch_rendition(unsigned rendition) {
    fetch_ = owner_.proxy_.fetch_rendition(
        request_.stream,
        {{request_.stream->id, request_.segment}, static_cast<std::uint8_t>(rendition)},
        std::bind_front(&Request::queue_response, this));
  }

  void queue_response(const Result<RenditionPtr>& rendition) {
    timer_.cancel();
    if (!rendition) return connection_.send_response({tl::unexpected(rendition.error())});
    owner_.live_edges_.record_arrival({request_.stream->id, request_.segment},
                                      (*rendition)->published_at);
    const auto write_response = [this, stored = *rendition](AccessCategory category) {
      sent_ = stored;
      connection_.send_response(
          RenditionResponse{{Segment{}, category, {}, stored->published_at}, stored});
    };
    if (!connection_.client) return write_response(AccessCategory::best_effort);
    const TimePoint deadline = owner_.host_.node.get_cell()->adjust_deadline(
        *connection_.client, now() + kSegmentDuration);
    response_ =
        owner_.responses_->add_response({.deadline = deadline,
                                         .write_response = write_response,
                                         .get_outstanding_bytes = connection_.get_outstanding_bytes,
                                         .min_bytes = count_bytes((*rendition)->payload),
                                         .is_first_segment = !request_.is_playing});
  }

  CdnBackend& owner_;
  gateway::PlayerRequest request_;
  gateway::PlayerConnection connection_;
  std::shared_ptr<LayerPolicy> policy_;
  TimePoint created_at_ = now();
  TimePoint started_at_;
  RenditionPtr sent_;
  Timer timer_;
  OperationHandle fetch_;
  OperationHandle response_;
};

CdnBackend::CdnBackend(HttpHost& host, std::vector<std::uint32_t> rendition_kbps)
    : host_(host),
      rendition_kbps_(std::move(rendition_kbps)),
      proxy_(host),
      live_edges_(host.node.get_environment(), host.node.get_consumer()) {
  if (cell::Cell* cell = host.node.get_cell()) {
    responses_.emplace(host.get_scheduler(), cell->get_face().get_estimator(),
                       cell->get_face().get_properties());
  }
}

CdnBackend::~CdnBackend() = default;

MessageBody CdnBackend::build_body(const gateway::PlayerResponse& response) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-static-cast-downcast): Request sends no other type.
  return to_body(*static_cast<const RenditionResponse&>(response).rendition);
}

OperationHandle CdnBackend::serve_pole(const Message& request,
                                       const std::function<void(const Message&)>& send_response) {
  const RenditionKey key = decode_rendition_request(request);
  const auto send_rendition = [this, send_response](const Result<RenditionPtr>& rendition) {
    if (!rendition) return send_response({MessageKind::response});
    const Duration age = std::max(host_.now() - (*rendition)->published_at, 0us);
    send_response({MessageKind::response, std::to_string(age.count()), to_body(**rendition)});
  };
  const Result<StreamPtr> stream = host_.node.get_directory().find_stream(key.segment.stream);
  if (stream) return proxy_.fetch_rendition(*stream, key, send_rendition);
  send_rendition(tl::unexpected(stream.error()));
  return nullptr;
}

OperationHandle CdnBackend::serve_request(const gateway::PlayerRequest& request,
                                          gateway::PlayerConnection connection) {
  return std::make_unique<Request>(*this, request, std::move(connection));
}

std::shared_ptr<LayerPolicy> CdnBackend::get_policy(ViewerId viewer,
                                                    const gateway::PlayerRequest& request) {
  auto& [stream, policy] = policies_[viewer];
  if (policy && stream == request.stream->id) return policy;
  stream = request.stream->id;
  policy = create_rendition_policy(request.stream, rendition_kbps_);
  if (const unsigned rendition = request.received_layer_count; rendition > 0) {
    policy->record_fetch({.received_layer_count = rendition,
                          .received_bytes = std::size_t{rendition_kbps_.at(rendition - 1)} * 250,
                          .elapsed = kRoamingFetchTime});
  }
  return policy;
}

}  // namespace ridgecast::testbed
