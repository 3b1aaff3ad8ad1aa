#include "link/channel_estimator.hpp"

#include <gtest/gtest.h>

#include "link/airtime.hpp"
#include "link/magnitude.hpp"

namespace ridgecast {
namespace {

class ChannelEstimatorTest : public testing::Test {
 protected:
  /// Calls `run_step` every 100 ms for `duration`, and returns the last state.
  ChannelState run_for(
      Duration duration, const std::function<void()>& run_step = [] {}) {
    for (const TimePoint end = now + duration; now < end; now += 100ms) {
      estimator.get_state(link, now);
      run_step();
    }
    return estimator.get_state(link, now);
  }

  LinkProperties link{.unicast_mbps = 150, .broadcast_mbps = 54, .aggregation_frames = 32};
  ChannelEstimator estimator;
  TimePoint now{2s};
};

TEST_F(ChannelEstimatorTest, BusyRatioDoesNotFollowTheSegmentPeriod) {
  Duration busy_time{};
  const auto add_sample = [&] {
    if (now.time_since_epoch() % 2s < 1s) busy_time += 90ms;
    estimator.add_statistics({now, busy_time});
  };
  run_for(6s, add_sample);
  for (int phase = 0; phase < 4; ++phase)
    EXPECT_NEAR(run_for(500ms, add_sample).busy_ratio, 0.45, 1e-9);
  EXPECT_GT(run_for(1s, add_sample).recent_busy_ratio, 0.8);
}

TEST_F(ChannelEstimatorTest, ServiceTimeFollowsTheBacklogWithoutDriverCounters) {
  const ChannelState state = run_for(8s, [&] {
    estimator.record_depths({.unicast_count = 100}, now);
    estimator.record_use(TransmitMode::unicast, FrameUse::allocated, 70);
    estimator.record_use(TransmitMode::unicast, FrameUse::transfer, 10);
    estimator.record_depths({}, now + 50ms);
  });
  EXPECT_NEAR(state.unicast.service_seconds, 500e-6, 25e-6);
  EXPECT_DOUBLE_EQ(state.unicast.frame_seconds, compute_unicast_seconds(link));
  EXPECT_DOUBLE_EQ(state.unicast.allocated_rate, 700);
  EXPECT_DOUBLE_EQ(state.unicast.transfer_rate, 100);
  EXPECT_DOUBLE_EQ(state.unicast.other_rate, 200);
}

TEST_F(ChannelEstimatorTest, LearnsHowManyBroadcastsABeaconReleases) {
  const ChannelState state = run_for(10s, [&] {
    estimator.record_depths({.broadcast_count = 70, .beacon_period = 100ms}, now);
    estimator.record_depths({.broadcast_count = 120, .beacon_period = 100ms}, now);
  });
  EXPECT_NEAR(1 / state.broadcast.service_seconds, 500, 10);
}

TEST_F(ChannelEstimatorTest, OnlyASaturatedRadioChangesTheTcpCapacity) {
  const double nominal_seconds = compute_tcp_seconds(link);
  const auto deliver_unsaturated = [&] { estimator.record_tcp_delivery(1, std::nullopt); };
  EXPECT_NEAR(run_for(10s, deliver_unsaturated).tcp_frame_seconds / nominal_seconds, 1, 1e-9);
  const auto deliver_at_half_rate = [&] {
    estimator.record_tcp_delivery(0.1 / (2 * nominal_seconds), 100ms);
  };
  EXPECT_NEAR(run_for(10s, deliver_at_half_rate).tcp_frame_seconds / nominal_seconds, 2, 0.01);
  EXPECT_NEAR(run_for(60s).tcp_frame_seconds / nominal_seconds, 1, 0.01);
}

TEST_F(ChannelEstimatorTest, AStarvedStationMarksTheChannelSharedForAWhile) {
  run_for(1s);
  EXPECT_FALSE(estimator.is_channel_shared());
  estimator.record_starved_station();
  EXPECT_TRUE(estimator.is_channel_shared());
  run_for(60s);
  EXPECT_FALSE(estimator.is_channel_shared());
}

TEST_F(ChannelEstimatorTest, AStarvedStationRaisesTheServiceTimeButNotTheTcpCapacity) {
  const auto deliver_frames = [&] { estimator.record_tcp_delivery(200, std::nullopt); };
  const ChannelState initial = run_for(5s, deliver_frames);
  estimator.record_starved_station();
  const ChannelState starved = run_for(5s, deliver_frames);
  EXPECT_GT(starved.unicast.service_seconds, 1.3 * initial.unicast.service_seconds);
  EXPECT_DOUBLE_EQ(starved.tcp_frame_seconds, initial.tcp_frame_seconds);
  EXPECT_NEAR(
      run_for(300s, deliver_frames).unicast.service_seconds / initial.unicast.service_seconds, 1,
      0.02);
}

TEST_F(ChannelEstimatorTest, PauseRatioIsThePausedShareOfTheWindow) {
  const ChannelState state =
      run_for(8s, [&] { estimator.record_pause_time(now.time_since_epoch() / 4); });
  EXPECT_NEAR(state.pause_ratio, 0.25, 1e-9);
}

TEST_F(ChannelEstimatorTest, SumsTheLatestReportOfEachNeighborUntilItExpires) {
  estimator.add_report(LinkAddress{1}, {.price = 100}, now);
  estimator.add_report(LinkAddress{1}, {.price = 2, .busy_ratio = 0.3}, now);
  estimator.add_report(LinkAddress{2}, {.price = 3, .busy_ratio = 0.6}, now);
  const ChannelState state = run_for(1s);
  EXPECT_EQ(state.neighbor_count, 2);
  EXPECT_EQ(state.neighbor_total.price, 5);
  EXPECT_EQ(state.neighbor_total.busy_ratio, 0.6);
  EXPECT_EQ(run_for(10s).neighbor_count, 0);
}

TEST(MagnitudeTest, RoundTripsWithinFivePercentAndSaturates) {
  for (const double value : {0.01, 1.0, 37.0, 30000.0})
    EXPECT_NEAR(decode_magnitude(encode_magnitude(value)) / value, 1, 0.05) << value;
  EXPECT_EQ(decode_magnitude(encode_magnitude(0)), 0);
  EXPECT_EQ(encode_magnitude(1e300), 255);
}

TEST(AirtimeReportTest, RoundTripsAndRejectsATruncatedReport) {
  Bytes bytes = encode_airtime_report({64, 512, -0.25, 300ms, 0.5, 0.16, 1, 5500});
  const AirtimeReport report = decode_airtime_report(bytes).value();
  EXPECT_EQ(
      std::tuple(report.price, report.viewer_count, report.airtime_change, report.pause,
                 report.busy_ratio, report.transfer_sender_count, report.congested_channel_id),
      std::tuple(64, 512, -0.25, 300ms, 0.5, 1U, 5500));
  EXPECT_NEAR(report.base_airtime, 0.16, 1e-6);
  bytes.pop_back();
  EXPECT_FALSE(decode_airtime_report(bytes));
}

}  // namespace
}  // namespace ridgecast
