#include "gateway/playout/playout_service.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/waiter_list.hpp"
#include "consumer/playout_cursor.hpp"
#include "gateway/playout/tuning.hpp"

#define KNOB(name, value) ([] { static const double v = std::getenv(#name) ? std::atof(std::getenv(#name)) : (value); return v; }())  // EXP
namespace ridgecast::gateway {
namespace {

/// Further fetches are neither shared nor retained; the players' connections bound them.
constexpr std::size_t kMaxSharedFetchCount = 256;

}  // namespace

/// One player's request for the result of a SharedFetch.
class PlayoutService::Waiter final : public Operation, public WaiterHook {
 public:
  Waiter(PlayoutService& service, const PlayerRequest& request, const cell::LayerPlan& plan,
         std::shared_ptr<SharedFetch> fetch, Duration enhancement_timeout,
         Callback<Segment> on_done)
      : service_(service),
        request_(request),
        plan_(plan),
        fetch_(std::move(fetch)),
        enhancement_deadline_(service.environment_.now() + enhancement_timeout),
        on_done_(std::move(on_done)),
        timer_(service.environment_.scheduler, [this] { finish_request(); }),
        prefetch_timer_(service.environment_.scheduler,
                        [this] { service_.prefetch_after(request_, plan_.prefetch_layer_count); }) {
    timer_.start_after(kMaxRequestLifetime);
    // If this segment is slow to come, the next would be too, and the player has no buffer for
    // that.
    if (enhancement_timeout == 0s) prefetch_timer_.start_after(kTuning.retry_period);
  }

  void on_fetch_changed();

 private:
  void finish_request();

  PlayoutService& service_;
  PlayerRequest request_;
  cell::LayerPlan plan_;
  std::shared_ptr<SharedFetch> fetch_;
  TimePoint enhancement_deadline_;
  Callback<Segment> on_done_;
  Timer timer_;
  Timer prefetch_timer_;
};

/// The fetch of one segment, and the most layers that it has received.
class PlayoutService::SharedFetch {
 public:
  SharedFetch(PlayoutService& service, StreamPtr stream, SegmentNumber segment)
      : service_(service),
        stream_(std::move(stream)),
        segment_(segment),
        result_(make_error(ErrorCode::timeout, fmt::format("segment {} did not arrive", segment))),
        expiry_timer_(service.environment_.scheduler, [this] { remove_from_service(); }) {}

  bool is_running() const { return operation_ != nullptr; }
  bool is_running_or_complete() const { return is_running() || result_.has_value(); }
  const Result<Segment>& get_result() const { return result_; }
  std::span<const ReceivedPart> get_parts() const { return parts_; }
  /// Returns the part that answers `request`, or null if the whole segment does or will.
  const ReceivedPart* find_part(const PlayerRequest& request) const {
    if (parts_.empty() || (request.first_quarter == 0 && (result_ || !request.needs_parts)))
      return nullptr;
    const unsigned quarter_count = SegmentSlice::kQuarterCount / parts_.size();
    const ReceivedPart& part = parts_[request.first_quarter / quarter_count];
    return request.first_quarter % quarter_count == 0 && !part.segment.layers.empty() ? &part
                                                                                      : nullptr;
  }

  /// Returns the payload bytes that all waiters together have got.
  std::size_t get_supplied_bytes() const { return supplied_bytes_; }
  void record_supply(const Segment& segment) {
    for (std::size_t layer = 0; layer < segment.layers.size(); ++layer)
      supplied_bytes_ += segment.manifest->layers[layer].payload_size;
  }

  void add_waiter(Waiter& waiter) {
    waiters_.push_back(waiter);
    waiter.on_fetch_changed();
  }

  /// Fetches `layer_count` layers, unless that many have been requested without an error, and no
  /// holder of the missing ones has been found since.
  void request_layers(unsigned layer_count, bool is_urgent, bool needs_parts) {
    const bool lacks_parts = needs_parts && !result_ && !std::exchange(needs_parts_, true);
    const bool can_get_more_layers =
        !is_running() && result_ && result_->layers.size() < layer_count &&
        service_.transport_.has_fuller_holder_since(*stream_, requested_at_);
    if (layer_count <= requested_layer_count_ && !can_get_more_layers && !lacks_parts) return;
    requested_at_ = service_.environment_.now();
    if (lacks_parts) layer_count = std::max(layer_count, requested_layer_count_);
    requested_layer_count_ = layer_count;
    expiry_timer_.cancel();
    operation_ = service_.consumer_.fetch_segment(
        {.stream = stream_,
         .segment = segment_,
         .layer_count = layer_count,
         .is_urgent = is_urgent,
         .on_progress = [this](const Segment& segment) { store_result(segment); },
         .on_parts = needs_parts_ ? std::function<void(std::vector<ReceivedPart>)>(
                                        std::bind_front(&SharedFetch::store_parts, this))
                                  : nullptr},
        [this](Result<Segment> result) {
          const OperationHandle finished_operation = std::move(operation_);
          if (!result) requested_layer_count_ = 0;
          expiry_timer_.start_after(result ? kTuning.retention_period : 0s);
          store_result(std::move(result));
          if (result_ && parts_.empty()) measure_layer_transit_time(*result_, progressed_at_);
          if (const auto transit_time = std::exchange(layer_transit_time_, std::nullopt))
            service_.live_edges_.record_layer_transit_time(stream_->id, *transit_time);
        });
  }

