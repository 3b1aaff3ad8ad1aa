#pragma once

// This module is also compiled to JavaScript for the page, so it includes no library header.
namespace ridgecast::player {

/// A time on the page's monotonic clock, or a duration.
using Milliseconds = double;

enum class ViewerState : unsigned char { idle, starting, playing, stalled, paused };

/// The longest startup of a good session. A seek that takes longer counts as a freeze.
inline constexpr Milliseconds kMaxGoodStartupTime = 2000;

/// What a viewer has got since a tap. The page carries it, because a session can span many poles.
struct SessionOutcome {
  Milliseconds startup_time = 0;
  /// The time since startup, without pauses and quick seeks.
  Milliseconds watched_time = 0;
  /// The part of that time in which nothing played, plus the video that was skipped.
  Milliseconds frozen_time = 0;
  bool has_started = false;
  bool was_refused = false;

  // In a message, an outcome is an array of the three times and the sum of these flags.
  static constexpr int kStartedFlag = 1;
  static constexpr int kRefusedFlag = 2;
  static constexpr int kElementCount = 4;
  constexpr double get_element(int index) const {
    const double flags = (has_started ? kStartedFlag : 0) | (was_refused ? kRefusedFlag : 0);
    const double elements[kElementCount]{startup_time, watched_time, frozen_time, flags};
    return elements[index];
  }

  /// Accounts for one uninterrupted period in `state`.
  constexpr void add_period(ViewerState state, Milliseconds time) {
    const bool is_seeking = state == ViewerState::starting && has_started;
    if (is_seeking) time -= kMaxGoodStartupTime;
    if (time <= 0 || state == ViewerState::idle || state == ViewerState::paused) return;
    (has_started ? watched_time : startup_time) += time;
    if (has_started && state != ViewerState::playing) frozen_time += time;
  }
};

/// Measures a page's current session, and keeps ended ones until a pole has received them.
/// Sessions are numbered from 0.
class SessionMeter {
 public:
  /// The most ended sessions that are kept, and that one message carries.
  static constexpr int kMaxEndedCount = 4;

  /// The page is in `state` from `time` on. A session lasts from one `idle` to the next.
  constexpr void set_state(ViewerState state, Milliseconds time) {
    if (state == state_) return;
    current_.add_period(state_, time - changed_at_);
    current_.has_started |= state == ViewerState::playing;
    state_ = state;
    changed_at_ = time;
    if (state != ViewerState::idle) return;
    ended_[current_number_++ % kMaxEndedCount] = current_;
    current_ = {};
  }
  constexpr void record_refusal() { current_.was_refused |= state_ != ViewerState::idle; }
  constexpr void record_skip(Milliseconds time) { current_.frozen_time += time; }

  /// What was sent on the previous connection and not answered is sent again.
  constexpr void on_connection_opened() { sent_count_ = confirmed_count_; }
  constexpr void on_message() { confirmed_count_ = sent_count_; }

  constexpr int get_current_number() const { return current_number_; }
  /// Returns the number of an ended session to add to the message that is being sent, or -1.
  constexpr int take_ended_number() {
    if (sent_count_ < current_number_ - kMaxEndedCount)
      sent_count_ = current_number_ - kMaxEndedCount;
    return sent_count_ < current_number_ ? sent_count_++ : -1;
  }
  /// `number` comes from one of the two functions above.
  constexpr SessionOutcome get_outcome(int number, Milliseconds now) const {
    if (number != current_number_) return ended_[number % kMaxEndedCount];
    SessionOutcome outcome = current_;
    outcome.add_period(state_, now - changed_at_);
    return outcome;
  }

 private:
  ViewerState state_ = ViewerState::idle;
  Milliseconds changed_at_ = 0;
  SessionOutcome current_;
  SessionOutcome ended_[kMaxEndedCount];
  int current_number_ = 0;
  int sent_count_ = 0;
  int confirmed_count_ = 0;
};

}  // namespace ridgecast::player
