#include "gateway/playout/access_budget.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "base/memory_storage.hpp"

namespace ridgecast::gateway {
namespace {

/// An access radio at 150 Mbit/s, busy with the browsers' traffic and `other_busy_ratio`.
class AccessBudgetTest : public ::testing::Test, public LinkDevice {
 protected:
  const LinkProperties& get_properties() const override { return properties; }
  void send_frame(LinkAddress, Frame, AccessCategory) override {}
  std::size_t get_queue_depth(AccessCategory) const override { return 0; }
  const LinkStatistics& get_statistics() override { return statistics; }

  /// Serves `viewer_count` browsers for two minutes, and returns the limits of the second minute.
  std::set<unsigned> serve_viewers(int viewer_count, double other_busy_ratio = 0) {
    const TimePoint start = scheduler.now();
    const Duration interval = kSegmentDuration / viewer_count;
    std::set<unsigned> limits;
    while (scheduler.now() < start + 2min) {
      scheduler.advance_to(scheduler.now() + interval);
      budget.record_request(stream, kMaxLayerCount);
      const unsigned limit = budget.get_layer_limit();
      const std::size_t byte_count =
          250 * std::reduce(stream.layer_kbps.begin(), stream.layer_kbps.begin() + limit);
      budget.admit_response(manifest, limit, 1s);
      statistics.sampled_at = scheduler.now();
      statistics.busy_time +=
          from_seconds(8 * byte_count / 135e6 + other_busy_ratio * to_seconds(interval));
      if (scheduler.now() > start + 1min) limits.insert(limit);
    }
    return limits;
  }

  LinkProperties properties{
      .is_access = true, .unicast_mbps = 150, .broadcast_mbps = 54, .aggregation_frames = 32};
  LinkStatistics statistics;
  Scheduler scheduler;
  SeededRandom random{1};
  MemoryStorage storage{scheduler};
  NodeObserver observer;
  Environment environment{scheduler, random, storage, observer};
  LinkLayer link{environment, {this}};
  AccessBudget budget{scheduler, find_access_face(link)};
  Stream stream{{.layer_kbps = {300, 450, 750, 1500}}};
  Manifest manifest{.layers = {{75000}, {112500}, {187500}, {375000}}};
};

TEST_F(AccessBudgetTest, TheLimitFollowsTheCrowdWithoutOscillating) {
  EXPECT_EQ(serve_viewers(12), std::set{4U});
  EXPECT_EQ(serve_viewers(25), std::set{3U});
  EXPECT_EQ(serve_viewers(50), std::set{2U});
  EXPECT_EQ(serve_viewers(800), std::set{1U});
  EXPECT_EQ(serve_viewers(12), std::set{4U});
}

TEST_F(AccessBudgetTest, OtherTrafficReducesTheBudgetToAMinimumShare) {
  EXPECT_EQ(serve_viewers(12, /*other_busy_ratio=*/0.7), std::set{3U});
}

TEST_F(AccessBudgetTest, ABurstOfResponsesLosesLayersUntilItHasDrained) {
  EXPECT_EQ(budget.admit_response(manifest, 4, 0s), 4);
  for (int index = 0; index < 5; ++index) budget.admit_response(manifest, 4, 0s);
  EXPECT_EQ(budget.admit_response(manifest, 4, 0s), 1);
  EXPECT_EQ(budget.admit_response(manifest, 4, 1s), 4);
  scheduler.advance_to(scheduler.now() + 1s);
  EXPECT_EQ(budget.admit_response(manifest, 4, 0s), 4);
}

TEST_F(AccessBudgetTest, TheViewerCountFollowsTheRequestRate) {
  serve_viewers(50);
  EXPECT_NEAR(budget.estimate_viewer_count(), 50, 1);
  scheduler.advance_to(scheduler.now() + 30s);
  EXPECT_LT(budget.estimate_viewer_count(), 0.5);
}

}  // namespace
}  // namespace ridgecast::gateway
