#pragma once

#include "link/link_device.hpp"

namespace ridgecast {

/// Detects that an access point holds multicast for its DTIM beacon, and the beacon's phase.
///
/// Congestion delays multicast too. Only power save ends the long waits at one phase of the period
/// and lets no frame leave before that phase comes.
class BeaconDetector {
 public:
  /// Records that no outstanding multicast frame left between `start` and `end`, when one did.
  void record_wait(TimePoint start, TimePoint end, Duration period);
  std::optional<BeaconSchedule> get_schedule(TimePoint now) const;

 private:
  struct Wait {
    TimePoint start;
    TimePoint end;
  };

  /// Returns the waits that `candidate` explains less those that contradict it, or 0 if it is
  /// implausible.
  int score_schedule(const BeaconSchedule& candidate) const;

  std::vector<Wait> waits_;  ///< The most recent, oldest first.
  std::optional<BeaconSchedule> schedule_;
};

}  // namespace ridgecast
