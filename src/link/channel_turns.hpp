#pragma once

#include "base/time.hpp"

namespace ridgecast {

/// The part of each cycle in which a pole sends video, while it shares its channel.
struct ChannelTurn {
  TimePoint start;
  Duration period{};
  double share = 1;

  /// Returns the time until a transmission may begin that is on the air from `min_delay` to `max_delay` later.
  Duration compute_wait(TimePoint now, Duration min_delay, Duration max_delay) const {
    if (share >= 1) return {};
    const Duration phase = ((now + min_delay - start) % period + period) % period;
    return to_seconds(phase + max_delay - min_delay) <= share * to_seconds(period) ? Duration{} : period - phase;
  }
};

}  // namespace ridgecast
