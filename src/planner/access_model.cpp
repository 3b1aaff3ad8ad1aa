#include "planner/access_model.hpp"

#include <algorithm>
#include <numeric>

// journal/crowd-planner.md has the simulations to which these constants are fitted.
namespace ridgecast::planner {
namespace {

/// Beyond the interference range, the coupling of two poles falls to 0 over this many ranges.
constexpr double kCouplingFadeInRanges = 1.15;
/// A pole's share of a cluster falls by the factor e for each this many ranges of distance, and for
/// each this much utilization between the two limits.
constexpr double kDistanceScaleInRanges = 0.16;
constexpr double kUtilizationScale = 0.2;
constexpr double kMinSteeringUtilization = 0.5;
constexpr double kMaxSteeringUtilization = 1.4;
/// Larger steps oscillate.
constexpr double kBalancingStepSize = 0.3;
/// Sessions begin to fail at this utilization, because the load varies.
constexpr double kSafeUtilization = 0.85;
/// A busier channel also gives a worse picture, which counts as this share of a bad session.
constexpr double kPictureWeight = 0.01;
/// Each pole has this many viewers more, so that an unexpected crowd finds a sane plan too.
constexpr double kBackgroundViewerCount = 1;

}  // namespace

AccessModel::AccessModel(std::vector<ViewerCluster> clusters, AccessLimits limits)
    : clusters_(std::move(clusters)), limits_(std::move(limits)), preferences_(clusters_.size()) {}

void AccessModel::add_pole(SurveyPoint position, std::size_t channel) {
  poles_.push_back(position);
  channels_.push_back(channel);
  loads_.push_back(0);
  couplings_.emplace_back();
  link_pole(poles_.size() - 1);
}

void AccessModel::move_pole(std::size_t pole, SurveyPoint position) {
  const auto is_of_pole = [&](const auto& item) { return item.pole == pole; };
  for (const Coupling& coupling : couplings_[pole])
    std::erase_if(couplings_[coupling.pole], is_of_pole);
  couplings_[pole].clear();
  for (std::vector<Preference>& preferences : preferences_) std::erase_if(preferences, is_of_pole);
  poles_[pole] = position;
  link_pole(pole);
}

void AccessModel::link_pole(std::size_t pole) {
  for (std::size_t other = 0; other < poles_.size(); ++other) {
    // Poles that sense each other share all airtime. Farther ones still collide at each other's
    // phones.
    const double distance_m = compute_distance(poles_[pole], poles_[other]);
    const auto compute_weight = [&](double range_m) {
      return std::clamp(1 - (distance_m - range_m) / (kCouplingFadeInRanges * limits_.range_m), 0.0,
                        1.0);
    };
    const double weight_5ghz = compute_weight(limits_.interference_range_m);
    const double weight_2ghz = compute_weight(2 * limits_.interference_range_m);
    if (other == pole || weight_2ghz == 0) continue;
    couplings_[pole].push_back({other, weight_5ghz, weight_2ghz});
    couplings_[other].push_back({pole, weight_5ghz, weight_2ghz});
  }
  for (std::size_t cluster = 0; cluster < clusters_.size(); ++cluster) {
    if (std::abs(clusters_[cluster].position.x - poles_[pole].x) > limits_.range_m) continue;
    const double ratio =
        compute_distance(clusters_[cluster].position, poles_[pole]) / limits_.range_m;
    if (ratio <= 1)
      preferences_[cluster].push_back({pole, std::exp(-ratio / kDistanceScaleInRanges)});
  }
}

void AccessModel::scale_capacity(double factor) {
  for (AccessChannel& channel : limits_.channels) channel.viewer_count *= factor;
}

double AccessModel::compute_coupled_load(const Coupling& coupling) const {
  const bool is_2ghz = limits_.channels[channels_[coupling.pole]].is_2ghz;
  return (is_2ghz ? coupling.weight_2ghz : coupling.weight_5ghz) * loads_[coupling.pole];
}

std::vector<double> AccessModel::sum_channel_loads(std::size_t pole) const {
  std::vector<double> loads(limits_.channels.size());
  for (const Coupling& coupling : couplings_[pole])
    loads[channels_[coupling.pole]] += compute_coupled_load(coupling);
  return loads;
}

double AccessModel::compute_utilization(std::size_t pole) const {
  double load = loads_[pole];
  for (const Coupling& coupling : couplings_[pole]) {
    if (channels_[coupling.pole] == channels_[pole]) load += compute_coupled_load(coupling);
  }
  return load / limits_.channels[channels_[pole]].viewer_count;
}

double AccessModel::estimate_bad_count(std::size_t pole) const {
  // A smooth form of the share that does not fit, 1 - 1 / max(1, overload).
  constexpr double kSharpness = 12;
  const double utilization = compute_utilization(pole);
  const double overload = utilization / kSafeUtilization;
  return loads_[pole] *
         (1 - std::pow(1 + std::pow(overload, kSharpness), -1 / kSharpness) +
          kPictureWeight *
              (utilization + limits_.channels[channels_[pole]].get_foreign_utilization()));
}

double AccessModel::estimate_bad_count() const {
  double count = 0;
  for (std::size_t pole = 0; pole < poles_.size(); ++pole) count += estimate_bad_count(pole);
  return count;
}

double AccessModel::estimate_overload_ratio() const {
  double excess_count = 0;
  for (std::size_t pole = 0; pole < poles_.size(); ++pole)
    excess_count += loads_[pole] * (1 - 1 / std::max(1.0, compute_utilization(pole)));
  return excess_count / std::accumulate(loads_.begin(), loads_.end(), 0.0);
}

void AccessModel::balance_viewers(int step_count) {
  std::vector<double> idle_weights(poles_.size());
  for (int step = 0; step < step_count; ++step) {
    for (std::size_t pole = 0; pole < poles_.size(); ++pole) {
      idle_weights[pole] = std::exp(
          -std::clamp(compute_utilization(pole), kMinSteeringUtilization, kMaxSteeringUtilization) /
          kUtilizationScale);
    }
    for (double& load : loads_) load += kBalancingStepSize * (kBackgroundViewerCount - load);
    for (std::size_t cluster = 0; cluster < clusters_.size(); ++cluster) {
      double weight_sum = 0;
      for (const auto& [pole, weight] : preferences_[cluster])
        weight_sum += weight * idle_weights[pole];
      if (weight_sum == 0) continue;
      const double scale = kBalancingStepSize * clusters_[cluster].viewer_count / weight_sum;
      for (const auto& [pole, weight] : preferences_[cluster])
        loads_[pole] += scale * weight * idle_weights[pole];
    }
  }
}

}  // namespace ridgecast::planner
