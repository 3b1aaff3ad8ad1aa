#include "player/player_policy.hpp"

namespace ridgecast::player {
namespace {

// journal/page-channel.md has the measurements behind these constants.
/// A page is not told that its phone has moved to another pole, which resets the connection only
/// when the page sends on it. So an idle, paused or refused page pings this often, which lets an
/// announcement arrive within 5 s.
constexpr Milliseconds kIdlePingPeriod = 4000;
/// A page that needs video pings when its buffer is down to what a reconnection takes, after a
/// silence within these limits. A ping costs a tenth of a base layer's airtime, so on a pole that
/// is late, pings between the segments would only make it later. With half of that buffer, half of
/// the silence is enough, unless the previous segment also took that long.
constexpr Milliseconds kReconnectionTime = 1300;
constexpr Milliseconds kMinSilence = 2400;
constexpr Milliseconds kMaxSilence = 3000;
/// A page with no first segment, or with a part of one, pings after this much, since its pole may
/// have sent it away.
constexpr Milliseconds kStartSilence = 600;
/// The kernel repeats a lost SYN only after 1 s and backs off further, so a page that needs video
/// opens a new connection after a quarter of its buffer, within these limits.
constexpr Milliseconds kMinReplyTimeout = 400;
constexpr Milliseconds kMaxReplyTimeout = 1000;
/// These replace kMinSilence and kMinReplyTimeout while the pole's radio has airtime to spare.
constexpr Milliseconds kIdleRadioSilence = 500;
constexpr Milliseconds kIdleRadioReplyTimeout = 250;
/// Browsers delay a WebSocket after failed ones: Chromium by up to 80 ms after this many, and by up
/// to 5 s after 16. They do not count other requests, so further failures are left to probes. These
/// cannot bridge a silence, in which they would fill Chromium's pool of six connections.
constexpr int kMaxAttemptCount = 10;
/// A stored copy plays if the pole has sent nothing better by the time that this much is buffered.
constexpr Milliseconds kCopyReserve = 400;
/// A fallback is in memory, so it can wait longer.
constexpr Milliseconds kFallbackReserve = 200;
/// The pole's model of the buffer may be wrong by this much.
constexpr Milliseconds kMaxBufferError = 500;
/// If a segment is still late after this many discards, the link is too slow for the delay limit.
constexpr int kMaxDiscardCount = 2;

Milliseconds get_min(Milliseconds left, Milliseconds right) { return left < right ? left : right; }
Milliseconds get_max(Milliseconds left, Milliseconds right) { return left < right ? right : left; }
Milliseconds clamp(Milliseconds value, Milliseconds low, Milliseconds high) {
  return get_max(low, get_min(value, high));
}

}  // namespace

void PlayerPolicy::start_watching(Milliseconds now, int first_segment) {
  begin_request(ViewerState::starting, now);
  next_segment_ = first_segment;
  next_quarter_ = 0;
  buffer_end_ = changed_at_ = now;
  next_attempt_at_ = get_min(next_attempt_at_, now + kMinReplyTimeout);
}

void PlayerPolicy::stop_watching(Milliseconds now) { begin_request(ViewerState::idle, now); }

void PlayerPolicy::set_state(ViewerState state, Milliseconds time) {
  state_ = state;
  meter_.set_state(state, time);
}

void PlayerPolicy::begin_request(ViewerState state, Milliseconds now) {
  ++request_id_;
  set_state(state, now);
  start_at_ = live_origin_ = kNever;
  discard_count_ = 0;
  fallback_segment_ = kDefaultSegment;
  is_refused_ = has_ended_ = false;
  is_subscription_due_ = true;
}

void PlayerPolicy::update_playback(Milliseconds now, Milliseconds buffered_time, bool is_paused,
                                   bool is_frozen) {
  if (state_ == ViewerState::idle || (state_ == ViewerState::starting && !is_paused)) return;
  const ViewerState state = is_paused                  ? ViewerState::paused
                            : is_frozen && !has_ended_ ? ViewerState::stalled
                                                       : ViewerState::playing;
  const Milliseconds error = buffered_time - get_buffered_time(now);
  if (state == state_ && get_max(error, -error) <= kMaxBufferError) return;
  // A sink plays its last frames a moment after the model has run out.
  if (state == ViewerState::playing && buffered_time <= kMaxBufferError &&
      state_ == ViewerState::stalled)
    return;
  if (state != state_ || is_paused) changed_at_ = now;
  set_state(state, now);
  buffer_end_ = now + buffered_time;
  is_status_due_ = true;
}

void PlayerPolicy::on_connection_opened(Milliseconds now) {
  is_open_ = is_subscription_due_ = true;
  is_opening_ = false;
  meter_.on_connection_opened();
  const Milliseconds silence_time = is_waiting_for_video() && heard_at_ > 0 ? now - heard_at_ : 0;
  on_message(now);
  silence_time_ = silence_time;
}

void PlayerPolicy::on_connection_closed() { is_open_ = false; }

void PlayerPolicy::on_probe_answered() {
  has_attempt_failed_ = false;
  if (attempt_count_ >= kMaxAttemptCount) next_attempt_at_ = 0;
}

void PlayerPolicy::on_message(Milliseconds now) {
  attempt_count_ = 0;
  silence_time_ = 0;
  meter_.on_message();
  heard_at_ = now;
  unanswered_since_ = kNever;
  is_receiving_ = false;
}

void PlayerPolicy::on_part(Milliseconds now) {
  on_message(now);
  is_receiving_ = true;
}

bool PlayerPolicy::try_accept_segment(Milliseconds now, const SegmentTiming& timing) {
  if (timing.max_delay <= 0) return true;
  const bool is_first_header = live_origin_ == kNever;
  const Milliseconds origin = timing.header_received_at - timing.live_position;
  live_origin_ = get_min(live_origin_, origin);
  const Milliseconds position =
      timing.number * kSegmentTime + timing.first_quarter * kSegmentTime / kQuarterCount;
  // The pole chooses another start if this one was within the limit until its transfer.
  const bool is_live_start = state_ == ViewerState::starting && next_segment_ == kDefaultSegment &&
                             timing.live_position - position <= timing.max_delay;
  if ((is_first_header && !is_live_start) ||
      (state_ != ViewerState::stalled && get_buffered_time(now) > 0)) {
    discard_count_ = 0;
    return true;
  }
  if (now - live_origin_ - position <= timing.max_delay) return true;
  if (discard_count_ == kMaxDiscardCount) {
    // The estimate is too early if the camera has paused or its clock is slow.
    live_origin_ = origin;
    return true;
  }
  ++discard_count_;
  ++request_id_;
  is_subscription_due_ = true;
  return false;
}

void PlayerPolicy::on_segment(Milliseconds now, int number, bool is_jump, Milliseconds start_time,
                              Milliseconds play_time, int end_quarter) {
  if (state_ == ViewerState::idle) return;
  is_refused_ = is_receiving_ = false;
  is_paced_ = state_ != ViewerState::starting && now > segment_received_at_ + kMinSilence / 2;
  segment_received_at_ = now;
  if (is_jump && next_segment_ != kDefaultSegment && number > next_segment_)
    meter_.record_skip((number - next_segment_) * kSegmentTime);
  next_segment_ = number + end_quarter / kQuarterCount;
  next_quarter_ = end_quarter % kQuarterCount;
  fallback_segment_ = kDefaultSegment;
  if (state_ == ViewerState::paused) {
    buffer_end_ = (is_jump ? changed_at_ : buffer_end_) + play_time;
    return;
  }
  if (state_ == ViewerState::starting) {
    const Milliseconds held_time = start_at_ == kNever ? 0 : buffer_end_ - start_at_;
    start_at_ = clamp(start_time, now, get_min(start_at_, changed_at_ + kMaxStartTime));
    buffer_end_ = start_at_ + held_time;
  }
  if (state_ == ViewerState::stalled) {
    set_state(ViewerState::playing, now);
    is_status_due_ = true;
  }
  const bool is_replaced = is_jump && state_ != ViewerState::starting;
  buffer_end_ = (is_replaced ? now : get_max(buffer_end_, now)) + play_time;
}

Action PlayerPolicy::poll_action(Milliseconds now, bool has_next_copy) {
  timeout_ = kNever;
  const Action action = poll_playback(now, has_next_copy && next_quarter_ == 0);
  return action != Action::none ? action : poll_connection(now);
}

Action PlayerPolicy::poll_playback(Milliseconds now, bool has_next_copy) {
  if (state_ == ViewerState::idle) return Action::none;
  if (is_due(now, start_at_)) {
    start_at_ = kNever;
    if (state_ == ViewerState::starting) set_state(ViewerState::playing, now);
    is_status_due_ = true;
    return Action::start_playback;
  }
  if (state_ == ViewerState::paused) return Action::none;
  const bool is_empty = state_ == ViewerState::starting && start_at_ == kNever;
  const Milliseconds reserve = has_next_copy ? kCopyReserve : kFallbackReserve;
  if ((has_next_copy || has_fallback()) &&
      is_due(now, buffer_end_ + (is_empty ? reserve : -reserve))) {
    // The pole then continues after the copy.
    ++request_id_;
    is_subscription_due_ = true;
    return Action::load_copy;
  }
  if (state_ == ViewerState::playing && !has_ended_ && is_due(now, buffer_end_)) {
    set_state(ViewerState::stalled, buffer_end_);
    changed_at_ = buffer_end_;
    is_status_due_ = true;
  }
  return Action::none;
}

Action PlayerPolicy::poll_connection(Milliseconds now) {
  const bool is_answered = unanswered_since_ == kNever;
  if (is_open_ && is_opening_ && is_answered) {
    is_opening_ = false;
    return Action::cancel_connection;
  }
  if (is_open_ && is_subscription_due_) return send_message(now, Action::send_subscription);
  if (is_open_ && is_status_due_) return send_message(now, Action::send_status);
  if (is_open_ && is_answered)
    return is_due(now, get_ping_time()) ? send_message(now, Action::send_status) : Action::none;
  if (is_open_ && !is_due(now, unanswered_since_ + get_reply_timeout(now))) return Action::none;
  // The pole's driver can hold a segment from before the outage, which would play too late.
  if (is_open_ && state_ == ViewerState::stalled &&
      is_due(now, heard_at_ + kMaxSilence + 2 * kMaxReplyTimeout)) {
    is_open_ = false;
    return Action::close_connection;
  }
  if (!is_due(now, next_attempt_at_)) return Action::none;
  unanswered_since_ = get_min(unanswered_since_, now);
  // The attempts thin out as an outage goes on.
  next_attempt_at_ =
      now + clamp((now - unanswered_since_) / 4, get_reply_timeout(now), kMaxSilence);
  const bool needs_probe = has_attempt_failed_ && attempt_count_ >= kMaxAttemptCount;
  has_attempt_failed_ = false;
  if (needs_probe) return Action::send_probe;
  ++attempt_count_;
  is_opening_ = true;
  return Action::open_connection;
}

Action PlayerPolicy::send_message(Milliseconds now, Action action) {
  const bool has_begun_playing = state_ == ViewerState::playing && reported_state_ != state_;
  if (is_subscription_due_ ||
      (is_waiting_for_video() ? !has_begun_playing : now >= heard_at_ + kIdleAnswerTime))
    unanswered_since_ = get_min(unanswered_since_, now);
  reported_state_ = state_;
  is_status_due_ = is_subscription_due_ = false;
  sent_at_ = now;
  return action;
}

bool PlayerPolicy::is_due(Milliseconds now, Milliseconds time) {
  if (now < time) timeout_ = get_min(timeout_, time);
  return now >= time;
}

PlayerStatus PlayerPolicy::get_status(Milliseconds now) const {
  const bool is_waiting = state_ == ViewerState::starting || state_ == ViewerState::stalled;
  return {state_,
          request_id_,
          next_segment_,
          get_buffered_time(now),
          is_waiting ? now - changed_at_ : 0,
          silence_time_,
          next_quarter_};
}

Milliseconds PlayerPolicy::get_buffered_time(Milliseconds now) const {
  if (state_ == ViewerState::idle) return 0;
  return get_max(buffer_end_ - (state_ == ViewerState::paused ? changed_at_ : now), 0);
}

bool PlayerPolicy::is_waiting_for_video() const {
  return state_ != ViewerState::idle && state_ != ViewerState::paused && !is_refused_ &&
         !has_ended_;
}

Milliseconds PlayerPolicy::get_ping_time() const {
  if (!is_waiting_for_video()) return get_max(heard_at_, sent_at_) + kIdlePingPeriod;
  if (state_ == ViewerState::starting && start_at_ == kNever)
    return heard_at_ + clamp((heard_at_ - changed_at_) / 2, kStartSilence, kMaxSilence);
  if (!has_fallback() && (is_receiving_ || is_radio_idle_))
    return clamp(buffer_end_ - kReconnectionTime,
                 heard_at_ + (is_radio_idle_ ? kIdleRadioSilence : kStartSilence),
                 heard_at_ + kMaxSilence);
  const Milliseconds last_chance = get_max(buffer_end_ - kReconnectionTime / 2,
                                           heard_at_ + (is_paced_ ? kMinSilence : kMinSilence / 2));
  return get_min(last_chance, clamp(buffer_end_ - kReconnectionTime, heard_at_ + kMinSilence,
                                    heard_at_ + kMaxSilence));
}

Milliseconds PlayerPolicy::get_reply_timeout(Milliseconds now) const {
  if (!is_waiting_for_video()) return kMaxReplyTimeout;
  return clamp((buffer_end_ - get_min(unanswered_since_, now)) / 4,
               is_radio_idle_ ? kIdleRadioReplyTimeout : kMinReplyTimeout, kMaxReplyTimeout);
}

}  // namespace ridgecast::player
