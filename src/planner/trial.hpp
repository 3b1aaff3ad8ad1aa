#pragma once

#include "provision/plan_scenario.hpp"
#include "testbed/driver/run_options.hpp"
#include "testbed/report/site_advice.hpp"

/// One simulation of a plan. The functions throw Failure.
namespace ridgecast::planner {

/// A site and its Wi-Fi plan, which both may differ from what the operator has.
struct Design {
  provision::WifiPlan plan;
  provision::PlanInputs inputs;
};

struct Trial {
  Design design;
  double good_session_ratio = 0;
  double played_kbps = 0;
  testbed::SiteAdvice advice;
};

/// Expands the scenario of `design`, without idle phones and with seeded bytes in place of videos.
/// It writes a file to `directory`.
testbed::SitePlan build_trial_plan(const Design& design, const std::filesystem::path& directory);

Trial run_trial(const Design& design, const testbed::RunOptions& options);

}  // namespace ridgecast::planner
