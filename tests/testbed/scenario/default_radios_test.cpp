#include <gtest/gtest.h>

#include "testbed/scenario/scenario.hpp"

namespace ridgecast::testbed {
namespace {

// It is expected to fail: see tests/open_bugs.cmake.
TEST(DefaultRadiosTest, FieldProfileBroadcastsAtTheAccessRateThatProvisionSets) {
  const Scenario scenario = parse_scenario(R"(
    profile = "field"
    relays.positions = [[0, 0]])");
  EXPECT_EQ(scenario.settings.access.broadcast_mbps, 6);
}

}  // namespace
}  // namespace ridgecast::testbed
