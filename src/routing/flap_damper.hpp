#pragma once

#include <algorithm>

namespace ridgecast::routing {

/// Multiplies the cost of a link that has repeated outages. Each outage adds 1 to a decaying score;
/// the penalty starts when the score reaches kSuppressScore and ends below kReuseScore.
class FlapDamper {
 public:
  static constexpr unsigned kMaxPenaltyFactor = 32;
  static constexpr double kSuppressScore = 2.5;

  void record_outage(double weight = 1) {
    score_ = std::min(score_ + weight, kMaxScore);
    if (score_ >= kSuppressScore) penalty_factor_ = std::max(penalty_factor_, kPenaltyFactor);
    if (score_ >= kMaxScore) penalty_factor_ = kMaxPenaltyFactor;
  }

  /// Call it once a second.
  void decay_score() {
    score_ *= kDecayPerSecond;
    if (score_ < kReuseScore) penalty_factor_ = 1;
  }

  unsigned get_penalty_factor() const { return penalty_factor_; }

 private:
  static constexpr double kReuseScore = 1;
  static constexpr double kMaxScore = 8;
  static constexpr double kDecayPerSecond = 0.975;
  static constexpr unsigned kPenaltyFactor = 8;

  double score_ = 0;
  unsigned penalty_factor_ = 1;
};

}  // namespace ridgecast::routing
