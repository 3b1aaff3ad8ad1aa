#pragma once

#include <deque>

#include "media/codec/transcode_options.hpp"
#include "media/transfer/publisher_connection.hpp"

namespace ridgecast::media {

/// Publishes a live feed. While the daemon is down, segments wait in memory; the feed then
/// continues as a new version.
class LivePublisher {
 public:
  LivePublisher(PublisherConnection& connection, StreamDescription description,
                MediaParameters parameters)
      : connection_(connection),
        description_(std::move(description)),
        parameters_(std::move(parameters)) {}

  void append_segment(EncodedSegment segment);
  /// Ends the feed and waits until each of its versions on this daemon is safe to leave. Then
  /// throws Failure if the daemon has lost segments that were not in custody.
  PublicationStatus finish_feed();

 private:
  void count_lost_segments(control::Client& client);
  void start_version(control::Client& client);
  void send_backlog(control::Client& client);

  PublisherConnection& connection_;
  StreamDescription description_;
  MediaParameters parameters_;
  std::deque<EncodedSegment> backlog_;
  std::int64_t version_frame_count_ = 0;
  PublicationStatus last_status_;
  SegmentNumber lost_count_ = 0;
};

}  // namespace ridgecast::media
