// Rule 10.

#include <gmock/gmock.h>

#include "testbed/radio/test_site.hpp"

namespace ridgecast::testbed {
namespace {

using testing::ElementsAre;
using enum AccessCategory;

struct CategorySite : TestSite {
  explicit CategorySite(const std::vector<double>& offsets) : TestSite(offsets) {
    plan.settings.backbone.has_access_categories = true;
    plan.settings.access.has_access_categories = true;
  }

  void send_marked(NodeIndex sender, NodeIndex destination, AccessCategory marking,
                   std::size_t count = 1, FaceId face = 0) {
    category = marking;
    send_frames(sender, destination, count, face);
  }

  std::vector<AccessCategory> list_received_categories() const {
    std::vector<AccessCategory> categories(receptions.size());
    std::ranges::transform(receptions, categories.begin(), [](const Notification& reception) {
      return reception.frames->front().category;
    });
    return categories;
  }

  /// Expects the idle times between consecutive broadcasts to range from `shortest` to `longest`.
  void expect_gaps(Duration shortest, Duration longest) const {
    std::vector<Duration> gaps;
    for (std::size_t index = 1; index < receptions.size(); ++index) {
      gaps.push_back(receptions[index].time - receptions[index - 1].time - 237us);
    }
    ASSERT_FALSE(gaps.empty());
    EXPECT_NEAR(std::ranges::min(gaps).count(), shortest.count(), 1);
    EXPECT_NEAR(std::ranges::max(gaps).count(), longest.count(), 1);
  }
};

TEST(AccessCategories, EachHasItsOwnWaitAndWindow) {
  for (const auto& [category, wait, window] :
       {std::tuple(video, 25us, 7), {best_effort, 34us, 15}, {background, 70us, 15}}) {
    CategorySite site({0, 10});
    site.start_idle_network();
    site.send_marked(0, kAllNodes, category, 256);
    site.run_for(1s);
    site.expect_gaps(wait, wait + window * 9us);
  }
}

TEST(AccessCategories, VideoWindowStopsDoublingAt15) {
  CategorySite site({0, 100});
  site.start_idle_network();
  site.send_marked(0, 1, video);
  site.run_for(8 * (110us + 25us + 15 * 9us));
  EXPECT_EQ(site.queue_depths[0], 0);
}

TEST(AccessCategories, HigherOneWinsATieAndAggregatesDoNotMix) {
  CategorySite site({0, 10});
  site.start_idle_network();
  site.send_marked(0, 1, background);
  site.send_marked(0, 1, video);
  site.run_for(1s);
  EXPECT_THAT(site.list_received_categories(), ElementsAre(video, background));
}

TEST(AccessCategories, VideoDoesNotWaitForAnotherQueuesBackoff) {
  CategorySite site({0, 10, 100});
  site.plan.settings.backbone.retry_limit = 255;
  site.start_idle_network();
  site.send_marked(0, 2, background);
  for (std::size_t count = 1; count <= 100; ++count) {
    site.send_marked(0, 1, video);
    site.run_for(400us);
    ASSERT_EQ(site.received_counts[1], count);
  }
}

TEST(AccessCategories, ShareTheQueueLimit) {
  CategorySite site({0, 10});
  site.start_idle_network();
  site.send_marked(0, 1, background, 200);
  site.send_marked(0, 1, video, 200);
  site.run_for(1s);
  EXPECT_EQ(site.received_counts[1], 256);
}

TEST(AccessCategories, AreIgnoredOnPhonesAndOnRadiosWithoutThem) {
  CategorySite site({0, 10});
  site.plan.settings.backbone.has_access_categories = false;
  const NodeIndex phone = site.add_node(DeviceRole::phone, {{0s, {0, 0}}});
  site.start_idle_network();
  for (const NodeIndex sender : {NodeIndex{1}, phone}) {
    site.send_marked(sender, 0, background);
    site.send_marked(sender, 0, video);
  }
  site.run_for(1s);
  EXPECT_EQ(site.received_counts[0], 4);
  EXPECT_THAT(site.list_received_categories(), ElementsAre(background, background));
}

TEST(AccessCategories, JammerKeepsItsShareBesideSaturatedVideo) {
  CategorySite site({0, 10});
  site.start_idle_network();
  site.network->start_fault(0, {{.action = FaultAction::jam, .rate = 0.45}, {0}});
  while (site.now < 10s) {
    site.send_marked(1, 0, video, 256 - site.queue_depths[1]);
    site.run_for(5ms);
  }
  Duration airtime{};
  for (const JamSample& sample : site.list_events<JamSample>(0)) {
    if (sample.channel == 0) airtime += sample.airtime;
  }
  EXPECT_NEAR(to_seconds(airtime), 4.5, 0.3);
}

TEST(AccessCategories, DtimBroadcastsKeepTheirOrderUseWindow15AndPrecedeUnicast) {
  CategorySite site({0});
  site.plan.settings.access.dtim = 100ms;
  const NodeIndex phone = site.add_node(DeviceRole::phone, {{0s, {0, 0}}});
  site.start_idle_network();
  site.send_marked(0, kAllNodes, background, 64, 1);
  site.send_marked(0, kAllNodes, video, 64, 1);
  while (site.receptions.empty()) site.run_for(100us);
  site.send_marked(0, phone, video, 1, 1);
  site.run_for(90ms);
  ASSERT_EQ(site.receptions.size(), 129);
  EXPECT_EQ(site.receptions.back().frames->front().destination, phone);
  site.receptions.pop_back();
  EXPECT_TRUE(std::ranges::is_sorted(site.list_received_categories(), std::greater()));
  site.expect_gaps(34us, 34us + 15 * 9us);
}

}  // namespace
}  // namespace ridgecast::testbed
