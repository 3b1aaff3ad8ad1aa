#pragma once

#include <mutex>

#include "testbed/driver/site_run.hpp"
#include "testbed/emulated_node/protocol.hpp"
#include "testbed/emulator/process_list.hpp"

namespace ridgecast::testbed {

inline bool is_backbone_radio(const Port& port) {
  return port.device.is_wireless && port.device.properties.is_backbone;
}

/// What the emulator's other threads pass to the thread that runs the radio.
struct DaemonOutput {
  std::vector<Submission> submissions;
  std::vector<Submission> backbone_submissions;  ///< For the BackboneThread, if there is one.
  std::vector<TracedFrame> traced_frames;        ///< From that thread.
  EventBuffer history;
  std::vector<std::pair<ProcessIndex, Bytes>> lag_reports;
  std::vector<std::pair<ProcessIndex, CrowdReport>> crowd_reports;
  std::vector<ProcessIndex> ready_processes;
  /// The processes that ended although no fault killed them.
  std::vector<ProcessIndex> exited_processes;
};

/// Thread-safe.
class SharedDaemonOutput {
 public:
  /// Leaves `output` empty.
  void add_output(DaemonOutput& output) {
    const std::lock_guard lock(mutex_);
    move_elements(output.submissions, output_.submissions);
    move_elements(output.backbone_submissions, backbone_submissions_);
    move_elements(output.traced_frames, output_.traced_frames);
    move_elements(output.crowd_reports, output_.crowd_reports);
    move_elements(output.history.events, output_.history.events);
    move_elements(output.lag_reports, output_.lag_reports);
    move_elements(output.ready_processes, output_.ready_processes);
    move_elements(output.exited_processes, output_.exited_processes);
  }

  /// Calls `function`. take_output() rethrows its exception.
  void capture_error(const std::function<void()>& function) {
    try {
      function();
    } catch (const std::exception&) {
      const std::lock_guard lock(mutex_);
      if (!error_) error_ = std::current_exception();
    }
  }

  std::vector<Submission> take_backbone_submissions() {
    const std::lock_guard lock(mutex_);
    return std::exchange(backbone_submissions_, {});
  }

  /// Returns everything but the backbone's submissions.
  DaemonOutput take_output() {
    const std::lock_guard lock(mutex_);
    if (error_) std::rethrow_exception(error_);
    return std::exchange(output_, {});
  }

 private:
  std::mutex mutex_;
  DaemonOutput output_;
  std::vector<Submission> backbone_submissions_;
  std::exception_ptr error_;
};

}  // namespace ridgecast::testbed