 private:
  void store_result(Result<Segment> result) {
    const SegmentKey key{stream_->id, segment_};
    if (result)
      service_.live_edges_.record_arrival(key, service_.transport_.estimate_publication_time(key));
    if (!result_ || (result && result->layers.size() > result_->layers.size())) {
      result_ = std::move(result);
      progressed_at_ = service_.environment_.now();
    }
    for (Waiter& waiter : waiters_) waiter.on_fetch_changed();
  }

  void store_parts(std::vector<ReceivedPart> parts) {
    parts_.resize(parts.size());
    for (std::size_t index = 0; index < parts.size(); ++index) {
      ReceivedPart& part = parts[index];
      if (parts_[index].is_final) continue;
      // A layer can be decoded only after the same layer of all earlier parts.
      if (index > 0 && parts_[index - 1].segment.layers.size() < part.segment.layers.size()) {
        part.segment.layers.resize(parts_[index - 1].segment.layers.size());
        part.is_final = parts_[index - 1].is_final;
      }
      if (part.is_final && !part.segment.layers.empty())
        measure_layer_transit_time(part.segment, service_.environment_.now());
      parts_[index] = std::move(part);
    }
    for (Waiter& waiter : waiters_) waiter.on_fetch_changed();
  }

  /// `segment` is a whole segment or a part, whose last layer arrived at `arrived_at`.
  void measure_layer_transit_time(const Segment& segment, TimePoint arrived_at) {
    const SegmentNumber number = segment.manifest->key.segment;
    const auto published_at = service_.transport_.estimate_publication_time({stream_->id, number});
    // A later request measures the path only from then on.
    if (!published_at || requested_at_ >= *published_at) return;
    const bool has_all_layers = segment.layers.size() == stream_->layer_kbps.size();
    const Duration next_layer_time =
        has_all_layers ? 0s : from_seconds(KNOB(NEXT, 0.25)) / PartId::decode_number(number).count;
    // One late part costs the rest of its segment a layer, so the slowest stands for all.
    layer_transit_time_ =
        std::max(layer_transit_time_, std::optional(arrived_at - *published_at + next_layer_time));
  }

  void remove_from_service() {
    auto& fetches = service_.fetches_;
    const auto found = fetches.find({stream_->id, segment_});
    if (found != fetches.end() && found->second.get() == this) fetches.erase(found);
  }

