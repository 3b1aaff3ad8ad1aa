#include "link/dtim_batch.hpp"

#include <gtest/gtest.h>

namespace ridgecast {
namespace {

struct HoldingDevice final : LinkDevice {
  const LinkProperties& get_properties() const override { return properties; }
  void send_frame(LinkAddress /*destination*/, Frame /*frame*/, AccessCategory) override {
    ++held_count;
  }
  std::size_t get_queue_depth(AccessCategory) const override { return queue_depth; }
  const LinkStatistics& get_statistics() override { return statistics; }

  LinkProperties properties{.broadcast_mbps = 24};
  LinkStatistics statistics;
  std::size_t queue_depth = 0;
  std::size_t held_count = 0;
};

class DtimBatchTest : public testing::Test {
 protected:
  /// Fills the batch, and advances to the start of its pause.
  void fill_batch() {
    while (!batch.is_full()) batch.add_frame({{}, Buffer(Bytes(1400))}, now);
    now = batch.get_next_event_time(now).value();
    batch.submit_frames(device, random, now);
  }

  DtimBatch batch;
  HoldingDevice device;
  SeededRandom random{1};
  TimePoint now = TimePoint{} + 1100ms;
};

TEST_F(DtimBatchTest, WaitsForTheDriverQueueToDrain) {
  device.queue_depth = 1;
  fill_batch();
  EXPECT_TRUE(batch.are_unicasts_paused(now));
  EXPECT_EQ(device.held_count, 0);

  device.queue_depth = 0;
  batch.submit_frames(device, random, now + 10ms);
  EXPECT_EQ(device.held_count, DtimBatch::kMaxFrameCount);
}

TEST_F(DtimBatchTest, PausesEarlierAfterMissingABeacon) {
  device.queue_depth = 1;
  fill_batch();
  const TimePoint missed_at = batch.get_next_event_time(now).value();
  batch.submit_frames(device, random, missed_at);
  EXPECT_FALSE(batch.are_unicasts_paused(missed_at));
  EXPECT_EQ(batch.get_next_event_time(missed_at), now + DtimBatch::kPeriod - 24ms);
}

TEST_F(DtimBatchTest, SkipsHalfOfTheBeaconsWhileColliding) {
  batch.set_colliding(true);
  int used_beacon_count = 0;
  for (int beacon = 0; beacon < 200; ++beacon, now += 100ms) {
    batch.add_frame({{}, Buffer(Bytes(1400))}, now);
    now = batch.get_next_event_time(now).value();
    batch.submit_frames(device, random, now);
    used_beacon_count += std::exchange(device.held_count, 0) > 0 ? 1 : 0;
  }
  EXPECT_NEAR(used_beacon_count, 100, 25);
}

TEST_F(DtimBatchTest, LearnsTheBeaconPhaseFromDrains) {
  for (const Duration offset : {50ms, 120ms, 190ms}) {
    batch = {};
    fill_batch();
    const TimePoint beacon_at = now + offset;
    for (; now < beacon_at; now += 3ms) {
      if (!batch.are_unicasts_paused(now)) batch.record_drain(now);
    }
    now = beacon_at + 75ms;
    batch.record_drain(now);
    fill_batch();
    const TimePoint next_beacon_at = beacon_at + DtimBatch::kPeriod;
    EXPECT_LT(now, next_beacon_at - 15ms);
    EXPECT_TRUE(batch.are_unicasts_paused(next_beacon_at));
    now = next_beacon_at + 75ms;
  }
}

}  // namespace
}  // namespace ridgecast
