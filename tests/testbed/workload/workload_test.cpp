#include "testbed/workload/workload.hpp"

#include <gmock/gmock.h>

#include "support/test_mesh.hpp"
#include "testbed/check/check.hpp"

namespace ridgecast::testbed {
namespace {

/// Runs workloads on a pole, a publisher and a phone for 60 s, and checks their history.
class Workloads : public testing::Test {
 protected:
  static constexpr NodeIndex kPublisher = 1;
  static constexpr NodeIndex kPhone = 2;

  void start_site(const std::string& text) {
    history.plan = build_site_plan(parse_scenario(R"(
      duration_s = 60
      media.layer_kbps = [50, 100]
      relays.positions = [[0, 0]]
      )" + text));
    for (const NodeRole role : {NodeRole::relay, NodeRole::publisher, NodeRole::phone}) {
      start_workload(mesh_.add_node(role));
    }
    mesh_.set_link(0, kPublisher);
    mesh_.set_link(0, kPhone, 0.05);
  }

  /// Applies the first fault of the plan, which is a power loss of one node.
  void interrupt_power() {
    const PlannedFault& fault = history.plan.faults.at(0);
    const NodeIndex node = fault.targets.at(0);
    mesh_.scheduler.run_until(run_start_ + fault.period.start);
    workloads_.erase(node);
    mesh_.kill_node(node);
    mesh_.scheduler.run_until(run_start_ + fault.period.end);
    mesh_.start_node(node);
    start_workload(node);
  }

  std::vector<Session> finish_run() {
    mesh_.scheduler.run_until(run_start_ + 60s);
    history.events = sink_.events;
    const CheckResult result = check_run(RunIndex(history));
    EXPECT_TRUE(result.has_passed()) << result.summary.at("violation_examples");
    return result.sessions;
  }

  std::vector<std::string> list_published_names() const {
    std::vector<std::string> names;
    history.visit_events<StreamPublished>(
        [&](const Event&, const auto& stream) { names.push_back(stream.name); });
    return names;
  }

  History history;

 private:
  void start_workload(NodeIndex node) {
    const WorkloadSpec spec =
        decode_workload_spec(encode_workload_spec(create_workload_spec(history.plan, node)));
    NodeRecorder& recorder = recorders_.emplace_back(node, mesh_.scheduler, run_start_, sink_);
    workloads_.try_emplace(node, spec, mesh_.get_node(node), std::vector<KernelPort*>(), recorder,
                           digest_cache_);
  }

  test::TestMesh mesh_;
  TimePoint run_start_ = mesh_.scheduler.now();
  EventBuffer sink_;
  PayloadDigestCache digest_cache_;
  std::deque<NodeRecorder> recorders_;
  std::map<NodeIndex, Workload> workloads_;
};

TEST_F(Workloads, EndsASessionWithItsClipAndPicksAgain) {
  start_site(R"(clips = [{ name = "/site/clip", position = [0, 0], publish_at_s = 5, length_s = 9 }]
                audience = [{ count = 1, watch = ["/site/*"], start_s = 20, watch_s = 30 }])");
  const std::vector<Session> sessions = finish_run();
  ASSERT_EQ(sessions.size(), 5);
  EXPECT_TRUE(sessions[0].is_good());
  EXPECT_EQ(sessions[0].period.get_length(), sessions[0].get_startup() + 9s);
  EXPECT_EQ(sessions[1].period.start, sessions[0].period.end);
}

TEST_F(Workloads, PublishesEachClipOnceAcrossARestart) {
  start_site(
      R"(clips = [{ name = "/site/c", position = [0, 0], publish_at_s = 5, count = 3, interval_s = 20 }]
                audience = [{ count = 1 }]
                faults = [{ at_s = 20, for_s = 10, action = "kill", target.role = "publisher" }])");
  interrupt_power();
  finish_run();
  EXPECT_THAT(list_published_names(), testing::ElementsAre("/site/c/0", "/site/c/1", "/site/c/2"));
}

TEST_F(Workloads, ACameraSignsEachPartAsItsCaptureEndsAndNoNameTwice) {
  start_site(R"(media.part_count = 4
                cameras = [{ name = "/site/live", position = [0, 0] }]
                audience = [{ count = 1, watch = ["/site/*"], start_s = 10 }]
                faults = [{ at_s = 21.2, for_s = 1, action = "kill", target.role = "publisher" }])");
  interrupt_power();
  finish_run();
  const RunIndex run(history);
  int part_count = 0;
  int incomplete_count = 0;
  history.visit_events<PartPublished>([&](const Event& event, const PartPublished& part) {
    ++part_count;
    EXPECT_EQ(event.time, part.submitted_at);
    const PublishedSegment* segment = run.log.find_segment(part);
    if (segment == nullptr) {
      incomplete_count += event.time < 22s ? 1 : 0;
      return;
    }
    EXPECT_EQ(segment->published_at - part.submitted_at, (3 - part.index) * 500ms);
  });
  EXPECT_GT(part_count, 100);
  EXPECT_GT(incomplete_count, 0);
}

TEST_F(Workloads, PublishesANewVersionAfterACameraRestarts) {
  start_site(R"(cameras = [{ name = "/site/live", position = [0, 0] }]
                audience = [{ count = 1, watch = ["/site/*"], start_s = 10 }]
                faults = [{ at_s = 20, for_s = 1, action = "kill", target.role = "publisher" }])");
  interrupt_power();
  const Session session = finish_run().at(0);
  EXPECT_THAT(list_published_names(), testing::ElementsAre("/site/live", "/site/live"));
  EXPECT_NE(session.playbacks.front().segment.stream, session.playbacks.back().segment.stream);
}

TEST_F(Workloads, ResumesAViewersScheduleAfterARestart) {
  start_site(R"(cameras = [{ name = "/site/live", position = [0, 0] }]
                audience = [{ count = 1, watch = ["/site/*"], start_s = 10, watch_s = 10 }]
                faults = [{ at_s = 15, for_s = 10, action = "kill", target.role = "phone" }])");
  interrupt_power();
  const std::vector<Session> sessions = finish_run();
  ASSERT_EQ(sessions.size(), 4);
  EXPECT_FALSE(sessions[0].is_counted);
  EXPECT_EQ(sessions[1].period.start, 30s);
  EXPECT_TRUE(sessions[1].is_good());
}

}  // namespace
}  // namespace ridgecast::testbed
