#pragma once

#include <vector>

#include "base/time.hpp"

namespace ridgecast {

/// The time between a base layer's arrival and its playback that covers the loss of a pole with an
/// ordinary phone: 1 s of missed beacons and a retune.
inline constexpr Duration kMinRoamTime = 1500ms;
inline constexpr Duration kMaxRoamTime = 2900ms;

/// Estimates how much buffer a change of pole takes near one pole. A phone's gap is at least its
/// retune time, so a low quantile of the gaps measures that. Each phone has one sample, and neither
/// the lowest nor the highest decides, so no single phone moves the estimate beyond another's gap.
class RoamTimeEstimator {
 public:
  /// The phone `client_key` associated with this pole `gap` after it last heard its previous one.
  void record_arrival(std::uint64_t client_key, Duration gap);
  /// Returns a time from kMinRoamTime to kMaxRoamTime.
  Duration get_roam_time() const { return roam_time_; }

 private:
  struct Sample {
    std::uint64_t client_key = 0;
    Duration gap{};
  };

  /// The oldest first.
  std::vector<Sample> samples_;
  Duration roam_time_ = kMinRoamTime;
};

}  // namespace ridgecast