  PlayoutService& service_;
  StreamPtr stream_;
  SegmentNumber segment_;
  unsigned requested_layer_count_ = 0;
  TimePoint requested_at_;
  /// When `result_` last gained a layer.
  TimePoint progressed_at_;
  std::optional<Duration> layer_transit_time_;
  std::size_t supplied_bytes_ = 0;
  Result<Segment> result_;
  bool needs_parts_ = false;
  /// Empty unless the segment arrives in parts.
  std::vector<ReceivedPart> parts_;
  OperationHandle operation_;
  WaiterList<Waiter> waiters_;
  Timer expiry_timer_;
};

void PlayoutService::Waiter::on_fetch_changed() {
  const Result<Segment>& result = fetch_->get_result();
  const ReceivedPart* part = fetch_->find_part(request_);
  // The last part waits for its segment's manifest too, with which the page can share its copy.
  const bool is_part_ready = part != nullptr && (result || part != &fetch_->get_parts().back()) &&
                             (part->is_final || part->segment.layers.size() >= plan_.layer_count);
  if (!fetch_->is_running() || (result && result->layers.size() >= plan_.layer_count) ||
      is_part_ready) {
    timer_.start_after(0s);
  } else if (result || part != nullptr) {
    timer_.start_no_later_than(std::max(enhancement_deadline_, service_.environment_.now()));
  }
}

void PlayoutService::Waiter::finish_request() {
  unlink();
  prefetch_timer_.cancel();
  const std::shared_ptr<SharedFetch> fetch = std::exchange(fetch_, nullptr);
  const ReceivedPart* part = fetch->find_part(request_);
  Result<Segment> result = part != nullptr ? part->segment : fetch->get_result();
  if (result) {
    result->layers.resize(std::min<std::size_t>(result->layers.size(), plan_.layer_count));
    fetch->record_supply(*result);
    service_.prefetch_after(request_, plan_.prefetch_layer_count);
  }
  std::exchange(on_done_, {})(std::move(result));
}

PlayoutService::PlayoutService(Environment& environment, Consumer& consumer,
                               SegmentTransport& transport, cell::Cell* cell)
    : environment_(environment),
      consumer_(consumer),
      transport_(transport),
      live_edges_(environment, consumer),
      scheduler_(environment, transport, cell,
                 std::bind_front(&PlayoutService::fetch_segment, this)) {}

PlayoutService::~PlayoutService() = default;

OperationHandle PlayoutService::serve_request(const PlayerRequest& request,
                                              PlayerConnection connection) {
  if (request.needs_parts || request.first_quarter > 0) {
    connection.send_response = [this, key = SegmentKey{request.stream->id, request.segment},
                                send_response =
                                    std::move(connection.send_response)](PlayerResponse response) {
      if (const auto found = fetches_.find(key); found != fetches_.end()) {
        response.parts = found->second->get_parts();
        if (const Result<Segment>& whole = found->second->get_result();
            whole && response.slice.is_last())
          response.whole_manifest = whole->manifest;
      }
      send_response(response);
    };
  }
  return scheduler_.serve_request(request, std::move(connection));
}

OperationHandle PlayoutService::fetch_segment(const PlayerRequest& request,
                                              const cell::LayerPlan& plan,
                                              Callback<Segment> on_done) {
  const std::shared_ptr<SharedFetch> fetch = get_fetch(request.stream, request.segment);
  const Duration enhancement_timeout = plan.enhancement_timeout.value_or(
      fetch->is_running_or_complete() ? kTuning.default_enhancement_timeout : 0s);
  const bool is_urgent = enhancement_timeout == 0s;
  const unsigned cached_count =
      transport_.get_cached_layer_count(get_cache_key(*request.stream, request.segment));
  fetch->request_layers(
      is_urgent ? std::max(std::min(cached_count, plan.layer_count), 1U)
                : limit_to_mesh(request.stream, plan.layer_count),
      is_urgent, request.needs_parts && fetches_.contains({request.stream->id, request.segment}));
  // The next segments would be published before this one has arrived.
  if (is_slow_path(transport_.get_live_path(request.stream->id)))
    prefetch_after(request, plan.prefetch_layer_count);
  auto waiter = std::make_unique<Waiter>(*this, request, plan, fetch, enhancement_timeout,
                                         std::move(on_done));
  fetch->add_waiter(*waiter);
  return waiter;
}

std::optional<Segment> PlayoutService::find_base_layer(SegmentKey key) const {
  const auto found = fetches_.find(key);
  if (found == fetches_.end() || !found->second->is_running() || !found->second->get_result())
    return std::nullopt;
  Segment segment = *found->second->get_result();
  segment.layers.resize(1);
  return segment;
}

Duration PlayoutService::estimate_burst_time(SegmentKey key) {
  const double byte_rate = scheduler_.estimate_byte_capacity();
  if (byte_rate == 0) return 0s;
  // Some viewers may have yet to request the segment just before `key`.
  std::size_t byte_count = 0;
  for (auto item = fetches_.lower_bound({key.stream, key.segment - std::min(key.segment, 3U)});
       item != fetches_.end() && item->first < key; ++item)
    byte_count = std::max(byte_count, item->second->get_supplied_bytes());
  return from_seconds(static_cast<double>(byte_count) / byte_rate);
}

unsigned PlayoutService::limit_to_mesh(const StreamPtr& stream, unsigned layer_count) {
  return std::min(layer_count, consumer_.choose_layer_count(stream));
}

std::shared_ptr<PlayoutService::SharedFetch> PlayoutService::get_fetch(const StreamPtr& stream,
                                                                       SegmentNumber segment) {
  const SegmentKey key{stream->id, segment};
  if (const auto found = fetches_.find(key); found != fetches_.end()) return found->second;
  auto fetch = std::make_shared<SharedFetch>(*this, stream, segment);
  if (fetches_.size() < kMaxSharedFetchCount) fetches_.emplace(key, fetch);
  return fetch;
}

void PlayoutService::prefetch_after(const PlayerRequest& request, unsigned layer_count) {
  if (request.is_overdue) return;
  const SegmentNumber end = std::min(request.segment + 1 + kTuning.prefetch_count,
                                     request.stream->segment_count.value_or(~SegmentNumber{0}));
  for (SegmentNumber segment = request.segment + 1; segment < end; ++segment) {
    if (fetches_.size() >= kMaxSharedFetchCount) {
      return environment_.counters.increment("drop.gateway_prefetch_table_full");
    }
    const unsigned mesh_layer_count = limit_to_mesh(request.stream, layer_count);
    // A player's own buffer covers the fetch of a recording's base layer. A prefetch would take the
    // airtime of other players' first segments, and would not be urgent once it is needed.
    if (mesh_layer_count == 1 && request.stream->segment_count) return;
    get_fetch(request.stream, segment)
        ->request_layers(mesh_layer_count, /*is_urgent=*/false, request.needs_parts);
  }
}

}  // namespace ridgecast::gateway
