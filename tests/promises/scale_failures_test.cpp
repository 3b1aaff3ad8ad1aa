// Each test runs one site with and without the mechanism that prevents a failure at scale.

#include "link/link_layer.hpp"
#include "link/messages.hpp"
#include "promises/cache_replay.hpp"
#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

History record_history(const Scenario& scenario, const std::string& strategy = "ridgecast",
                       const ServiceFactory& start_service = {}) {
  const RunOptions options{
      .output_directory = testing::TempDir() + "ridgecast-scale-" + std::to_string(getpid()),
      .strategy = strategy,
      .is_audit_enabled = false,
      .thread_count = 1};
  run_simulation(build_test_plan(scenario), options, start_service);
  History history = load_history(options.output_directory);
  std::filesystem::remove_all(options.output_directory);
  return history;
}

CheckResult measure_scenario(const Scenario& scenario, const std::string& strategy = "ridgecast",
                             const ServiceFactory& start_service = {}) {
  return check_run(RunIndex(record_history(scenario, strategy, start_service)));
}

double get_metric(const CheckResult& result, std::string_view json_pointer) {
  return result.summary.at_pointer(json_pointer).to_number<double>();
}

TEST(ScaleFailureTest, BroadcastAndSuppressionPreventARequestStorm) {
  const Scenario scenario = parse_scenario(R"(
    duration_s = 36
    relays.positions = [[0, 0], [60, 0]]
    clips = [{ name = "/site/goal", position = [-20, 0], publish_at_s = 10, length_s = 16 }]
    [[audience]]
    count = 300
    area = { center = [60, 0], radius_m = 20 }
    watch = ["/site/goal"]
    start_s = [15, 18]
  )");
  const CheckResult enabled = measure_scenario(scenario);
  const CheckResult disabled = measure_scenario(scenario, "ridgecast-broadcast-suppression");
  EXPECT_TRUE(enabled.has_passed());
  EXPECT_GT(get_metric(enabled, "/good_session_ratio"), 0.9);
  EXPECT_LT(get_metric(disabled, "/good_session_ratio"), 0.5);
  EXPECT_GT(get_metric(disabled, "/airtime_s/request"),
            5 * get_metric(enabled, "/airtime_s/request"));
}

TEST(ScaleFailureTest, AdmissionAndDampingPreventLayerHerding) {
  const Scenario scenario = parse_scenario(R"(
    duration_s = 180
    relays.positions = [[80, 0], [160, 0], [230, 40], [230, -40]]
    radio.backbone = { broadcast_mbps = 24, unicast_mbps = 36, aggregation_frames = 8 }
    cameras = [{ name = "/site/main", position = [10, 10] },
               { name = "/site/river", position = [10, -10] }]
    [[audience]]
    count = 32
    area = { center = [230, 40], radius_m = 30 }
    watch = ["/site/*"]
    [[audience]]
    count = 32
    area = { center = [230, -40], radius_m = 30 }
    watch = ["/site/*"]
    [[faults]]
    at_s = 0
    action = "loss"
    target = { role = "relay", area = { center = [80, 0], radius_m = 5 } }
    rate = 0.4
  )");
  const CheckResult enabled = measure_scenario(scenario);
  const CheckResult disabled = measure_scenario(scenario, "ridgecast-admission-damping");
  EXPECT_TRUE(enabled.has_passed());
  for (const auto* metric : {"/herd_swing_count", "/layer_switches_per_min/mean"})
    EXPECT_GT(get_metric(disabled, metric), 2 * get_metric(enabled, metric)) << metric;
  EXPECT_LE(get_metric(enabled, "/herd_swing_count"), 1);
  // Playing only the 300 kbps base layer would be stable too.
  EXPECT_GT(get_metric(enabled, "/played_kbps/mean"), 1100);
}

