#include <gtest/gtest.h>

#include "base/memory_storage.hpp"
#include "forwarder/poll_timing.hpp"

namespace ridgecast {
namespace {

class WireTimingTest : public testing::Test, LinkDevice {
 protected:
  /// Returns the retry timeout after 100 exchanges of 10 ms. Every other one loses `lost_count`.
  Duration measure_timeout(int lost_count) {
    for (int index = 0; index < 100; ++index) {
      timing_->record_round_trip(10ms);
      timing_->record_lost_requests(index % 2 * lost_count);
    }
    return timing_->get_retry_time({.unanswered_count = 1}) - scheduler_.now();
  }

 private:
  const LinkProperties& get_properties() const override { return properties_; }
  const LinkStatistics& get_statistics() override { return statistics_; }
  std::size_t get_queue_depth(AccessCategory) const override { return 0; }
  void send_frame(LinkAddress /*destination*/, Frame /*frame*/, AccessCategory) override {}

  LinkProperties properties_{.is_backbone = true, .is_point_to_point = true};
  LinkStatistics statistics_;
  Scheduler scheduler_;
  SeededRandom random_{1};
  MemoryStorage storage_{scheduler_};
  NodeObserver observer_;
  Environment environment_{scheduler_, random_, storage_, observer_};
  Face face_{0, *this, environment_, NodeRole::relay};
  std::unique_ptr<PollTiming> timing_ = create_backbone_timing(face_, environment_);
};

TEST_F(WireTimingTest, TimeoutFollowsTheLossOfRequests) {
  EXPECT_GT(measure_timeout(0), 100ms);
  EXPECT_LT(measure_timeout(1), 15ms);
  EXPECT_GT(measure_timeout(0), 100ms);
}

}  // namespace
}  // namespace ridgecast
