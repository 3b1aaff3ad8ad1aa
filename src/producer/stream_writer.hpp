#pragma once

#include "producer/handover.hpp"

namespace ridgecast::producer {

/// Turns the payloads of one publication into signed segments, stores them and publishes the
/// stream. Payloads wait in memory until the producer has chosen the version.
class StreamWriter : public std::enable_shared_from_this<StreamWriter> {
 public:
  StreamWriter(const CustodyContext& context, Handover& handover, PublishRequest request,
               std::size_t packet_size);

  /// Signs the stream and the payloads that wait for it. A failure shows in get_status().
  void open_stream(const Result<std::uint64_t>& version);
  /// Replaces open_stream() for a version that an earlier writer began. `is_length_signed` tells
  /// whether that writer published `stream` as its final revision.
  void reopen_feed(const StreamPtr& stream, SegmentNumber acknowledged_count,
                   bool is_length_signed);
  /// Replaces open_stream() and finish_stream(). See Producer::publish_signed_cut().
  void commit_signed_cut(const StreamPtr& cut);
  Result<> append_segment(std::vector<Bytes> payloads, SegmentNumber backlog_count);
  /// See Publication::resend_segment().
  Result<> resend_segment(SegmentKey key, std::span<const Bytes> payloads);
  Result<> finish_stream(Duration duration);
  /// See Producer::finish_interrupted_feed(). It has no effect on a finished feed.
  void finish_interrupted_feed(const StreamDescription& description);
  /// Replaces finish_interrupted_feed() for a feed of this node's previous key. The present key
  /// cannot sign its segments, so it ends after those that are stored.
  void end_feed_as_successor();
  /// Called when the client has gone. An unfinished clip is discarded.
  void close_writer();

  PublicationStatus get_status() const;
  const StreamDescription& get_description() const { return request_.description; }
  const StreamPtr& get_stream() const { return stream_; }
  bool needs_version() const { return !stream_ && !error_; }
  /// Returns true for a feed that is neither finished nor failed.
  bool is_open_feed() const { return !is_clip() && check_writable(); }
  /// Returns true for a running feed whose name resolves to a version that has ended, began earlier
  /// or has lost its camera, or whose revision in force is forged. Call it before each segment.
  bool check_shadowed();
  const PublishRequest& get_request() const { return request_; }
  bool is_writing_stream(StreamId id) const { return stream_ && stream_->id == id; }
  SegmentNumber get_written_count() const { return written_count_; }
  /// Returns the length of the segments appended so far, if all are whole.
  Duration get_nominal_duration() const {
    return (written_count_ + std::ssize(waiting_segments_)) * kSegmentDuration;
  }

 private:
  bool is_clip() const { return request_.description.kind == StreamKind::clip; }
  Result<> check_writable() const;
  Result<> check_key_expiry() const;
  Result<> resolve_cut();
  /// Returns false if no holder of the segments could learn of a cut of them, and keep them from
  /// an erasure.
  bool can_reach_segments(SegmentKey first, SegmentNumber count) const;
  Result<> sign_description();
  Result<> start_feed();
  /// Signs a new revision if poles would misjudge the time of the next segment.
  Result<> update_schedule();
  Result<> write_waiting_segments();
  /// Uses `packet_size_`, or kDefaultPacketSize if `payloads` do not fit a segment otherwise.
  Result<Segment> package_payloads(SegmentNumber number, std::span<const Bytes> payloads) const;
  Result<> write_segment(std::span<const Bytes> payloads);
  /// Stores `segment`, and puts a live one on air. Only a clip fails for lack of storage.
  Result<> store_segment(const Segment& segment);
  /// Adds the segments of a feed up to `segment_count` that no append_segment() has written.
  void extend_feed(SegmentNumber segment_count);
  void on_segment_synced(SegmentNumber number, const Result<unsigned>& layer_count);
  void on_publication_saved(const Result<>& result);
  void on_storage_result(const Result<>& result);
  /// Publishes the final record once the stream is finished and, for a clip, durable.
  void try_commit_stream();
  void commit_stream();
  Result<> publish_record();
  /// Signs the length of a feed whose key has expired, if this node's own key covers its name.
  void publish_feed_end();
  void unpin_clip_segments();
  /// Ends the publication if `result` is an error, and returns `result`.
  Result<> fail_on_error(const Result<>& result);

  const CustodyContext& context_;
  Handover& handover_;
  PublishRequest request_;
  std::size_t packet_size_;
  StreamPtr stream_;
  std::vector<std::vector<Bytes>> waiting_segments_;
  std::size_t waiting_bytes_ = 0;
  /// The newest segment of the client's latest backlog.
  std::optional<SegmentNumber> backlog_last_segment_;
  SegmentNumber written_count_ = 0;
  SegmentNumber pinned_count_ = 0;
  SegmentNumber unsynced_count_ = 0;
  SegmentNumber handed_over_count_ = 0;
  /// The segments of a feed whose writes are in progress, have failed or were lost.
  std::set<SegmentNumber> volatile_segments_;
  TimePoint started_at_;
  TimePoint revised_at_;
  std::chrono::seconds revised_at_wall_time_{};
  /// The consecutive segments for which the camera of a higher version had no route.
  SegmentNumber unreachable_count_ = 0;
  bool was_revised_in_isolation_ = false;
  bool is_record_published_ = false;
  bool is_finished_ = false;
  bool is_publication_saved_ = false;
  bool is_commit_started_ = false;
  bool is_committed_ = false;
  std::string storage_warning_;
  std::optional<Error> error_;
};

/// Returns true if no neighbour of `router` is a pole.
bool is_isolated(const NeighborView& neighbors);

}  // namespace ridgecast::producer
