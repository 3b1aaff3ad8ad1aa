// The closed loop of docs/design/layer-control.md: several senders' flow tables around a model
// channel.

#include <deque>
#include <numeric>

#include "forwarder/stage_fixture.hpp"
#include "support/test_seed.hpp"

namespace ridgecast {
namespace {

/// Four senders with three flows each share a channel. All layers of all flows would fill it.
class LayerControlTest : public StageTest {
 protected:
  static constexpr std::size_t kSenderCount = 4;
  static constexpr std::size_t kFlowsPerSender = 3;
  static constexpr double kFrameSeconds = 3e-4;
  /// The estimator's window, in allocation intervals.
  static constexpr std::size_t kWindowLength = 8;
  using Ceilings = std::array<unsigned, kSenderCount * kFlowsPerSender>;

  struct Response {
    unsigned raise_count = 0;
    unsigned drop_count = 0;
    Duration settling_time{};
  };

  LayerControlTest() {
    for (std::size_t index = 0; index < kSenderCount; ++index) {
      tables_.emplace_back(seeded_environment_, streams, options,
                           [this, index]() -> const ChannelState& { return channels_[index]; });
    }
    run_loop(60s);
  }

  /// Runs the loop, and counts the changes of all ceilings.
  Response run_loop(Duration duration) {
    Response response;
    for (Duration elapsed{}; elapsed < duration;) {
      const Ceilings previous = ceilings_;
      run_interval();
      elapsed += SegmentRate::kInterval;
      for (std::size_t flow = 0; flow < ceilings_.size(); ++flow) {
        response.raise_count += ceilings_[flow] > previous[flow] ? 1 : 0;
        response.drop_count += ceilings_[flow] < previous[flow] ? 1 : 0;
      }
      if (ceilings_ != previous) response.settling_time = elapsed;
    }
    return response;
  }

  double get_busy_ratio() const { return channels_[0].busy_ratio; }

  double interference = 0;
  double viewer_scale = 1;
  double pause_ratio = 0;

 private:
  void run_interval() {
    const bool is_new_segment = scheduler.now().time_since_epoch() % kSegmentDuration == 0s;
    std::array<double, kSenderCount + 1> airtimes{};
    airtimes.back() = interference;
    for (std::size_t flow = 0; flow < ceilings_.size(); ++flow) {
      const std::size_t sender = flow % kSenderCount;
      const FlowKey key{stream->id, FlowKind::pole, flow};
      const double bid = viewer_scale * static_cast<double>(4 + 2 * flow);
      measure_channel(sender);
      if (is_new_segment)
        tables_[sender].admit_request(key, stream, {.copy_count = 1, .bids = {bid, bid, bid, bid}});
      if (flow < kSenderCount) tables_[sender].advance_interval();
      ceilings_[flow] = tables_[sender].find_flow(key)->get_grant().ceiling;
      for (unsigned layer = 0; layer < ceilings_[flow]; ++layer)
        airtimes[sender] += compute_frame_rate(*stream, layer) * kFrameSeconds;
    }
    window_.push_back(airtimes);
    if (window_.size() > kWindowLength) window_.pop_front();
    run_blocked_for(SegmentRate::kInterval);
  }

  void measure_channel(std::size_t sender) {
    ChannelState& channel =
        channels_[sender] = {.pause_ratio = pause_ratio, .neighbor_count = kSenderCount - 1};
    channel.unicast.frame_seconds = channel.unicast.service_seconds = kFrameSeconds;
    for (const auto& airtimes : window_) {
      channel.busy_ratio +=
          std::min(std::accumulate(airtimes.begin(), airtimes.end(), 0.0), 0.97) / kWindowLength;
      channel.unicast.allocated_rate += airtimes[sender] / kFrameSeconds / kWindowLength;
    }
    for (std::size_t other = 0; other < kSenderCount; ++other) {
      if (other == sender) continue;
      const AirtimeReport& report = tables_[other].get_allocation().report;
      channel.neighbor_total.price += report.price;
      channel.neighbor_total.viewer_count += report.viewer_count;
      channel.neighbor_total.airtime_change += report.airtime_change;
      channel.neighbor_total.busy_ratio = report.busy_ratio;
    }
  }

  SeededRandom random_{get_test_seed()};
  Environment seeded_environment_{scheduler, random_, storage, observer};
  std::array<ChannelState, kSenderCount> channels_;
  std::deque<FlowTable> tables_;
  /// By interval, the airtime of each sender and then of the interferer.
  std::deque<std::array<double, kSenderCount + 1>> window_;
  Ceilings ceilings_{};
};

TEST_F(LayerControlTest, SteadyDemandCausesNoChange) {
  EXPECT_EQ(run_loop(120s).settling_time, 0s);
  EXPECT_GT(get_busy_ratio(), 0.5);
  EXPECT_LT(get_busy_ratio(), 0.9);
}

TEST_F(LayerControlTest, StepOfInterferenceLowersCeilingsWithoutARebound) {
  interference = 0.5;
  const Response response = run_loop(30s);
  EXPECT_GT(response.drop_count, 0);
  EXPECT_EQ(response.raise_count, 0);
  EXPECT_LT(get_busy_ratio(), 0.95);
  EXPECT_EQ(run_loop(60s).raise_count, 0);
  EXPECT_LT(get_busy_ratio(), 0.9);
  EXPECT_EQ(run_loop(60s).settling_time, 0s);
}

TEST_F(LayerControlTest, EndOfInterferenceRaisesCeilingsWithoutAnOvershoot) {
  interference = 0.6;
  run_loop(90s);
  interference = 0;
  const Response response = run_loop(120s);
  EXPECT_EQ(response.drop_count, 0);
  EXPECT_LE(response.settling_time, 2 * options.tuning.raise_delay);
  EXPECT_GT(get_busy_ratio(), 0.4);
}

TEST_F(LayerControlTest, OneSecondJamsCauseNoChange) {
  for (int pulse = 0; pulse < 5; ++pulse) {
    interference = 0.9;
    EXPECT_EQ(run_loop(1s).settling_time, 0s);
    interference = 0;
    EXPECT_EQ(run_loop(10500ms).settling_time, 0s);
  }
}

TEST_F(LayerControlTest, OnePauseCausesNoChange) {
  pause_ratio = 0.25;
  EXPECT_EQ(run_loop(4s).settling_time, 0s);
}

TEST_F(LayerControlTest, RepeatedPausesLowerCeilingsBeforeTheDropDelay) {
  pause_ratio = 0.9;
  EXPECT_GT(run_loop(1s).drop_count, 0);
}

TEST_F(LayerControlTest, ChangeOfTheAudienceAloneCausesNoChange) {
  for (const double scale : {10.0, 1.0}) {
    viewer_scale = scale;
    EXPECT_EQ(run_loop(30s).drop_count, 0);
  }
}

}  // namespace
}  // namespace ridgecast
