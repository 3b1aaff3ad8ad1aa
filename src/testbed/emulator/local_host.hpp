#pragma once

#include <deque>
#include <set>

#include "testbed/emulated_node/multicast_releases.hpp"
#include "testbed/emulator/process_supervisor.hpp"
#include "testbed/emulator/site_hosts.hpp"
#include "testbed/emulator/socket_worker.hpp"

namespace ridgecast::testbed {

/// The daemons and crowd processes of this host, and the threads that serve their sockets. With
/// real gateways, construct it in the site's network namespace.
class LocalHost final : public SiteHosts {
 public:
  /// Writes the processes' files.
  LocalHost(const EmulatorContext& context, const SiteNetwork& network, const RunOptions& options,
            const EmulatorOptions& emulator_options);

  void apply_action(ProcessIndex index, ProcessAction action, Duration time) override;
  void start_run(TimePoint run_start) override;
  void set_access_rates(const std::map<NodeIndex, double>& mbps_by_pole) override;
  void send_bytes(std::vector<std::pair<ProcessIndex, Bytes>> messages) override;
  void send_notifications(std::vector<Notification> notifications) override;
  HostResult finish_run() override;

  /// From when a notification was due until a worker got it. It is empty before finish_run().
  const LagHistogram& get_socket_lag() const { return socket_lag_; }
  /// Throws, with its log, if one of `exited_processes` was not killed by a fault.
  void check_exits(const std::vector<ProcessIndex>& exited_processes) const;

 private:
  /// Returns true if `notification` reports only broadcasts, and has gone to shared memory.
  bool try_release_multicast(const Notification& notification);

  const std::vector<ProcessSpec>& processes_;
  const RadioSettings& access_;
  std::filesystem::path rate_script_path_;
  bool has_access_rates_ = false;
  CoreGroups cores_;
  MulticastReleases multicast_releases_;
  std::set<ProcessIndex> started_processes_;  ///< Without those that a fault has killed.
  TimePoint run_start_;
  LagHistogram socket_lag_;
  Bytes run_start_message_;  ///< Empty until the run starts.
  std::deque<SocketWorker> workers_;
  ProcessSupervisor supervisor_;
};

}  // namespace ridgecast::testbed
