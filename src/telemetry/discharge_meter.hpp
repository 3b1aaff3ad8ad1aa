#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>

#include "base/time.hpp"

namespace ridgecast::telemetry {

/// Extrapolates the last two hours of a battery's level.
class DischargeMeter {
 public:
  /// `level` is from 0 to 1, and absent if it is unknown. It keeps one sample a minute.
  void add_sample(TimePoint now, std::optional<double> level);
  /// Returns nothing until the level has fallen by 2 points, over at least 10 minutes.
  std::optional<Duration> estimate_time_left() const;

 private:
  struct Sample {
    TimePoint time;
    double level = 0;
  };
  boost::circular_buffer<Sample> samples_{120};
};

}  // namespace ridgecast::telemetry
