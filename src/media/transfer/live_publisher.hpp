#pragma once

#include <list>

#include "media/transfer/delay_reporter.hpp"
#include "media/transfer/feed_version.hpp"
#include "media/transfer/publisher_connection.hpp"

namespace ridgecast::media {

/// Publishes a live feed. Each segment gets its version and number before it is sent, stays in
/// memory until it is durable, and is resent under that number if the daemon loses it. While the
/// daemon is down, segments wait in memory; the feed then continues as a new version.
class LivePublisher {
 public:
  LivePublisher(PublisherConnection& connection, StreamDescription description,
                const MediaParameters& parameters);

  /// Sends the next part of the segment that append_segment() gets next, unless that segment cannot
  /// be the next that the daemon publishes. Parts are never kept or resent.
  void append_part(const std::vector<Bytes>& payloads);
  void append_segment(EncodedSegment segment);
  /// Ends the feed and waits until each version that this object started is safe to leave. Then
  /// throws Failure if a segment is not in custody and cannot be resent.
  PublicationStatus finish_feed();

 private:
  /// Sends all that the daemon lacks, and updates the status of each version.
  void synchronize_feed(control::Client& client);
  void finish_interrupted_versions(control::Client& client);
  void send_backlog(control::Client& client);
  void update_versions(control::Client& client);
  /// Returns false if `version` has failed and needs no further work.
  bool update_version(FeedVersion& version, const PublicationStatus& status);
  void resend_missing_segments(control::Client& client);
  void limit_memory();
  /// Returns the status of the first version that is not settled, or else of the last.
  PublicationStatus get_status() const;

  PublisherConnection& connection_;
  StreamDescription description_;
  /// The segments that have no version yet.
  std::deque<EncodedSegment> backlog_;
  /// The daemon is called again once the backlog has this size.
  std::size_t min_sent_backlog_size_ = 0;
  /// Oldest first.
  std::list<FeedVersion> versions_;
  /// The frames that were sent to the connection's publication, until it is finished.
  std::int64_t open_frame_count_ = 0;
  unsigned handled_disconnection_count_ = 0;
  std::chrono::steady_clock::time_point next_resend_time_;
  DelayReporter delay_reporter_;
  /// The failure of an earlier version. It does not stop the feed.
  std::optional<Error> deferred_error_;
};

}  // namespace ridgecast::media
