#pragma once

#include "link/face.hpp"

namespace ridgecast {

/// Whether playback layers have waited too long for a face since the previous update.
struct Lateness {
  bool is_base_late = false;
  bool is_enhancement_late = false;
  /// Phones lack base layers that were sent in time.
  bool is_base_lost = false;
};

/// Estimates the share of a channel that is in use. The admitted airtime shows a change at once;
/// the driver's busy time adds what that does not explain, and lateness what neither shows.
class ChannelLoad {
 public:
  explicit ChannelLoad(Face& face) : face_(face) {}

  /// Takes a sample, and returns the load. `max_load` is the most that should cause no lateness.
  double update_load(double admitted_airtime, Lateness lateness, double max_load, TimePoint now);

 private:
  void update_other_airtime(double admitted_airtime);
  double measure_occupied_ratio();
  void update_reserve(double free_airtime, Lateness lateness, TimePoint now);

  Face& face_;
  /// The channel's cumulative busy time over the last segment duration.
  boost::circular_buffer<std::pair<TimePoint, Duration>> busy_samples_{5};
  boost::circular_buffer_space_optimized<double> admitted_samples_{12};
  double other_airtime_ = 0;
  /// Airtime that is left unused because layers were late although they seemed to fit.
  double reserve_ = 0;
  bool is_overloaded_ = false;
  TimePoint next_increase_at_;
};

}  // namespace ridgecast
