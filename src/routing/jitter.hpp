#pragma once

#include "base/random.hpp"
#include "routing/tuning.hpp"

namespace ridgecast::routing {

/// Returns `interval` varied by up to 25%, so that neighbours' timers do not synchronise.
inline Duration add_jitter(Random& random, Duration interval) {
  return random.draw_duration(interval * 3 / 4, interval * 5 / 4);
}

inline Duration draw_forwarding_delay(Random& random) {
  return random.draw_duration(0ms, kTuning.max_forwarding_delay);
}

inline Duration draw_repetition_delay(Random& random) {
  return add_jitter(random, kTuning.repetition_delay);
}

}  // namespace ridgecast::routing
