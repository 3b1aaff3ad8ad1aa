#include "telemetry/path_diagnosis.hpp"

#include <gtest/gtest.h>

namespace ridgecast::telemetry {
namespace {

/// Node 0 is the viewers' pole, and node 3 the camera. Every hop carries one layer of four.
class PathDiagnosisTest : public testing::Test {
 protected:
  PathDiagnosisTest() {
    feed.layer_kbps = {150, 350, 1000, 1500};
    feed.origin = NodeId{3};
    for (std::uint64_t index = 0; index <= 3; ++index) {
      path.push_back({NodeId{index}, HopReport{.label = std::to_string(index),
                                               .layer_count = 1,
                                               .upstream_busy_percent = 10}});
    }
    get_report(0).viewer_count = 2;
    get_report(0).total_kbps = 300;
    get_report(3).layer_count = 4;
  }

  HopReport& get_report(std::size_t index) { return path[index].report.value(); }

  void expect_limit(LimitCause cause, std::optional<NodeId> sender = {},
                    std::optional<NodeId> receiver = {}) {
    const PathDiagnosis diagnosis = diagnose_path(feed, path);
    EXPECT_EQ(std::tuple(diagnosis.cause, diagnosis.sender, diagnosis.receiver),
              std::tuple(cause, sender, receiver))
        << diagnosis.message;
  }

  Stream feed;
  std::vector<PathNode> path;
};

TEST_F(PathDiagnosisTest, TheHopWithTheGreatestPressureIsNamed) {
  expect_limit(LimitCause::demand);
  get_report(0).access_busy_percent = 60;
  expect_limit(LimitCause::crowd, NodeId{0});
  get_report(1).upstream_busy_percent = 80;
  expect_limit(LimitCause::airtime, NodeId{2}, NodeId{1});
  get_report(2).upstream_busy_percent = 30;
  get_report(2).upstream_loss_percent = 70;
  expect_limit(LimitCause::loss, NodeId{3}, NodeId{2});
  get_report(1).is_battery_low = true;
  expect_limit(LimitCause::battery, NodeId{1});
}

TEST_F(PathDiagnosisTest, ABusyHopThatDeliversMoreLayersIsNotNamed) {
  get_report(2).upstream_busy_percent = 90;
  get_report(2).layer_count = 2;
  get_report(0).upstream_busy_percent = 70;
  get_report(0).is_upstream_wired = true;
  expect_limit(LimitCause::wire, NodeId{1}, NodeId{0});
}

TEST_F(PathDiagnosisTest, RefusedViewersAreExplainedByAnyHop) {
  get_report(0) = {.layer_count = 4};
  get_report(2).upstream_busy_percent = 95;
  expect_limit(LimitCause::unwatched);
  get_report(0).bad_session_count = 1;
  expect_limit(LimitCause::airtime, NodeId{3}, NodeId{2});
}

TEST_F(PathDiagnosisTest, AFullPictureHasNoLimit) {
  get_report(0).access_busy_percent = 90;
  get_report(0).total_kbps = 6000;
  expect_limit(LimitCause::none);
}

TEST_F(PathDiagnosisTest, APathThatEndsBeforeTheCameraHasNoRoute) {
  path.resize(2);
  expect_limit(LimitCause::no_route, NodeId{1});
}

}  // namespace
}  // namespace ridgecast::telemetry