// The backbone has room for three layers of one feed, but not of both.
TEST(ScaleFailureTest, ACrowdOutbidsALoneViewerOfAnotherFeed) {
  const CheckResult result = measure_scenario(parse_scenario(R"(
    duration_s = 90
    relays.positions = [[80, 0], [160, 0], [240, 0]]
    radio.backbone = { broadcast_mbps = 12, unicast_mbps = 13, aggregation_frames = 8 }
    cameras = [{ name = "/site/main", position = [10, 10] },
               { name = "/site/river", position = [10, -10] }]
    [[audience]]
    name = "lone"
    count = 1
    area = { center = [240, 0], radius_m = 20 }
    watch = ["/site/river"]
    start_s = [10, 11]
    [[audience]]
    name = "crowd"
    count = 30
    area = { center = [160, 0], radius_m = 20 }
    watch = ["/site/main"]
    start_s = [30, 32]
  )"));
  EXPECT_EQ(get_metric(result, "/good_session_ratio"), 1);
  const Session& lone = std::ranges::min(
      result.sessions, {}, [](const Session& session) { return session.period.start; });
  EXPECT_GE(lone.get_layer_count(29s), 3);
  EXPECT_LE(lone.get_layer_count(80s), 2);
  EXPECT_GT(get_metric(result, "/groups/crowd/played_kbps/mean"), 1100);
}

TEST(ScaleFailureTest, RankingByBenefitHalvesTheBaseLayerMissesOfLru) {
  const History history = record_history(parse_scenario(R"(
    duration_s = 90
    relays = { positions = [[0, 0], [60, 0]], cache_mb = 12 }
    media.layer_kbps = [300, 650, 1400, 3000]
    clips = [{ name = "/site/set", position = [-20, 0], length_s = 12, count = 20, interval_s = 1 }]
    [[audience]]
    count = 20
    area = { center = [60, 0], radius_m = 18 }
    watch = ["/site/*"]
    watch_s = [12, 20]
  )"));
  const RunIndex run(history);
  const auto count_base_misses = [&](CachePolicy policy) {
    return replay_requests(run, run.settings.relay_cache_bytes, policy)[0].capacity_miss_count;
  };
  const std::size_t lru_miss_count = count_base_misses(rank_by_recency);
  EXPECT_GT(lru_miss_count, 100);
  EXPECT_LE(2 * count_base_misses(rank_by_benefit), lru_miss_count);
}

/// Every few seconds, asks the pole for a download of each of the next ten live segments.
class PrefetchLoop final : public Operation {
 public:
  explicit PrefetchLoop(Node& node) : node_(node) { start_timer(15s); }

 private:
  void start_timer(Duration min_delay) {
    timer_.start_after(environment_.random.draw_duration(min_delay, min_delay + 2s));
  }

  void resolve_feed() {
    start_timer(2s);
    lookup_ = node_.get_consumer().resolve_name(
        *ndn::Name::parse_uri("/site/main"), 1s, [this](const Result<StreamPtr>& stream) {
          const std::optional<Neighbor> pole = node_.get_router().find_pole();
          if (stream && pole) send_requests(*pole, (*stream)->id);
        });
  }

  void send_requests(Neighbor pole, StreamId stream) {
    const SegmentNumber first_number = (environment_.now() - started_at_) / kSegmentDuration + 4;
    Frame frame;
    for (SegmentNumber number = first_number; number < first_number + 10; ++number) {
      frame.add_message(MessageType::block_request,
                        encode_block_request(
                            {.key = {stream, number}, .transfer_layer_count = 1, .lifetime = 4s}));
    }
    node_.get_link_layer().send_packet(pole, frame);
  }

  Node& node_;
  Environment& environment_ = node_.get_environment();
  TimePoint started_at_ = environment_.now();
  OperationHandle lookup_;
  Timer timer_{environment_.scheduler, [this] { resolve_feed(); }};
};

TEST(ScaleFailureTest, PendingLimitBoundsTheTableOfAPoleWith200Neighbors) {
  Scenario scenario = parse_scenario(R"(
    duration_s = 45
    relays = { positions = [[0, 0], [80, 0]], pending_limit = 256 }
    cameras = [{ name = "/site/main", position = [-20, 0] }]
    [[audience]]
    name = "prefetch"
    count = 200
    area = { center = [80, 0], radius_m = 18 }
    [[audience]]
    count = 20
    area = { center = [80, 0], radius_m = 18 }
    watch = ["/site/main"]
  )");
  const SitePlan plan = build_test_plan(scenario);
  const auto start_service = [&](NodeIndex index, Node& node) -> OperationHandle {
    return plan.nodes[index].group == "prefetch" ? std::make_unique<PrefetchLoop>(node) : nullptr;
  };
  const CheckResult enabled = measure_scenario(scenario, "ridgecast", start_service);
  scenario.settings.pending_limit = 1'000'000;
  const CheckResult disabled = measure_scenario(scenario, "ridgecast", start_service);
  EXPECT_TRUE(enabled.has_passed());
  EXPECT_GE(get_metric(enabled, "/good_session_ratio"), 0.9);
  EXPECT_GT(get_metric(disabled, "/pending_peak_bytes"),
            2 * get_metric(enabled, "/pending_peak_bytes"));
}

}  // namespace
}  // namespace ridgecast::testbed
