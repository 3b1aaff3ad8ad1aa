#pragma once

#include <set>

#include "consumer/consumer_context.hpp"
#include "consumer/playout_buffer.hpp"
#include "consumer/stream_follower.hpp"

namespace ridgecast {

/// For each viewer who has stopped playing, the time until which links may still count its load.
/// One new session takes each entry, since its refusal may be caused by that load.
using StoppedViewers = std::multiset<TimePoint>;

/// One viewer watching one name: it resolves the name, chooses where to start, and follows a live
/// feed through outages and to a new version.
class Session final : public Operation {
 public:
  /// The sessions of a node share `stopped_viewers`.
  Session(const ConsumerContext& context, Consumer& consumer, ndn::Name name,
          SessionObserver& observer, StoppedViewers& stopped_viewers);
  ~Session() override;

 private:
  /// Returns true if this session succeeds one that has just stopped.
  bool try_claim_admission();
  /// Ends the session after a refusal, unless it has played or can claim an admission.
  bool try_end_as_refused();
  void advance_session();
  void advance_playout();
  void resolve_stream();
  void on_stream_resolved(const Result<StreamPtr>& stream);
  void skip_withdrawn_segments();
  /// Returns true if the session has begun to play and a slow path is delivering its backlog.
  bool is_backlog_arriving() const;
  void find_live_edge();
  /// Plays from the newest segment of `feed`, up to `edge`, that is old enough. Playback starts no
  /// sooner than after `min_wait`.
  void join_live_feed(const LiveFeed& feed, SegmentNumber edge, Duration min_wait = 0s);
  void skip_if_far_behind();
  /// Joins again if later segments show that the session has joined in a backlog of the camera.
  void skip_if_schedule_moved();
  /// Returns false for a versioned name, whose session keeps that version.
  bool is_live() const;
  void start_playout(SegmentNumber first_segment, StartWindow start);
  void schedule_lookup();

  const ConsumerContext& context_;
  Consumer& consumer_;
  ndn::Name name_;
  SessionObserver& observer_;
  StoppedViewers& stopped_viewers_;
  /// Until then the session retries refusals, as the successor of one that has stopped.
  TimePoint admitted_until_ = TimePoint::min();
  TimePoint started_at_;
  StreamPtr stream_;
  StreamFollower follower_;
  /// The name or live edge lookup in progress.
  OperationHandle lookup_;
  TimePoint next_lookup_at_;
  /// The latest lookup began because no segment was arriving.
  bool is_waiting_for_segment_ = false;
  /// The session opened a versioned name as a recording, so it never skips to a live edge.
  bool is_pinned_recording_ = false;
  TimePoint joined_at_;
  /// The feed's origin, as estimated at `joined_at_`.
  std::optional<TimePoint> joined_origin_;
  PlayoutCursor cursor_{kNodeTarget};
  std::optional<PlayoutBuffer> playout_;
  /// When the wait for a confirmed end fails. Set once the last known segment is delivered.
  std::optional<TimePoint> end_deadline_;
  std::optional<Result<>> result_;
  Timer timer_;
};

}  // namespace ridgecast
