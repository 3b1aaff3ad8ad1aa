// The part of SegmentPusher that finds the live edge and applies the PlayoutCursor's live rules.
#include "consumer/tuning.hpp"
#include "gateway/playout/segment_pusher.hpp"
#include "gateway/playout/tuning.hpp"

namespace ridgecast::gateway {

void SegmentPusher::find_live_edge() {
  lookup_ = context_.players.get_live_edges().find_live_edge(
      stream_, [this](const Result<SegmentNumber>& edge) {
        on_live_edge(edge);
        lookup_.reset();
      });
  if (!is_refused()) fetch_predicted_segment();
}

void SegmentPusher::update_target() {
  if (is_following_live() && cursor_.has_position() && std::exchange(is_interrupted_, false))
    delay_controller_.record_interruption(compute_live_delay(), std::exchange(has_stalled_, false),
                                          now());
  const LivePath path = context_.transport.get_live_path(stream_->id);
  if (!is_fast_path(path)) return cursor_.set_target({});
  const TransitEstimator transit =
      context_.players.get_live_edges().update_transit(stream_->id, path.transit_time);
  cursor_.set_target(delay_controller_.compute_target(
      {.transit_time = path.transit_time,
       .peak_transit_time = transit.get_peak_transit_time(now()),
       .layer_transit_time = transit.estimate_layer_transit_time(),
       .link_count = context_.count_links(stream_->origin),
       .burst_time =
           client_ ? context_.players.estimate_burst_time({stream_->id, cursor_.get_next_segment()})
                   : 0s,
       .load = client_ ? context_.cell->forecast_load() : 0,
       .roam_time = get_roam_time(),
       .has_fallback = can_send_fallback(),
       .max_part_count = get_max_part_count()},
      is_following_live() && cursor_.has_started() ? std::optional(compute_live_delay())
                                                   : std::nullopt,
      now()));
}

void SegmentPusher::check_late_layers(unsigned layer_count, bool is_mesh_late) {
  // The rest of a segment cannot have the layers that an earlier slice has lacked.
  if (cursor_.get_next_quarter() > 0 && excused_layer_count_ > 0) return;
  const unsigned previous_count =
      std::max(subscription_.received_layer_count, std::exchange(excused_layer_count_, 0));
  // The scheduler lowers the ceiling of a page that misses layers for a long time. That is the
  // remedy only once a longer delay is none.
  if (layer_count >= previous_count || !is_following_live() || !cursor_.has_started() ||
      compute_live_delay() + kConsumerTuning.max_delay_excess >= PlayoutTarget::kMaxDelay ||
      context_.fixed_live_delay || !is_mesh_late ||
      get_buffered_time() > get_target().get_min_enhancement_buffer())
    return;
  excused_layer_count_ = previous_count;
  delay_controller_.record_late_layers(compute_live_delay(), now());
}

double SegmentPusher::get_load() const { return client_ ? context_.cell->get_load().current : 0; }

bool SegmentPusher::is_radio_idle() const { return client_ && get_load() < kTuning.idle_load; }

Duration SegmentPusher::get_roam_time() const {
  return client_ ? std::max(context_.cell->get_roam_time(), now() > TimePoint{} + from_seconds(KNOB(ROAMAT, 0)) ? from_seconds(KNOB(ROAM, 0)) : 0s) : 0s;
}

bool SegmentPusher::can_send_fallback() const {
  return client_ && subscription_.accepts_fallback && !subscription_.is_sound_only &&
         get_load() < kTuning.fallback_load;
}

void SegmentPusher::check_fallback() {
  if (fallback_ || is_request_answered_ || !can_send_fallback() || !is_following_live() ||
      !cursor_.has_started() || cursor_.is_jump() || cursor_.get_next_quarter() > 0 ||
      subscription_.revision != stream_->revision ||
      get_buffered_time() < get_target().get_enhancement_reserve() + cell::kTuning.window_time)
    return;
  if (const Duration excess = get_buffered_time() - get_roam_time() - from_seconds(KNOB(LEAD, 0.1));
      excess > 0s)
    return timer_.start_no_later_than(now() + excess);
  std::optional<Segment> segment =
      context_.players.find_base_layer({stream_->id, cursor_.get_next_segment()});
  if (!segment) return timer_.start_no_later_than(now() + cell::kTuning.window_time / 2);
  const auto write_response = [this, header = create_header(),
                               segment = std::move(*segment)](AccessCategory category) mutable {
    header.is_fallback = true;
    header.live_position = get_live_position();
    if (link_.send_segment(header, {segment, category}, /*is_sound_only=*/false))
      context_.environment.counters.increment("gateway.fallback_segments");
  };
  fallback_ = context_.players.get_response_queue()->add_response(
      {.deadline = cursor_.get_buffer_end(),
       .write_response = write_response,
       .get_outstanding_bytes = [this] { return link_.get_outstanding_bytes(); },
       .client = client_->id});
}

SegmentPlayback SegmentPusher::plan_playback() const {
  const LiveFeed feed = get_live_feed();
  const TimePoint successor_due_at = feed.get_capture_time(cursor_.get_next_segment() + 2) +
                                     feed.path.transit_time + get_target().get_deadline_margin();
  // If the next segment is late, the page needs all of this one.
  const bool can_omit_start = state_ == player::ViewerState::starting &&
                              (now() < successor_due_at || is_successor_cached());
  const Duration start_offset =
      can_omit_start
          ? std::chrono::floor<std::chrono::milliseconds>(cursor_.compute_start_offset(feed, now()))
          : 0ms;
  return {start_offset, cursor_.choose_playback_rate(feed, start_offset, now())};
}

SegmentNumber SegmentPusher::skip_uncached_segments(const LiveFeed& feed, SegmentNumber segment,
                                                    SegmentNumber edge) const {
  // A page can hold a newer segment until it is old enough, but only for kMaxStartTime.
  const TimePoint max_capture_time =
      now() + from_milliseconds(player::kMaxStartTime) - cursor_.get_target().min_delay;
  while (segment < edge && segment != predicted_segment_ &&
         (cursor_.get_target().min_delay < kTuning.max_edge_start_delay ||
          feed.get_capture_time(segment + 1) <= max_capture_time) &&
         context_.transport.get_cached_layer_count({stream_->id, segment}) == 0)
    ++segment;
  return segment;
}

void SegmentPusher::fetch_predicted_segment() {
  const auto feed = find_live_feed(context_.transport, stream_->id);
  if (feed && feed->path.has_long_bursts) return;
  SegmentNumber segment = cursor_.get_next_segment();
  if (cursor_.has_position()) {
    // A page that has no buffer left may have to skip.
    if (get_buffered_time() == 0s) return;
  } else {
    if (!feed) return;
    update_target();
    predicted_segment_.reset();
    const std::int64_t newest = (now() - feed->origin) / kSegmentDuration - 1;
    segment = skip_uncached_segments(
        *feed, std::max<std::int64_t>(cursor_.choose_start_segment(*feed, kAnySegment, now()), 0),
        std::max<std::int64_t>(newest, 0));
    predicted_segment_ = segment;
  }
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
    cursor_.set_skipping(false);
    // A page that has a position goes on from it, unless it is frozen and the edge may soon be
    // known: after an outage, all poles would fetch segments that their pages then skip.
    const bool should_ask_again =
        get_buffered_time() == 0s && subscription_.is_live && !is_segment_withdrawn_ &&
        (context_.is_reachable(stream_->origin) || edge.error().code == ErrorCode::not_ready);
    if (cursor_.has_position() && !should_ask_again)
      live_origin_ = now() - cursor_.get_next_segment() * kSegmentDuration;
    return;
  }
  timer_.start_after(0s);
  live_edge_ = *edge;
  const Duration position = context_.players.get_live_edges().estimate_live_position(
      stream_, *edge, context_.transport.estimate_publication_time({stream_->id, *edge}));
  live_origin_ = now() - position;
  // After an outage, all poles would otherwise fetch segments that their pages then skip.
  if (cursor_.has_position() && !cursor_.is_skipping() && !is_stalled_beyond_max_delay()) return;
  const LivePath path = context_.transport.get_live_path(stream_->id);
  const LiveFeed fast_feed{*live_origin_, {.transit_time = path.transit_time}};
  update_target();
  const TimePoint arrival_at =
      now() + estimate_queue_time() +
      std::min(transfer_.get_link_rate().estimate_base_transfer_time(stream_->layer_kbps),
               get_buffered_time());
  SegmentNumber start =
      std::max<std::int64_t>(cursor_.choose_start_segment(fast_feed, *edge, arrival_at), 0);
  if (is_fast_path(path)) {
    // A crowd that resumes on a busy radio needs its whole buffer, and shares each fetch.
    const bool is_resuming_crowd =
        cursor_.has_position() && client_ &&
        context_.cell->get_load().potential > cell::kTuning.steering_load;
    if (!is_resuming_crowd) start = skip_uncached_segments(fast_feed, start, *edge);
  } else if (!cursor_.has_started()) {
    // `live_origin_` stops soon after the newest segment, which a slow path delivers much later.
    const LiveFeed feed = find_live_feed(context_.transport, stream_->id).value_or(get_live_feed());
    start = std::max<std::int64_t>(cursor_.choose_start_segment(feed, *edge, now()),
                                   is_slow_path(path) ? 0 : start);
    start_window_ = cursor_.choose_start_window(feed, start, cursor_.get_buffer_end(),
                                                context_.environment.random);
    cursor_.retain_delay(path, std::max(start_window_->earliest, start_window_->latest) -
                                   feed.get_capture_time(start));
  }
  if (!cursor_.has_position() && cursor_.get_resume_segment(stream_->id) > start) {
    start = cursor_.get_resume_segment(stream_->id);
    // The camera may have stopped, and the page must learn that it has left the other version.
    if (const Result<> announced = announce_stream(subscription_.is_sound_only); !announced)
      return report_error(announced.error().code);
  }
  if (cursor_.has_position() && start <= cursor_.get_next_segment()) return;
  has_skipped_ = cursor_.has_position();
  cursor_.jump_to(start);
}

