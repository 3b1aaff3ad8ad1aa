// The part of SegmentPusher that chooses where a page starts in a live feed, and when it skips.
#include "gateway/playout/segment_pusher.hpp"
#include "gateway/playout/tuning.hpp"

namespace ridgecast::gateway {
namespace {

/// Returns the oldest segment that is at most `start_delay` behind `live_position`.
SegmentNumber choose_start_segment(Duration live_position) {
  return std::max(live_position - kTuning.start_delay + kSegmentDuration - 1us, 0us) /
         kSegmentDuration;
}

}  // namespace

void SegmentPusher::find_live_edge() {
  lookup_ = context_.players.get_live_edges().find_live_edge(
      stream_, [this](const Result<SegmentNumber>& edge) {
        on_live_edge(edge);
        lookup_.reset();
      });
  if (!next_segment_) fetch_predicted_segment();
}

void SegmentPusher::fetch_predicted_segment() {
  const auto first_published_at = context_.transport.estimate_publication_time({stream_->id, 0});
  if (!first_published_at || context_.transport.get_live_path(stream_->id).has_long_bursts) return;
  // The start is chosen when the query has been answered.
  const SegmentNumber segment =
      choose_start_segment(now() + kTuning.retry_period - *first_published_at + kSegmentDuration);
  if (context_.transport.get_cached_layer_count({stream_->id, segment}) > 0) return;
  predicted_fetch_ = context_.consumer.fetch_segment({.stream = stream_,
                                                      .segment = segment,
                                                      .layer_count = 1,
                                                      .timeout = kTuning.query_timeout,
                                                      .is_urgent = true},
                                                     [](const Result<Segment>&) {});
}

void SegmentPusher::on_live_edge(const Result<SegmentNumber>& edge) {
  if (!edge) {
    // The follower decides on a withdrawn version, which another may replace.
    is_segment_withdrawn_ = edge.error().code == ErrorCode::withdrawn;
    report_error(is_segment_withdrawn_ ? ErrorCode::not_ready : edge.error().code);
    skip_count_ = 0;
    // A page that has a position goes on from it.
    if (next_segment_) live_origin_ = now() - *next_segment_ * kSegmentDuration;
    return;
  }
  timer_.start_after(0s);
  live_edge_ = *edge;
  const Duration position = context_.players.get_live_edges().estimate_live_position(
      stream_, *edge, context_.transport.estimate_publication_time({stream_->id, *edge}));
  live_origin_ = now() - position;
  // After an outage, all poles would otherwise fetch segments that their pages then skip.
  if (next_segment_ && skip_count_ == 0 && !is_stalled_beyond_max_delay()) return;
  // A page that started closer to a new feed's camera would never have time for enhancement layers.
  if (position < kTuning.start_delay - kSegmentDuration) {
    retry_at_ = now() + kTuning.start_delay - kSegmentDuration - position;
  }
  const Duration arrival_position =
      position + estimate_queue_time() +
      std::min(link_rate_.estimate_base_transfer_time(stream_->layer_kbps), get_buffered_time());
  SegmentNumber start = std::min(choose_start_segment(arrival_position), *edge);
  if (const LivePath path = context_.transport.get_live_path(stream_->id);
      !is_fast_path(path) && !has_sent_segment_) {
    // The page needs the same lag as a node, and the path may have no room for older segments.
    // `live_origin_` stops soon after the newest segment, which a slow path delivers much later.
    const TimePoint published_at =
        context_.transport.estimate_publication_time({stream_->id, *edge})
            .value_or(*live_origin_ + (*edge + 1) * kSegmentDuration);
    const LiveStart live_start(*edge, published_at, path);
    const bool is_slow = is_slow_path(path);
    start = std::clamp<std::int64_t>(live_start.choose_segment(now()), is_slow ? 0 : start,
                                     *edge + (is_slow ? 1 : 0));
    start_window_ = live_start.choose_window(start, buffer_end_, context_.environment.random);
    retain_lag(std::max(start_window_->earliest, start_window_->latest) - published_at -
               (std::int64_t{start} - *edge) * kSegmentDuration);
  }
  if (!next_segment_ && get_resume_segment() > start) {
    start = get_resume_segment();
    // The camera may have stopped, and the page must learn that it has left the other version.
    if (const Result<> announced = announce_stream(subscription_.is_sound_only); !announced)
      return report_error(announced.error().code);
  }
  if (next_segment_ && start <= *next_segment_) return;
  is_jump_ = has_sent_segment_;
  next_segment_ = start;
}

bool SegmentPusher::try_skip_overdue_segment() {
  // A cached segment costs the mesh nothing, so on_response() decides on it.
  if (!is_next_segment_overdue() ||
      context_.transport.get_cached_layer_count({stream_->id, *next_segment_}) > 0)
    return false;
  // If the live edge is overdue too, the camera may have stopped, so the page plays up to it.
  if (skip_count_ > 0 && *next_segment_ <= live_edge_) return false;
  schedule_skip();
  if (skip_count_ == 0) {
    skip_count_ = 1;
    timer_.start_after(0s);
  } else {
    // The feed may have a new version instead. `timer_` repeats the query of the live edge.
    resolve_stream();
  }
  return true;
}

void SegmentPusher::schedule_skip() {
  // A jump replaces the buffer, so the page first plays all but what the transfer takes.
  retry_at_ = now() + get_buffered_time() - 2 * kTuning.window_time -
              link_rate_.estimate_base_transfer_time(stream_->layer_kbps);
  live_origin_.reset();
}

Duration SegmentPusher::compute_live_delay() const {
  return now() - *live_origin_ + (is_jump_ ? 0s : get_buffered_time()) -
         *next_segment_ * kSegmentDuration;
}

Duration SegmentPusher::estimate_queue_time() const {
  if (!client_) return 0s;
  return std::min(context_.players.get_response_queue()->compute_backlog_time(),
                  kTuning.deadline_margin);
}

Duration SegmentPusher::compute_start_wait() const {
  if (has_sent_segment_ || !start_window_ || !is_following_live()) return 0s;
  Duration wait_time = std::min(start_window_->earliest - now(),
                                max_live_delay_ - kTuning.window_time - compute_live_delay());
  if (!is_successor_cached() && is_slow_path(context_.transport.get_live_path(stream_->id)))
    wait_time = std::max(wait_time, start_window_->latest - now());
  return wait_time - 2 * kTuning.window_time;
}

void SegmentPusher::retain_lag(Duration initial_lag) {
  const LivePath path = context_.transport.get_live_path(stream_->id);
  max_live_delay_ =
      std::max(max_live_delay_, compute_retained_lag(path, initial_lag) + kSegmentDuration);
}

bool SegmentPusher::should_await_successor() const {
  return !has_sent_segment_ && state_ == player::ViewerState::starting && is_following_live() &&
         now() + kTuning.window_time + estimate_queue_time() <
             buffer_end_ + from_milliseconds(player::kMaxStartTime) &&
         !is_successor_cached() &&
         compute_live_delay() + 2 * kTuning.window_time > compute_max_live_delay();
}

Duration SegmentPusher::compute_max_live_delay() const {
  const LivePath path = context_.transport.get_live_path(stream_->id);
  const bool has_backlog = !is_successor_cached();
  if (!has_backlog && !has_sent_segment_) return max_live_delay_;
  const Duration silence =
      now() - (has_sent_segment_ ? std::max(sent_at_, TimePoint{}) : buffer_end_);
  const Duration max_lag =
      has_backlog ? compute_max_backlog_lag(path, silence) : compute_max_lag(path);
  return std::max(max_live_delay_, max_lag + kSegmentDuration);
}

bool SegmentPusher::is_stalled_beyond_max_delay() const {
  return is_following_live() && get_buffered_time() == 0s &&
         compute_live_delay() > compute_max_live_delay();
}

bool SegmentPusher::is_next_segment_overdue() const {
  if (!is_following_live() || !is_fast_path(context_.transport.get_live_path(stream_->id)))
    return false;
  const auto published_at =
      context_.transport.estimate_publication_time({stream_->id, *next_segment_});
  return published_at && now() - *published_at + kSegmentDuration > compute_max_live_delay();
}

bool SegmentPusher::is_following_live() const {
  return subscription_.is_live && stream_->is_running_feed() && live_origin_ && !end_segment_ &&
         state_ != player::ViewerState::paused;
}

}  // namespace ridgecast::gateway
