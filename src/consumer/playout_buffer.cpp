#include "consumer/playout_buffer.hpp"

#include "consumer/tuning.hpp"

namespace ridgecast {

FetchReport create_fetch_report(const FetchRequest& request, const Result<Segment>& result,
                                Duration elapsed) {
  FetchReport report{.segment = request.segment,
                     .requested_layer_count = request.layer_count,
                     .elapsed = elapsed,
                     .has_timed_out = elapsed >= request.timeout};
  for (; result && report.received_layer_count < result->layers.size();
       ++report.received_layer_count) {
    report.received_bytes += result->manifest->layers[report.received_layer_count].payload_size;
  }
  return report;
}

PlayoutBuffer::PlayoutBuffer(Environment& environment, const SegmentTransport& transport,
                             Consumer& consumer, std::unique_ptr<LayerPolicy> policy,
                             StreamPtr stream, PlayoutCursor& cursor, StartWindow start,
                             std::function<void()> on_change)
    : environment_(environment),
      transport_(transport),
      consumer_(consumer),
      stream_(std::move(stream)),
      policy_(std::move(policy)),
      on_change_(std::move(on_change)),
      cursor_(cursor),
      created_at_(environment.now()),
      start_(start),
      last_arrival_at_(created_at_) {}

unsigned PlayoutBuffer::count_cached_layers(SegmentNumber offset) const {
  return transport_.get_cached_layer_count({stream_->id, cursor_.get_next_segment() + offset});
}

TimePoint PlayoutBuffer::get_last_arrival_time() const {
  return count_cached_layers(0) > 0 ? environment_.now() : last_arrival_at_;
}

std::optional<Segment> PlayoutBuffer::take_segment() {
  if (is_finished() || slots_.empty() || !slots_.front().segment || slots_.front().fetch)
    return std::nullopt;
  if (environment_.now() < get_start_time()) return std::nullopt;
  if (try_skip_stale_segments()) return take_segment();
  std::optional<Segment> segment = std::move(slots_.front().segment);
  if (const auto feed = find_live_feed(transport_, stream_->id); feed && !cursor_.has_started())
    cursor_.retain_delay(feed->path, cursor_.compute_delay(*feed, environment_.now()));
  slots_.pop_front();
  cursor_.record_delivery(stream_->id, environment_.now());
  return segment;
}

Duration PlayoutBuffer::compute_excess_delay() const {
  const auto feed = find_live_feed(transport_, stream_->id);
  if (!feed || !stream_->is_running_feed()) return 0s;
  return cursor_.compute_delay(*feed, environment_.now()) - cursor_.compute_max_delay(feed->path);
}

void PlayoutBuffer::skip_segments(Duration excess_delay) {
  const auto count = static_cast<SegmentNumber>(1 + excess_delay / kSegmentDuration);
  for (SegmentNumber index = 0; index < count && !slots_.empty(); ++index) slots_.pop_front();
  cursor_.move_to(cursor_.get_next_segment() + count);
}

bool PlayoutBuffer::try_skip_stale_segments() {
  const Duration excess = compute_excess_delay();
  if (excess <= 0s || !is_stalled() || !is_fast_path(transport_.get_live_path(stream_->id)) ||
      !cursor_.try_count_skip())
    return false;
  skip_segments(excess);
  return true;
}

void PlayoutBuffer::limit_live_delay() {
  if (!cursor_.has_started()) return;
  // While fetches are outstanding, the path may have no room to catch up. But a broadcast's
  // enhancement layers last until the next request, however fast the path.
  const bool is_caught_up = slots_.empty() || (slots_.size() == 1 && count_cached_layers(0) > 0 &&
                                               is_fast_path(transport_.get_live_path(stream_->id)));
  if (const Duration excess = compute_excess_delay(); is_caught_up && excess > 0s)
    skip_segments(excess);
}

TimePoint PlayoutBuffer::start_fetches() {
  limit_live_delay();
  const TimePoint now = environment_.now();
  TimePoint next_call_at = get_start_time() > now ? get_start_time() : TimePoint::max();
  const SegmentNumber next_number = cursor_.get_next_segment();
  unsigned fetch_count = 0;
  for (SegmentNumber offset = 0; stream_->can_have_segment(next_number + offset) &&
                                 fetch_count < policy_->get_max_concurrent_fetches();
       ++offset) {
    const TimePoint due_at = now + cursor_.get_time_until_due(now) + offset * kSegmentDuration;
    const TimePoint request_at = get_request_time(next_number + offset, due_at);
    if (request_at > now) return std::min(next_call_at, request_at);
    if (offset == slots_.size()) slots_.emplace_back();
    Slot& slot = slots_[offset];
    if (!slot.fetch && !slot.segment) {
      if (now >= slot.retry_at) {
        start_fetch(slot, next_number + offset, due_at - now);
      } else {
        next_call_at = std::min(next_call_at, slot.retry_at);
      }
    }
    // Later segments would compete with the first, unless the path is so long that they must
    // overlap.
    if (!cursor_.has_started()) {
      const TimePoint overlap_at =
          created_at_ + (offset + 1) * kConsumerTuning.startup_fetch_interval;
      if (now < overlap_at) return std::min(next_call_at, overlap_at);
    }
    fetch_count += slot.fetch ? 1 : 0;
  }
  return next_call_at;
}

TimePoint PlayoutBuffer::get_start_time() const {
  if (cursor_.has_started()) return {};
  const TimePoint earliest = cursor_.get_buffer_end();
  if (slots_.size() < 2) return std::max(earliest, start_.latest);
  if (!slots_[0].segment || count_cached_layers(1) > 0 || slots_[1].segment) return earliest;
  const Duration lateness =
      slots_[0].arrived_at - created_at_ - kConsumerTuning.startup_fetch_interval;
  return std::max({earliest, start_.latest,
                   std::min(slots_[0].arrived_at + kConsumerTuning.startup_wait_factor * lateness,
                            slots_[0].arrived_at < start_.prompt_limit
                                ? start_.prompt_limit
                                : created_at_ + kConsumerTuning.max_startup_wait)});
}

TimePoint PlayoutBuffer::get_request_time(SegmentNumber number, TimePoint due_at) const {
  TimePoint time = due_at - policy_->get_request_lead();
  const LivePath path = transport_.get_live_path(stream_->id);
  const auto published_at = transport_.estimate_publication_time({stream_->id, number});
  // A longer lag helps only if the request still reaches the camera in time.
  if (published_at && !is_fast_path(path))
    time = std::min(time, *published_at - path.transit_time / 2);
  return std::max(time, due_at - kMaxRequestLifetime);
}

void PlayoutBuffer::start_fetch(Slot& slot, SegmentNumber number, Duration time_until_due) {
  FetchRequest request{
      .stream = stream_,
      .segment = number,
      .layer_count = 1,
      .timeout = time_until_due + kConsumerTuning.urgent_timeout,
      .is_urgent = (!cursor_.has_started() && number == cursor_.get_next_segment()) ||
                   time_until_due <= 2 * kConsumerTuning.delivery_margin};
  if (request.is_urgent) {
    request.layer_count = std::max(1U, transport_.get_cached_layer_count({stream_->id, number}));
  } else {
    request.layer_count =
        policy_->choose_layer_count(transport_.get_layer_ceiling(*stream_), time_until_due);
    request.timeout = time_until_due - kConsumerTuning.delivery_margin;
  }
  const TimePoint started_at = environment_.now();
  slot.fetch = consumer_.fetch_segment(request, [this, &slot, request,
                                                 started_at](Result<Segment> result) {
    const TimePoint now = environment_.now();
    FetchReport report = create_fetch_report(request, result, now - started_at);
    const auto published_at = transport_.estimate_publication_time({stream_->id, request.segment});
    report.publication_wait =
        std::clamp(published_at.value_or(started_at), started_at, now) - started_at;
    policy_->record_fetch(report);
    slot.is_withdrawn = !result && result.error().code == ErrorCode::withdrawn;
    if (result) {
      slot.segment = std::move(*result);
      slot.arrived_at = now;
      last_arrival_at_ = now;
    } else if (result.error().code != ErrorCode::timeout) {
      is_refused_ = !cursor_.has_started() && result.error().code == ErrorCode::congestion;
      slot.retry_at =
          now + std::min(++slot.failure_count * kMinRetryDelay, kConsumerTuning.max_retry_interval);
    }
    on_change_();
    slot.fetch.reset();
  });
}

}  // namespace ridgecast
