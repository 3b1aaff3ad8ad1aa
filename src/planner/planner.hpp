#pragma once

#include "planner/trial.hpp"

namespace ridgecast::planner {

inline constexpr double kTargetGoodRatio = 0.99;

struct PlannerOptions {
  /// The most poles that a suggestion may add. With 0, the planner suggests no hardware at all.
  std::size_t max_added_pole_count = 40;
  /// As RunOptions::thread_count.
  unsigned thread_count = 0;
  /// Receives each simulation's design and its completed share.
  std::function<void(const Design&, double)> on_progress = [](const Design&, double) {};
};

struct PlannerResult {
  /// Every simulation, in order.
  std::vector<Trial> trials;
  /// The index of the best trial with the operator's own hardware.
  std::size_t chosen_index = 0;
  /// The index of a trial with more poles or radios, if one was clearly better.
  std::optional<std::size_t> suggested_index;
};

/// Chooses the widths and each pole's channel for the crowd of `site`, whose plan is from
/// prepare_wifi_plan(). Throws Failure.
PlannerResult plan_for_crowd(const Design& site, const PlannerOptions& options);

}  // namespace ridgecast::planner
