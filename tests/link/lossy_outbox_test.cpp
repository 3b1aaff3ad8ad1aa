#include <gmock/gmock.h>

#include "base/memory_storage.hpp"
#include "link/link_layer.hpp"
#include "support/test_seed.hpp"

namespace ridgecast {
namespace {

constexpr LinkAddress kGoodNeighbor{1};
constexpr LinkAddress kLossyNeighbor{2};

/// A radio whose queue drains only when the test clears it.
class LossyOutboxTest : public testing::Test, public LinkDevice {
 protected:
  const LinkProperties& get_properties() const override { return properties; }
  void send_frame(LinkAddress destination, Frame, AccessCategory) override {
    driver_queue.push_back(destination);
  }
  std::size_t get_queue_depth(AccessCategory category) const override {
    return category == AccessCategory::best_effort ? driver_queue.size() : 0;
  }
  const LinkStatistics& get_statistics() override { return statistics; }

  void send_full_frames(LinkAddress destination, int count) {
    for (int index = 0; index < count; ++index)
      link.send_message({0, destination}, MessageType::routing, Bytes(1400));
    scheduler.run_until(scheduler.now() + 1ms);
  }

  LinkProperties properties{.is_backbone = true, .unicast_mbps = 54, .broadcast_mbps = 54};
  LinkStatistics statistics;
  std::vector<LinkAddress> driver_queue;
  Scheduler scheduler;
  SeededRandom random{get_test_seed()};
  MemoryStorage storage{scheduler};
  NodeObserver observer;
  Environment environment{scheduler, random, storage, observer};
  LinkLayer link{environment, {this}, NodeRole::relay};
};

TEST_F(LossyOutboxTest, BacklogForALossyLinkEntersTheDriverOneFrameAtATime) {
  link.set_link_lossy({0, kLossyNeighbor}, true);
  send_full_frames(kLossyNeighbor, 10);
  EXPECT_LE(driver_queue.size(), 3);
  driver_queue.clear();
  send_full_frames(kGoodNeighbor, 2);
  EXPECT_THAT(driver_queue, testing::ElementsAre(kGoodNeighbor, kGoodNeighbor));
  driver_queue.clear();
  send_full_frames(kLossyNeighbor, 1);
  EXPECT_THAT(driver_queue, testing::ElementsAre(kLossyNeighbor));
}

TEST_F(LossyOutboxTest, DriverFailuresDeferFramesBeforeRoutingReportsTheLink) {
  statistics.stations = {{kLossyNeighbor}};
  for (int sample = 0; sample < 4; ++sample) {
    scheduler.run_until(statistics.sampled_at = scheduler.now() + 100ms);
    statistics.stations[0].failure_count = statistics.stations[0].attempt_count += 16;
    link.get_face(0).get_channel();
  }
  send_full_frames(kLossyNeighbor, 100);
  EXPECT_LE(driver_queue.size(), 3);
}

TEST_F(LossyOutboxTest, ControlFramesWaitOutsideADriverThatDoesNotDrain) {
  send_full_frames(kGoodNeighbor, 40);
  EXPECT_EQ(std::exchange(driver_queue, {}).size(), 27);
  send_full_frames(kGoodNeighbor, 1);
  EXPECT_EQ(driver_queue.size(), 14);
}

TEST_F(LossyOutboxTest, DeferredFramesGoOutWhenTheLinkRecovers) {
  link.set_link_lossy({0, kLossyNeighbor}, true);
  send_full_frames(kLossyNeighbor, 10);
  link.set_link_lossy({0, kLossyNeighbor}, false);
  scheduler.run_until(scheduler.now() + 1ms);
  EXPECT_EQ(driver_queue.size(), 10);
}

}  // namespace
}  // namespace ridgecast
