#include "telemetry/alert_history.hpp"

#include <gtest/gtest.h>

#include "support/test_mesh.hpp"

namespace ridgecast::telemetry {
namespace {

class AlertHistoryTest : public testing::Test {
 protected:
  test::TestMesh mesh;
  Environment& environment = mesh.get_node(mesh.add_node(NodeRole::relay)).get_environment();
  AlertHistory history{environment};
};

TEST_F(AlertHistoryTest, AShortGapContinuesAnEntryAndTheEntriesAreStored) {
  const std::vector<PoleStatus> nodes{{.id = NodeId{1}, .label = "barn"}};
  history.record_alerts({{NodeId{1}, AlertCause::battery, false, "19%"}}, nodes, 1000s);
  history.record_alerts({}, nodes, 1010s);
  history.record_alerts({{NodeId{1}, AlertCause::battery, true, "9%"}}, nodes, 1100s);
  history.record_alerts({{NodeId{1}, AlertCause::battery, false, "18%"}}, nodes, 2000s);
  const std::vector<PastAlert> alerts = AlertHistory(environment).list_alerts();
  ASSERT_EQ(alerts.size(), 2);
  EXPECT_EQ(alerts[0].message, "18%");
  EXPECT_EQ(
      std::tie(alerts[1].label, alerts[1].message, alerts[1].first_seen_at, alerts[1].last_seen_at),
      std::tuple("barn", "9%", 1000, 1100));
}

TEST_F(AlertHistoryTest, TheEntriesThatEndedFirstAreErased) {
  for (std::uint64_t index = 1; index < AlertHistory::kMaxEntryCount + 50; ++index)
    history.record_alerts({{NodeId{0}}, {NodeId{index}}}, {}, SiteTime(10 * index));
  const std::vector<PastAlert> alerts = AlertHistory(environment).list_alerts();
  ASSERT_EQ(alerts.size(), AlertHistory::kMaxEntryCount);
  EXPECT_EQ(alerts.back().pole, NodeId{0});
  EXPECT_EQ(alerts[alerts.size() - 2].pole, NodeId{51});
}

}  // namespace
}  // namespace ridgecast::telemetry
