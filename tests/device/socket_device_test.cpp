#include "device/socket_device.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "support/test_seed.hpp"

namespace ridgecast {
namespace {

using enum AccessCategory;

constexpr std::size_t kPayloadSize = 1400;
constexpr LinkAddress kStation{7};
constexpr LinkAddress kSleepingStation{8};
constexpr Duration kDtimPeriod = 102400us;

/// A kernel that holds each frame until the test releases it.
class SocketDeviceTest : public testing::Test, DeviceKernel {
 protected:
  struct HeldFrame {
    LinkAddress destination{};
    std::size_t buffer_size = 0;
  };

  void write_frame(LinkAddress destination, Frame&& frame, AccessCategory category) override {
    ++written_count;
    if (!has_backlog) return;
    held[select_socket(destination, category)].push_back(
        {destination, estimate_buffer_size(frame.get_wire_size()) + buffer_size_error});
  }
  bool flush_frames() override { return !is_blocked; }
  std::size_t read_outstanding_bytes(SocketIndex socket) override {
    std::size_t size = 0;
    for (const HeldFrame& frame : held[socket]) size += frame.buffer_size;
    return size;
  }
  Duration get_dtim_period() const override { return kDtimPeriod; }
  const LinkStatistics& get_radio_sample() const override { return statistics; }

  void send_frames(std::size_t count, LinkAddress destination, AccessCategory category = video) {
    while (count-- > 0) device.send_frame(destination, {.fragment = payload}, category);
  }
  void run_for(Duration duration) { scheduler.run_until(scheduler.now() + duration); }
  /// Refills the queue to `depth` frames for `destination` whenever it drains.
  void saturate_queue(std::size_t depth, LinkAddress destination) {
    on_drained = [=, this] {
      send_frames(depth - device.get_queue_depth(video) - device.get_broadcast_queue_depth(),
                  destination);
    };
    on_drained();
  }
  double measure_goodput_mbps(LinkAddress destination) {
    saturate_queue(64, destination);
    written_count = 0;
    run_for(10s);
    return static_cast<double>(written_count * kPayloadSize) * 8e-6 / 10;
  }
  /// Sends one broadcast after a random pause, and releases it at `get_release_time()`.
  void send_broadcast(const std::function<TimePoint()>& get_release_time) {
    run_for(random.draw_duration(10ms, 1s));
    send_frames(1, kBroadcastAddress);
    scheduler.run_until(get_release_time());
    held[kMulticastSocket].clear();
    run_for(15ms);
  }

