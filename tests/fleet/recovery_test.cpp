#include <gmock/gmock.h>

#include "fleet/fleet_mesh.hpp"

namespace ridgecast::fleet {
namespace {

using telemetry::ReleaseState;
using testing::Each;
using testing::HasSubstr;

class ReleaseRecoveryTest : public FleetMesh {
 protected:
  ReleaseRecoveryTest() : FleetMesh(3) { has_format_recovery_ = true; }

  void start_trial(std::string_view config) {
    send_release(package_, config);
    ASSERT_TRUE(wait_for_state(ReleaseState::staged));
    order_trial({2});
  }
  void switch_release(std::string_view config) {
    send_release(package_, config);
    mesh_.run_for(60s);
    order_switch();
    ASSERT_TRUE(wait_for_state(ReleaseState::current));
  }
  void expect_remote_repair() {
    mesh_.run_for(120s);
    ASSERT_TRUE(wait_for_state(ReleaseState::rolled_back, {2}));
    EXPECT_TRUE(poles_[2].host.has_fallback_store());
    EXPECT_THAT(poles_[2].updater->get_report().error, HasSubstr("no custody"));
    const std::size_t start_count = poles_[2].start_times.size();
    mesh_.run_for(300s);
    EXPECT_EQ(poles_[2].start_times.size(), start_count);
    switch_release("new format, corrected");
    EXPECT_FALSE(poles_[2].host.has_fallback_store());
  }
};

TEST_F(ReleaseRecoveryTest, ACrashingFormatChangeIsRepairedOverTheMesh) {
  start_trial("new format, crash");
  expect_remote_repair();
}

TEST_F(ReleaseRecoveryTest, AFormatChangeThatCutsThePoleOffIsRepairedOverTheMesh) {
  switch_release("good");
  start_trial("new format, no reception");
  expect_remote_repair();
}

TEST_F(ReleaseRecoveryTest, PowerLossesNeverTakeAPoleOffAWorkingFormatChange) {
  start_trial("new format");
  mesh_.run_for(60s);
  for (int loss_count = 0; loss_count < 30; ++loss_count) {
    cut_power(2);
    poles_[2].has_power = true;
    mesh_.run_for(2s);
    ASSERT_FALSE(poles_[2].host.has_fallback_store()) << loss_count;
  }
  EXPECT_TRUE(wait_for_state(ReleaseState::current, {2}));
}

TEST_F(ReleaseRecoveryTest, APoleWhoseNeighborsAreOffReturnsToTheReleaseThatOpensItsStore) {
  start_trial("new format");
  mesh_.run_for(2s);
  cut_power(1);
  unsigned return_count = 0;
  for (int second = 0; second < 200; ++second) {
    const bool had_fallback_store = poles_[2].host.has_fallback_store();
    mesh_.run_for(1s);
    return_count += had_fallback_store && !poles_[2].host.has_fallback_store();
  }
  EXPECT_GE(return_count, 2);
}

TEST_F(ReleaseRecoveryTest, AConfirmedReleaseThatHangsIsRestarted) {
  switch_release("good");
  mesh_.run_for(60s);
  poles_[2].updater.reset();
  mesh_.run_for(6min);
  EXPECT_EQ(poles_[2].start_times.size(), 3);
  EXPECT_EQ(poles_[1].start_times.size(), 2);
}

TEST_F(ReleaseRecoveryTest, AConfirmedReleaseThatExchangesNothingYieldsToTheInstalledProgram) {
  switch_release("no exchange");
  mesh_.run_for(65min);
  EXPECT_THAT(list_running_releases(), Each(0));
  EXPECT_EQ(poles_[2].updater->get_report().error, "the release stopped exchanging releases");
  switch_release("good");
}

// Expected to fail: see tests/open_bugs.cmake.
TEST_F(ReleaseRecoveryTest, AConfirmedReleaseThatCannotStageIsReplacedOverTheMesh) {
  switch_release("good");
  poles_[2].host.release_that_cannot_stage = poles_[2].host.running_release;
  send_release(package_, "corrected");
  mesh_.run_for(65min);
  order_switch();
  EXPECT_TRUE(wait_for_state(ReleaseState::current));
}

TEST_F(ReleaseRecoveryTest, NeitherABadReleaseNorAStalledDownloadRestartsAPole) {
  switch_release("good");
  send_release(package_, "invalid");
  mesh_.run_for(35min);
  for (const Pole& pole : poles_) EXPECT_EQ(pole.start_times.size(), 2);
  // Chunks go after all video, so a busy link passes advertisements and no chunk.
  extra_filter_ = [](std::size_t, std::size_t, Bytes& wire) { return wire.size() < kChunkSize; };
  send_release(package_, std::string(kChunkSize, 'x'));
  mesh_.run_for(35min);
  EXPECT_EQ(poles_[2].updater->get_report().state, ReleaseState::downloading);
  EXPECT_THAT(list_running_releases(), Each(1));
}

TEST_F(ReleaseRecoveryTest, NeitherAnIdleNorAnIsolatedPoleRestarts) {
  switch_release("good");
  mesh_.set_link(1, 2, 1);
  mesh_.run_for(65min);
  mesh_.set_link(1, 2);
  mesh_.run_for(60s);
  for (const Pole& pole : poles_) EXPECT_EQ(pole.start_times.size(), 2);
}

}  // namespace
}  // namespace ridgecast::fleet
