#pragma once

#include <deque>

#include "base/environment.hpp"
#include "consumer/consumer.hpp"
#include "consumer/layer_policy.hpp"
#include "consumer/playout_cursor.hpp"

namespace ridgecast {

FetchReport create_fetch_report(const FetchRequest& request, const Result<Segment>& result,
                                Duration elapsed);

/// Fetches consecutive segments of one stream ahead of a PlayoutCursor, and releases each in order
/// once its layers are complete or it is due. The clock starts with the first segment and stops
/// while a base layer is late.
class PlayoutBuffer {
 public:
  /// `cursor` has just been restarted. `on_change` runs when a fetch ends; the owner should then
  /// call the functions below.
  PlayoutBuffer(Environment& environment, const SegmentTransport& transport, Consumer& consumer,
                std::unique_ptr<LayerPolicy> policy, StreamPtr stream, PlayoutCursor& cursor,
                StartWindow start, std::function<void()> on_change);

  /// Takes another revision of the stream, which may have another length.
  void set_stream(StreamPtr stream) { stream_ = std::move(stream); }
  bool is_finished() const { return !stream_->can_have_segment(cursor_.get_next_segment()); }
  /// Returns true if the network has no capacity for the first segment.
  bool is_refused() const { return is_refused_ && !cursor_.has_started(); }
  /// Returns true if the latest fetch of the next segment was refused as withdrawn or expired.
  bool is_next_segment_withdrawn() const { return !slots_.empty() && slots_.front().is_withdrawn; }
  bool is_stalled() const { return cursor_.get_stalled_time(environment_.now()) > 0s; }
  /// Returns when the base layer of a new segment last arrived.
  TimePoint get_last_arrival_time() const;

  /// Returns the next segment if it should be delivered now.
  std::optional<Segment> take_segment();
  /// Starts and repeats the fetches that are due, and returns when to call it again.
  TimePoint start_fetches();

 private:
  struct Slot {
    OperationHandle fetch;
    std::optional<Segment> segment;
    TimePoint retry_at;
    TimePoint arrived_at;
    unsigned failure_count = 0;
    bool is_withdrawn = false;
  };

  unsigned count_cached_layers(SegmentNumber offset) const;
  /// Returns by how much the next segment would play beyond the delay limit.
  Duration compute_excess_delay() const;
  void skip_segments(Duration excess_delay);
  /// Skips the segment that ends a stall, and those after it, if they would play too late.
  bool try_skip_stale_segments();
  /// Skips the live segments by which a stall has left the playout clock too far behind.
  void limit_live_delay();
  /// Returns the time before which the first segment is held back.
  TimePoint get_start_time() const;
  TimePoint get_request_time(SegmentNumber number, TimePoint due_at) const;
  void start_fetch(Slot& slot, SegmentNumber number, Duration time_until_due);

  Environment& environment_;
  const SegmentTransport& transport_;
  Consumer& consumer_;
  StreamPtr stream_;
  std::unique_ptr<LayerPolicy> policy_;
  std::function<void()> on_change_;
  PlayoutCursor& cursor_;
  bool is_refused_ = false;
  TimePoint created_at_;
  StartWindow start_;
  TimePoint last_arrival_at_;
  /// From the cursor's next segment up.
  std::deque<Slot> slots_;
};

}  // namespace ridgecast