  Scheduler scheduler{TimePoint(1s)};
  SeededRandom random{get_test_seed()};
  Counters counters;
  Buffer payload{Bytes(kPayloadSize)};
  std::array<std::deque<HeldFrame>, kSocketCount> held;
  LinkStatistics statistics;
  bool has_backlog = true;
  bool is_blocked = false;
  std::size_t buffer_size_error = 0;
  std::size_t written_count = 0;
  std::size_t drain_count = 0;
  std::function<void()> on_drained = [this] { ++drain_count; };
  SocketDevice device{
      *this,
      {.is_access = true, .unicast_mbps = 150, .broadcast_mbps = 54, .aggregation_frames = 32},
      scheduler,
      counters,
      [this] { on_drained(); }};
};

// The expected rates are those of ns-3 in docs/design/radio-model.md.
TEST_F(SocketDeviceTest, ReportsTheCaptureRateOfTheLastCompletePeriod) {
  const auto capture_frames = [&](int count, Duration interval) {
    for (; count > 0; --count) {
      device.on_frame_captured(kStation, kSleepingStation, {});
      run_for(interval);
    }
  };
  EXPECT_EQ(device.get_capture_rate(), 0);
  capture_frames(800, 10ms);
  EXPECT_EQ(device.get_capture_rate(), 100);
  capture_frames(350, 20ms);
  EXPECT_EQ(device.get_capture_rate(), 50);
  run_for(4s);
  EXPECT_EQ(device.get_capture_rate(), 0);
  capture_frames(1, 0s);
  EXPECT_EQ(device.get_capture_rate(), 0);
}

TEST_F(SocketDeviceTest, RadioWithoutBacklogRunsAtTheGoodputOfWifi) {
  has_backlog = false;
  EXPECT_NEAR(measure_goodput_mbps(kStation), 132.4, 3);
  EXPECT_NEAR(measure_goodput_mbps(kBroadcastAddress), 32.84, 1);
}

TEST_F(SocketDeviceTest, TunnelKeepsItsRateCapAndStopsWhileBlocked) {
  has_backlog = false;
  device.set_properties({.is_point_to_point = true, .unicast_mbps = 10});
  EXPECT_NEAR(measure_goodput_mbps(kBroadcastAddress), 9.47, 0.05);
  is_blocked = true;
  EXPECT_EQ(measure_goodput_mbps(kStation), 0);
  is_blocked = false;
  EXPECT_NEAR(measure_goodput_mbps(kStation), 9.5, 0.1);
}

TEST_F(SocketDeviceTest, TransmitStatusUpdatesEachDepthAtOnce) {
  send_frames(5, kStation, video);
  send_frames(3, kStation, background);
  send_frames(2, kBroadcastAddress, background);
  run_for(10500us);
  held[0].resize(1);
  device.on_transmit_status();
  run_for(0s);
  EXPECT_EQ(device.get_queue_depth(video), 1);
  EXPECT_EQ(device.get_queue_depth(best_effort), 0);
  EXPECT_EQ(device.get_queue_depth(background), 3);
  EXPECT_EQ(device.get_broadcast_queue_depth(), 2);
  EXPECT_EQ(drain_count, 1);
}

TEST_F(SocketDeviceTest, PollsOnlyWhileFramesAreOutstanding) {
  buffer_size_error = 128;
  send_frames(4, kStation);
  run_for(2ms);
  held[0].resize(2);
  run_for(1ms);
  EXPECT_EQ(device.get_queue_depth(video), 2);
  held[0].clear();
  run_for(1ms);
  EXPECT_EQ(device.get_queue_depth(video), 0);
  EXPECT_EQ(scheduler.get_next_expiry(), TimePoint::max());
}

TEST_F(SocketDeviceTest, DropsFramesBeyondTheQueueLimit) {
  send_frames(200, kStation, video);
  send_frames(60, kStation, background);
  EXPECT_EQ(written_count, 256);
  EXPECT_EQ(counters.get_value("drop.device_queue_full"), 4);
}

TEST_F(SocketDeviceTest, SleepingStationLeavesMostOfTheTimeToOthers) {
  send_frames(32, kSleepingStation);
  saturate_queue(32, kStation);
  int busy_slot_count = 0;
  for (int slot = 0; slot < 1000; ++slot) {
    run_for(3ms);
    busy_slot_count += held[0].size() > 32 ? 1 : 0;
    held[0].resize(32);
    device.on_transmit_status();
  }
  EXPECT_GT(busy_slot_count, 850);
}

TEST_F(SocketDeviceTest, BlockedRadioLeavesNoStandingQueue) {
  saturate_queue(32, kStation);
  run_for(200ms);
  EXPECT_EQ(held[0].size(), 3 * 32);
  for (int slot = 0; slot < 1000; ++slot) {
    held[0].pop_front();
    run_for(2ms);
  }
  EXPECT_EQ(held[0].size(), 32);
}

TEST_F(SocketDeviceTest, WaitForABusyChannelIsNoStall) {
  statistics = {scheduler.now(), 900ms};
  saturate_queue(32, kStation);
  run_for(200ms);
  EXPECT_EQ(held[0].size(), 32);
}

TEST_F(SocketDeviceTest, WaitForAHigherCategoryIsNoStall) {
  send_frames(32, kStation, background);
  for (int slot = 0; slot < 100; ++slot) {
    held[0].clear();
    send_frames(32, kStation, video);
    run_for(2ms);
  }
  EXPECT_EQ(device.get_queue_depth(background), 32);
}

TEST_F(SocketDeviceTest, FollowsPowerSaveAndItsDriftingPhase) {
  constexpr Duration kTruePeriod = kDtimPeriod - 4us;
  const auto get_next_beacon = [&] {
    return scheduler.now() + kTruePeriod - (scheduler.now() - TimePoint(37ms)) % kTruePeriod;
  };
  for (int index = 0; index < 1000; ++index) {
    send_broadcast([&] { return get_next_beacon() + random.draw_duration(0ms, 3ms); });
    if (index < 5) continue;
    const BeaconSchedule schedule = device.get_beacon_schedule().value();
    ASSERT_EQ(schedule.period, kDtimPeriod);
    ASSERT_NEAR(to_seconds(schedule.last_beacon + kTruePeriod - get_next_beacon()), 1.5e-3, 2e-3);
  }
  for (int index = 0; index < 3; ++index) send_broadcast([&] { return scheduler.now() + 1ms; });
  EXPECT_FALSE(device.get_beacon_schedule());
}

TEST_F(SocketDeviceTest, CongestionIsSeldomTakenForPowerSave) {
  int detection_count = 0;
  for (int index = 0; index < 2000; ++index) {
    send_broadcast([&] { return scheduler.now() + random.draw_duration(1ms, 40ms); });
    detection_count += device.get_beacon_schedule() ? 1 : 0;
  }
  EXPECT_LT(detection_count, 60);
}

}  // namespace
}  // namespace ridgecast
