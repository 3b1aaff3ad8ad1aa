#include "cell/cell.hpp"

#include <gtest/gtest.h>

#include "forwarder/stage_fixture.hpp"
#include "link/airtime.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::cell {
namespace {

class CellTest : public testing::Test {
 protected:
  /// Each viewer takes a hundredth of the radio.
  bool admit_viewer(std::uint64_t id, bool is_playing = false) {
    const double capacity = kVideoBytesPerFrame / cell.get_face().get_channel().tcp_frame_seconds;
    mesh.run_for(1us);
    return cell.admit_browser({ViewerId{id}, [id] { return LinkAddress{id}; }}, capacity / 100.001,
                              is_playing) == Admission::admitted;
  }

  int count_admissions(std::uint64_t first, std::uint64_t end, bool is_playing = false) {
    int count = 0;
    for (std::uint64_t id = first; id < end; ++id) count += admit_viewer(id, is_playing) ? 1 : 0;
    return count;
  }

  test::TestMesh mesh;
  Cell& cell = *mesh.get_node(mesh.add_node(NodeRole::relay)).get_cell();
  int start_count = static_cast<int>(std::lround(100 * kTuning.start_load));
};

TEST_F(CellTest, AdmitsUpToTheStartLoadAndKeepsThoseViewers) {
  EXPECT_EQ(count_admissions(0, 200), start_count);
  mesh.run_for(2s);
  EXPECT_EQ(count_admissions(0, start_count, true), start_count);
  EXPECT_EQ(count_admissions(start_count, 200), 0);
}

TEST_F(CellTest, AdmitsPlayingViewersUpToTheRoamingLoadAfterARestart) {
  EXPECT_EQ(count_admissions(0, 200, /*is_playing=*/true), std::lround(100 * kTuning.roaming_load));
}

TEST_F(CellTest, DoesNotBelieveThatAnUnknownViewerIsPlaying) {
  mesh.run_for(kTuning.report_timeout);
  EXPECT_EQ(count_admissions(0, 200, /*is_playing=*/true), start_count);
}

TEST_F(CellTest, ShedsTheNewestViewersWhenResponsesAreLate) {
  EXPECT_EQ(count_admissions(0, 90), 90);
  cell.set_node_airtime(0.4 / kTuning.node_airtime_factor);
  EXPECT_EQ(count_admissions(0, 90, true), 90);
  cell.set_late(true);
  const int kept_count = static_cast<int>(std::lround(100 * kTuning.shedding_load)) - 40;
  EXPECT_EQ(count_admissions(0, kept_count, true), kept_count);
  EXPECT_EQ(count_admissions(kept_count, 90, true), 0);
}

TEST_F(CellTest, ShedsToBelowItsCapacityIfResponsesStayLate) {
  EXPECT_EQ(count_admissions(0, 100), 100);
  int kept_count = 0;
  for (Duration elapsed{}; elapsed <= kTuning.max_late_time + 1s; elapsed += 1s) {
    cell.set_late(true);
    kept_count = count_admissions(0, 100, true);
    if (elapsed < kTuning.max_late_time) {
      EXPECT_EQ(kept_count, 100);
    }
    mesh.run_for(1s);
  }
  EXPECT_EQ(kept_count, 98);
}

TEST_F(CellTest, ShedsToBelowItsCapacityAtOnceIfNoViewersAreArriving) {
  for (int round = 0; round < 10; ++round, mesh.run_for(2s))
    EXPECT_EQ(count_admissions(0, 100, /*is_playing=*/round > 0), 100);
  cell.set_late(true);
  EXPECT_EQ(count_admissions(0, 100, true), 98);
}

TEST_F(CellTest, AnOverloadedPoleRefusesAViewerWhoStartsAnotherSession) {
  EXPECT_EQ(count_admissions(0, 90, /*is_playing=*/true), 90);
  EXPECT_TRUE(admit_viewer(0, /*is_playing=*/false));
  EXPECT_EQ(count_admissions(90, 115, true), 25);
  // Viewer 0 is still fetching the first segments of its new session.
  EXPECT_TRUE(admit_viewer(0, false));
  EXPECT_EQ(count_admissions(1, 21, false), 11);
  EXPECT_EQ(count_admissions(21, 115, true), 94);
}

TEST_F(CellTest, OnlyNewSessionsLeaveRoomForDownloadsOfThePage) {
  const double capacity = kVideoBytesPerFrame / cell.get_face().get_channel().tcp_frame_seconds;
  cell.set_file_byte_rate(0.2 * capacity);
  EXPECT_EQ(count_admissions(0, 200), start_count - 20);
  cell.set_file_byte_rate(0.5 * capacity);
  cell.set_late(true);
  EXPECT_EQ(count_admissions(0, 200, true), start_count - 20);
}

TEST_F(CellTest, RefusedViewersLeaveAirtimeForABacklogWhileOthersArrive) {
  cell.set_node_airtime(0.2 / kTuning.node_airtime_factor);
  cell.set_backlogged(true);
  const int admitted_count = count_admissions(0, 200);
  EXPECT_EQ(admitted_count, start_count - 20);
  cell.set_node_airtime(0);
  const int margin_count = static_cast<int>(std::lround(100 * kTuning.load_margin));
  const int retry_count = static_cast<int>(std::lround(100 * kTuning.retry_load));
  EXPECT_EQ(count_admissions(admitted_count, 200), retry_count - margin_count - admitted_count);
  mesh.run_for(kTuning.arrival_gap);
  EXPECT_EQ(count_admissions(retry_count, 200), margin_count);
}

TEST_F(CellTest, RefusedViewersLeaveNoAirtimeWithoutABacklog) {
  cell.set_node_airtime(0.2 / kTuning.node_airtime_factor);
  const int admitted_count = count_admissions(0, 200);
  cell.set_node_airtime(0);
  EXPECT_EQ(count_admissions(admitted_count, 200),
            std::lround(100 * kTuning.retry_load) - admitted_count);
}

TEST_F(CellTest, AnOverfullPoleLeavesAirtimeForShortBuffers) {
  for (std::uint64_t id = 0; id < 200; ++id)
    cell.record_page({ViewerId{id}, [id] { return LinkAddress{id}; }}, /*is_waiting=*/false);
  cell.record_slack(-1s);
  EXPECT_EQ(count_admissions(0, 200), 87);
  EXPECT_EQ(count_admissions(87, 200), 0);
  cell.record_slack(1s);
  mesh.run_for(kSegmentDuration);
  EXPECT_EQ(count_admissions(87, 200), 11);
}

TEST_F(CellTest, StalledViewersThatNoPoleRemembersLeaveNoReserve) {
  mesh.run_for(kTuning.report_timeout);
  for (std::uint64_t id = 0; id < 200; ++id)
    cell.record_page({ViewerId{id}, [id] { return LinkAddress{id}; }}, /*is_waiting=*/false);
  cell.record_slack(-1s);
  EXPECT_EQ(count_admissions(0, 200, /*is_playing=*/true), start_count);
}

TEST_F(CellTest, ACrowdThatFitsIsAdmittedDespiteShortBuffers) {
  cell.record_slack(-1s);
  EXPECT_EQ(count_admissions(0, 100), 100);
}

TEST_F(CellTest, ShortBuffersEndTheTrustInAnUnusuallyHighGoodput) {
  const double usual_frame_seconds = compute_tcp_seconds(cell.get_face().get_properties());
  cell.get_face().get_estimator().record_tcp_delivery(1.25 * 100 / usual_frame_seconds, 100s);
  mesh.run_for(200ms);
  cell.record_slack(kTuning.min_slack - 1us);
  EXPECT_NEAR(count_admissions(0, 100), 80, 1);
}

TEST_F(CellTest, AViewerThatWasShedResumesBeforeOneThatNeverPlayed) {
  EXPECT_EQ(count_admissions(0, 100), 100);
  EXPECT_FALSE(admit_viewer(100));
  cell.set_node_airtime(0.07 / kTuning.node_airtime_factor);
  cell.set_late(true);
  cell.record_slack(-1s);
  EXPECT_FALSE(admit_viewer(99, /*is_playing=*/true));
  cell.set_node_airtime(0);
  EXPECT_FALSE(admit_viewer(100));
  EXPECT_TRUE(admit_viewer(99, /*is_playing=*/true));
}

TEST_F(CellTest, ThinsANearlyFullRadioOnlyWhileItsSlackIsShort) {
  ASSERT_EQ(count_admissions(0, 94), 94);
  for (std::uint64_t id = 0; id < 94; ++id) cell.record_thinned_share({ViewerId{id}, {}}, 0.75);
  const auto is_thinning_at = [&](Duration slack) {
    cell.record_slack(slack);
    cell.update_thinning();
    return cell.is_thinning();
  };
  EXPECT_FALSE(is_thinning_at(3s));
  EXPECT_TRUE(is_thinning_at(1s));
  EXPECT_FALSE(is_thinning_at(3s));
}

TEST_F(CellTest, NodesLeaveAMarginForTheirRetries) {
  cell.set_node_airtime(0.85 / kTuning.node_airtime_factor);
  EXPECT_TRUE(cell.admit_node(0.01));
  cell.set_node_airtime(0.9 / kTuning.node_airtime_factor);
  EXPECT_FALSE(cell.admit_node(0.01));
}

TEST_F(CellTest, NodesAndBrowsersShareOneLoad) {
  cell.set_node_airtime(0.5 / kTuning.node_airtime_factor);
  EXPECT_TRUE(cell.admit_node(0.01));
  EXPECT_EQ(count_admissions(0, 200), start_count - 50);
  EXPECT_FALSE(cell.admit_node(0.01));
}

TEST_F(CellTest, AViewerThatStopsAskingFreesItsShare) {
  count_admissions(0, 200);
  mesh.run_for(5s);
  EXPECT_EQ(cell.count_browsers(), 0);
  EXPECT_EQ(count_admissions(200, 400), start_count);
}

/// Gives a test the cell's side of the exchange of reports.
struct FakeReportExchange final : LoadReportExchange {
  void set_viewer_count(std::size_t /*viewer_count*/) override {}
  void set_airtime_report(FaceId /*face*/, Bytes /*report*/, bool /*is_urgent*/) override {}
  void set_airtime_report_handler(MessageLink::Handler /*handler*/) override {}
  void set_cell_report_exchange(std::function<Bytes()> source,
                                std::function<void(ByteSpan)> sink) override {
    create_report = std::move(source);
    on_report = std::move(sink);
  }