bool SegmentPusher::try_skip_overdue_segment() {
  // A cached segment costs the mesh nothing, so on_response() decides on it.
  if (!is_next_segment_overdue() ||
      context_.transport.get_cached_layer_count({stream_->id, cursor_.get_next_segment()}) > 0)
    return false;
  // If the live edge is overdue too, the camera may have stopped, so the page plays up to it.
  if (cursor_.is_skipping() && cursor_.get_next_segment() <= live_edge_) return false;
  schedule_skip();
  if (!cursor_.is_skipping()) {
    cursor_.set_skipping(true);
    timer_.start_after(0s);
  } else {
    // The feed may have a new version instead. `timer_` repeats the query of the live edge.
    resolve_stream();
  }
  return true;
}

void SegmentPusher::schedule_skip() {
  // A jump replaces the buffer, so the page first plays all but what the transfer takes.
  retry_at_ = now() + get_buffered_time() - 2 * cell::kTuning.window_time -
              transfer_.get_link_rate().estimate_base_transfer_time(stream_->layer_kbps);
  live_origin_.reset();
}

PlayoutTarget SegmentPusher::get_target() const {
  return is_following_live() ? cursor_.get_target() : PlayoutTarget{};
}

LiveFeed SegmentPusher::get_live_feed() const {
  return {*live_origin_, context_.transport.get_live_path(stream_->id)};
}

