#include "planner/access_model.hpp"

#include <algorithm>
#include <functional>
#include <numeric>
#include <optional>
#include <random>
#include <set>

namespace ridgecast::planner {
namespace {

/// Steering is imperfect, so this share of a cluster stays on its nearest pole.
constexpr double kUnsteeredRatio = 0.3;
/// Each pole counts as this busy at least, so that an unexpected crowd finds a sane plan too.
constexpr double kMinUtilization = 0.03;
/// Beyond the interference range, the coupling of two poles falls to 0 over this many ranges.
constexpr double kCouplingFadeInRanges = 1.6;
/// Bluetooth and hotspots also use 2.4 GHz, so a pole moves there only to avoid more load than
/// this.
constexpr double k2GhzForeignUtilization = 0.1;
constexpr int kBalancingStepCount = 30;
constexpr int kPlanningRoundCount = 6;
constexpr int kAnnealingSweepCount = 400;
/// Candidates for a new pole lie on a lattice with this many steps in one range.
constexpr int kStepsPerRange = 5;
constexpr double kMinPoleDistanceMetres = 12;
constexpr std::size_t kEvaluatedCandidateCount = 12;
/// A new pole must serve this share of one channel's viewers.
constexpr double kMinPoleGain = 0.04;

}  // namespace

AccessModel::AccessModel(const std::vector<SurveyPoint>& poles, std::vector<ViewerCluster> clusters,
                         AccessLimits limits)
    : clusters_(std::move(clusters)), limits_(limits), shares_(clusters_.size()) {
  // With a channel each, the first spread is that of poles that do not interfere.
  for (const SurveyPoint pole : poles) add_pole(pole, poles_.size());
  balance_viewers();
  for (std::size_t& channel : channels_) channel %= limits_.channel_count;
  AccessModel best = *this;
  for (int round = 0; round < kPlanningRoundCount; ++round) {
    anneal_channels(/*start_temperature=*/0.2 / (1 + round), kAnnealingSweepCount);
    balance_viewers();
    if (round == 0 || compute_mean_utilization() < best.compute_mean_utilization()) best = *this;
  }
  *this = std::move(best);
}

void AccessModel::add_pole(SurveyPoint position, std::size_t channel) {
  const std::size_t pole = poles_.size();
  couplings_.push_back(list_couplings(position));
  for (const Coupling& coupling : couplings_[pole])
    couplings_[coupling.pole].push_back({pole, coupling.weight_5ghz, coupling.weight_2ghz});
  poles_.push_back(position);
  channels_.push_back(channel);
  loads_.push_back(0);
  for (std::size_t cluster = 0; cluster < clusters_.size(); ++cluster) {
    const auto get_distance = [&](const Share& share) {
      return compute_distance(clusters_[cluster].position, poles_[share.pole]);
    };
    if (get_distance({pole}) > limits_.range_m) continue;
    shares_[cluster].push_back({pole});
    std::ranges::sort(shares_[cluster], {}, get_distance);
  }
}

std::vector<AccessModel::Coupling> AccessModel::list_couplings(SurveyPoint position) const {
  // Poles that sense each other share all airtime. Farther ones still collide at each other's
  // phones.
  const double fade_m = kCouplingFadeInRanges * limits_.range_m;
  std::vector<Coupling> couplings;
  for (std::size_t pole = 0; pole < poles_.size(); ++pole) {
    const auto compute_weight = [&](double range_m) {
      return std::clamp(1 - (compute_distance(position, poles_[pole]) - range_m) / fade_m, 0.0,
                        1.0);
    };
    const double weight_2ghz = compute_weight(2 * limits_.interference_range_m);
    if (weight_2ghz > 0)
      couplings.push_back({pole, compute_weight(limits_.interference_range_m), weight_2ghz});
  }
  return couplings;
}

std::vector<double> AccessModel::sum_channel_loads(const std::vector<Coupling>& couplings) const {
  std::vector<double> loads(limits_.channel_count);
  std::fill_n(loads.rbegin(), limits_.channel_count_2ghz, k2GhzForeignUtilization);
  for (const Coupling& coupling : couplings) {
    loads[channels_[coupling.pole]] +=
        get_weight(coupling) *
        std::max(loads_[coupling.pole] / limits_.channel_viewer_count, kMinUtilization);
  }
  return loads;
}

double AccessModel::compute_utilization(std::size_t pole) const {
  double load = loads_[pole];
  for (const Coupling& coupling : couplings_[pole]) {
    if (channels_[coupling.pole] == channels_[pole])
      load += get_weight(coupling) * loads_[coupling.pole];
  }
  return load / limits_.channel_viewer_count;
}

double AccessModel::estimate_served_ratio() const {
  double served_count = 0;
  for (std::size_t pole = 0; pole < poles_.size(); ++pole)
    served_count += loads_[pole] / std::max(1.0, compute_utilization(pole));
  const double viewer_count = std::accumulate(loads_.begin(), loads_.end(), 0.0);
  return viewer_count > 0 ? served_count / viewer_count : 1;
}

double AccessModel::compute_mean_utilization() const {
  double sum = 0;
  for (std::size_t pole = 0; pole < poles_.size(); ++pole)
    sum += loads_[pole] * compute_utilization(pole);
  return sum / std::max(1.0, std::accumulate(loads_.begin(), loads_.end(), 0.0));
}

void AccessModel::calibrate_capacity(double served_ratio) {
  constexpr double kStepFactor = 0.98;
  const double min_viewer_count = limits_.channel_viewer_count / 2;
  while (estimate_served_ratio() > served_ratio && limits_.channel_viewer_count > min_viewer_count)
    limits_.channel_viewer_count *= kStepFactor;
}

void AccessModel::balance_viewers() {
  // The Frank-Wolfe method. Its first step, of size 1, puts everyone on the nearest pole.
  std::vector<double> utilizations(poles_.size());
  for (int step = 0; step < kBalancingStepCount; ++step) {
    const double step_size = 1.0 / (step + 1);
    std::ranges::fill(loads_, 0);
    for (std::size_t cluster = 0; cluster < clusters_.size(); ++cluster) {
      std::vector<Share>& shares = shares_[cluster];
      if (shares.empty()) continue;
      const double moved_count = step_size * clusters_[cluster].viewer_count;
      for (Share& share : shares) share.viewer_count *= 1 - step_size;
      shares[0].viewer_count += kUnsteeredRatio * moved_count;
      std::ranges::min_element(shares, {}, [&](const Share& share) {
        return utilizations[share.pole];
      })->viewer_count += (1 - kUnsteeredRatio) * moved_count;
      for (const Share& share : shares) loads_[share.pole] += share.viewer_count;
    }
    for (std::size_t pole = 0; pole < poles_.size(); ++pole)
      utilizations[pole] = compute_utilization(pole);
  }
}

void AccessModel::anneal_channels(double start_temperature, int sweep_count) {
  std::minstd_rand random(poles_.size());
  std::uniform_real_distribution<double> uniform;
  for (int sweep = sweep_count - 1; sweep >= 0; --sweep) {
    for (std::size_t pole = 0; pole < poles_.size(); ++pole) {
      const double own_load =
          std::max(loads_[pole] / limits_.channel_viewer_count, kMinUtilization);
      const double temperature = start_temperature * std::pow(1.0 * sweep / sweep_count, 3);
      std::vector<double> costs = sum_channel_loads(couplings_[pole]);
      // The minimum under Gumbel noise is a draw from the Boltzmann distribution.
      for (double& cost : costs)
        cost = own_load * cost + temperature * std::log(-std::log(uniform(random)));
      const auto best = std::ranges::min_element(costs);
      if (*best < costs[channels_[pole]]) channels_[pole] = best - costs.begin();
    }
  }
}

std::vector<AccessModel::PoleCandidate> AccessModel::list_pole_candidates() const {
  const double step_m = limits_.range_m / kStepsPerRange;
  std::vector<double> utilizations;
  std::set<std::pair<double, double>> lattice;
  for (const SurveyPoint pole : poles_) {
    utilizations.push_back(compute_utilization(utilizations.size()));
    for (int column = -kStepsPerRange; utilizations.back() > 1 && column <= kStepsPerRange;
         ++column) {
      for (int row = -kStepsPerRange; row <= kStepsPerRange; ++row) {
        lattice.emplace((std::round(pole.x / step_m) + column) * step_m,
                        (std::round(pole.y / step_m) + row) * step_m);
      }
    }
  }
  std::vector<PoleCandidate> candidates;
  for (const auto& [x, y] : lattice) {
    const auto get_distance = std::bind_front(compute_distance, SurveyPoint{x, y});
    if (get_distance(std::ranges::min(poles_, {}, get_distance)) < kMinPoleDistanceMetres) continue;
    const std::vector<double> loads = sum_channel_loads(list_couplings({x, y}));
    const auto quietest = std::ranges::min_element(loads);
    // The viewers near the candidate, weighted by how much busier their poles are.
    double score = 0;
    for (std::size_t cluster = 0; cluster < clusters_.size(); ++cluster) {
      if (get_distance(clusters_[cluster].position) > limits_.range_m / 2) continue;
      for (const Share& share : shares_[cluster]) {
        if (utilizations[share.pole] > 1)
          score += share.viewer_count * std::max(0.0, utilizations[share.pole] - *quietest);
      }
    }
    candidates.push_back({score, {x, y}, static_cast<std::size_t>(quietest - loads.begin())});
  }
  std::ranges::stable_sort(candidates, std::greater(), &PoleCandidate::score);
  return candidates;
}

bool AccessModel::add_best_pole() {
  const double viewer_count = std::accumulate(loads_.begin(), loads_.end(), 0.0);
  double best_ratio =
      estimate_served_ratio() + kMinPoleGain * limits_.channel_viewer_count / viewer_count;
  std::optional<AccessModel> best;
  std::vector<SurveyPoint> evaluated;
  for (const PoleCandidate& candidate : list_pole_candidates()) {
    if (evaluated.size() == kEvaluatedCandidateCount) break;
    const auto is_near = [&](SurveyPoint other) {
      return compute_distance(candidate.position, other) < limits_.range_m / 2;
    };
    if (std::ranges::any_of(evaluated, is_near)) continue;
    evaluated.push_back(candidate.position);
    AccessModel model = *this;
    model.add_pole(candidate.position, candidate.channel);
    model.balance_viewers();
    model.anneal_channels(/*start_temperature=*/0, /*sweep_count=*/3);
    model.balance_viewers();
    if (model.estimate_served_ratio() <= best_ratio) continue;
    best_ratio = model.estimate_served_ratio();
    best = std::move(model);
  }
  if (best) *this = std::move(*best);
  return best.has_value();
}

}  // namespace ridgecast::planner
