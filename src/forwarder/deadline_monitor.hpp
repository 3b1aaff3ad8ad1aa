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
  void check_unconfirmed_segment(Face& face, Duration wait, Duration slack);
  /// Pauses enhancement layers around `face` if a base layer has too little `slack` after `wait`.
  /// Returns the duration of the pause.
  Duration check_slack(Face& face, Duration wait, Duration slack);

  ForwarderContext& context_;
  PendingTable& table_;
  BaseDistress& distress_;
  /// Seconds of pause for segments whose manifest has not arrived. Requesters choose their own
  /// deadlines, and may go on asking for a segment that never comes.
  TokenBucket unconfirmed_budget_{20s, 12};
  TimePoint unconfirmed_until_;
  Timer timer_;
};

}  // namespace ridgecast
