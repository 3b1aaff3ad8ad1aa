#include "provision/link_budget.hpp"

#include <algorithm>
#include <functional>

#include "provision/channel_plan.hpp"

namespace ridgecast::provision {
namespace {

/// The planned rate needs this much more than the carrier-sense threshold.
constexpr int kPeeringMarginDb = 3;
/// A pole that reaches this many spacings has its diagonal neighbours, so one failure cuts nothing.
constexpr double kRangeInSpacings = 1.8;
/// 2 dB, for a link that has no alternative.
constexpr double kBridgeRangeFactor = 1.25;
/// The thresholds of 20 and of 80 MHz differ by this much.
constexpr int kWidthMarginDb = 6;
/// An iPhone looks for another access point below this level.
constexpr int kPhoneRoamingThresholdDbm = -70;
constexpr int kBodyLossDb = 6;

/// IEEE 802.11, table 21-27: -82 dBm at 20 MHz, and 3 dB more for each doubling.
int get_carrier_sense_threshold(int width_mhz) {
  return -82 + 3 * static_cast<int>(std::log2(width_mhz / 20));
}

/// Returns the free-space loss in dB.
double compute_path_loss(const WifiChannel& channel, double distance_m) {
  return 20 * std::log10(distance_m * channel.get_center_mhz()) - 27.55;
}

/// Returns the distance at which another pole receives `power_dbm` at `level_dbm`.
double compute_pole_range(const WifiChannel& channel, LinkConditions conditions, int power_dbm,
                          int level_dbm) {
  return std::pow(
      10, (power_dbm + conditions.get_gain_db() - level_dbm - compute_path_loss(channel, 1)) / 20);
}

int limit_power(double power_dbm, const LegalChannel& channel, int antenna_gain_dbi) {
  return std::max(
      0, std::min(static_cast<int>(std::ceil(power_dbm)), channel.max_eirp_dbm - antenna_gain_dbi));
}

/// Returns the lengths of the links of the minimum spanning tree, ascending (Prim's algorithm).
std::vector<double> list_spanning_link_lengths(std::span<const SurveyPoint> poles) {
  using Candidate = std::pair<double, SurveyPoint>;
  std::vector<Candidate> remaining;
  for (const SurveyPoint pole : poles.subspan(1))
    remaining.emplace_back(compute_distance(poles[0], pole), pole);
  std::vector<double> lengths;
  while (!remaining.empty()) {
    const auto nearest = std::ranges::min_element(remaining, {}, &Candidate::first);
    const Candidate added = *nearest;
    remaining.erase(nearest);
    lengths.push_back(added.first);
    for (auto& [distance_m, pole] : remaining)
      distance_m = std::min(distance_m, compute_distance(added.second, pole));
  }
  std::ranges::sort(lengths);
  return lengths;
}

}  // namespace

BackboneBudget plan_backbone_budget(std::span<const SurveyPoint> poles, const LegalChannel& channel,
                                    LinkConditions conditions) {
  const int carrier_sense_dbm = get_carrier_sense_threshold(channel.width_mhz);
  const int threshold_dbm = carrier_sense_dbm + kPeeringMarginDb;
  const int gain_db = conditions.get_gain_db();
  const auto compute_range = std::bind_front(compute_pole_range, channel, conditions);
  // A pole that no legal power reaches must not raise the power of all others.
  const double max_range_m =
      compute_range(channel.max_eirp_dbm - conditions.antenna_gain_dbi, threshold_dbm);
  std::vector<double> lengths = list_spanning_link_lengths(poles);
  std::erase_if(lengths, [&](double length_m) { return length_m > max_range_m; });
  if (lengths.empty()) lengths.push_back(kCellRadiusMetres);
  // A camera anywhere in a cell must reach its pole.
  const double required_range_m =
      std::max({kRangeInSpacings * lengths[(lengths.size() - 1) * 9 / 10],
                kBridgeRangeFactor * lengths.back(), kCellRadiusMetres});
  const int power_dbm =
      limit_power(threshold_dbm + compute_path_loss(channel, required_range_m) - gain_db, channel,
                  conditions.antenna_gain_dbi);
  return {{power_dbm, threshold_dbm},
          compute_range(power_dbm, threshold_dbm),
          compute_range(power_dbm, carrier_sense_dbm)};
}

MeshPower get_search_power(MeshPower power, std::span<const LegalChannel> channels,
                           int antenna_gain_dbi) {
  return {
      limit_power(power.transmit_dbm + kWidthMarginDb,
                  std::ranges::min(channels, {}, &LegalChannel::max_eirp_dbm), antenna_gain_dbi),
      power.peering_threshold_dbm - kWidthMarginDb};
}

int plan_access_power(const LegalChannel& channel, int antenna_gain_dbi) {
  return limit_power(kPhoneRoamingThresholdDbm + kBodyLossDb - antenna_gain_dbi +
                         compute_path_loss(channel, kCellRadiusMetres),
                     channel, antenna_gain_dbi);
}

double compute_access_interference_range(const LegalChannel& channel, LinkConditions conditions) {
  return compute_pole_range(channel, conditions,
                            plan_access_power(channel, conditions.antenna_gain_dbi),
                            get_carrier_sense_threshold(channel.width_mhz));
}

}  // namespace ridgecast::provision
