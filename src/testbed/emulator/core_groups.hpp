#pragma once

#include <sched.h>

#include "testbed/scenario/site_plan.hpp"

namespace ridgecast::testbed {

/// Divides the nodes and the usable cores into groups. A SocketWorker shares its cores with its
/// daemons, so that waking one seldom interrupts another core (journal/emulator-lag.md).
class CoreGroups {
 public:
  /// A `group_count` of 0 selects a count for `node_count`.
  CoreGroups(std::size_t group_count, std::size_t node_count, bool has_real_gateways);

  std::size_t get_group_count() const { return core_sets_.size(); }
  std::size_t get_group(NodeIndex node) const { return node % get_group_count(); }
  /// Restricts the calling thread, and the processes that it starts, to the cores of `group`.
  void pin_thread(std::size_t group) const {
    sched_setaffinity(0, sizeof(cpu_set_t), &core_sets_[group]);
  }

 private:
  std::vector<cpu_set_t> core_sets_;
};

}  // namespace ridgecast::testbed
