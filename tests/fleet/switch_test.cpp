#include <gmock/gmock.h>

#include "fleet/fleet_mesh.hpp"

namespace ridgecast::fleet {
namespace {

using telemetry::ReleaseState;
using testing::Each;
using testing::ElementsAre;

class SwitchTest : public FleetMesh {
 protected:
  explicit SwitchTest(std::size_t pole_count = 6) : FleetMesh(pole_count) {}

  void stage_release(std::string_view config) {
    send_release(package_, config);
    ASSERT_TRUE(wait_for_state(ReleaseState::staged));
  }
  void deploy_release(std::string_view config) {
    stage_release(config);
    order_switch();
    ASSERT_TRUE(wait_for_state(ReleaseState::current));
  }
  void deploy_release_on(const std::vector<std::size_t>& indices, std::string_view config) {
    send_release(package_, config);
    ASSERT_TRUE(wait_for_state(ReleaseState::staged, indices));
    order_switch();
    ASSERT_TRUE(wait_for_state(ReleaseState::current, indices));
  }
  /// Starts pole `index` `start_count` times, for `uptime` each.
  void interrupt_starts(std::size_t index, int start_count, Duration uptime = 1s) {
    while (start_count-- > 0) {
      cut_power(index);
      poles_[index].has_power = true;
      mesh_.run_for(uptime);
    }
  }
  std::uint32_t get_confirmed_number(std::size_t index) const {
    return get_release_number(poles_[index].host.boot_state.confirmed);
  }
};

TEST_F(SwitchTest, TrialPolesReturnAndThenAllSwitchTogetherToANewProtocol) {
  stage_release("new protocol");
  order_trial({2, 3});
  mesh_.run_for(6s);
  EXPECT_THAT(list_running_releases(), ElementsAre(0, 0, 1, 1, 0, 0));
  ASSERT_TRUE(wait_for_state(ReleaseState::trial_passed, {2, 3}));
  EXPECT_THAT(list_running_releases(), Each(0));

  order_switch();
  ASSERT_TRUE(wait_for_state(ReleaseState::current));
  mesh_.run_for(300s);
  EXPECT_THAT(list_running_releases(), Each(1));
  EXPECT_EQ(poles_[2].start_times.size(), 4);
  for (const Pole& pole : poles_)
    EXPECT_LE(abs(pole.start_times.back() - poles_[0].start_times.at(1)), 1s);
}

TEST_F(SwitchTest, AnInvalidConfigurationIsReportedAndNeverStarted) {
  send_release(package_, "invalid");
  order_switch();
  ASSERT_TRUE(wait_for_state(ReleaseState::refused));
  mesh_.run_for(120s);
  EXPECT_EQ(poles_[3].updater->get_report().error, "unknown key");
  EXPECT_EQ(poles_[3].start_times.size(), 1);
}

TEST_F(SwitchTest, EachKindOfBadReleaseRollsBackOnceToTheLastGoodOne) {
  deploy_release("good");
  for (const auto& [config, start_count] :
       {std::pair("no reception", 2), {"crash", 4}, {"hang", 4}}) {
    SCOPED_TRACE(config);
    poles_[3].start_times.clear();
    stage_release(config);
    order_switch();
    ASSERT_TRUE(wait_for_state(ReleaseState::rolled_back));
    mesh_.run_for(300s);
    EXPECT_THAT(list_running_releases(), Each(1));
    EXPECT_EQ(poles_[3].start_times.size(), start_count);
  }
  deploy_release("fixed");
  EXPECT_THAT(list_running_releases(), Each(5));
}

TEST_F(SwitchTest, AFailedTrialTouchesNoOtherPole) {
  stage_release("no reception");
  order_trial({4, 5});
  ASSERT_TRUE(wait_for_state(ReleaseState::rolled_back, {4, 5}));
  EXPECT_EQ(poles_[4].updater->get_report().error, "the pole did not rejoin the mesh within 20 s");
  mesh_.run_for(60s);  // Past the expiry of the attempt's watchdog.
  EXPECT_EQ(poles_[4].start_times.size(), 3);
  EXPECT_EQ(poles_[3].start_times.size(), 1);
}

TEST_F(SwitchTest, PolesThatAReleaseCutsOffRollBackAlthoughTheyReachEachOther) {
  extra_filter_ = [&](std::size_t sender, std::size_t receiver, Bytes&) {
    return sender + receiver != 3 + 4 || poles_[4].get_config().empty();
  };
  stage_release("no tunnel");
  order_switch();
  ASSERT_TRUE(wait_for_state(ReleaseState::rolled_back, {4}));
  EXPECT_TRUE(wait_for_state(ReleaseState::current, {0, 1, 2, 3}));
  mesh_.run_for(20s);
  EXPECT_EQ(mesh_.get_node(5).get_router().list_routes().size(), 5);
}

TEST_F(SwitchTest, APoleThatWasOffSkipsReleasesAndCatchesUpAcrossProtocols) {
  cut_power(5);
  deploy_release("first");
  deploy_release("new protocol");
  stage_release("untried");
  poles_[5].has_power = true;
  mesh_.run_for(60s);
  EXPECT_THAT(list_running_releases(), Each(2));
  EXPECT_TRUE(wait_for_state(ReleaseState::staged));
  EXPECT_EQ(mesh_.get_node(5).get_router().list_routes().size(), 5);
}

TEST_F(SwitchTest, APoleThatItsRollbackLeavesAloneTriesAgain) {
  stage_release("new protocol");
  order_switch();
  mesh_.run_for(2s);
  mesh_.set_link(4, 5, 1);
  ASSERT_TRUE(wait_for_state(ReleaseState::rolled_back, {5}));
  mesh_.set_link(4, 5, 0);
  EXPECT_TRUE(wait_for_state(ReleaseState::current));
}

TEST_F(SwitchTest, AReplayedOrderDoesNotDowngradeAPoleThatLostItsStore) {
  deploy_release("first");
  const Buffer old_packet = sign_order(order_, mesh_.site);
  deploy_release("second");
  cut_power(5);
  mesh_.get_storage(5).erase_all();
  mesh_.set_link(4, 5, 1);
  poles_[5].has_power = true;
  mesh_.run_for(1s);
  ASSERT_TRUE(poles_[5].distributor->submit_order(old_packet));
  ASSERT_EQ(poles_[5].host.staged_files.size(), 2);
  mesh_.run_for(10s);
  EXPECT_THAT(list_running_releases(), Each(2));
}

TEST_F(SwitchTest, AConfirmedReleaseThatStopsStartingGivesWayToTheInstalledOne) {
  deploy_release("good");
  cut_power(5);
  poles_[5].host.staged_files.begin()->second.config = "crash";
  poles_[5].has_power = true;
  ASSERT_TRUE(wait_for_state(ReleaseState::rolled_back, {5}));
  EXPECT_EQ(list_running_releases()[5], 0);
  deploy_release("fixed");
}

TEST_F(SwitchTest, ATrialPoleKeepsAReleaseWhoseDataNoOtherCanOpen) {
  stage_release("new format");
  order_trial({5});
  mesh_.run_for(300s);
  EXPECT_TRUE(wait_for_state(ReleaseState::current, {5}));
  EXPECT_EQ(poles_[5].start_times.size(), 2 + 9 + 1);
}

TEST_F(SwitchTest, APoleThatCannotRecordAnAttemptDoesNotMakeIt) {
  stage_release("good");
  poles_[5].host.is_read_only = true;
  order_switch();
  ASSERT_TRUE(wait_for_state(ReleaseState::refused, {5}));
  EXPECT_EQ(poles_[5].start_times.size(), 1);
  poles_[5].host.is_read_only = false;
  EXPECT_TRUE(wait_for_state(ReleaseState::current));
}

TEST_F(SwitchTest, NoNumberOfPowerLossesConfirmsARejectedReleaseOrLosesTheConfirmedOne) {
  deploy_release("good");
  stage_release("no reception");
  for (int loss_count = 1; loss_count <= 13; ++loss_count) {
    // An older launcher, or a previous release that is older, leaves `has_rolled_back` unset.
    for (const bool is_rollback_recorded : {true, false}) {
      SCOPED_TRACE(testing::Message() << loss_count << ' ' << is_rollback_recorded);
      order_.trial_poles.clear();
      order_trial({5});
      ASSERT_TRUE(wait_for_state(ReleaseState::rolled_back, {5}));
      mesh_.run_for(11s);
      interrupt_starts(5, loss_count - 1);
      poles_[5].host.boot_state.attempt.has_rolled_back = is_rollback_recorded;
      interrupt_starts(5, 1);
      for (int second = 0; second < 70; ++second) {
        ASSERT_EQ(get_confirmed_number(5), 1);
        mesh_.run_for(1s);
      }
      ASSERT_EQ(list_running_releases()[5], 1);
      ASSERT_EQ(mesh_.get_node(5).get_router().list_routes().size(), 5);
    }
  }
}

TEST_F(SwitchTest, PowerLossesDoNotStartAReleaseThatHasOnlyPassedItsTrial) {
  stage_release("good");
  order_trial({5});
  ASSERT_TRUE(wait_for_state(ReleaseState::trial_passed, {5}));
  for (int loss_count = 0; loss_count < 13; ++loss_count) {
    interrupt_starts(5, 1);
    EXPECT_EQ(list_running_releases()[5], 0);
  }
}

TEST_F(SwitchTest, OnlyTheSwitchConfirmsAReleaseThatATrialPoleHadToKeep) {
  stage_release("new format");
  order_trial({5});
  ASSERT_TRUE(wait_for_state(ReleaseState::current, {5}));
  mesh_.run_for(60s);
  EXPECT_EQ(get_confirmed_number(5), 0);
  order_switch();
  ASSERT_TRUE(wait_for_state(ReleaseState::current));
  EXPECT_EQ(get_confirmed_number(5), 1);
}

TEST_F(SwitchTest, AfterAPartitionAllPolesRunTheReleaseOfTheWinningSwitch) {
  mesh_.set_link(2, 3, 1);
  for (const char* config : {"a", "b", "c"}) send_release(package_, config);
  order_switch();
  ASSERT_TRUE(wait_for_state(ReleaseState::current, {0, 1, 2}));
  const Release release{1, {}, compute_file_id(to_bytes("other side"))};
  order_ = {order_.sequence + 1, release, release, {}, 20s};
  ASSERT_TRUE(poles_[5].distributor->submit_order(sign_order(order_, mesh_.site)));
  submit_file(*poles_[5].distributor, to_bytes("other side"), mesh_.site);
  ASSERT_TRUE(wait_for_state(ReleaseState::current, {3, 4, 5}));
  mesh_.set_link(2, 3, 0);
  ASSERT_TRUE(wait_for_state(ReleaseState::current));
  for (const Pole& pole : poles_) EXPECT_EQ(pole.get_config(), "other side");
}

TEST_F(SwitchTest, AfterAPartitionEachSideKeepsItsConfirmedReleaseUntilTheConflictIsResolved) {
  order_.ancestry.emplace();
  deploy_release("common");
  const Order common_order = order_;
  cut_power(3);
  deploy_release_on({0, 1, 2}, "first side");
  order_ = common_order;
  for (int count = 0; count < 3; ++count) {
    order_.newest = {order_.newest.number + 1, {}, compute_file_id(to_bytes("second side"))};
    ++order_.sequence;
  }
  order_.activate_newest();
  ASSERT_TRUE(poles_[5].distributor->submit_order(sign_order(order_, mesh_.site)));
  submit_file(*poles_[5].distributor, to_bytes("second side"), mesh_.site);
  ASSERT_TRUE(wait_for_state(ReleaseState::current, {4, 5}));

  poles_[3].has_power = true;
  ASSERT_TRUE(wait_for_state(ReleaseState::current, {3}));
  ASSERT_TRUE(wait_for_state(ReleaseState::refused, {0, 1, 2}));
  EXPECT_THAT(poles_[0].updater->get_report().error, testing::HasSubstr("--resolve-conflict"));
  deploy_release_on({3, 4, 5}, "unmerged");
  interrupt_starts(1, 1, 60s);
  for (const std::size_t index : {0, 1, 2}) EXPECT_EQ(poles_[index].get_config(), "first side");

  order_.resolves_conflict = true;
  cut_power(2);
  deploy_release_on({0, 1}, "merged");
  deploy_release_on({0, 1}, "after the merge");
  poles_[2].has_power = true;
  ASSERT_TRUE(wait_for_state(ReleaseState::current));
  for (const Pole& pole : poles_) EXPECT_EQ(pole.get_config(), "after the merge");
}

TEST_F(SwitchTest, StagingAReleaseThatResolvesAConflictRestartsNoPole) {
  order_.ancestry.emplace();
  deploy_release("first side");
  order_.active = order_.newest = {2};  // As an operator beyond a partition knows them.
  order_.resolves_conflict = true;
  stage_release("merged");
  mesh_.run_for(60s);
  EXPECT_THAT(list_running_releases(), Each(1));
}

TEST_F(SwitchTest, APoleThatHasMissedMoreReleasesThanAnOrderListsCatchesUp) {
  order_.ancestry.emplace();
  deploy_release("first");
  for (int count = 0; count < 300; ++count) {
    order_.newest = {order_.newest.number + 1};
    order_.activate_newest();
  }
  EXPECT_LT(sign_order(order_, mesh_.site).size(), kChunkSize);
  deploy_release("last");
}

TEST_F(SwitchTest, AReleaseThatOnlyATrialPoleHadToKeepIsNoConflict) {
  order_.ancestry.emplace();
  stage_release("new format");
  order_trial({5});
  mesh_.run_for(300s);
  ASSERT_TRUE(wait_for_state(ReleaseState::current, {5}));
  order_.trial_poles.clear();
  for (const auto& [config, state] : {std::pair("new format, crash", ReleaseState::rolled_back),
                                      {"new format, good", ReleaseState::trial_passed}}) {
    stage_release(config);
    order_trial({5});
    ASSERT_TRUE(wait_for_state(state, {5}));
    interrupt_starts(5, 1, 60s);
    EXPECT_EQ(poles_[5].get_config(), "new format");
    order_.trial_poles.clear();
  }
  order_switch();
  ASSERT_TRUE(wait_for_state(ReleaseState::current));
  EXPECT_EQ(get_confirmed_number(5), 3);
}

TEST_F(SwitchTest, ATrialPoleThatRejoinsWithAnotherWidthThanThePlannedOneFails) {
  stage_release("narrow channel");
  order_trial({5});
  EXPECT_TRUE(wait_for_state(ReleaseState::rolled_back, {5}));
}

TEST_F(SwitchTest, APoleThatConfirmsAReleaseOnAnotherChannelThanThePlannedOneReportsIt) {
  deploy_release("unused channel");
  EXPECT_THAT(poles_[5].updater->get_report().error,
              testing::HasSubstr("another backbone channel"));
  deploy_release("new channel");
  EXPECT_EQ(poles_[5].updater->get_report().error, "");
}

TEST_F(SwitchTest, APoleWaitsForADeadNeighborForAQuarterOfTheTimeout) {
  stage_release("good");
  cut_power(5);
  order_.rejoin_timeout = 60s;
  order_switch();
  ASSERT_TRUE(wait_for_state(ReleaseState::current));
  EXPECT_NEAR(to_seconds(poles_[4].start_times.back() - poles_[3].start_times.back()), 15 - 3, 1);
}

TEST_F(SwitchTest, ATrialWaitsForALongRadarCheckAndJudgesItsResult) {
  for (const auto& [config, state] : {std::pair("weather channel", ReleaseState::trial_passed),
                                      {"blocked weather channel", ReleaseState::rolled_back}}) {
    stage_release(config);
    order_trial({5});
    mesh_.run_for(10min);
    EXPECT_EQ(poles_[5].updater->get_report().state, ReleaseState::switching);
    EXPECT_TRUE(wait_for_state(state, {5}));
  }
}

TEST_F(SwitchTest, AWinningOrderThatOnlyStagesRestartsNoPoleUntilItsSwitch) {
  deploy_release("first");
  const Release first = order_.active;
  deploy_release("second");
  order_.active = order_.newest = first;  // As an operator beyond a partition knows them.
  order_.newest.number = 0;
  stage_release("other side");
  mesh_.run_for(60s);
  EXPECT_THAT(list_running_releases(), Each(2));
  EXPECT_THAT(poles_[3].updater->get_report().error,
              testing::HasSubstr("not run the active release"));
  order_trial({3});
  ASSERT_TRUE(wait_for_state(ReleaseState::trial_passed, {3}));
  order_switch();
  ASSERT_TRUE(wait_for_state(ReleaseState::current));
  for (const Pole& pole : poles_) EXPECT_EQ(pole.get_config(), "other side");
}

TEST_F(SwitchTest, AReleaseThatMovesThePlayerPassesOnlyIfTheOrderAllowsIt) {
  stage_release("new port");
  order_trial({5});
  ASSERT_TRUE(wait_for_state(ReleaseState::rolled_back, {5}));
  EXPECT_EQ(poles_[5].updater->get_report().error, "the player no longer answered at [::]:80");
  order_switch();
  ASSERT_TRUE(wait_for_state(ReleaseState::rolled_back));
  order_.may_change_services = true;
  order_switch();
  EXPECT_TRUE(wait_for_state(ReleaseState::current));
}

TEST_F(SwitchTest, RoutesFromBeforeTheRadioHasChangedChannelDoNotPassATrial) {
  extra_filter_ = [&](std::size_t sender, std::size_t receiver, Bytes&) {
    return std::max(sender, receiver) < 5 || poles_[5].get_config().empty() ||
           mesh_.scheduler.now() < poles_[5].start_times.back() + 2s;
  };
  order_.rejoin_timeout = 60s;
  stage_release("new channel");
  order_trial({5});
  EXPECT_TRUE(wait_for_state(ReleaseState::rolled_back, {5}));
}

TEST_F(SwitchTest, ATrialPoleThatRejoinsOnAnotherChannelThanThePlannedOneFails) {
  stage_release("unused channel");
  order_trial({5});
  ASSERT_TRUE(wait_for_state(ReleaseState::rolled_back, {5}));
  EXPECT_THAT(poles_[5].updater->get_report().error, testing::HasSubstr("new backbone channel"));
  stage_release("new channel");
  order_trial({5});
  EXPECT_TRUE(wait_for_state(ReleaseState::trial_passed, {5}));
}

TEST_F(SwitchTest, AnAllowedServiceChangeStandsOnlyForThePolesThatMissedIt) {
  cut_power(5);
  order_.may_change_services = true;
  deploy_release("new port");
  order_.may_change_services = false;
  order_.service_change_release = 1;
  deploy_release("new port");
  poles_[5].has_power = true;
  ASSERT_TRUE(wait_for_state(ReleaseState::current));
  stage_release("the first port");
  order_switch();
  EXPECT_TRUE(wait_for_state(ReleaseState::rolled_back));
}

TEST_F(SwitchTest, AfterALaterTrialStagingDoesNotRestartAPoleIntoTheReleaseThatItRejected) {
  extra_filter_ = [&](std::size_t, std::size_t receiver, Bytes&) {
    return receiver != 5 || poles_[5].get_config() != "bad on one pole";
  };
  stage_release("bad on one pole");
  order_switch();
  ASSERT_TRUE(wait_for_state(ReleaseState::rolled_back, {5}));
  for (const auto& [config, outcome] : {std::pair("bad on one pole", ReleaseState::rolled_back),
                                        {"good", ReleaseState::trial_passed}}) {
    SCOPED_TRACE(config);
    stage_release(config);
    order_trial({5});
    ASSERT_TRUE(wait_for_state(outcome, {5}));
    const std::size_t start_count = poles_[5].start_times.size();
    stage_release("next");
    mesh_.run_for(300s);
    EXPECT_EQ(poles_[5].start_times.size(), start_count);
  }
  order_switch();
  EXPECT_TRUE(wait_for_state(ReleaseState::current));
}

/// One whole upgrade of three custodians. All but the operator's pole lose power after
/// `loss_delay`.
class InterruptedUpgrade final : public SwitchTest {
 public:
  InterruptedUpgrade(std::string config, Duration loss_delay)
      : SwitchTest(3), config_(std::move(config)), loss_delay_(loss_delay) {
    order_.rejoin_timeout = 8s;
    package_.resize(kChunkSize * kChunksPerBlock + 1);
  }