  std::function<Bytes()> create_report;
  std::function<void(ByteSpan)> on_report;
};

class CellWithNeighborTest : public StageTest {
 protected:
  static constexpr std::uint16_t kChannelId = 5500;

  CellWithNeighborTest() {
    use_access_radio();
    radio.properties.channel_id = kChannelId;
  }

  static Client create_client(std::uint64_t id) {
    return {ViewerId{id}, [id] { return LinkAddress{id}; }};
  }

  /// The neighbour uses the same channel, and has had station 1.
  void report_neighbor_load(CellLoad load) const {
    exchange.on_report(encode_cell_report(
        {{LinkAddress{1000}, kChannelId}, load, {{compute_station_tag(LinkAddress{1})}}}));
  }

  bool admit_viewer(std::uint64_t id, double load) {
    const double capacity = kVideoBytesPerFrame / face.get_channel().tcp_frame_seconds;
    return cell.admit_browser(create_client(id), load * capacity, false) == Admission::admitted;
  }

  /// Reports a slow transfer for six viewers from `first_id`, and updates the shared load.
  void starve_viewers(std::uint64_t first_id) {
    for (std::uint64_t id = first_id; id < first_id + 6; ++id) {
      cell.record_page(create_client(id), /*is_waiting=*/true);
      cell.record_transfer(create_client(id), 2s, TransferState::incomplete);
    }
    exchange.create_report();
  }

