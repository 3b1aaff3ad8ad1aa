#include "routing/link_cost.hpp"

#include <cmath>
#include <utility>

#include "link/airtime.hpp"

namespace ridgecast::routing {
namespace {

constexpr std::size_t kFullFrameSize = 1500;

constexpr double kNominalLossRatio = 0.3;
/// The nominal loss counts as this many permanent samples, and this many that decay.
constexpr double kPriorWeight = 4;
constexpr double kInitialWeight = 3;
constexpr double kDecayPerSecond = 0.95;
/// The cost changes when the measured transmission count differs from its own by these factors.
constexpr double kIncreaseFactor = 2.5;
constexpr double kDecreaseFactor = 1.5;
/// Makes one lossy link cost more than a path of several that only have outages.
constexpr unsigned kHeavyLossFactor = 4;

/// A longer run of lost broadcasts is an outage, which liveness probes handle.
constexpr std::uint64_t kMaxMissedCount = 10;
/// With fewer attempts, the retries of one frame inside one fade dominate the failure ratio.
constexpr std::uint64_t kMinAttemptCount = 64;
constexpr double kMaxReliableFailureRatio = 0.7;

constexpr double kLoadDecayPerSecond = 0.85;
/// Keeps a loaded cost far below kInfiniteCost.
constexpr double kMaxLoadFactor = 100;
constexpr double kBusyDecayPerSecond = 0.9;

/// One stream can fill a slow link, so there a path's worst link matters more than its total, and
/// the loaded cost grows with a power of the transmission count. On fast links that only adds
/// noise.
constexpr double kSlowFrameAirtimeUs = 500;
constexpr double kMaxLossExponent = 3;

/// Each second above this busy ratio counts as an outage.
constexpr double kSaturatedBusyRatio = 0.9;
/// If enhancement layers are paused too, base layers are late and no ceiling will relieve the
/// channel. The penalty then starts at once, while viewers still have a buffer.
constexpr double kMinPauseRatio = 0.05;

double to_transmission_count(double loss_ratio) { return 1 / (1 - loss_ratio); }

}  // namespace

Duration get_broadcast_airtime(const LinkProperties& properties, std::size_t payload_size) {
  const double idle_seconds = properties.is_point_to_point ? 0 : kMeanBackoffSeconds;
  return from_seconds(compute_broadcast_seconds(properties, payload_size) - idle_seconds);
}

LinkCostEstimator::LinkCostEstimator(const LinkProperties& properties)
    : frame_airtime_us_(1e6 * compute_unicast_seconds(properties, kFullFrameSize)),
      transmission_count_(to_transmission_count(kNominalLossRatio)),
      sample_weight_(kInitialWeight),
      loss_weight_(kInitialWeight * kNominalLossRatio) {}

void LinkCostEstimator::record_broadcast(std::uint64_t missed_count) {
  const double loss_weight = std::min(missed_count, kMaxMissedCount);
  loss_weight_ += loss_weight;
  sample_weight_ += loss_weight + 1;
  ++received_count_;
  missed_count_ += std::min(missed_count, kMaxMissedCount);
}

void LinkCostEstimator::record_unicasts(const LinkStatistics::Station& station) {
  const auto previous = std::exchange(previous_station_, station);
  if (!previous || station.attempt_count < previous->attempt_count) return;
  const double attempt_count = station.attempt_count - previous->attempt_count;
  const double failure_count = station.failure_count - previous->failure_count;
  attempt_weight_ += attempt_count;
  failure_weight_ += failure_count;
  if (attempt_count < kMinAttemptCount) return;
  loss_weight_ += std::min(failure_count / attempt_count, 1.0);
  sample_weight_ += 1;
}

void LinkCostEstimator::record_channel(const ChannelState& channel) {
  busy_ratio_ = std::lerp(channel.busy_ratio, busy_ratio_, kBusyDecayPerSecond);
  is_overloaded_ =
      channel.recent_busy_ratio > kSaturatedBusyRatio && channel.pause_ratio > kMinPauseRatio;
}

void LinkCostEstimator::set_reported_load_factor(double factor) {
  factor = std::min(factor, kMaxLoadFactor);
  if (!std::exchange(reported_load_factor_, factor)) load_factor_ = factor;
}

void LinkCostEstimator::update_cost() {
  damper_.decay_score();
  if (busy_ratio_ > kSaturatedBusyRatio) record_outage();
  if (is_overloaded_) damper_.record_outage(FlapDamper::kSuppressScore);
  const double nominal = to_transmission_count(kNominalLossRatio);
  const double measured = to_transmission_count(get_loss_ratio());
  if (measured < nominal * kDecreaseFactor) {
    transmission_count_ = nominal;
  } else if (measured > transmission_count_ * kIncreaseFactor ||
             measured < transmission_count_ / kDecreaseFactor) {
    transmission_count_ = measured;
  }
  load_factor_ = std::lerp(reported_load_factor_.value_or(1), load_factor_, kLoadDecayPerSecond);
  const double loss_exponent =
      std::min(1 + frame_airtime_us_ / kSlowFrameAirtimeUs, kMaxLossExponent);
  loaded_cost_ = 1 + static_cast<Cost>(frame_airtime_us_ * nominal *
                                       std::pow(measured / nominal, loss_exponent) *
                                       get_penalty_factor() * load_factor_);
  is_sending_reliably_ =
      failure_weight_ + kPriorWeight < kMaxReliableFailureRatio * attempt_weight_;
  for (double* weight : {&loss_weight_, &sample_weight_, &attempt_weight_, &failure_weight_})
    *weight *= kDecayPerSecond;
}

bool LinkCostEstimator::has_heavy_loss() const {
  return transmission_count_ > to_transmission_count(kNominalLossRatio);
}

Cost LinkCostEstimator::get_cost() const {
  return 1 + static_cast<Cost>(frame_airtime_us_ * transmission_count_ * get_penalty_factor() *
                               (has_heavy_loss() ? kHeavyLossFactor : 1));
}

Cost LinkCostEstimator::get_min_lossy_cost() const {
  return nominal_cost_ * FlapDamper::kMaxPenaltyFactor * kHeavyLossFactor;
}

unsigned LinkCostEstimator::get_penalty_factor() const {
  // Otherwise an unused lossy link, which has no outages, would cost less than a congested good
  // one.
  return has_heavy_loss() ? FlapDamper::kMaxPenaltyFactor : damper_.get_penalty_factor();
}

double LinkCostEstimator::get_loss_ratio() const {
  return (loss_weight_ + kNominalLossRatio * kPriorWeight) / (sample_weight_ + kPriorWeight);
}

}  // namespace ridgecast::routing
