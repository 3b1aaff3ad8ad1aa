#pragma once

#include "support/test_mesh.hpp"

namespace ridgecast::test {

/// Publishes one segment of a live feed every segment duration.
class Camera {
 public:
  Camera(TestMesh& mesh, std::size_t node)
      : publication_(mesh.start_publication(node, "/site/video", StreamKind::live)),
        timer_(mesh.scheduler, [this] {
          publication_->append_segment(make_payloads(1));
          timer_.start_after(kSegmentDuration);
        }) {
    timer_.start_after(kSegmentDuration);
  }

 private:
  std::unique_ptr<Publication> publication_;
  Timer timer_;
};

}  // namespace ridgecast::test
