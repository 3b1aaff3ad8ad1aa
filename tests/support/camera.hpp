#pragma once

#include "support/test_mesh.hpp"

namespace ridgecast::test {

/// Publishes one segment of a live feed every segment duration.
class Camera {
 public:
  Camera(TestMesh& mesh, std::size_t node)
      : Camera(mesh, mesh.start_publication(node, "/site/video", StreamKind::live)) {}
  Camera(TestMesh& mesh, std::unique_ptr<Publication> publication)
      : publication_(std::move(publication)), timer_(mesh.scheduler, [this] {
          publication_->append_segment(make_payloads(1), false, 0, delay_);
          ++segment_count_;
          timer_.start_after(kSegmentDuration);
        }) {
    timer_.start_after(kSegmentDuration);
  }

  StreamPtr get_stream() const { return publication_->get_status().stream; }
  SegmentNumber get_segment_count() const { return segment_count_; }

  /// Reports `delay` with each later segment.
  void set_delay(FeedDelay delay) { delay_ = delay; }

  /// Ends the feed, and returns the number of its last segment.
  SegmentNumber finish_feed() {
    timer_.cancel();
    publication_->finish_stream(kSegmentDuration * segment_count_);
    return segment_count_ - 1;
  }

 private:
  std::unique_ptr<Publication> publication_;
  SegmentNumber segment_count_ = 0;
  std::optional<FeedDelay> delay_;
  Timer timer_;
};

}  // namespace ridgecast::test