  bool has_lost_power() const { return has_lost_power_; }

  void TestBody() override {
    const std::size_t publisher = mesh_.add_node(NodeRole::publisher);
    mesh_.set_link(publisher, 1);
    mesh_.run_for(5s);
    const std::vector<Bytes> payloads = test::make_payloads(3, {900, 900, 900, 900});
    const StreamPtr clip = mesh_.publish_clip(publisher, "/site/goal", {payloads});
    mesh_.kill_node(publisher);

    send_release(package_, config_);
    loss_timer_.start_after(loss_delay_);
    const bool is_good = config_ == "new protocol";
    ASSERT_TRUE(wait_for_state(ReleaseState::staged));
    if (is_good) {
      order_trial({1, 2});
      ASSERT_TRUE(wait_for_state(ReleaseState::trial_passed, {1, 2}));
    }
    order_switch();
    ASSERT_TRUE(wait_for_state(is_good ? ReleaseState::current : ReleaseState::rolled_back));
    EXPECT_THAT(list_running_releases(), Each(is_good ? 1 : 0));

    mesh_.run_for(5s);
    has_lost_power_ = !loss_timer_.is_running();
    loss_timer_.cancel();
    cut_power(0);
    mesh_.run_for(10s);
    const Result<Segment> segment = mesh_.fetch_segment(2, {.stream = clip, .layer_count = 4});
    ASSERT_TRUE(segment);
    ASSERT_EQ(segment->layers.size(), 4);
    EXPECT_EQ(assemble_layer(*segment, 3), payloads[3]);
  }

 private:
  void cycle_power() {
    for (std::size_t index = 1; index < poles_.size(); ++index) {
      cut_power(index);
      poles_[index].has_power = true;
    }
  }

  std::string config_;
  Duration loss_delay_;
  bool has_lost_power_ = false;
  Timer loss_timer_{mesh_.scheduler, [this] { cycle_power(); }};
};

class PowerLossTest : public testing::TestWithParam<const char*> {};

TEST_P(PowerLossTest, AtAnyStepChangesNoOutcomeAndLosesNoSegment) {
  enable_signature_memoisation();
  // Every step of an upgrade lasts at least the 100 ms between two rounds of the supervisor.
  Duration delay{};
  for (bool has_lost_power = true; has_lost_power && !HasFailure(); delay += 90ms) {
    SCOPED_TRACE(to_seconds(delay));
    InterruptedUpgrade upgrade(GetParam(), delay);
    upgrade.TestBody();
    has_lost_power = upgrade.has_lost_power();
  }
  EXPECT_GT(delay, 10s);
}

INSTANTIATE_TEST_SUITE_P(Releases, PowerLossTest,
                         testing::Values("new protocol", "no reception", "crash"));

}  // namespace
}  // namespace ridgecast::fleet