Duration SegmentPusher::estimate_queue_time() const {
  if (!client_) return 0s;
  return std::min(context_.players.get_response_queue()->compute_backlog_time(),
                  get_target().get_deadline_margin());
}

Duration SegmentPusher::compute_start_wait() const {
  if (cursor_.has_started() || !start_window_ || !is_following_live()) return 0s;
  Duration wait_time =
      std::min(start_window_->earliest - now(),
               cursor_.compute_max_delay({}) - cell::kTuning.window_time - compute_live_delay());
  if (!is_successor_cached() && is_slow_path(context_.transport.get_live_path(stream_->id)))
    wait_time = std::max(wait_time, start_window_->latest - now());
  return wait_time - 2 * cell::kTuning.window_time;
}

bool SegmentPusher::should_await_successor() const {
  return !cursor_.has_started() && state_ == player::ViewerState::starting && is_following_live() &&
         now() + cell::kTuning.window_time + estimate_queue_time() <
             cursor_.get_buffer_end() + from_milliseconds(player::kMaxStartTime) &&
         !is_successor_cached() &&
         compute_live_delay() + 2 * cell::kTuning.window_time > compute_max_live_delay();
}

Duration SegmentPusher::compute_max_live_delay() const {
  const LivePath path = context_.transport.get_live_path(stream_->id);
  if (is_successor_cached())
    return cursor_.compute_max_delay(cursor_.has_started() ? path : LivePath{});
  const TimePoint silent_since =
      cursor_.has_started() ? std::max(sent_at_, TimePoint{}) : cursor_.get_buffer_end();
  return cursor_.compute_max_delay(path, now() - silent_since);
}

bool SegmentPusher::is_stalled_beyond_max_delay() const {
  return is_following_live() && get_buffered_time() == 0s &&
         compute_live_delay() > compute_max_live_delay();
}

bool SegmentPusher::is_next_segment_overdue() const {
  const auto feed = find_live_feed(context_.transport, stream_->id);
  return is_following_live() && feed && is_fast_path(feed->path) &&
         now() - feed->get_capture_time(cursor_.get_next_segment()) >
             cursor_.compute_max_delay(feed->path);
}

bool SegmentPusher::is_following_live() const {
  return subscription_.is_live && stream_->is_running_feed() && live_origin_ && !end_segment_ &&
         state_ != player::ViewerState::paused;
}

}  // namespace ridgecast::gateway
