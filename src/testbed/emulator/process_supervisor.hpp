#pragma once

#include <boost/asio/thread_pool.hpp>

#include "testbed/emulator/core_groups.hpp"
#include "testbed/emulator/daemon_output.hpp"

namespace ridgecast::testbed {

/// Starts and signals the processes. Requests run in order on its own thread, so that they never
/// delay the radio. Destruction kills every process and waits for it.
class ProcessSupervisor {
 public:
  /// `processes` outlives this object. Errors go to `output`. With `cores`, each process stays in
  /// its group; without, all share the cores by priority.
  ProcessSupervisor(const std::vector<ProcessSpec>& processes, const CoreGroups* cores,
                    SharedDaemonOutput& output);
  ~ProcessSupervisor();

  /// Returns the descriptor of a socket whose other end is the process's standard input.
  int start_process(ProcessIndex index);
  void send_signal(ProcessIndex index, int signal_number);
  /// The daemon must have been sent SIGKILL.
  void erase_data(NodeIndex node);
  void post_request(std::function<void()> request);

 private:
  void wait_for_exit(ProcessIndex index);

  const std::vector<ProcessSpec>& processes_;
  const CoreGroups* cores_;
  SharedDaemonOutput& output_;
  std::vector<pid_t> process_ids_;  ///< 0 once a process has been waited for.
  boost::asio::thread_pool thread_{1};
};

}  // namespace ridgecast::testbed
