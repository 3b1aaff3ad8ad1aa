#pragma once

#include "consumer/consumer_context.hpp"
#include "consumer/playout_buffer.hpp"
#include "consumer/stream_follower.hpp"

namespace ridgecast {

/// One viewer watching one name: it resolves the name, chooses where to start, and follows a live
/// feed through outages and to a new version.
class Session final : public Operation {
 public:
  Session(const ConsumerContext& context, Consumer& consumer, ndn::Name name,
          SessionObserver& observer);

 private:
  void advance_session();
  void advance_playout();
  void resolve_stream();
  void on_stream_resolved(const Result<StreamPtr>& stream);
  void skip_withdrawn_segments();
  void find_live_edge();
  /// Plays from the newest segment, up to `last_segment`, that is old enough, given that segment
  /// `reference` was published at `published_at`.
  void join_live_feed(SegmentNumber reference, TimePoint published_at, SegmentNumber last_segment);
  void skip_if_far_behind();
  /// Returns false for a versioned name, whose session keeps that version.
  bool is_live() const;
  void start_playout(SegmentNumber first_segment, StartWindow start);
  void schedule_lookup();

  const ConsumerContext& context_;
  Consumer& consumer_;
  ndn::Name name_;
  SessionObserver& observer_;
  TimePoint started_at_;
  StreamPtr stream_;
  StreamFollower follower_;
  /// The name or live edge lookup in progress.
  OperationHandle lookup_;
  TimePoint next_lookup_at_;
  /// The latest lookup began because no segment was arriving.
  bool is_waiting_for_segment_ = false;
  TimePoint joined_at_;
  SegmentNumber first_undelivered_number_ = 0;
  std::optional<PlayoutBuffer> playout_;
  std::optional<Result<>> result_;
  Timer timer_;
};

}  // namespace ridgecast
