#include "forwarder/branch_admission.hpp"

#include "forwarder/local_fetch.hpp"
#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

class BranchAdmissionTest : public StageTest, public RouteView {
 protected:
  BranchAdmissionTest() { face.get_estimator().set_contenders({.max_count = 72}); }

  std::vector<RouteInfo> list_routes() const override { return {}; }
  std::size_t get_destination_count() const override { return 0; }
  double count_added_links(NodeId, std::optional<StreamId> tree) const override {
    return tree ? branch_link_count : 8;
  }

  void run_busy_for(Duration duration, double busy_ratio, bool is_paused = true) {
    for (; duration > 0s; duration -= 100ms) {
      if (is_paused) face.get_pause().extend_pause(200ms, scheduler.now());
      run_blocked_for(100ms);
      radio.statistics.sampled_at = scheduler.now();
      radio.statistics.busy_time += from_seconds(0.1 * busy_ratio);
      face.get_channel();
    }
  }

  bool try_admit(SegmentNumber number, const RequestTerms& terms = {.playback_layer_count = 1}) {
    const LocalFetch fetch(environment, table, {.stream = stream, .segment = number},
                           [](const auto&) {});
    PendingEntry& entry = fetch.get_entry();
    return admission.try_admit_request(entry, terms);
  }

  double branch_link_count = 1;
  BranchAdmission admission{scheduler, site.random, *this, store, {&face}};
};

TEST_F(BranchAdmissionTest, FullBackboneRefusesANewFeedAndItsEdgeQuery) {
  use_live_feed();
  run_busy_for(3s, 0.92);
  EXPECT_FALSE(try_admit(0));
  EXPECT_FALSE(try_admit(kAnySegment, {}));
}

TEST_F(BranchAdmissionTest, AdmittedFeedContinuesUntilItsViewersLeave) {
  use_live_feed();
  for (SegmentNumber number = 0; number < 5; ++number) {
    EXPECT_TRUE(try_admit(number));
    run_busy_for(2s, 0.92);
  }
  run_busy_for(3s, 0.92);
  EXPECT_FALSE(try_admit(7));
}

TEST_F(BranchAdmissionTest, ViewersOfARestartedCameraMoveToItsNextVersion) {
  use_live_feed();
  EXPECT_TRUE(try_admit(0));
  run_busy_for(6s, 0.92);
  auto next_version = std::make_shared<Stream>(*stream);
  next_version->id = StreamId{1};
  stream = next_version;
  EXPECT_TRUE(try_admit(kAnySegment, {}));
  auto other_feed = std::make_shared<Stream>(*stream);
  other_feed->id = StreamId{2};
  other_feed->name = *ndn::Name::parse_uri("/site/other");
  stream = other_feed;
  EXPECT_FALSE(try_admit(kAnySegment, {}));
}

TEST_F(BranchAdmissionTest, OverloadEndsOnlyALateFlowOfFewViewers) {
  use_live_feed();
  const LocalFetch fetch(environment, table, {.stream = stream}, [](const auto&) {});
  PendingEntry& entry = fetch.get_entry();
  const RequestTerms terms{.playback_layer_count = 1};
  entry.state.advance_edge(0, scheduler.now() + 2s);
  entry.state.bids[0] = 1;
  EXPECT_TRUE(admission.try_admit_request(entry, terms));
  run_busy_for(3s, 0.92);
  EXPECT_TRUE(admission.try_admit_request(entry, terms));
  run_busy_for(1500ms, 0.92);
  EXPECT_TRUE(admission.try_admit_request(entry, {.target = NodeId{7}, .playback_layer_count = 1}));
  entry.state.bids[0] = 10;
  EXPECT_TRUE(admission.try_admit_request(entry, terms));
  entry.state.bids[0] = 1;
  EXPECT_FALSE(admission.try_admit_request(entry, terms));
  EXPECT_FALSE(try_admit(1));
}

TEST_F(BranchAdmissionTest, RoamingViewersOtherPolesAndTransfersAreNotRefused) {
  run_busy_for(3s, 0.92);
  EXPECT_TRUE(try_admit(0, {.playback_layer_count = 1, .established_layer_count = 1}));
  EXPECT_TRUE(try_admit(3, {.target = NodeId{7}, .playback_layer_count = 1}));
  EXPECT_TRUE(try_admit(6, {.transfer_layer_count = 1}));
  EXPECT_FALSE(try_admit(9));
}

TEST_F(BranchAdmissionTest, EachPositionInAClipIsAdmittedByItself) {
  EXPECT_TRUE(try_admit(0));
  run_busy_for(3s, 0.92);
  EXPECT_TRUE(try_admit(1));
  EXPECT_FALSE(try_admit(5));
}

TEST_F(BranchAdmissionTest, ClipCountsItsWholePath) {
  run_busy_for(3s, 0.92);
  EXPECT_FALSE(try_admit(0));
  run_busy_for(5s, 0.78);
  EXPECT_FALSE(try_admit(3));
}

