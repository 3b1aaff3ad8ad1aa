#include "planner/access_search.hpp"

#include <algorithm>
#include <numbers>
#include <optional>
#include <random>

namespace ridgecast::planner {
namespace {

constexpr int kAnnealingRoundCount = 6;
constexpr int kAnnealingSweepCount = 400;
/// Balancing steps from any loads, and after a change to one or two poles.
constexpr int kFullStepCount = 40;
constexpr int kMutationStepCount = 5;
constexpr int kMutationCount = 20000;
/// As a share of the model's bad viewers. It falls to 0 during the search.
constexpr double kMutationTemperature = 0.01;
constexpr double kMinPoleDistanceMetres = 12;

using Random = std::minstd_rand;

double draw_fraction(Random& random) { return std::uniform_real_distribution<double>()(random); }

/// Simulated annealing of the sum of all viewers' utilizations, with the loads held constant.
void anneal_channels(double start_temperature, AccessModel& model, Random& random) {
  const std::vector<AccessChannel>& channels = model.get_limits().channels;
  const std::vector<double>& loads = model.get_loads();
  for (int sweep = kAnnealingSweepCount - 1; sweep >= 0; --sweep) {
    const double temperature = start_temperature * std::pow(1.0 * sweep / kAnnealingSweepCount, 3);
    for (std::size_t pole = 0; pole < loads.size(); ++pole) {
      std::vector<double> costs = model.sum_channel_loads(pole);
      for (std::size_t channel = 0; channel < costs.size(); ++channel) {
        const double utilization =
            (costs[channel] + loads[pole] / 2) / channels[channel].viewer_count +
            channels[channel].get_foreign_utilization();
        // The minimum under Gumbel noise is a draw from the Boltzmann distribution.
        costs[channel] =
            loads[pole] * utilization + temperature * std::log(-std::log(draw_fraction(random)));
      }
      model.set_channel(pole, std::ranges::min_element(costs) - costs.begin());
    }
  }
}

/// Simulated annealing of the model's bad viewers, in which the viewers follow each change.
class MutationSearch {
 public:
  MutationSearch(AccessModel& model, std::size_t first_movable_pole)
      : model_(model), first_movable_pole_(first_movable_pole) {}

  void run_mutations() {
    for (int remaining_count = kMutationCount; remaining_count > 0; --remaining_count) {
      temperature_ =
          kMutationTemperature * bad_count_ * std::pow(1.0 * remaining_count / kMutationCount, 2);
      const std::size_t pole = draw_pole_near(model_.get_poles()[draw_busy_pole()]);
      if (pole >= first_movable_pole_ && draw_fraction(random_) < 0.6) {
        try_move(pole, draw_position_near(model_.get_poles()[pole]));
      } else if (draw_fraction(random_) < 0.5) {
        try_channels(pole, random_() % model_.get_limits().channels.size(), pole);
      } else {
        const std::size_t other = draw_pole_near(model_.get_poles()[pole]);
        try_channels(pole, model_.get_channels()[other], other);
      }
    }
  }

  /// Draws each pole in proportion to its bad viewers.
  std::size_t draw_busy_pole() {
    std::vector<double> weights;
    for (std::size_t pole = 0; pole < model_.get_poles().size(); ++pole)
      weights.push_back(model_.estimate_bad_count(pole));
    return std::discrete_distribution<std::size_t>(weights.begin(), weights.end())(random_);
  }

  SurveyPoint draw_position_near(SurveyPoint center) {
    const double distance_m = model_.get_limits().range_m * std::pow(draw_fraction(random_), 2);
    const double angle = 2 * std::numbers::pi * draw_fraction(random_);
    return {center.x + distance_m * std::cos(angle), center.y + distance_m * std::sin(angle)};
  }

 private:
  std::size_t draw_pole_near(SurveyPoint center) {
    std::vector<double> weights;
    for (const SurveyPoint pole : model_.get_poles())
      weights.push_back(
          std::exp(-std::pow(compute_distance(center, pole) / model_.get_limits().range_m / 2, 2)));
    return std::discrete_distribution<std::size_t>(weights.begin(), weights.end())(random_);
  }

  /// Returns false, with the loads as before, if the caller must undo its change to the model.
  bool accept_change() {
    const std::vector<double> previous_loads = model_.get_loads();
    model_.balance_viewers(kMutationStepCount);
    const double bad_count = model_.estimate_bad_count();
    if (bad_count < bad_count_ - temperature_ * std::log(draw_fraction(random_))) {
      bad_count_ = bad_count;
      return true;
    }
    model_.set_loads(previous_loads);
    return false;
  }

  /// Gives `channel` to `pole` and, if it is another pole, the previous one to `other`.
  void try_channels(std::size_t pole, std::size_t channel, std::size_t other) {
    const std::size_t previous_channel = model_.get_channels()[pole];
    if (channel == previous_channel) return;
    model_.set_channel(other, previous_channel);
    model_.set_channel(pole, channel);
    if (accept_change()) return;
    model_.set_channel(other, channel);
    model_.set_channel(pole, previous_channel);
  }

  void try_move(std::size_t pole, SurveyPoint position) {
    const std::vector<SurveyPoint>& poles = model_.get_poles();
    for (std::size_t other = 0; other < poles.size(); ++other) {
      if (other != pole && compute_distance(position, poles[other]) < kMinPoleDistanceMetres)
        return;
    }
    const SurveyPoint previous_position = poles[pole];
    model_.move_pole(pole, position);
    if (!accept_change()) model_.move_pole(pole, previous_position);
  }

  AccessModel& model_;
  std::size_t first_movable_pole_;
  Random random_{model_.get_poles().size()};
  double bad_count_ = model_.estimate_bad_count();
  double temperature_ = 0;
};

}  // namespace

AccessModel choose_channels(const std::vector<SurveyPoint>& poles,
                            std::vector<ViewerCluster> clusters, AccessLimits limits) {
  AccessModel model(std::move(clusters), std::move(limits));
  for (std::size_t pole = 0; pole < poles.size(); ++pole)
    model.add_pole(poles[pole], pole % model.get_limits().channels.size());
  model.balance_viewers(kFullStepCount);
  Random random(poles.size());
  std::optional<AccessModel> best;
  for (int round = 0; round < kAnnealingRoundCount; ++round) {
    anneal_channels(/*start_temperature=*/20.0 / (1 + round), model, random);
    model.balance_viewers(kFullStepCount);
    if (!best || model.estimate_bad_count() < best->estimate_bad_count()) best = model;
  }
  MutationSearch(*best, poles.size()).run_mutations();
  return std::move(*best);
}

void add_poles(std::size_t pole_count, std::size_t first_movable_pole, AccessModel& model) {
  for (std::size_t index = 0; index < pole_count; ++index) {
    MutationSearch search(model, first_movable_pole);
    const std::size_t pole = model.get_poles().size();
    model.add_pole(search.draw_position_near(model.get_poles()[search.draw_busy_pole()]), 0);
    const std::vector<double> loads = model.sum_channel_loads(pole);
    model.set_channel(pole, std::ranges::min_element(loads) - loads.begin());
    model.balance_viewers(kFullStepCount);
  }
  MutationSearch(model, first_movable_pole).run_mutations();
}

}  // namespace ridgecast::planner
