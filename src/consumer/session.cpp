#include "consumer/session.hpp"

#include "consumer/tuning.hpp"
#include "content/naming.hpp"

namespace ridgecast {

Session::Session(const ConsumerContext& context, Consumer& consumer, ndn::Name name,
                 SessionObserver& observer, StoppedViewers& stopped_viewers)
    : context_(context),
      consumer_(consumer),
      name_(std::move(name)),
      observer_(observer),
      stopped_viewers_(stopped_viewers),
      started_at_(context.environment.now()),
      follower_(context.environment, context.directory, consumer, name_),
      timer_(context.environment.scheduler, [this] { advance_session(); }) {
  timer_.start_after(0s);
}

Session::~Session() {
  const TimePoint now = context_.environment.now();
  stopped_viewers_.insert(cursor_.has_delivered_segments() ? now + kMaxRequestLifetime
                                                           : admitted_until_);
  stopped_viewers_.erase(stopped_viewers_.begin(), stopped_viewers_.upper_bound(now));
}

bool Session::try_claim_admission() {
  if (admitted_until_ == TimePoint::min() && !stopped_viewers_.empty())
    admitted_until_ = stopped_viewers_.extract(std::prev(stopped_viewers_.end())).value();
  return context_.environment.now() < admitted_until_;
}

void Session::advance_session() {
  if (playout_ && !result_) advance_playout();
  if (result_) {
    lookup_.reset();
    playout_.reset();
    timer_.cancel();
    return observer_.on_session_ended(Result<>(*result_));
  }
  if (lookup_) return;
  const bool is_waiting = !playout_ || playout_->is_next_segment_withdrawn();
  const TimePoint lookup_at =
      std::max(next_lookup_at_,
               is_waiting ? TimePoint{}
                          : playout_->get_last_arrival_time() + kConsumerTuning.arrival_timeout);
  if (context_.environment.now() < lookup_at && !follower_.is_lookup_due()) {
    timer_.start_no_later_than(
        std::min(lookup_at, context_.environment.now() + kConsumerTuning.version_check_interval));
  } else {
    is_waiting_for_segment_ = context_.environment.now() >= lookup_at;
    resolve_stream();
  }
}

void Session::advance_playout() {
  skip_if_far_behind();
  skip_if_schedule_moved();
  while (const std::optional<Segment> segment = playout_->take_segment()) {
    end_deadline_.reset();
    observer_.on_segment_ready(cursor_.get_next_segment() - 1, *segment);
  }
  if (playout_->is_finished()) {
    const TimePoint end_at = is_live() ? follower_.get_takeover_deadline() : TimePoint{};
    if (context_.environment.now() < end_at) return timer_.start_no_later_than(end_at);
    const FeedEndState end_state = context_.poll_feed_end(*stream_);
    // The node's last inventory may be from an outage that is over.
    if (!end_deadline_) end_deadline_ = context_.environment.now() + kUnknownEndTimeout;
    if (end_state == FeedEndState::pending ||
        (end_state == FeedEndState::unknown && context_.environment.now() < *end_deadline_))
      return timer_.start_no_later_than(context_.environment.now() + kMinRetryDelay);
    result_ = end_state == FeedEndState::confirmed
                  ? Result<>()
                  : make_error(ErrorCode::not_ready, "poles that do not answer may have more of " +
                                                         stream_->versioned_name.to_uri());
  } else if (!playout_->is_refused() || !try_end_as_refused()) {
    timer_.start_no_later_than(playout_->start_fetches());
  }
}

bool Session::try_end_as_refused() {
  if (cursor_.has_delivered_segments() || try_claim_admission()) return false;
  result_ = make_error(ErrorCode::congestion, "no capacity for a new viewer of " + name_.to_uri());
  return true;
}

void Session::resolve_stream() {
  lookup_ = follower_.resolve_stream(is_live(), std::bind_front(&Session::on_stream_resolved, this),
                                     /*is_stalled=*/is_waiting_for_segment_);
}

bool Session::is_live() const { return !parse_version(name_); }

void Session::on_stream_resolved(const Result<StreamPtr>& stream) {
  schedule_lookup();
  if (!stream) {
    const bool is_overdue =
        !stream_ && context_.environment.now() - started_at_ >= kConsumerTuning.name_timeout;
    if (is_overdue || stream.error().code == ErrorCode::withdrawn)
      result_ = tl::unexpected(stream.error());
    return;
  }
  if ((*stream)->kind == StreamKind::prefix) {
    result_ = make_error(ErrorCode::invalid_input, name_.to_uri() + " is not a video");
    return;
  }
  if (!stream_ || (*stream)->id != stream_->id) {
    stream_ = *stream;
    playout_.reset();
    joined_origin_.reset();
    observer_.on_stream_resolved(stream_);
  } else if (is_revision_of(**stream, *stream_)) {
    stream_ = *stream;
    if (playout_) playout_->set_stream(stream_);
    // A skip extrapolates the live edge, so it can pass an end that was not known yet.
    if (playout_ && playout_->is_finished() &&
        cursor_.get_resume_segment(stream_->id) < stream_->segment_count)
      start_playout(*stream_->segment_count - 1, {});
  }
  if (playout_ && playout_->is_next_segment_withdrawn()) skip_withdrawn_segments();
  if (result_) return;
  if (stream_->is_running_feed()) {
    // A rejoin discards the segments in transit, so a routine lookup must not cause one.
    if (!playout_ || (is_waiting_for_segment_ && !is_pinned_recording_)) find_live_edge();
  } else if (!playout_) {
    is_pinned_recording_ = !is_live();
    start_playout(std::max(context_.directory.get_playback_start(*stream_),
                           cursor_.get_resume_segment(stream_->id)),
                  {.prompt_limit = started_at_ + kMaxStartDelay});
  }
}

void Session::skip_withdrawn_segments() {
  if (playout_->is_finished()) return;
  const SegmentNumber number = cursor_.get_next_segment();
  const Result<SegmentNumber> next = find_resume_segment(context_.directory, *stream_, number);
  if (!next) {
    result_ = tl::unexpected(next.error());
  } else if (*next > number) {
    start_playout(*next, {});
  }
}

bool Session::is_backlog_arriving() const {
  return cursor_.get_resume_segment(stream_->id) > 0 &&
         is_delivering_backlog(context_.transport.get_live_path(stream_->id),
                               context_.environment.now() - playout_->get_last_arrival_time());
}

void Session::find_live_edge() {
  lookup_ =
      consumer_.find_live_edge(stream_, kLookupTimeout, [this](const Result<SegmentNumber>& edge) {
        if (!edge && edge.error().code == ErrorCode::congestion && !playout_) try_end_as_refused();
        if (edge && (!playout_ || (playout_->is_stalled() && !is_backlog_arriving()))) {
          const auto published_at =
              context_.transport.estimate_publication_time({stream_->id, *edge});
          const TimePoint origin = LiveFeed::compute_origin(
              *edge, published_at.value_or(context_.environment.now() - kSegmentDuration / 2));
          join_live_feed({origin, context_.transport.get_live_path(stream_->id)}, *edge);
        }
        schedule_lookup();
      });
}

void Session::join_live_feed(const LiveFeed& feed, SegmentNumber edge, Duration min_wait) {
  const TimePoint earliest = context_.environment.now() + min_wait;
  const std::int64_t first_segment = std::max<std::int64_t>(
      cursor_.choose_start_segment(feed, edge, earliest), cursor_.get_resume_segment(stream_->id));
  // A segment that is merely slow is not abandoned for the next, which would be no quicker.
  const std::int64_t skipped_count = playout_ ? first_segment - cursor_.get_next_segment() : -1;
  if (skipped_count == 0 || skipped_count == 1) return;
  joined_at_ = context_.environment.now();
  const auto measured_feed = find_live_feed(context_.transport, stream_->id);
  joined_origin_ = measured_feed ? std::optional(measured_feed->origin) : std::nullopt;
  StartWindow window =
      cursor_.choose_start_window(feed, first_segment, started_at_, context_.environment.random);
  window.earliest = std::max(window.earliest, earliest);
  start_playout(first_segment, window);
}

void Session::skip_if_far_behind() {
  if (!stream_->is_running_feed() || is_pinned_recording_ || !playout_->is_stalled() ||
      context_.environment.now() < joined_at_ + kConsumerTuning.backlog_timeout)
    return;
  const auto feed = find_live_feed(context_.transport, stream_->id);
  const TimePoint now = context_.environment.now();
  if (feed && cursor_.compute_delay(*feed, now) - kConsumerTuning.max_excess_lag >
                  cursor_.compute_max_delay(feed->path, now - playout_->get_last_arrival_time()))
    join_live_feed(*feed, kAnySegment - 1);
}

void Session::skip_if_schedule_moved() {
  if (!stream_->is_running_feed() || !joined_origin_) return;
  const auto feed = find_live_feed(context_.transport, stream_->id);
  if (!feed || *joined_origin_ - feed->origin <= get_schedule_tolerance(0)) return;
  joined_origin_ = feed->origin;
  // The camera may still be appending its backlog, which the next fetches will show.
  join_live_feed(*feed, kAnySegment - 1, kSegmentDuration);
}

void Session::start_playout(SegmentNumber first_segment, StartWindow start) {
  cursor_.restart_at(first_segment, std::max(context_.environment.now(), start.earliest));
  playout_.emplace(context_.environment, context_.transport, consumer_,
                   context_.create_layer_policy(context_.environment, stream_), stream_, cursor_,
                   start, [this] { timer_.start_after(0s); });
}

void Session::schedule_lookup() {
  // A whole crowd can stall at once, so its lookups thin out as the outage goes on.
  const Duration delay =
      playout_ ? std::clamp((context_.environment.now() - playout_->get_last_arrival_time()) / 3,
                            kMinRetryDelay, kConsumerTuning.max_revalidation_delay)
               : std::min(kMinRetryDelay + (context_.environment.now() - started_at_) / 3,
                          kConsumerTuning.max_revalidation_delay / 4);
  next_lookup_at_ =
      context_.environment.now() + context_.environment.random.draw_duration(delay, 2 * delay);
  timer_.start_after(0s);
  lookup_.reset();
}

}  // namespace ridgecast
