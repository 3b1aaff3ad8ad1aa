#pragma once

#include <algorithm>

#include "routing/tuning.hpp"

namespace ridgecast::routing {

/// Multiplies the cost of a link that has repeated outages.
class FlapDamper {
 public:
  void record_outage(double weight = 1) {
    score_ = std::min(score_ + weight, kTuning.max_outage_score);
    if (score_ >= kTuning.suppress_score)
      penalty_factor_ = std::max(penalty_factor_, kTuning.outage_penalty);
    if (score_ >= kTuning.max_outage_score) penalty_factor_ = kTuning.max_outage_penalty;
  }

  /// Call it once a second.
  void decay_score() {
    score_ *= kTuning.outage_decay;
    if (score_ < 1) penalty_factor_ = 1;
  }

  unsigned get_penalty_factor() const { return penalty_factor_; }

 private:
  double score_ = 0;
  unsigned penalty_factor_ = 1;
};

}  // namespace ridgecast::routing