  FakeReportExchange exchange;
  Cell cell{environment, face, exchange};
};

TEST_F(CellWithNeighborTest, AnOverloadedCellServesAPhoneFirstAndThenMovesIt) {
  const Client client = create_client(1);
  const TimePoint deadline = scheduler.now() + 1s;
  ASSERT_TRUE(admit_viewer(1, 1.05));
  report_neighbor_load({1.05, 1.05});
  for (int trial = 0; trial < 2000; ++trial) cell.plan_move(client);
  EXPECT_EQ(cell.adjust_deadline(client, deadline), deadline);

  report_neighbor_load({0.2, 0.2});
  for (int trial = 0; trial < 2000; ++trial) cell.plan_move(client);
  EXPECT_LT(cell.adjust_deadline(client, deadline), scheduler.now());
  run_for(1s);
  EXPECT_FALSE(cell.has_departed(client));

  cell.offer_move(client);
  run_for(1s);
  EXPECT_TRUE(cell.has_departed(client));
}

TEST_F(CellWithNeighborTest, DisassociatesAReturningPhoneAgainOnlyIfAViewerWouldFreeze) {
  const Client client = create_client(1);
  const auto count_disassociations = [&](double load, Duration duration) {
    cell.set_node_airtime(load / kTuning.node_airtime_factor);
    int count = 0;
    for (Duration time{}; time < duration; time += 2s) {
      report_neighbor_load({0.2, 0.2});
      cell.record_page(client, /*is_waiting=*/false);
      cell.offer_move(client);
      run_for(2s);
      count += cell.has_departed(client) ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(count_disassociations(0.98, 290s), 1);
  EXPECT_GE(count_disassociations(1.3, 290s), 4);
}

TEST_F(CellWithNeighborTest, DisassociatesAPageOnAFailingLinkAtMostTwice) {
  const Client client = create_client(1);
  cell.record_page(client, /*is_waiting=*/false);
  ASSERT_TRUE(admit_viewer(1, 0.01));
  // Station 2 has no page.
  radio.statistics.stations = {{LinkAddress{1}}, {LinkAddress{2}}};
  int count = 0;
  for (int sample = 0; sample < 200; ++sample, run_for(1s)) {
    report_neighbor_load({0.2, 0.2});
    cell.record_page(client, /*is_waiting=*/false);
    for (LinkStatistics::Station& station : radio.statistics.stations)
      station.failure_count = station.attempt_count += 8;
    exchange.create_report();
    count += cell.has_departed(client) ? 1 : 0;
  }
  EXPECT_EQ(count, 2);
  EXPECT_EQ(environment.counters.get_value("cell.slow_phones"), 2);
}

TEST_F(CellWithNeighborTest, StarvationTakesLongerWithNoNeighborOnTheChannel) {
  exchange.on_report(encode_cell_report({.access_point = {LinkAddress{200}, 149}}));
  starve_viewers(10);
  EXPECT_FALSE(face.get_estimator().is_channel_shared());
  cell.record_transfer(create_client(10), 3100ms, TransferState::incomplete);
  EXPECT_TRUE(face.get_estimator().is_channel_shared());
}

TEST_F(CellWithNeighborTest, StarvationPausesEnhancementLayersBeforeItRefusesBrowsers) {
  FaceScheduler face_scheduler(
      environment, table, streams, face, options, HUGE_VAL, [](const AirtimeReport&, bool) {},
      &cell);
  face_scheduler.start_updates();
  report_neighbor_load({0.1, 0.4});
  starve_viewers(10);
  EXPECT_EQ(cell.get_load().current, 0);
  run_for(3s);
  EXPECT_GT(face.get_pause().get_end(), scheduler.now());
  EXPECT_TRUE(admit_viewer(1, 0.01));

  starve_viewers(20);
  EXPECT_FALSE(admit_viewer(2, 0.01));
  EXPECT_TRUE(cell.admit_node(0.01));
  run_for(kTuning.viewer_timeout + 1s);
  EXPECT_GT(face.get_pause().get_end(), scheduler.now());

  report_neighbor_load({0, 0});
  exchange.create_report();
  run_for(1s);
  EXPECT_LT(face.get_pause().get_end(), scheduler.now());
}

TEST_F(CellWithNeighborTest, AShortSlackPausesEnhancementLayersOnce) {
  FaceScheduler face_scheduler(
      environment, table, streams, face, options, HUGE_VAL, [](const AirtimeReport&, bool) {},
      &cell);
  face_scheduler.start_updates();
  cell.record_slack(500ms);
  run_for(1s);
  EXPECT_EQ(face.get_pause().get_end(), TimePoint{});
  cell.record_slack(0s);
  cell.record_slack(2s);
  run_for(2 * PauseController::kCheckInterval);
  EXPECT_GT(face.get_pause().get_neighbor_end(), scheduler.now() + 500ms);
  run_for(PauseController::kMaxPause);
  EXPECT_LT(face.get_pause().get_end(), scheduler.now());
}

TEST_F(CellWithNeighborTest, RefusingAllBrowsersForAHiddenPoleIsNoOutage) {
  cell.record_transfer(create_client(2), 100ms, TransferState::complete);
  for (int step = 0; step < 10; ++step) {
    face.get_pause().extend_pause(1s, scheduler.now());
    run_for(500ms);
  }
  report_neighbor_load({0.1, 0.4});
  starve_viewers(10);
  cell.record_page(create_client(2), /*is_waiting=*/true);
  cell.record_stalled_page(create_client(2));
  EXPECT_FALSE(cell.has_departed(create_client(2)));
}

TEST_F(CellWithNeighborTest, TurnsAwayStalledPagesOnlyJustAfterAnOutage) {
  const auto is_turned_away = [&](std::uint64_t id) {
    report_neighbor_load({1.05, 1.05});
    cell.record_page(create_client(id), /*is_waiting=*/true);
    cell.record_stalled_page(create_client(id));
    return cell.has_departed(create_client(id));
  };
  cell.set_node_airtime(1.5 / kTuning.node_airtime_factor);
  EXPECT_TRUE(is_turned_away(2));
  run_for(kTuning.max_late_time);
  EXPECT_FALSE(is_turned_away(3));
}

}  // namespace
}  // namespace ridgecast::cell
