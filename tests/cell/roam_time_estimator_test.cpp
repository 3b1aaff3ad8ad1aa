#include "cell/roam_time_estimator.hpp"

#include <gmock/gmock.h>

namespace ridgecast::cell {
namespace {

TEST(RoamTimeEstimatorTest, FollowsTheShortestGapsOfTheRecentPhones) {
  RoamTimeEstimator estimator;
  for (unsigned client = 0; client < 32; ++client)
    estimator.record_arrival(LinkAddress{client}, 300ms + client * 50ms);
  EXPECT_EQ(estimator.get_roam_time(), kMinRoamTime);
  for (unsigned client = 0; client < 32; ++client)
    estimator.record_arrival(LinkAddress{client}, 30s);
  EXPECT_EQ(estimator.get_roam_time(), kMinRoamTime);
  for (unsigned client = 32; client < 64; ++client)
    estimator.record_arrival(LinkAddress{client}, 2200ms);
  EXPECT_EQ(estimator.get_roam_time(), kMaxRoamTime);
}

TEST(RoamTimeEstimatorTest, OnePhoneCannotMoveTheEstimate) {
  for (const auto& [usual_gap, false_gap] : {std::pair(500ms, 4000ms), std::pair(2000ms, 1ms)}) {
    RoamTimeEstimator estimator;
    for (unsigned client = 1; client <= 5; ++client)
      estimator.record_arrival(LinkAddress{client}, usual_gap);
    for (int index = 0; index < 100; ++index) estimator.record_arrival(LinkAddress{0}, false_gap);
    EXPECT_EQ(estimator.get_roam_time(), std::min<Duration>(usual_gap + 1s, kMaxRoamTime));
  }
}

void send_roam_gaps(RoamTimeEstimator& sender, RoamTimeEstimator& receiver) {
  const CellReport report =
      decode_cell_report(encode_cell_report({.roam_gaps = sender.take_report_entries()})).value();
  EXPECT_THAT(report.stations, testing::IsEmpty());
  receiver.record_report(report);
}

TEST(RoamTimeEstimatorTest, PoolsOneArrivalAtEachNeighborAndReportsNoneOfThemAgain) {
  RoamTimeEstimator estimator;
  for (unsigned client = 0; client < 4; ++client) {
    EXPECT_EQ(estimator.get_roam_time(), kMinRoamTime);
    RoamTimeEstimator neighbor;
    neighbor.record_arrival(LinkAddress{client}, 1210ms);
    send_roam_gaps(neighbor, estimator);
    EXPECT_THAT(neighbor.take_report_entries(), testing::IsEmpty());
  }
  EXPECT_EQ(estimator.get_roam_time(), 2200ms);
  EXPECT_THAT(estimator.take_report_entries(), testing::IsEmpty());
}

TEST(RoamTimeEstimatorTest, OnePhoneThatVisitsManyNeighborsHasOneSample) {
  RoamTimeEstimator estimator;
  for (int index = 0; index < 10; ++index) {
    RoamTimeEstimator neighbor;
    neighbor.record_arrival(LinkAddress{7}, 4s);
    send_roam_gaps(neighbor, estimator);
  }
  EXPECT_EQ(estimator.get_roam_time(), kMinRoamTime);
}

}  // namespace
}  // namespace ridgecast::cell
