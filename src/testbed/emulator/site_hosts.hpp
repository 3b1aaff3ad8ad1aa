#pragma once

#include "testbed/emulator/daemon_output.hpp"
#include "testbed/emulator/process_list.hpp"

namespace ridgecast::testbed {

enum class ProcessAction : std::uint8_t { start, kill, erase_disk, pause, resume };

/// What the hosts have measured of themselves.
struct HostResult {
  std::uint64_t drop_count = 0;  ///< Frames that were lost outside the model.
  Duration longest_stall{};
};

/// Where the processes of a run are: on this host, or on others. Each function returns at once.
/// Those that send are thread-safe.
class SiteHosts {
 public:
  virtual ~SiteHosts() = default;

  /// `kill` discards what the process does after `time`. `erase_disk` follows a `kill`.
  virtual void apply_action(ProcessIndex index, ProcessAction action, Duration time) = 0;
  /// Tells time 0 to the processes that have started, which are ready, and to each later one.
  virtual void start_run(TimePoint run_start) = 0;
  virtual void set_access_rates(const std::map<NodeIndex, double>& mbps_by_pole) = 0;
  virtual void send_bytes(std::vector<std::pair<ProcessIndex, Bytes>> messages) = 0;
  /// Each of `notifications` is due, and is for a node that has a process.
  virtual void send_notifications(std::vector<Notification> notifications) = 0;
  /// Blocks until nothing more is added to the output.
  virtual HostResult finish_run() = 0;
};

/// What the threads of one host's emulator share.
struct EmulatorContext {
  const SitePlan& plan;
  const std::vector<ProcessSpec>& processes;
  TrafficAuditor& auditor;
  SharedDaemonOutput& output;
  /// The backbone radios' submissions are kept apart, for a BackboneThread.
  bool has_backbone_thread = false;
  mutable std::mutex reception_mutex;  ///< For audit_reception().
};

}  // namespace ridgecast::testbed
