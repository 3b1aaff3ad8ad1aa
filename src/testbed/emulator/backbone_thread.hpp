#pragma once

#include <thread>

#include "testbed/emulator/real_time_media.hpp"

namespace ridgecast::testbed {

/// Runs the backbone radios in a network that has no phones. One refresh of 30,000 phones takes
/// several milliseconds, for which the backbone must not wait (journal/real-site.md).
class BackboneThread {
 public:
  BackboneThread(const EmulatorContext& context, SiteHosts& hosts);

  void start_thread(TimePoint run_start);
  /// The functions of SiteNetwork, which take effect at the thread's next tick.
  void set_power_state(NodeIndex node, PowerState state);
  void start_fault(std::size_t fault_id, PlannedFault fault);
  void end_fault(std::size_t fault_id);

  void stop_thread() { thread_ = {}; }
  // After stop_thread().
  const RealTimeMedia& get_media() const { return media_; }
  AirtimeLedger sum_ledgers() const { return network_.sum_ledgers(); }

 private:
  void post_task(std::function<void()> task);
  void run_tick(TimePoint run_start);
  void refresh_radios();

  SitePlan plan_;
  SiteNetwork network_;
  SharedDaemonOutput& output_;
  SiteHosts& hosts_;
  RealTimeMedia media_;
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
  std::jthread thread_;
};

}  // namespace ridgecast::testbed
