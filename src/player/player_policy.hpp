#pragma once

#include "player/session_meter.hpp"

// This module is also compiled to JavaScript for the page, so it includes no library header.
namespace ridgecast::player {

/// The segment number with which a page lets the pole choose where to start.
inline constexpr int kDefaultSegment = -1;

inline constexpr Milliseconds kSegmentTime = 2000;
/// A live segment can arrive in slices, each of one or more quarters.
inline constexpr int kQuarterCount = 4;

/// A page waits for the delay that its pole asks for only until this long after the tap.
inline constexpr Milliseconds kMaxStartTime = 1500;

/// A pole answers a page that needs no video only if it has sent it nothing for nearly this long.
/// A reset reveals a roam just as well, and saves a third of a ping's airtime.
inline constexpr Milliseconds kIdleAnswerTime = 15'000;

/// Returns how much later than its pole's plan a page starts, if its first segment took
/// `transfer_time`: the second may take as long. That time reduces the start offset and extends the
/// hold.
constexpr Milliseconds compute_slow_start_time(Milliseconds transfer_time) {
  constexpr Milliseconds kUsualTransferTime = 400;
  return transfer_time > kUsualTransferTime ? 2 * (transfer_time - kUsualTransferTime) : 0;
}

/// What a page tells its pole in every message.
struct PlayerStatus {
  ViewerState state = ViewerState::idle;
  /// Counts start_watching() calls. The pole repeats it, so that stale messages can be ignored.
  int request_id = 0;
  int next_segment = kDefaultSegment;
  /// How long the page can go on without `next_segment`.
  Milliseconds buffered_time = 0;
  /// How long it has been starting or stalled.
  Milliseconds waited_time = 0;
  /// How long it had heard no pole, if it has just reconnected while it needed video.
  Milliseconds silence_time = 0;
  /// How many quarters of `next_segment` it has.
  int next_quarter = 0;
};

/// The timing fields of a segment's header.
struct SegmentTiming {
  int number = 0;
  Milliseconds header_received_at = 0;
  /// The camera's position when the pole wrote the header.
  Milliseconds live_position = 0;
  /// The highest live delay at which playback may resume with this segment, or 0 for no limit.
  Milliseconds max_delay = 0;
  int first_quarter = 0;
};

enum class Action : unsigned char {
  none,
  /// Open a connection, in place of any that is still opening. An open one stays open.
  open_connection,
  /// Close the connection that is still opening.
  cancel_connection,
  /// Close the open connection. Its remaining messages must not be delivered.
  close_connection,
  /// Send get_status() on the open connection.
  send_status,
  /// Send it together with the name and the rest of the subscription.
  send_subscription,
  /// Let the buffered segments play.
  start_playback,
  /// Buffer the stored copy or the fallback of get_status().next_segment, and call on_segment() for
  /// it.
  load_copy,
  /// Send a plain HTTP request, in place of any that is unanswered. See on_probe_answered().
  send_probe,
};

/// All the decisions of a page; its pole's PageSession makes the others. It is a pure state
/// machine: after each event, and at get_timeout(), call poll_action() until it returns `none`.
class PlayerPolicy {
 public:
  /// Starts a video or seeks in it. The caller discards what it has buffered.
  void start_watching(Milliseconds now, int first_segment);
  void stop_watching(Milliseconds now);
  /// The subscription has changed in another way, such as its layer limit.
  void on_subscription_changed() { is_subscription_due_ = true; }
  /// Corrects the policy's own model of playback, which assumes real time. `is_frozen` is true if
  /// the picture does not advance although it is not paused.
  void update_playback(Milliseconds now, Milliseconds buffered_time, bool is_paused,
                       bool is_frozen);

