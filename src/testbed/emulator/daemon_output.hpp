#pragma once

#include <mutex>

#include "testbed/driver/site_run.hpp"

namespace ridgecast::testbed {

/// What the emulator's other threads pass to the thread that runs the radio.
struct DaemonOutput {
  std::vector<Submission> submissions;
  EventBuffer history;
  std::vector<std::pair<NodeIndex, Bytes>> lag_reports;
  std::vector<NodeIndex> ready_nodes;
  /// The daemons that ended although no fault killed them.
  std::vector<NodeIndex> exited_nodes;
};

/// Thread-safe.
class SharedDaemonOutput {
 public:
  /// Leaves `output` empty.
  void add_output(DaemonOutput& output) {
    const std::lock_guard lock(mutex_);
    move_elements(output.submissions, output_.submissions);
    move_elements(output.history.events, output_.history.events);
    move_elements(output.lag_reports, output_.lag_reports);
    move_elements(output.ready_nodes, output_.ready_nodes);
    move_elements(output.exited_nodes, output_.exited_nodes);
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

  DaemonOutput take_output() {
    const std::lock_guard lock(mutex_);
    if (error_) std::rethrow_exception(error_);
    return std::exchange(output_, {});
  }

 private:
  std::mutex mutex_;
  DaemonOutput output_;
  std::exception_ptr error_;
};

}  // namespace ridgecast::testbed
