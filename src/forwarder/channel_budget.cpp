#include "forwarder/channel_budget.hpp"

#include <cmath>

// journal/layer-admission.md has the measurements behind these constants.

namespace ridgecast {
namespace {

constexpr Duration kReportLifetime = 4s;
constexpr Duration kDistressTime = 600ms;
constexpr Duration kReportedDistressLifetime = 600ms;

constexpr double kKeepMargin = 0.07;
constexpr std::size_t kMaxMarginNeighborCount = 10;
/// A saturated access channel is busy for about this share of the time, and backs off for the rest.
constexpr double kAccessEfficiency = 0.76;
constexpr double kOtherAirtimeGain = 0.1;
/// A new backbone layer is relayed by about this many hops that share the channel.
constexpr double kInterferingHopCount = 3;

/// Among many neighbours, a saturated channel starves hidden receivers before any queue grows.
constexpr double kMaxBusyRatio = 0.92;
constexpr std::size_t kMinCrowdedNeighborCount = 5;
constexpr double kSafetyDecrease = 0.88;
constexpr double kSafetyIncrease = 0.004;
constexpr double kMinSafetyFactor = 0.3;
/// An audience's first requests all miss the caches, so a channel that was idle starts lower.
/// It admits no new layer until the factor has passed kBaseOnlyFactor, which takes 3 s.
constexpr double kSlowStartFactor = 0.54;
constexpr double kBaseOnlyFactor = 0.625;
constexpr double kSlowStartIncrease = 0.015;
/// The time until a lower ceiling shows in the queues.
constexpr Duration kDecreaseInterval = 2 * kSegmentDuration;

/// Shares of a contended channel for the enhancement layers of all transfers nearby. A clip's
/// backlog is worth clearing quickly; a standing backlog would take the airtime for ever.
constexpr double kBurstTransferShare = 0.25;
constexpr double kStandingTransferShare = 0.04;
constexpr double kOverloadTransferShare = 0.01;
/// Even with no viewers some idle time remains, to let the first one's base layer past.
constexpr double kIdleTransferFactor = 1.6;
constexpr double kBacklogGain = 0.05;

/// Returns the lowest level at which `demand` fits `budget`.
ValueLevel find_threshold(const AirtimeReport::Demand& demand, double budget) {
  for (const auto& [level, airtime] : demand) {
    budget -= airtime;
    if (budget < 0) return std::min<int>(level + 1, kBaseLevel);
  }
  return 0;
}

}  // namespace

void ChannelBudget::add_report(LinkAddress neighbor, AirtimeReport report) {
  reports_[neighbor] = {std::move(report), context_.now()};
}

void ChannelBudget::update_budget(AirtimeReport& report, Lateness lateness) {
  const double admitted_airtime = sum_reports(report);
  update_other_airtime(admitted_airtime);
  const double other_airtime = std::max(other_airtime_, 0.0);
  const Targets targets = get_targets();
  update_safety_factor((admitted_airtime + other_airtime) / targets.keep_share, lateness);

  raise_budget_ = targets.raise_share * safety_factor_ - other_airtime;
  thresholds_ = {find_threshold(demand_, targets.keep_share * safety_factor_ - other_airtime),
                 find_threshold(demand_, raise_budget_)};
  report.thresholds = thresholds_;

  if (lateness.is_base_late) distress_until_ = context_.now() + kDistressTime;
  report.distress_hop_count = context_.now() < distress_until_ ? 2 : get_neighbor_distress() / 2;
  backlog_ratio_ = std::lerp(backlog_ratio_, report.has_transfer_backlog ? 1 : 0, kBacklogGain);
  transfer_share_ = compute_transfer_share();
}

Thresholds ChannelBudget::get_thresholds() const {
  Thresholds highest = thresholds_;
  for (const auto& [neighbor, report] : reports_) {
    highest.keep_level = std::max(highest.keep_level, report.thresholds.keep_level);
    highest.raise_level = std::max(highest.raise_level, report.thresholds.raise_level);
  }
  return highest;
}

bool ChannelBudget::has_room(ValueLevel level, double airtime) const {
  if (is_in_slow_start_ && safety_factor_ < kBaseOnlyFactor && has_hidden_terminals() &&
      face_.has_radio_statistics())
    return false;
  const double total_airtime = airtime * (has_hidden_terminals() ? kInterferingHopCount : 1);
  return find_threshold(demand_, raise_budget_ + kKeepMargin - total_airtime) <= level;
}

bool ChannelBudget::is_base_in_distress() const {
  return context_.now() < distress_until_ || get_neighbor_distress() > 0;
}

bool ChannelBudget::has_hidden_terminals() const {
  return face_.get_properties().is_backbone && !face_.get_properties().is_point_to_point;
}

ChannelBudget::Targets ChannelBudget::get_targets() const {
  // Each neighbour may add layers at the same moment, and neighbours on opposite sides can send at
  // once, so the margin before layers are dropped grows with their number.
  const auto add_margin = [&](double raise_share, double margin_per_neighbor) {
    const auto neighbor_count =
        static_cast<double>(std::min(reports_.size(), kMaxMarginNeighborCount));
    return Targets{raise_share, raise_share + kKeepMargin + margin_per_neighbor * neighbor_count};
  };
  if (!has_hidden_terminals()) return add_margin(0.97, 0);
  return face_.get_properties().is_access ? add_margin(0.62, 0.03) : add_margin(0.72, 0.055);
}

double ChannelBudget::sum_reports(const AirtimeReport& own_report) {
  for (auto item = reports_.begin(); item != reports_.end();) {
    item = context_.now() - item->second.received_at > kReportLifetime ? reports_.erase(item)
                                                                       : item + 1;
  }
  demand_ = own_report.demand;
  double admitted_airtime = own_report.admitted_airtime;
  for (const auto& [neighbor, report] : reports_) {
    admitted_airtime += report.admitted_airtime;
    for (const auto& [level, airtime] : report.demand) demand_[level] += airtime;
  }
  return admitted_airtime;
}

void ChannelBudget::update_other_airtime(double admitted_airtime) {
  const LinkStatistics& statistics = face_.get_statistics();
  busy_samples_.push_back({statistics.sampled_at, statistics.busy_time});
  const auto [start, start_busy_time] = busy_samples_.front();
  const double busy_ratio =
      std::clamp(to_seconds(statistics.busy_time - start_busy_time) /
                     to_seconds(std::max(statistics.sampled_at - start, kSegmentDuration)),
                 0.0, 1.0);
  const double occupied_ratio =
      busy_ratio / (face_.get_properties().is_access ? kAccessEfficiency : 1);
  other_airtime_ = std::lerp(
      other_airtime_, demand_.empty() ? 0 : occupied_ratio - admitted_airtime, kOtherAirtimeGain);
}

void ChannelBudget::update_safety_factor(double load, Lateness lateness) {
  if (demand_.empty() && (has_hidden_terminals() || face_.are_broadcasts_held())) {
    safety_factor_ = kSlowStartFactor;
    is_in_slow_start_ = true;
    return;
  }
  const TimePoint now = context_.now();
  safety_factor_ =
      std::min(safety_factor_ + (is_in_slow_start_ ? kSlowStartIncrease : kSafetyIncrease), 1.0);
  // Lateness under a load that exceeds the budget is no evidence against the budget.
  if (load > safety_factor_) next_decrease_at_ = now + kDecreaseInterval;
  const bool is_congested = lateness.is_base_late || lateness.is_enhancement_late ||
                            (reports_.size() >= kMinCrowdedNeighborCount &&
                             face_.get_monitor().get_busy_ratio() > kMaxBusyRatio);
  if (!is_congested || now < next_decrease_at_) return;

  // On an access channel the cause may be a hidden pole, which leaves the load far below the
  // budget.
  if (lateness.is_base_late && !has_hidden_terminals())
    safety_factor_ = std::max(load, 0.7 * safety_factor_);
  safety_factor_ = std::max(kSafetyDecrease * safety_factor_, kMinSafetyFactor);
  is_in_slow_start_ = false;
  next_decrease_at_ = now + kDecreaseInterval;
}

std::uint8_t ChannelBudget::get_neighbor_distress() const {
  std::uint8_t hop_count = 0;
  for (const auto& [neighbor, report] : reports_) {
    if (context_.now() - report.received_at < kReportedDistressLifetime) {
      hop_count = std::max(hop_count, report.distress_hop_count);
    }
  }
  return hop_count;
}

double ChannelBudget::compute_transfer_share() const {
  const ValueLevel raise_level = get_thresholds().raise_level;
  const bool is_idle = demand_.empty() && raise_level == 0;
  if (is_idle && (!has_hidden_terminals() || !face_.has_radio_statistics())) return 1;
  // A wire has no contention, so transfers may take half of what playback leaves.
  if (face_.get_properties().is_point_to_point) {
    double idle_airtime = 1;
    for (const auto& [level, airtime] : demand_) idle_airtime -= airtime;
    return std::max(idle_airtime / 2, kOverloadTransferShare);
  }
  const auto sender_count =
      static_cast<double>(1 + std::ranges::count_if(reports_, [](const auto& item) {
                            return item.second.has_transfer_backlog;
                          }));
  // Someone waits for a pole's transfers, within a deadline; nobody waits for a publisher's
  // backlog.
  if (is_idle && context_.config.role == NodeRole::relay)
    return kIdleTransferFactor * kBurstTransferShare / sender_count;
  const double standing_share =
      raise_level == kBaseLevel ? kOverloadTransferShare : kStandingTransferShare;
  return (is_idle ? kIdleTransferFactor : 1) *
         std::lerp(kBurstTransferShare, standing_share, backlog_ratio_) / sender_count;
}

}  // namespace ridgecast
