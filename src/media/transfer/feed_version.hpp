#pragma once

#include <deque>

#include "control/client.hpp"
#include "media/codec/transcode_options.hpp"

namespace ridgecast::media {

/// A client's record of one version of its feed: what it has sent, what the daemon has confirmed,
/// and the last segments, which the daemon can still lose.
class FeedVersion {
 public:
  explicit FeedVersion(StreamPtr stream, std::size_t packet_size = 0)
      : status_{.stream = std::move(stream)}, packet_size_(packet_size) {}

  const Stream& get_stream() const { return *status_.stream; }
  const PublicationStatus& get_status() const { return status_; }
  /// Returns the stream's description with the length of what was sent.
  StreamDescription describe_end() const;
  SegmentNumber get_acknowledged_count() const { return acknowledged_count_; }
  std::size_t get_packet_size() const { return packet_size_; }
  bool is_acknowledged() const { return acknowledged_count_ >= sent_count_; }
  std::size_t get_kept_count() const { return kept_segments_.size(); }

  /// Assigns the next number to `segment`, before it is sent. `stream` is the current revision.
  const EncodedSegment& add_segment(StreamPtr stream, EncodedSegment segment);
  /// Returns null if segment `number` is no longer kept.
  const EncodedSegment* find_segment(SegmentNumber number) const;
  void drop_oldest_segment() { kept_segments_.pop_front(); }
  /// Moves the segments beyond the version's signed length to the front of `backlog`.
  void return_excess_segments(std::deque<EncodedSegment>& backlog);

  /// Takes the daemon's status of this version, and drops the segments that are durable.
  void update_status(const PublicationStatus& status);
  /// Settles a version of which the daemon has nothing.
  void abandon_version();
  /// Returns true if the version has ended, and each segment is in custody or cannot be resent.
  bool is_settled() const { return is_settled_; }
  /// For a settled version, returns an upper bound on the segments that may not be in custody.
  SegmentNumber count_lost_segments() const;

 private:
  SegmentNumber get_first_kept() const { return sent_count_ - kept_segments_.size(); }

  PublicationStatus status_;
  std::size_t packet_size_;
  SegmentNumber sent_count_ = 0;
  std::int64_t frame_count_ = 0;
  /// Every segment below this number was reported in custody, which a daemon may forget.
  SegmentNumber acknowledged_count_ = 0;
  std::deque<EncodedSegment> kept_segments_;
  bool is_settled_ = false;
};

}  // namespace ridgecast::media
