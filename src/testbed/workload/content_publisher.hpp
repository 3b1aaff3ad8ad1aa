#pragma once

#include "producer/part_writer.hpp"
#include "testbed/cdn/caching_proxy.hpp"
#include "testbed/workload/node_recorder.hpp"
#include "testbed/workload/workload_spec.hpp"

namespace ridgecast::testbed {

/// Publishes one live feed or one clip on schedule, and records what it published.
class ContentPublisher {
 public:
  /// All arguments outlive the publisher. With a `cdn` origin server, that gets every rendition
  /// and the node only the lowest.
  ContentPublisher(const PublicationSpec& planned, const WorkloadSpec& spec, Node& node,
                   NodeRecorder& recorder, CachingProxy* origin);

 private:
  void on_timer();
  void start_publication();
  void publish_clip();
  /// Publishes the next part of a feed, and with the last part its segment.
  void publish_live_part();
  /// Returns when the capture of the next part of a feed ends.
  Duration get_part_time() const;
  void append_part();
  void append_segment(std::vector<Bytes> payloads, Duration length);
  std::vector<Bytes> generate_payloads(Duration length) const;
  /// Records the segments that wait for the producer to choose their version.
  void record_segments(const StreamPtr& stream);

  const PublicationSpec& planned_;
  const WorkloadSpec& spec_;
  Node& node_;
  NodeRecorder& recorder_;
  CachingProxy* origin_;
  Duration publish_time_;
  SegmentNumber segment_count_ = 0;
  std::unique_ptr<Publication> publication_;
  /// Present for a feed with several parts.
  std::optional<PartWriter> part_writer_;
  unsigned part_index_ = 0;
  /// Those of the current segment. Empty if its layers are too small to be divided.
  std::vector<std::vector<Bytes>> parts_;
  std::optional<StreamId> recorded_stream_;
  std::vector<SegmentPublished> unrecorded_segments_;
  /// Each with the index of its segment in `unrecorded_segments_`.
  std::vector<std::pair<std::size_t, RenditionPtr>> unstored_renditions_;
  Timer timer_;
};

}  // namespace ridgecast::testbed