TEST_F(BranchAdmissionTest, LongBranchesOfAFeedAreRefusedBeforeShortOnes) {
  use_live_feed();
  run_busy_for(3s, 0.92);
  EXPECT_FALSE(try_admit(0));
  run_busy_for(5s, 0.78);
  branch_link_count = 6;
  EXPECT_FALSE(try_admit(1));
  branch_link_count = 1;
  EXPECT_TRUE(try_admit(2));
}

TEST_F(BranchAdmissionTest, ChannelThatEnhancementLayersFillRefusesNobody) {
  run_busy_for(5s, 0.92, /*is_paused=*/false);
  EXPECT_TRUE(try_admit(0));
}

TEST_F(BranchAdmissionTest, PausesShorterThanASegmentRefuseNobodyUntilTheyTakeMostOfTheTime) {
  for (SegmentNumber number = 0; number < 9; number += 3) {
    run_busy_for(1500ms, 0.92, /*is_paused=*/false);
    run_busy_for(1500ms, 0.92);
    EXPECT_TRUE(try_admit(number));
  }
  for (int index = 0; index < 2; ++index) {
    run_busy_for(500ms, 0.92, /*is_paused=*/false);
    run_busy_for(1500ms, 0.92);
  }
  EXPECT_FALSE(try_admit(9));
}

TEST_F(BranchAdmissionTest, LateFeedsLowerTheBusyRatioAtWhichBranchesAreRefused) {
  use_live_feed();
  streams.acquire_state(stream, scheduler.now()).path.transit_time = 2s;
  for (SegmentNumber number = 0; number < 20; ++number) EXPECT_TRUE(try_admit(number));
  run_busy_for(3s, 0.78);
  auto other_feed = std::make_shared<Stream>(*stream);
  other_feed->id = StreamId{2};
  other_feed->name = *ndn::Name::parse_uri("/site/other");
  stream = other_feed;
  EXPECT_FALSE(try_admit(kAnySegment, {}));
  run_busy_for(5s, 0.78);
  EXPECT_TRUE(try_admit(kAnySegment, {})) << "no late feed has been requested for 8 s";
}

TEST_F(BranchAdmissionTest, IdlerPoleCountsAsOverloadedOnlyWhileItsFeedsAreLateInPauses) {
  use_live_feed();
  SegmentNumber number = 0;
  const auto is_overloaded_after = [&](Duration transit_time, bool is_paused) {
    streams.acquire_state(stream, scheduler.now()).path.transit_time = transit_time;
    for (int index = 0; index < 12; ++index) {
      run_busy_for(2s, 0.45, is_paused);
      EXPECT_TRUE(try_admit(number++));
    }
    return admission.is_overloaded();
  };
  EXPECT_FALSE(is_overloaded_after(300ms, /*is_paused=*/true));
  EXPECT_TRUE(is_overloaded_after(1500ms, /*is_paused=*/true));
  EXPECT_FALSE(is_overloaded_after(1500ms, /*is_paused=*/false));
}

TEST_F(BranchAdmissionTest, RestartedPoleRefusesNobodyAtFirst) {
  BranchAdmission restarted(scheduler, site.random, *this, store, {&face}, 5s);
  const auto try_admit_segment = [&](SegmentNumber number) {
    const LocalFetch fetch(environment, table, {.stream = stream, .segment = number},
                           [](const auto&) {});
    return restarted.try_admit_request(fetch.get_entry(), {.playback_layer_count = 1});
  };
  run_busy_for(3s, 0.92);
  EXPECT_TRUE(try_admit_segment(0));
  run_busy_for(3s, 0.92);
  EXPECT_FALSE(try_admit_segment(3));
}

TEST_F(BranchAdmissionTest, ChannelWithFewContendersRefusesNobody) {
  face.get_estimator().set_contenders({.max_count = 18});
  run_busy_for(5s, 0.92);
  EXPECT_TRUE(try_admit(0));
}

TEST_F(BranchAdmissionTest, BranchesAreSpacedOutAfterAnOverloadAndFreeLater) {
  run_busy_for(3s, 0.92);
  EXPECT_FALSE(try_admit(0));
  run_busy_for(5s, 0.6);
  EXPECT_TRUE(try_admit(3));
  EXPECT_FALSE(try_admit(6));
  run_busy_for(20s, 0.6);
  EXPECT_TRUE(try_admit(9));
  EXPECT_TRUE(try_admit(12));
}

TEST_F(BranchAdmissionTest, ChannelThatIsIdleAfterAJamRefusesNobody) {
  run_busy_for(5s, 0.98);
  ASSERT_FALSE(try_admit(0));
  run_busy_for(1s, 0.2);
  for (SegmentNumber number = 3; number < 15; number += 3) EXPECT_TRUE(try_admit(number));
}

}  // namespace
}  // namespace ridgecast
