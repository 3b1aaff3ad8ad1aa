#pragma once

#include <vector>

#include "base/time.hpp"

namespace ridgecast {

/// The time between a base layer's arrival and its playback that covers the loss of a pole with an
/// ordinary phone: 1 s of missed beacons and a retune.
inline constexpr Duration kMinRoamTime = 1500ms;

/// Returns the buffer that covers a change of pole with a reported outage of `outage_time`.
Duration compute_roam_time(Duration outage_time);

/// Estimates how much buffer a change of pole takes near one pole, from the outages that arriving
/// phones report. Each phone has one sample and the highest sample never counts, so no single phone
/// can raise the estimate above what another phone has reported.
class RoamTimeEstimator {
 public:
  /// The phone `client_key` has reconnected, after at least `outage_time` without a pole.
  void record_arrival(std::uint64_t client_key, Duration outage_time, TimePoint now);
  /// Returns at least kMinRoamTime.
  Duration get_roam_time(TimePoint now) const;

 private:
  struct Sample {
    std::uint64_t client_key = 0;
    Duration outage_time{};
    TimePoint recorded_at;
  };

  /// The oldest first.
  std::vector<Sample> samples_;
  Duration roam_time_ = kMinRoamTime;
  TimePoint expiry_;
};

}  // namespace ridgecast
