#include "routing/link_cost.hpp"

#include <cmath>
#include <utility>

#include "link/airtime.hpp"

namespace ridgecast::routing {
namespace {

double to_transmission_count(double loss_ratio) { return 1 / (1 - loss_ratio); }

}  // namespace

LinkCostEstimator::LinkCostEstimator(const LinkProperties& properties)
    : frame_airtime_us_(1e6 * compute_unicast_seconds(properties, LinkProperties{}.mtu)),
      transmission_count_(to_transmission_count(kTuning.nominal_loss_ratio)),
      sample_weight_(kTuning.prior_sample_count),
      loss_weight_(kTuning.prior_sample_count * kTuning.nominal_loss_ratio) {}

void LinkCostEstimator::record_broadcast(std::uint64_t missed_count) {
  const double loss_weight = std::min<std::uint64_t>(missed_count, kTuning.max_missed_count);
  loss_weight_ += loss_weight;
  sample_weight_ += loss_weight + 1;
  ++received_count_;
  missed_count_ += std::min<std::uint64_t>(missed_count, kTuning.max_missed_count);
}

void LinkCostEstimator::record_unicasts(const LinkStatistics::Station& station) {
  const auto previous = std::exchange(previous_station_, station);
  if (!previous || station.attempt_count < previous->attempt_count) return;
  const double attempt_count = station.attempt_count - previous->attempt_count;
  const double failure_count = station.failure_count - previous->failure_count;
  attempt_weight_ += attempt_count;
  failure_weight_ += failure_count;
  if (attempt_count < kTuning.min_attempt_count) return;
  loss_weight_ += std::min(failure_count / attempt_count, 1.0);
  sample_weight_ += 1;
}

void LinkCostEstimator::record_channel(const ChannelState& channel, double peer_busy_ratio,
                                       TimePoint now) {
  // Detours that cannot leave a saturated area, or that take its load along, keep it saturated.
  // Penalties on the links into that area are enough. Those within it would only churn its routes.
  const bool is_interior = std::min(std::max(channel.busy_ratio, channel.recent_busy_ratio),
                                    peer_busy_ratio) > kTuning.interior_busy_ratio;
  const bool can_detour = !is_interior && channel.compute_locality() == 1 &&
                          channel.compute_base_airtime() < kTuning.max_detour_base_airtime;
  saturated_busy_ratio_ = std::lerp(ChannelState::kMaxBusyRatio, kTuning.saturated_busy_ratio,
                                    channel.contenders.compute_sparsity());
  latest_busy_ratio_ = can_detour ? std::max(channel.busy_ratio, peer_busy_ratio) : 0;
  if (!can_detour || !unsaturated_at_ || channel.recent_busy_ratio <= saturated_busy_ratio_)
    unsaturated_at_ = now;
  // A shorter saturation can be the burst of one segment.
  const bool is_saturation_lasting = now > *unsaturated_at_ + kTuning.hello_interval &&
                                     channel.pause_ratio > kTuning.min_pause_ratio;
  const bool is_jammed = can_detour && (channel.is_jammed() || peer_busy_ratio >= 1);
  is_overloaded_ = is_saturation_lasting || is_jammed;
  if (is_overloaded_ && damper_.get_penalty_factor() == 1)
    damper_.record_outage(kTuning.suppress_score);
}

void LinkCostEstimator::set_reported_load_factor(double factor) {
  if (!std::exchange(reported_load_factor_, factor)) load_factor_ = factor;
}

void LinkCostEstimator::update_cost() {
  damper_.decay_score();
  busy_ratio_ = std::lerp(latest_busy_ratio_, busy_ratio_, kTuning.load_decay);
  if (busy_ratio_ > saturated_busy_ratio_) record_outage();
  if (is_overloaded_) damper_.record_outage(kTuning.suppress_score);
  const double nominal = to_transmission_count(kTuning.nominal_loss_ratio);
  const double measured = to_transmission_count(get_loss_ratio());
  if (has_ordinary_loss()) {
    transmission_count_ = nominal;
  } else if (measured > transmission_count_ * kTuning.heavy_loss_factor ||
             measured < transmission_count_ / kTuning.ordinary_loss_factor) {
    transmission_count_ = measured;
  }
  load_factor_ = std::lerp(reported_load_factor_.value_or(1), load_factor_, kTuning.load_decay);
  const double loss_exponent = std::min(1 + frame_airtime_us_ / (kTuning.slow_frame_airtime / 1us),
                                        kTuning.max_loss_exponent);
  // The load of a slow link is mostly that of the stream itself, and would follow it to any other.
  const double speed = std::min((kTuning.slow_frame_airtime / 2us) / frame_airtime_us_, 1.0);
  const double load_factor = std::pow(load_factor_, speed * speed);
  const double loaded_cost = frame_airtime_us_ * nominal *
                             std::pow(measured / nominal, loss_exponent) * get_penalty_factor() *
                             load_factor;
  loaded_cost_ = static_cast<Cost>(std::min<double>(1 + loaded_cost, kInfiniteCost - 1));
  is_sending_reliably_ =
      attempt_weight_ < nominal * kTuning.heavy_loss_factor *
                            (attempt_weight_ - failure_weight_ - kTuning.prior_sample_count);
  for (double* weight : {&loss_weight_, &sample_weight_, &attempt_weight_, &failure_weight_})
    *weight *= kTuning.sample_decay;
}

bool LinkCostEstimator::has_ordinary_loss() const {
  return to_transmission_count(get_loss_ratio()) <
         to_transmission_count(kTuning.nominal_loss_ratio) * kTuning.ordinary_loss_factor;
}

Duration LinkCostEstimator::get_reply_timeout() const {
  return kTuning.reply_timeout + from_seconds(1e-6 * frame_airtime_us_ * kTuning.reply_frame_count);
}

bool LinkCostEstimator::has_heavy_loss() const {
  return transmission_count_ > to_transmission_count(kTuning.nominal_loss_ratio);
}

Cost LinkCostEstimator::get_cost() const {
  return 1 + static_cast<Cost>(frame_airtime_us_ * transmission_count_ * get_penalty_factor() *
                               (has_heavy_loss() ? kTuning.heavy_loss_penalty : 1));
}

Cost LinkCostEstimator::get_min_lossy_cost() const {
  return nominal_cost_ * kTuning.max_outage_penalty * kTuning.heavy_loss_penalty;
}

unsigned LinkCostEstimator::get_penalty_factor() const {
  // Otherwise an unused lossy link, which has no outages, would cost less than a congested good
  // one.
  return has_heavy_loss() ? kTuning.max_outage_penalty : damper_.get_penalty_factor();
}

double LinkCostEstimator::get_loss_ratio() const {
  return (loss_weight_ + kTuning.nominal_loss_ratio * kTuning.prior_sample_count) /
         (sample_weight_ + kTuning.prior_sample_count);
}

}  // namespace ridgecast::routing
