#pragma once

#include "base/time.hpp"

namespace ridgecast::media {

/// Removes rounding and jitter from the timestamps of pictures that have a constant rate. Without
/// it, the choice of a picture for each output frame alternates whenever the two rates' phases
/// pass a threshold. Timestamps that have no constant rate are returned unchanged.
class TimestampSmoother {
 public:
  Duration smooth_timestamp(Duration timestamp);

 private:
  using FractionalDuration = std::chrono::duration<double, Duration::period>;

  FractionalDuration estimate_{};
  FractionalDuration period_{};
  double sample_count_ = 0;
};

}  // namespace ridgecast::media
