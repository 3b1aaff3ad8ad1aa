#include "promises/raw_goodput.hpp"

#include "support/test_mesh.hpp"
#include "testbed/radio/test_site.hpp"

namespace ridgecast::testbed {
namespace {

/// Hops forward what they have received at one of these intervals; either may give more goodput.
constexpr std::array<Duration, 2> kForwardingIntervals{1ms, 100us};
constexpr Duration kWindow = 10s;
constexpr unsigned kWindowCount = 10;
/// Paces start just above the required goodput, and grow in small steps.
constexpr double kFirstPaceFactor = 1.002;
constexpr double kPaceFactor = 1.004;
constexpr unsigned kPaceCount = 100;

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

/// Sources send whole aggregates, and each hop forwards what it has after each `interval`.
void run_flows(TestSite& site, std::vector<RawFlow>& flows, Duration interval, Duration duration) {
  const std::size_t aggregate_size = site.plan.settings.backbone.aggregation_frames;
  for (const Duration end = site.now + duration; site.now < end;) {
    site.run_for(interval);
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

/// Returns true if the first of `flows` delivers `kbps` in every window.
bool is_goodput_sustained(const SitePlan& plan, std::vector<RawFlow> flows, Duration interval,
                          double kbps) {
  TestSite site({});
  site.plan = plan;
  site.plan.settings.access_channel_count = 1;  // Idle channels only take time to simulate.
  site.start_network();
  for (std::size_t index = 0; index < plan.faults.size(); ++index)
    site.network->start_fault(index, plan.faults[index]);
  run_flows(site, flows, interval, 2s);
  const double min_frame_count = kbps * to_seconds(kWindow) / get_frame_kilobits(plan);
  for (unsigned window = 0; window < kWindowCount; ++window) {
    flows[0].delivered_count = 0;
    run_flows(site, flows, interval, kWindow);
    if (static_cast<double>(flows[0].delivered_count) < min_frame_count) return false;
  }
  return true;
}

bool has_sufficient_pace(const SitePlan& plan, std::vector<RawFlow> flows, double kbps) {
  flows[0].kbps = kFirstPaceFactor * kbps;
  for (unsigned step = 0; step < kPaceCount; ++step, flows[0].kbps *= kPaceFactor) {
    for (const Duration interval : kForwardingIntervals) {
      if (is_goodput_sustained(plan, flows, interval, kbps)) return true;
    }
  }
  return false;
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

bool has_raw_goodput(const SitePlan& plan, const std::vector<Path>& paths, double kbps,
                     double competing_kbps) {
  std::vector<RawFlow> flows;
  flows.reserve(paths.size());
  for (const Path& path : paths) flows.push_back({path, competing_kbps});
  return std::ranges::all_of(flows, [&](RawFlow& flow) {
    std::swap(flows[0].path, flow.path);
    return has_sufficient_pace(plan, flows, kbps);
  });
}

}  // namespace ridgecast::testbed
