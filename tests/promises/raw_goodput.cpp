#include "promises/raw_goodput.hpp"

#include "support/test_mesh.hpp"
#include "testbed/radio/test_site.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kStep = 1ms;
constexpr Duration kWindow = 10s;
constexpr unsigned kWindowCount = 10;
/// Paces are multiples of this share of the link rate.
constexpr double kPaceStep = 0.0025;
constexpr unsigned kPaceCount = 160;

struct RawFlow {
  Path path;
  double kbps = 0;
  Duration next_send_time{};
  std::size_t delivered_count = 0;
};

double get_frame_kilobits(const SitePlan& plan) {
  return 8e-3 * static_cast<double>(plan.settings.backbone.mtu);
}

/// Passes on `frame_count` frames that have reached `node`. Their payload is `flow_index`.
void forward_frames(TestSite& site, std::vector<RawFlow>& flows, std::uint8_t flow_index,
                    NodeIndex node, std::size_t frame_count) {
  RawFlow& flow = flows[flow_index];
  if (node == flow.path.back()) {
    flow.delivered_count += frame_count;
    return;
  }
  site.payload = Buffer(Bytes{flow_index});
  site.send_frames(node, std::ranges::find(flow.path, node)[1], frame_count, 0,
                   site.plan.settings.backbone.mtu);
}

/// Sources send whole aggregates, and each hop forwards what it receives at once.
void run_flows(TestSite& site, std::vector<RawFlow>& flows, Duration duration) {
  const std::size_t aggregate_size = site.plan.settings.backbone.aggregation_frames;
  for (const Duration end = site.now + duration; site.now < end;) {
    site.run_for(kStep);
    for (std::size_t index = 0; index < flows.size(); ++index) {
      RawFlow& flow = flows[index];
      if (site.now < flow.next_send_time) continue;
      forward_frames(site, flows, index, flow.path[0], aggregate_size);
      flow.next_send_time +=
          aggregate_size * from_seconds(get_frame_kilobits(site.plan) / flow.kbps);
    }
    for (const Notification& reception : std::exchange(site.receptions, {})) {
      for (const ModelFrame& frame : *reception.frames)
        forward_frames(site, flows, frame.contents->fragment.data()[0], reception.node, 1);
    }
  }
}

/// Returns the goodput of the first of `flows`, or `min_kbps` if that is higher.
double measure_worst_window_kbps(const SitePlan& plan, std::vector<RawFlow> flows,
                                 double min_kbps) {
  TestSite site({});
  site.plan = plan;
  site.start_network();
  for (std::size_t index = 0; index < plan.faults.size(); ++index)
    site.network->start_fault(index, plan.faults[index]);
  run_flows(site, flows, 2s);
  double kbps = HUGE_VAL;
  for (unsigned window = 0; window < kWindowCount && kbps > min_kbps; ++window) {
    flows[0].delivered_count = 0;
    run_flows(site, flows, kWindow);
    kbps = std::min(kbps, static_cast<double>(flows[0].delivered_count) * get_frame_kilobits(plan) /
                              to_seconds(kWindow));
  }
  return std::max(kbps, min_kbps);
}

double measure_best_pace_kbps(const SitePlan& plan, std::vector<RawFlow> flows) {
  double best_kbps = 0;
  for (unsigned step = kPaceCount; step > 0; --step) {
    flows[0].kbps = step * kPaceStep * 1e3 * plan.settings.backbone.unicast_mbps;
    if (flows[0].kbps <= best_kbps) break;
    best_kbps = measure_worst_window_kbps(plan, flows, best_kbps);
  }
  return best_kbps;
}

}  // namespace

double compute_base_layer_kbps(const SitePlan& plan) {
  const double bytes_per_kbps = to_seconds(kSegmentDuration) / 8e-3;
  std::vector<std::size_t> sizes(plan.settings.layer_kbps.size());
  std::ranges::transform(plan.settings.layer_kbps, sizes.begin(),
                         [&](double kbps) { return std::lround(kbps * bytes_per_kbps); });
  test::TestMesh mesh;
  const std::size_t publisher = mesh.add_node(NodeRole::publisher);
  const StreamPtr stream =
      mesh.publish_clip(publisher, "/site/live/main-feed", {test::make_payloads(1, sizes)});
  const Segment segment = mesh.fetch_segment(publisher, {.stream = stream}).value();
  std::size_t byte_count = segment.manifest->packet.size();
  for (const Buffer& packet : segment.layers[0]) byte_count += packet.size();
  return static_cast<double>(byte_count) / bytes_per_kbps;
}

double measure_raw_goodput_kbps(const SitePlan& plan, const std::vector<Path>& paths,
                                double competing_kbps) {
  std::vector<RawFlow> flows;
  flows.reserve(paths.size());
  for (const Path& path : paths) flows.push_back({path, competing_kbps});
  double kbps = HUGE_VAL;
  for (RawFlow& flow : flows) {
    std::swap(flows[0].path, flow.path);
    kbps = std::min(kbps, measure_best_pace_kbps(plan, flows));
  }
  return kbps;
}

}  // namespace ridgecast::testbed
