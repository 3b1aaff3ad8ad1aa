#include "gateway/playout/live_edge_tracker.hpp"

#include <utility>

#include "base/waiter_list.hpp"
#include "gateway/playout/tuning.hpp"
#include "link/site_limits.hpp"

namespace ridgecast::gateway {

class LiveEdgeTracker::Waiter final : public Operation, public WaiterHook {
 public:
  Waiter(Scheduler& scheduler, Callback<SegmentNumber> on_done)
      : on_done_(std::move(on_done)),
        timer_(scheduler, [this] { std::exchange(on_done_, {})(result_); }) {}

  void set_result(const Result<SegmentNumber>& result) {
    unlink();
    result_ = result;
    timer_.start_after(0s);
  }

 private:
  Callback<SegmentNumber> on_done_;
  Result<SegmentNumber> result_;
  Timer timer_;
};

struct LiveEdgeTracker::Feed {
  Feed(Scheduler& scheduler, std::function<void()> on_idle)
      : transit(scheduler.now()), idle_timer(scheduler, std::move(on_idle)) {}

  std::optional<SegmentNumber> edge;
  TimePoint fresh_until;
  TimePoint queried_at;
  TransitEstimator transit;
  OperationHandle query;
  WaiterList<Waiter> waiters;
  Timer idle_timer;
};

LiveEdgeTracker::LiveEdgeTracker(Environment& environment, Consumer& consumer)
    : environment_(environment), consumer_(consumer) {}

LiveEdgeTracker::~LiveEdgeTracker() = default;

OperationHandle LiveEdgeTracker::find_live_edge(const StreamPtr& stream,
                                                Callback<SegmentNumber> on_done) {
  Feed* const found = acquire_feed(stream->id);
  if (found == nullptr)
    return consumer_.find_live_edge(stream, kTuning.query_timeout, std::move(on_done));
  Feed& feed = *found;
  auto waiter = std::make_unique<Waiter>(environment_.scheduler, std::move(on_done));
  if (feed.edge && environment_.now() < feed.fresh_until) {
    waiter->set_result(*feed.edge);
  } else {
    feed.waiters.push_back(*waiter);
  }
  // Arrivals alone can lag behind the camera after an outage, so a fresh edge is queried too.
  if (!feed.query &&
      (!feed.waiters.empty() || environment_.now() >= feed.queried_at + 3 * kSegmentDuration)) {
    query_live_edge(stream, feed);
  }
  return waiter;
}

std::optional<SegmentNumber> LiveEdgeTracker::find_rounded_edge(StreamId stream,
                                                                SegmentNumber interval) const {
  const auto found = feeds_.find(stream);
  if (found == feeds_.end() || !found->second->edge) return std::nullopt;
  const Feed& feed = *found->second;
  const SegmentNumber offset = *feed.edge % interval;
  if (environment_.now() >= feed.fresh_until + (interval - 1 - offset) * kSegmentDuration)
    return std::nullopt;
  return feed.edge;
}

void LiveEdgeTracker::prefetch_live_edge(const StreamPtr& stream) {
  Feed* const feed = acquire_feed(stream->id);
  if (feed != nullptr && !feed->query && (!feed->edge || environment_.now() >= feed->fresh_until))
    query_live_edge(stream, *feed, kTuning.max_edge_age);
}

void LiveEdgeTracker::record_arrival(SegmentKey key, std::optional<TimePoint> published_at) {
  const auto found = feeds_.find(key.stream);
  if (found == feeds_.end()) return;
  Feed& feed = *found->second;
  if (!feed.edge || key.segment <= *feed.edge) return;
  feed.edge = key.segment;
  // A segment that an outage has delayed is no longer the newest.
  feed.fresh_until = std::min(environment_.now() + kSegmentDuration,
                              published_at.value_or(environment_.now()) + kTuning.max_edge_age);
}

void LiveEdgeTracker::record_layer_transit_time(StreamId stream, Duration elapsed) {
  if (Feed* const feed = acquire_feed(stream)) feed->transit.record_layer_transit_time(elapsed);
}

TransitEstimator LiveEdgeTracker::update_transit(StreamId stream, Duration base_transit_time) {
  const auto found = feeds_.find(stream);
  if (found == feeds_.end()) return TransitEstimator(environment_.now());
  found->second->transit.record_base_transit_time(base_transit_time, environment_.now());
  return found->second->transit;
}

Duration LiveEdgeTracker::estimate_live_position(const StreamPtr& stream, SegmentNumber segment,
                                                 std::optional<TimePoint> published_at) {
  if (!stream->is_running_feed()) return 0s;
  const TimePoint now = environment_.now();
  const Duration position =
      (segment + 1) * kSegmentDuration + std::max(now - published_at.value_or(now), 0us);
  Feed* feed = acquire_feed(stream->id);
  const SegmentNumber newest = std::max(segment, feed != nullptr ? feed->edge.value_or(0) : 0);
  const Duration max_position = (newest + 1) * kSegmentDuration + kTuning.max_edge_age;
  // After an outage, the camera is ahead of every segment that has arrived.
  if (position > max_position && feed != nullptr && !feed->query &&
      now >= feed->queried_at + kSegmentDuration) {
    query_live_edge(stream, *feed);
  }
  return std::min(position, max_position);
}

LiveEdgeTracker::Feed* LiveEdgeTracker::acquire_feed(StreamId stream) {
  if (!feeds_.contains(stream)) {
    if (feeds_.size() >= kMaxFeedCount) return nullptr;
    feeds_[stream] =
        std::make_unique<Feed>(environment_.scheduler, [this, stream] { feeds_.erase(stream); });
  }
  Feed& feed = *feeds_[stream];
  feed.idle_timer.start_after(kTuning.idle_feed_timeout);
  return &feed;
}

void LiveEdgeTracker::query_live_edge(const StreamPtr& stream, Feed& feed, Duration lifetime) {
  feed.queried_at = environment_.now();
  feed.query = consumer_.find_live_edge(
      stream, kTuning.query_timeout, [this, &feed, lifetime](Result<SegmentNumber> result) {
        if (result) {
          result = std::max(*result, feed.edge.value_or(0));
          feed.edge = *result;
          feed.fresh_until = environment_.now() + lifetime;
        }
        while (!feed.waiters.empty()) feed.waiters.front().set_result(result);
        feed.query.reset();
      });
}

}  // namespace ridgecast::gateway
