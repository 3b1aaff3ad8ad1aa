#include <gtest/gtest.h>

#include "simulation.hpp"
#include "telemetry/telemetry_service.hpp"

namespace ridgecast::testbed {
namespace {

using telemetry::LimitCause;
using telemetry::PathDiagnosis;

/// Runs a node's telemetry. With `diagnoses`, it traces the feed to that node from 45 s on.
class PathTracingHost final : public Operation {
 public:
  PathTracingHost(Node& node, std::vector<PathDiagnosis>* diagnoses)
      : service_(node, {}), timer_(node.get_environment().scheduler, [=, this, &node] {
          timer_.start_after(1500ms);
          const auto diagnosis = service_.get_collector().poll_path(
              ndn::Name::parse_uri("/site/live").value(), node.get_config().identity->get_id());
          if (diagnosis.value()) diagnoses->push_back(**diagnosis);
        }) {
    if (diagnoses) timer_.start_at(TimePoint(45s));
  }

 private:
  telemetry::TelemetryService service_;
  Timer timer_;
};

/// Returns the diagnoses at the last of a row of six poles, which has `viewer_count` browsers.
std::vector<PathDiagnosis> trace_row(int viewer_count, const std::string& settings) {
  std::vector<PathDiagnosis> diagnoses;
  simulate_and_check(build_test_plan(parse_scenario(settings + R"(
    duration_s = 70
    relays.positions = [[0, 0], [80, 0], [160, 0], [240, 0], [320, 0], [400, 0]]
    cameras = [{ name = "/site/live", position = [-20, 0] }]
    [[audience]]
    client = "browser"
    area = { center = [400, 0], radius_m = 10 }
    watch = ["/site/live"]
    start_s = [12, 20]
    count = )" + std::to_string(viewer_count))),
                     [&](NodeIndex index, Node& node) -> OperationHandle {
                       if (!node.get_config().identity) return nullptr;
                       return std::make_unique<PathTracingHost>(node,
                                                                index == 5 ? &diagnoses : nullptr);
                     });
  EXPECT_GE(diagnoses.size(), 3);
  return diagnoses;
}

TEST(FeedPathTest, ACrowdLimitsItsOwnWiFi) {
  for (const PathDiagnosis& diagnosis : trace_row(40, "radio.access.unicast_mbps = 40"))
    EXPECT_EQ(diagnosis.cause, LimitCause::crowd) << diagnosis.message;
}

TEST(FeedPathTest, AJamIsLocatedAtAHopThatItReaches) {
  const std::string settings = R"(radio.backbone.unicast_mbps = 24
    faults = [{ at_s = 25, action = "jam", rate = 0.7, target = { role = "relay", area = { center = [160, 0], radius_m = 5 } } }])";
  for (const PathDiagnosis& diagnosis : trace_row(3, settings)) {
    EXPECT_TRUE(diagnosis.cause == LimitCause::airtime || diagnosis.cause == LimitCause::loss)
        << diagnosis.message;
    // The jam at pole 2 reaches poles 1 to 3. The path begins with pole 5.
    const auto jammed_nodes = std::span(diagnosis.path).subspan(2, 3);
    EXPECT_EQ(std::ranges::count(jammed_nodes, diagnosis.receiver, &telemetry::PathNode::id), 1)
        << diagnosis.message;
  }
}

}  // namespace
}  // namespace ridgecast::testbed