  /// The opening connection is now the open one. The caller closes its predecessor.
  void on_connection_opened(Milliseconds now);
  /// The open connection has closed.
  void on_connection_closed();
  /// An opening connection or a probe has been refused, or the phone has no network.
  void on_attempt_failed() { has_attempt_failed_ = true; }
  /// The pole has answered the request of Action::send_probe.
  void on_probe_answered();
  /// Call it for every message on the open connection, before the functions below.
  void on_message(Milliseconds now);
  /// Call it in place of on_message() for a segment's header and for each of its parts.
  void on_part(Milliseconds now);
  /// Call it for each downloaded segment, before on_segment(). Returns false if the segment would
  /// begin live playback or end a stall beyond `timing.max_delay`: the caller discards it, and the
  /// page subscribes again.
  bool try_accept_segment(Milliseconds now, const SegmentTiming& timing);
  /// The following segments belong to another version, whose positions have another origin.
  void on_version_changed() { live_origin_ = kNever; }
  /// Segment `number` is complete. With `is_jump`, it replaces all that is buffered. If playback
  /// has yet to start, it then waits for `start_time`: the arrival of the segment's header plus its
  /// hold time. A later segment can only shorten that wait.
  /// The segment lasts for `play_time`, which depends on its start offset and its playback rate.
  /// With a lower `end_quarter`, it is a slice, and the rest of the segment follows.
  void on_segment(Milliseconds now, int number, bool is_jump, Milliseconds start_time,
                  Milliseconds play_time = kSegmentTime, int end_quarter = kQuarterCount);
  /// The caller keeps the base layer of segment `number` for Action::load_copy.
  void on_fallback(int number) { fallback_segment_ = number; }
  /// Takes the flag of a segment's header. On a busy radio, early pings would delay segments.
  void set_radio_idle(bool is_idle) { is_radio_idle_ = is_idle; }
  /// The pole has asked for a copy that is no longer stored, so the subscription must start anew.
  void on_copy_missing() {
    ++request_id_;
    is_subscription_due_ = true;
  }
  /// The pole has no room. It starts the video by itself when it has.
  void on_refusal() {
    is_refused_ = true;
    meter_.record_refusal();
  }
  /// The pole does not know the name yet, and keeps trying.
  void on_name_missing() { is_refused_ = true; }
  /// The pole has sent the last segment.
  void on_end() { has_ended_ = true; }

  /// `has_next_copy` is true if get_status().next_segment is stored on this phone.
  Action poll_action(Milliseconds now, bool has_next_copy);
  /// Returns when to call poll_action() again if no event occurs.
  Milliseconds get_timeout() const { return timeout_; }
  PlayerStatus get_status(Milliseconds now) const;
  bool is_refused() const { return is_refused_; }
  /// Each message also carries the running session and the ended ones, from this meter.
  SessionMeter& get_meter() { return meter_; }

 private:
  static constexpr Milliseconds kNever = 1e300;

  void begin_request(ViewerState state, Milliseconds now);
  void set_state(ViewerState state, Milliseconds time);
  Action poll_playback(Milliseconds now, bool has_next_copy);
  Action poll_connection(Milliseconds now);
  Action send_message(Milliseconds now, Action action);
  /// Returns true from `time` on, and otherwise makes it a timeout.
  bool is_due(Milliseconds now, Milliseconds time);
  Milliseconds get_buffered_time(Milliseconds now) const;
  bool has_fallback() const {
    return fallback_segment_ != kDefaultSegment && fallback_segment_ == next_segment_;
  }
  /// Returns true if playback depends on further messages from the pole.
  bool is_waiting_for_video() const;
  Milliseconds get_ping_time() const;
  Milliseconds get_reply_timeout(Milliseconds now) const;

  ViewerState state_ = ViewerState::idle;
  int request_id_ = 0;
  int next_segment_ = kDefaultSegment;
  int next_quarter_ = 0;
  /// When the buffer runs out, unless the state is `paused`.
  Milliseconds buffer_end_ = 0;
  /// When the state last changed.
  Milliseconds changed_at_ = 0;
  Milliseconds start_at_ = kNever;
  /// When the live position was 0: the minimum over the headers, since an outage delays them too.
  Milliseconds live_origin_ = kNever;
  /// The segments discarded since one last arrived before the buffer was empty.
  int discard_count_ = 0;
  bool is_refused_ = false;
  bool has_ended_ = false;
  Milliseconds segment_received_at_ = 0;
  /// Segments arrive about as fast as they play, so a silence between two is no sign of a roam.
  bool is_paced_ = false;
  /// The latest message was a part of a segment, so the next should follow at once.
  bool is_receiving_ = false;
  bool is_radio_idle_ = false;
  int fallback_segment_ = kDefaultSegment;
  SessionMeter meter_;

  ViewerState reported_state_ = ViewerState::idle;
  bool is_open_ = false;
  bool is_opening_ = false;
  bool is_status_due_ = false;
  bool is_subscription_due_ = false;
  Milliseconds heard_at_ = 0;
  Milliseconds sent_at_ = 0;
  /// When the oldest unanswered message or attempt to connect was made.
  Milliseconds unanswered_since_ = kNever;
  Milliseconds next_attempt_at_ = 0;
  Milliseconds silence_time_ = 0;
  /// The connections attempted since the pole was last heard.
  int attempt_count_ = 0;
  /// The last attempt has ended with an error, as opposed to silence.
  bool has_attempt_failed_ = false;
  Milliseconds timeout_ = 0;
};

}  // namespace ridgecast::player
