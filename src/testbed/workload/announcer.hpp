#pragma once

#include "testbed/workload/node_recorder.hpp"
#include "testbed/workload/workload_spec.hpp"

namespace ridgecast::testbed {

/// Hands one signed announcement to a node at its time, as `ridgecast safety announce` does.
class Announcer {
 public:
  /// The arguments outlive this object.
  Announcer(const AnnouncementSpec& spec, Node& node, NodeRecorder& recorder)
      : timer_(recorder.get_scheduler(), [&spec, &node, &recorder] {
          recorder.record_event(AnnouncementSigned{spec.id});
          node.get_directory().publish_record(Buffer(spec.record), {});
        }) {
    timer_.start_at(recorder.to_time_point(std::max(spec.signed_at, recorder.get_run_time())));
  }

 private:
  Timer timer_;
};

}  // namespace ridgecast::testbed
