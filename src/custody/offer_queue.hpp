#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace ridgecast::custody {

/// Segments that need offers, in the order in which each stream offers them: newest first, so that
/// a feed's fresh segments never wait behind its backlog. A segment that makes no progress is
/// deferred behind all others of its stream, so it delays none of them.
class OfferQueue {
 public:
  bool is_empty() const { return entries_.empty(); }
  bool contains_key(SegmentKey key) const { return entries_.contains(key); }
  /// Inserts or erases `key`. One that is already queued keeps its position.
  void set_queued(SegmentKey key, bool is_queued);
  /// Moves `key`, if it is queued, behind the other keys of its stream.
  void defer_key(SegmentKey key);
  /// Defers `key` if it has been offered for a long time since record_progress() or defer_key().
  void record_offer(SegmentKey key, TimePoint now);
  void record_progress(SegmentKey key);

  /// Returns the stream that cyclically follows `stream`. The queue must not be empty.
  StreamId get_next_stream(StreamId stream) const;
  /// Adds the first `max_count` keys of `stream` to `window`.
  void add_window_keys(StreamId stream, std::size_t max_count, std::set<SegmentKey>& window) const;
  /// Returns the `count` oldest keys of `stream` among those that have never been deferred.
  /// has_backlog(stream, count) must be true.
  std::set<SegmentKey> list_oldest_keys(StreamId stream, std::size_t count) const;
  /// Returns true if more than `count` keys of `stream` have never been deferred.
  bool has_backlog(StreamId stream, std::size_t count) const;

 private:
  struct Entry {
    /// The number of the latest deferral, or 0.
    std::uint64_t deferral = 0;
    TimePoint first_offered_at = TimePoint::max();
  };
  /// The stream, Entry::deferral and the complement of the segment number.
  using Position = std::tuple<StreamId, std::uint64_t, SegmentNumber>;

  static Position get_position(SegmentKey key, const Entry& entry) {
    return {key.stream, entry.deferral, ~key.segment};
  }

  std::map<SegmentKey, Entry> entries_;
  std::set<Position> positions_;
  std::uint64_t deferral_count_ = 0;
};

}  // namespace ridgecast::custody
