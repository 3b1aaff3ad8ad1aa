#pragma once

#include "base/memory_storage.hpp"
#include "base/prefetch.hpp"
#include "testbed/driver/site_run.hpp"
#include "testbed/simulator/cpu_model.hpp"
#include "testbed/simulator/simulator.hpp"
#include "testbed/workload/workload.hpp"

namespace ridgecast::testbed {

/// What all simulated nodes share. Each member is thread-safe.
struct SharedServices {
  std::string strategy_name;
  Strategy strategy;
  ServiceFactory start_service;
  TrafficAuditor& auditor;
  BufferInterner& interner;
  PayloadDigestCache digest_cache;
};

/// What a group of nodes has produced.
struct NodeOutput {
  std::vector<std::vector<Submission>> submissions;  ///< By medium.
  EventBuffer history;
};

/// A notification for one face of a node. Other nodes of its shard may share the object.
struct Delivery {
  Notification* notification = nullptr;
  FaceId face = 0;
};

/// One device in virtual time: its disk and, while it has power, a Node with its workload.
class SimulatedNode {
 public:
  SimulatedNode(const SitePlan& plan, NodeConfig config, const std::vector<Port*>& ports,
                SharedServices& services, NodeOutput& output);
  ~SimulatedNode();

  void power_on(Duration time);
  void power_off();
  void erase_disk() { storage_.erase_all(); }
  void pause_execution() { is_paused_ = true; }
  void resume_execution(Duration time);
  void handle_command(Duration time, const WorkloadCommand& command);

  /// Returns kNever if the node has nothing to do or cannot run.
  Duration get_next_event_time() const;
  /// Runs the timers and notifications before `end`, and keeps the rest of `deliveries` for later.
  /// A node with no power discards them.
  void run_until(Duration end, std::span<const Delivery> deliveries);
  /// The first starts to load what the second reads, and the second what run_until() reads first.
  void prefetch_members() const {
    prefetch_line(&powered_);
    prefetch_line(&scheduler_ + 1);
  }
  void prefetch_node() const;

  /// Returns the sum of the node's counters over its periods of power that have ended.
  const Counters& get_counters() const { return counters_; }

 private:
  class Device;
  struct PoweredState;

  const Notification& address_notification(Delivery delivery) const;
  void add_to_inbox(const Notification& notification);
  /// Returns the time of the first timer or notification, whether or not the CPU is free then.
  Duration get_ready_time() const;
  /// Runs the events before `end` as `cpu_` has time for them.
  void run_cpu_until(Duration end);
  void dispatch_notification(const Notification& notification);
  /// Runs the timers up to the time of `notification` first.
  void deliver_notification(const Notification& notification);

  std::unique_ptr<PoweredState> powered_;
  NodeIndex index_;
  bool is_paused_ = false;
  /// Null if the CPU is unlimited.
  std::unique_ptr<CpuModel> cpu_;
  /// By time, then by order of arrival.
  std::vector<Notification> inbox_;
  Scheduler scheduler_;
  SharedServices& services_;
  NodeOutput& output_;
  const std::vector<Port*>& ports_;
  WorkloadSpec workload_spec_;
  SeededRandom random_;
  MemoryStorage storage_{scheduler_};
  NodeConfig config_;
  Counters counters_;
};

}  // namespace ridgecast::testbed
