#include "forwarder/channel_budget.hpp"

#include <cmath>

// journal/layer-admission.md has the measurements behind these constants.

namespace ridgecast {
namespace {

constexpr Duration kReportLifetime = 10s;

/// A backbone layer is relayed by about this many hops that share the channel.
constexpr double kInterferingHopCount = 3;
/// About this many senders see the same free airtime at the same time.
constexpr double kConcurrentRaiseCount = 1.4;
constexpr double kPlannedLoadDecay = 0.7;
constexpr double kLoadGain = 0.5;
/// Shares of the price that a refused layer would pay.
constexpr double kMinKeepPriceShare = 0.08;
constexpr double kMinAddPriceShare = 0.2;

/// An audience's first requests all miss the caches, before any price reflects them. So a channel
/// that was idle carries only base layers for this long.
constexpr Duration kColdStartTime = 3s;
/// While an audience grows, a new layer pays in advance for the viewers to come.
constexpr double kViewerCountGain = 0.15;
constexpr double kSteadyGrowthFactor = 1.2;
constexpr double kGrowthPrice = 2;

}  // namespace

void ChannelBudget::add_report(LinkAddress neighbor, const AirtimeReport& report) {
  reports_[neighbor] = {report, context_.now()};
}

void ChannelBudget::update_budget(AirtimeReport& report, Lateness lateness) {
  const TimePoint now = context_.now();
  erase_expired_reports();
  const PriceCurve curve = get_curve();
  const PlaybackLoad playback = sum_loads(report.load);
  viewer_count_ = playback.viewer_count;
  const double load = load_.update_load(playback.airtime, lateness, curve.get_keep_load(), now);
  smoothed_load_ = std::lerp(smoothed_load_, std::max(load, 0.0), kLoadGain);
  planned_load_ *= kPlannedLoadDecay;
  report.price = curve.compute_price(smoothed_load_, playback.viewer_count);
  if (face_.has_hidden_senders()) update_growth_surcharge(playback.viewer_count);
  if (playback.airtime == 0 && face_.has_hidden_senders() && face_.has_radio_statistics())
    first_add_at_ = now + kColdStartTime;
  price_ = average_prices(report.price);
  is_overloaded_ = price_ > curve.compute_price(curve.get_keep_load(), playback.viewer_count);

  transfer_share_.update_share({.playback = playback,
                                .is_idle = playback.airtime == 0 && price_ == 0,
                                .has_backlog = report.has_transfer_backlog,
                                .other_sender_count = count_transfer_backlogs()});
}

double ChannelBudget::get_unicast_frame_seconds() const {
  // Access bursts are short and go to many receivers, so probes and fades leave the channel idle.
  const double idle_factor = face_.get_properties().is_backbone ? 1 : 1.2;
  return idle_factor * face_.get_frame_seconds(false) /
         (1 - face_.get_monitor().get_failure_ratio());
}

double ChannelBudget::get_keep_price() const {
  return std::max(price_ * get_curve().compute_factor(std::min(planned_load_, 0.0)),
                  kMinKeepPriceShare * refused_price_);
}

double ChannelBudget::get_add_price(double airtime) const {
  if (context_.now() < first_add_at_) return HUGE_VAL;
  // A channel with no viewers has no price yet, but its first layer must fit too.
  const PriceCurve curve = get_curve();
  return growth_surcharge_ + kMinAddPriceShare * refused_price_ +
         std::max(price_, curve.compute_price(smoothed_load_, 1)) *
             curve.compute_add_factor(std::max(planned_load_, 0.0) + get_load_change(airtime));
}

double ChannelBudget::get_load_change(double airtime) const {
  if (!face_.get_properties().is_backbone_radio()) return airtime;
  return airtime * kInterferingHopCount * (airtime > 0 ? kConcurrentRaiseCount : 1);
}

void ChannelBudget::erase_expired_reports() {
  const auto is_expired = [&](const auto& item) {
    return context_.now() - item.second.received_at > kReportLifetime;
  };
  reports_.erase(std::remove_if(reports_.begin(), reports_.end(), is_expired), reports_.end());
}

PlaybackLoad ChannelBudget::sum_loads(PlaybackLoad own_load) const {
  for (const auto& [neighbor, report] : reports_) {
    own_load.airtime += report.load.airtime;
    own_load.base_airtime += report.load.base_airtime;
    own_load.viewer_count += report.load.viewer_count;
  }
  return own_load;
}

double ChannelBudget::average_prices(double own_price) const {
  for (const auto& [neighbor, report] : reports_) own_price += report.price;
  return own_price / static_cast<double>(reports_.size() + 1);
}

void ChannelBudget::update_growth_surcharge(double viewer_count) {
  earlier_viewer_count_ = std::lerp(earlier_viewer_count_, viewer_count, kViewerCountGain);
  const double growth = std::max(viewer_count - kSteadyGrowthFactor * earlier_viewer_count_, 0.0);
  growth_surcharge_ = kGrowthPrice * growth * smoothed_load_;
}

std::size_t ChannelBudget::count_transfer_backlogs() const {
  return std::ranges::count_if(reports_,
                               [](const auto& item) { return item.second.has_transfer_backlog; });
}

}  // namespace ridgecast
