#include "forwarder/transfer_share.hpp"

#include <cmath>

namespace ridgecast {
namespace {

/// These are for all transfers nearby. A clip's backlog is worth clearing quickly; a standing
/// backlog would take the airtime for ever.
constexpr double kBurstTransferShare = 0.25;
constexpr double kStandingTransferShare = 0.02;
constexpr double kBacklogGain = 0.05;
/// Even with no viewers some idle time remains, to let the first one's base layer past.
constexpr double kIdleTransferFactor = 1.6;
/// Base layers that take more of a channel need idle time too, to get past hidden terminals. At
/// twice this airtime, transfers all but stop.
constexpr double kMaxEasyBaseAirtime = 0.18;
constexpr double kMaxEasySlowBaseAirtime = 0.1;
constexpr double kMinSlackFactor = 0.01;
/// With no viewers, those base layers are transfers too.
constexpr double kMinIdleSlackFactor = 0.5;
/// Busy time that no neighbour reports may be the base layers of nodes whose alerts cannot arrive.
/// A publisher's backlog yields as it grows through this range.
constexpr double kMinUnreportedAirtime = 0.4;
constexpr double kMaxUnreportedAirtime = 0.7;
constexpr double kMinUnreportedFactor = 0.1;

}  // namespace

void TransferShare::update_share(const Conditions& conditions) {
  backlog_ratio_ = std::lerp(backlog_ratio_, conditions.has_backlog ? 1 : 0, kBacklogGain);
  share_ = compute_share(conditions);
}

double TransferShare::compute_share(const Conditions& conditions) const {
  const LinkProperties& link = face_.get_properties();
  if (conditions.is_idle && (!link.is_backbone_radio() || !face_.has_radio_statistics())) return 1;
  // A wire has no contention, so transfers may take half of what playback leaves.
  if (link.is_point_to_point)
    return std::max((1 - conditions.playback.airtime) / 2, kStandingTransferShare);
  // A pole's transfers have a deadline; nobody waits for a publisher's backlog.
  const bool is_idle_pole = conditions.is_idle && role_ == NodeRole::relay;
  const double easy_airtime =
      link.is_slow_backbone() ? kMaxEasySlowBaseAirtime : kMaxEasyBaseAirtime;
  const double slack_factor = std::clamp(2 - conditions.playback.base_airtime / easy_airtime,
                                         is_idle_pole ? kMinIdleSlackFactor : kMinSlackFactor, 1.0);
  const double backlog_ratio = is_idle_pole ? 0 : backlog_ratio_;
  return (conditions.is_idle ? kIdleTransferFactor : 1) * slack_factor *
         compute_unreported_factor(conditions) *
         std::lerp(kBurstTransferShare, kStandingTransferShare, backlog_ratio) /
         static_cast<double>(1 + conditions.other_sender_count);
}

double TransferShare::compute_unreported_factor(const Conditions& conditions) const {
  if (role_ != NodeRole::publisher || conditions.is_idle) return 1;
  const double airtime = face_.get_monitor().get_busy_ratio() - conditions.playback.airtime;
  return std::clamp(
      (kMaxUnreportedAirtime - airtime) / (kMaxUnreportedAirtime - kMinUnreportedAirtime),
      kMinUnreportedFactor, 1.0);
}

}  // namespace ridgecast
