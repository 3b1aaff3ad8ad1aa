#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include "support/test_seed.hpp"
#include "testbed/check/check.hpp"
#include "testbed/simulator/simulator.hpp"

namespace ridgecast::testbed {

/// As build_site_plan(), with the scenario's seed passed through get_test_seed().
inline SitePlan build_test_plan(Scenario scenario) {
  scenario.settings.seed = get_test_seed(scenario.settings.seed);
  return build_site_plan(scenario);
}

/// Simulates `plan` without the custody audit, and checks its history.
inline CheckResult simulate_and_check(const SitePlan& plan,
                                      const ServiceFactory& start_service = {},
                                      const std::string& strategy = "ridgecast") {
  const std::filesystem::path directory =
      testing::TempDir() + "ridgecast-promises-" + std::to_string(getpid());
  run_simulation(plan,
                 {.output_directory = directory,
                  .strategy = strategy,
                  .is_audit_enabled = false,
                  .thread_count = 1},
                 start_service);
  const History history = load_history(directory);
  CheckResult result = check_run(RunIndex(history));
  std::filesystem::remove_all(directory);
  return result;
}

inline void expect_no_stall(const CheckResult& result, Duration max_startup) {
  EXPECT_TRUE(result.has_passed());
  ASSERT_FALSE(result.sessions.empty());
  Duration startup{};
  Duration frozen_time{};
  for (const Session& session : result.sessions) {
    startup = std::max(startup, session.get_startup());
    frozen_time = std::max(frozen_time, session.compute_frozen_time());
  }
  EXPECT_LE(to_seconds(startup), to_seconds(max_startup));
  EXPECT_EQ(to_seconds(frozen_time), 0);
}

}  // namespace ridgecast::testbed
