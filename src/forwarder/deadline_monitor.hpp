#pragma once

#include "forwarder/base_distress.hpp"
#include "forwarder/pending_table.hpp"

namespace ridgecast {

/// Searches the pending table for base layers that are close to their deadline, and pauses
/// enhancement layers for them. It has its own timer, so it works while a face's queue is blocked.
/// It also covers base layers that have not arrived: the cause may be a sender that only this node
/// hears, and once they arrive they have no time to wait.
class DeadlineMonitor {
 public:
  DeadlineMonitor(ForwarderContext& context, PendingTable& table, BaseDistress& distress);

  /// The checks continue for as long as the table has a demand for playback.
  void start_checks();

 private:
  void check_entry(const PendingEntry& entry);
  void check_demand(const Demand& demand);
  /// Pauses enhancement layers around `face` if a base layer has too little `slack` after `wait`.
  void check_slack(Face& face, Duration wait, Duration slack);

  ForwarderContext& context_;
  PendingTable& table_;
  BaseDistress& distress_;
  Timer timer_;
};

}  // namespace ridgecast
