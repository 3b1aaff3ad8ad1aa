#include "history_fixture.hpp"

namespace ridgecast::testbed {
namespace {

using Metrics = HistoryFixture;

TEST_F(Metrics, MeasuresAGoodSession) {
  add_session({10s, 20s});
  play_segments(12s, {kLive, 3}, "1244");
  EXPECT_EQ(get_metric("/good_session_ratio"), 1);
  EXPECT_EQ(get_metric("/startup_s/p50"), 2);
  EXPECT_EQ(get_metric("/stall_ratio/mean"), 0);
  EXPECT_EQ(get_metric("/live_delay_s/p99"), 8);
  EXPECT_EQ(get_metric("/groups/crowd/played_kbps/mean"), (300 + 750 + 3000 + 3000) * 2 / 10);
}

TEST_F(Metrics, CountsEachKindOfBadSession) {
  for (NodeIndex offset = 0; offset < 5; ++offset)
    add_session({10s, 16s}, "/site/live", kPhone + offset);
  play_segments(10s, {kLive, 4}, "111");
  play_segments(12001ms, {kLive, 4}, "11", kPhone + 1);
  play_segments(10s, {kLive, 4}, "11", kPhone + 2);
  play_segments(10001ms, {kLive, 2}, "111", kPhone + 3);
  add_session({20s, 26s}, "/site/clip", kPhone + 4);
  play_segments(20s, {kClip, 0}, "444", kPhone + 4);
  for (const std::string defect : {"startup", "stall", "delay", "never_started"}) {
    EXPECT_EQ(get_metric("/bad_session_counts/" + defect), 1) << defect;
  }
  EXPECT_DOUBLE_EQ(get_metric("/good_session_ratio"), 2.0 / 6);
  EXPECT_DOUBLE_EQ(get_metric("/good_viewer_ratio"), 1.0 / 5);
  EXPECT_DOUBLE_EQ(get_metric("/worst_feed_good_ratio"), 1.0 / 5);
  EXPECT_EQ(get_metric("/startup_s/p99"), 6);
  EXPECT_EQ(get_metric("/stall_ratio/p99"), 1);
}

TEST_F(Metrics, AdmittedRatioLeavesOutOnlyRefusedSessionsThatDidNotStartInTime) {
  for (NodeIndex offset = 0; offset < 6; ++offset)
    add_session({10s, 16s}, "/site/live", kPhone + offset);
  const SessionFailed refusal{std::string(to_string(ErrorCode::congestion))};
  // Good, although a pole refused the phone while it played.
  play_segments(10s, {kLive, 4}, "111");
  add_event(11s, kPhone, AssociationRefused{});
  // Left out.
  add_event(10100ms, kPhone + 1, refusal);
  add_event(5s, kPhone + 2, AssociationRefused{});
  // Admitted and bad.
  play_segments(10s, {kLive, 4}, "1", kPhone + 3);
  add_event(12s, kPhone + 3, refusal);
  add_event(5s, kPhone + 4, AssociationRefused{});
  add_event(6s, kPhone + 4, RefusalEnded{});
  EXPECT_DOUBLE_EQ(get_metric("/admitted_good_ratio"), 1.0 / 4);
  EXPECT_DOUBLE_EQ(get_metric("/good_session_ratio"), 1.0 / 6);
  EXPECT_EQ(get_metric("/bad_session_counts/refused"), 3);
}

TEST_F(Metrics, CountsSkippedVideoAsFrozen) {
  add_session({10s, 20s});
  play_segments(10s, {kLive, 3}, "11");
  play_segments(15s, {kLive, 6}, "111");
  EXPECT_DOUBLE_EQ(get_metric("/stall_ratio/mean"), 0.3);
}

TEST_F(Metrics, LeavesOutOnlyLateSessionsAndThoseOfStoppedPhones) {
  add_session({51s, 60s});
  for (NodeIndex offset = 1; offset < 4; ++offset)
    add_session({10s, 20s}, "/site/live", kPhone + offset);
  add_fault(FaultAction::pause, {15s, 16s}, kPhone + 1);
  add_fault(FaultAction::kill, {30s, 40s}, kPhone + 2);
  add_fault(FaultAction::partition, {15s, 16s}, kPhone + 3);
  EXPECT_EQ(get_metric("/session_count"), 2);
  EXPECT_EQ(get_metric("/lost_coverage_ratio"), 0.5);
}

TEST_F(Metrics, CountsLayerSwitchesAfterTheFirstTenSeconds) {
  add_session({10s, 50s});
  play_segments(10s, {kLive, 4}, "12344444433333444444");
  EXPECT_EQ(get_metric("/layer_switches_per_min/mean"), 4);
}

TEST_F(Metrics, CountsAHerdSwingOnlyForThirtyViewersWhoMoveBack) {
  for (NodeIndex offset = 0; offset < 30; ++offset) {
    EXPECT_EQ(get_metric("/herd_swing_count"), 0);
    add_session({10s, 50s}, "/site/live", kPhone + offset);
    play_segments(10s, {kLive, 4}, "14144444433333444333", kPhone + offset);
  }
  EXPECT_EQ(get_metric("/herd_swing_count"), 1);
}

TEST_F(Metrics, NeedsThreeDistinctAcknowledgementsWithinFifteenSeconds) {
  acknowledge_segment(20s, {kClip, 0}, 4);
  acknowledge_segment(20s, {kClip, 1}, 1);
  acknowledge_segment(21s, {kClip, 2}, 4);
  acknowledge_segment(9s, {kNewClip, 0}, 4, {0, 1, 1});
  constexpr double kEligibleSegmentCount = 23 + 3 + 3;
  EXPECT_DOUBLE_EQ(get_metric("/custody_ack_ratio/base"), 2 / kEligibleSegmentCount);
  EXPECT_DOUBLE_EQ(get_metric("/custody_ack_ratio/all"), 1 / kEligibleSegmentCount);
}

TEST_F(Metrics, MeasuresClipAvailabilityAtReachableRelays) {
  for (const NodeIndex pole : {0, 1, 2}) {
    add_event(6s, pole, StreamAvailable{kClip});
    add_event(10s, pole, StreamAvailable{kNewClip});
  }
  EXPECT_EQ(get_metric("/clip_available_s/p99"), 55);
  add_fault(FaultAction::kill, {0s, kNever}, 3);
  EXPECT_EQ(get_metric("/clip_available_s/p99"), 2);
}

TEST_F(Metrics, TimesAnAnnouncementAtEachOpenPageAndCountsOneThatNeverGetsIt) {
  EXPECT_TRUE(check_history().summary.at("announcements").is_null());
  add_event(20s, 0, AnnouncementSigned{"a"});
  for (NodeIndex phone = kPhone; phone < kPhone + 5; ++phone)
    add_event(1s, phone, AnnouncementsReceived{});
  add_event(21s, kPhone, AnnouncementsReceived{{"a"}});
  add_event(40s, kPhone, AnnouncementsReceived{{"a"}});
  add_event(25s, kPhone + 1, AnnouncementsReceived{{"a"}});
  add_event(26s, kPhone + 2, AnnouncementsReceived{{"a"}});
  add_fault(FaultAction::kill, {19s, 60s}, kPhone + 4);
  add_event(30s, kPhone + 5, AnnouncementsReceived{{"a"}});
  add_event(30s, kPhone + 6, AnnouncementsReceived{});
  EXPECT_EQ(get_metric("/announcements/page_count"), 4);
  EXPECT_EQ(get_metric("/announcements/on_time_ratio"), 0.5);
  EXPECT_EQ(get_metric("/announcements/p50_s"), 5);
  EXPECT_EQ(get_metric("/announcements/max_s"), 40);
  EXPECT_EQ(get_metric("/announcements/later_page_ratio"), 0.5);
}

TEST_F(Metrics, CountsRepliesAfterTheLastRequesterCompletesAsRedundant) {
  const BlockReference block{{kLive, 0}, 1, 2};
  for (const NodeIndex offset : {0, 1}) {
    add_event(1s, kPhone + offset, SegmentRequested{{kLive, 0}, 2});
    add_event(2500ms + offset * 1s, kPhone + offset, BlockReceived{block});
  }
  add_event(1s, kPhone + 2, SegmentRequested{{kLive, 0}, 1});
  add_event(4s, 0, RepliesSent{block, std::nullopt, {2s, 3s, 4s}});
  add_event(4s, 0, RepliesSent{block, kPhone, {2s, 3s}});
  EXPECT_DOUBLE_EQ(get_metric("/redundant_reply_ratio"), 2.0 / 5);
}

TEST_F(Metrics, SumsTrafficBeforeTheAudit) {
  add_session({10s, 12s});
  add_event(10s, kPhone, SegmentRequested{{kLive, 4}, 2});
  play_segments(10s, {kLive, 4}, "1");
  add_event(11s, kPhone, AirtimeSample{.request = 250ms, .byte_count = 50});
  for (const Duration time : {59s, 60s, 61s}) add_event(time, 0, AirtimeSample{.data = 500ms});
  add_event(20s, 0, UsageSample{.requested_bytes = 90, .hit_bytes = 60});
  add_event(20s, kPhone, UsageSample{.requested_bytes = 10, .hit_bytes = 10});
  add_event(60s, 0, UplinkUsage{200, 50});
  EXPECT_EQ(get_metric("/airtime_s/data"), 1);
  EXPECT_EQ(get_metric("/airtime_s/request"), 0.25);
  EXPECT_EQ(get_metric("/phone_overhead_ratio"), 3.5);
  EXPECT_EQ(get_metric("/cache_hit_ratio/relay"), 0.6);
  EXPECT_EQ(get_metric("/cache_hit_ratio/phone"), 0.1);
  EXPECT_EQ(get_metric("/uplink_duplicate_ratio"), 0.25);
}

TEST_F(Metrics, AveragesRelayCpuOverTenSeconds) {
  for (Duration time = 0s; time < 30s; time += 1s) {
    add_event(time, 0, ProcessSample{3 << 20, time < 15s ? 0s : 1s});
  }
  EXPECT_DOUBLE_EQ(get_metric("/relay_cpu_peak"), 0.1);
  EXPECT_EQ(get_metric("/relay_rss_peak_mb"), 3);
}

TEST_F(Metrics, InvalidatesARunWithLagOrHostDrops) {
  history.outcome = {.lag_p99 = 10ms};
  EXPECT_TRUE(check_history().has_passed());
  history.outcome = {.lag_p99 = 11ms};
  EXPECT_FALSE(check_history().has_passed());
  history.outcome = {.host_drop_count = 1};
  EXPECT_EQ(check_history().summary.at("valid"), false);
}

TEST_F(Metrics, InvalidatesARunWhoseHostStalled) {
  history.outcome = {.longest_stall = 500ms};
  EXPECT_TRUE(check_history().has_passed());
  history.outcome = {.longest_stall = 501ms};
  EXPECT_EQ(check_history().summary.at("valid"), false);
}

TEST_F(Metrics, SumsTheAirtimeAccountsOfTheSiteAndAroundTheBusiestPole) {
  for (NodeIndex pole = 0; pole < 4; ++pole) {
    AirtimeAccount account{0, std::vector<AirtimeCosts>(AirtimeAccount::kUseCount)};
    account.uses[2] = {.total = 6s * pole, .collided = 6s * pole};
    account.uses[AirtimeAccount::kRequestUse] = {.total = 1s, .overhead = 1s};
    add_event(60s, pole, account);
    account.channel = pole + 1;
    add_event(60s, pole, account);
  }
  EXPECT_EQ(check_history().summary.at_pointer("/airtime_account/backbone/busiest_pole"), "pole-2");
  EXPECT_DOUBLE_EQ(get_metric("/airtime_account/backbone/site_s/all/total"), 40);
  EXPECT_DOUBLE_EQ(get_metric("/airtime_account/backbone/busiest_share/layer_2/collided"), 0.6);
  EXPECT_DOUBLE_EQ(get_metric("/airtime_account/backbone/busiest_share/request/overhead"), 0.05);
  EXPECT_DOUBLE_EQ(get_metric("/airtime_account/access/busiest_share/all/collided"), 0.3);
}

TEST_F(Metrics, RefusedSessionIsNotGoodEvenIfItsRetryStartsInTime) {
  add_session({10s, 15s});
  play_segments(11s, {kLive, 4}, "11");
  EXPECT_EQ(get_metric("/good_session_ratio"), 1);
  add_event(10100ms, kPhone, SessionFailed{"congestion"});
  EXPECT_EQ(get_metric("/good_session_ratio"), 0);
  EXPECT_EQ(get_metric("/bad_session_counts/refused"), 1);
}

TEST_F(Metrics, ReportsTheShareThatJammersAchieved) {
  add_fault(FaultAction::jam, {500ms, 2s}, 1, 0.8);
  add_event(1s, 1, JamSample{0, 0, 500ms, 400ms});
  add_event(2s, 1, JamSample{0, 0, 1s, 500ms});
  add_event(2s, 1, JamSample{0, 2, 1s, 750ms});
  EXPECT_DOUBLE_EQ(get_metric("/jams/0/rate"), 0.8);
  EXPECT_DOUBLE_EQ(get_metric("/jams/0/backbone_share"), 0.6);
  EXPECT_DOUBLE_EQ(get_metric("/jams/0/access_share"), 0.75);
}

TEST_F(Metrics, CountsAPhoneThatNoPoleHasRoomForAsUncovered) {
  for (const NodeIndex phone : {kPhone, kPhone + 1}) {
    add_event(0s, phone, PoleSelected{0});
    add_session({10s, 30s}, "/site/live", phone);
  }
  add_event(20s, kPhone, PoleSelected{});
  EXPECT_DOUBLE_EQ(get_metric("/lost_coverage_ratio"), 0.5);
}

TEST_F(Metrics, MeasuresRecoveryFromTheLastViewersFirstTap) {
  EXPECT_TRUE(check_history().summary.at("recovery_s").is_null());
  add_session({4s, 60s});
  play_segments(6s, {kLive, 2}, std::string(27, '1'));
  EXPECT_EQ(get_metric("/recovery_s"), 0);
  // The second viewer plays from 15 s to 23 s, which is under 10 s, and again from 24 s.
  add_session({10s, 34s}, "/site/live", kPhone + 1);
  play_segments(15s, {kLive, 6}, "1111", kPhone + 1);
  play_segments(24s, {kLive, 10}, "11111", kPhone + 1);
  // A later tap of the same viewer starts no measurement.
  add_session({34s, 60s}, "/site/live", kPhone + 1);
  EXPECT_EQ(get_metric("/recovery_s"), 14);
  EXPECT_EQ(get_metric("/groups/crowd/recovery_s"), 14);
}

TEST_F(Metrics, MeasuresTheLongestRecoveryFromTheEndOfAFault) {
  add_session({2s, 60s});
  play_segments(2s, {kLive, 0}, "11111111");
  play_segments(27s, {kLive, 12}, "111111");
  add_fault(FaultAction::kill, {15s, kNever}, 3);
  EXPECT_EQ(get_metric("/recovery_s"), 0);
  add_fault(FaultAction::kill, {15s, 20s}, 2);
  EXPECT_EQ(get_metric("/recovery_s"), 7);
  // Playback stops for good at 39 s, so this fault counts the rest of the run.
  add_fault(FaultAction::jam, {25s, 30s}, 1);
  EXPECT_EQ(get_metric("/recovery_s"), 30);
}

TEST_F(Metrics, RecoveryCountsRefusedSessionsButNotThoseWithNoPoleInRange) {
  add_session({10s, 60s});
  play_segments(10s, {kLive, 4}, std::string(25, '1'));
  add_session({10s, 60s}, "/site/live", kPhone + 1);
  add_event(0s, kPhone + 1, PoleSelected{});
  add_event(5s, kPhone + 1, AssociationRefused{});
  EXPECT_EQ(get_metric("/recovery_s"), 50);
  history.plan.nodes[kPhone + 1].trajectory = {{0s, {0, 51}}};
  EXPECT_EQ(get_metric("/recovery_s"), 0);
}

TEST_F(Metrics, RecoveryToleratesOneFrozenSessionInAHundred) {
  const PlannedNode phone = history.plan.nodes.back();
  history.plan.nodes.resize(kPhone + 100, phone);
  add_session({10s, 30s});
  for (NodeIndex offset = 1; offset < 100; ++offset) {
    if (offset == 99) {
      EXPECT_EQ(get_metric("/recovery_s"), 20);
    }
    add_session({10s, 30s}, "/site/live", kPhone + offset);
    play_segments(10s, {kLive, 4}, std::string(10, '1'), kPhone + offset);
  }
  EXPECT_EQ(get_metric("/recovery_s"), 0);
}

TEST_F(Metrics, ReportsTheLowestMeanRateOfAnyCamera) {
  history.plan.publications.push_back({kCamera, "/site/other", true});
  publish_stream(kCamera, {4, "/site/other", 1, true}, 10);
  add_session({10s, 14s});
  play_segments(10s, {kLive, 4}, "44");
  for (const NodeIndex phone : {kPhone + 1, kPhone + 2})
    add_session({10s, 14s}, "/site/other", phone);
  play_segments(10s, {4, 4}, "11", kPhone + 1);
  play_segments(10s, {4, 4}, "22", kPhone + 2);
  add_session({10s, 14s}, "/site/clip", kPhone + 3);
  EXPECT_EQ(get_metric("/worst_feed_kbps"), (300 + 750) / 2);
}

}  // namespace
}  // namespace ridgecast::testbed
