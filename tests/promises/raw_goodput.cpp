#include "promises/raw_goodput.hpp"

#include "support/test_mesh.hpp"
#include "testbed/radio/test_site.hpp"

namespace ridgecast::testbed {
namespace {

/// Hops forward what they have received at one of these intervals; either may give more goodput.
constexpr std::array<Duration, 2> kForwardingIntervals{1ms, 100us};
constexpr Duration kWarmUpTime = 2s;
/// A window of kWindowSteps steps starts at each step.
constexpr Duration kStep = 1s;
constexpr std::size_t kWindowSteps = 10;
constexpr std::size_t kStepCount = 100;
/// Paces start just above the required goodput, and grow in small steps.
constexpr double kFirstPaceFactor = 1.002;
constexpr double kPaceFactor = 1.004;
constexpr unsigned kPaceCount = 100;

struct RawFlow {
  Path path;
  Duration next_send_time{};
  std::size_t delivered_count = 0;
  /// `delivered_count` at the start of each step.
  std::vector<std::size_t> step_counts;
};

struct Pacing {
  double kbps = 0;
  Duration forwarding_interval{};
  AccessCategory category{};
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

/// Returns the time between a source's aggregates.
Duration get_send_period(const SitePlan& plan, double kbps) {
  return plan.settings.backbone.aggregation_frames * from_seconds(get_frame_kilobits(plan) / kbps);
}

/// Sources send whole aggregates, and each hop forwards what it has after each interval.
void run_flows(TestSite& site, std::vector<RawFlow>& flows, const Pacing& pacing,
               Duration duration) {
  for (const Duration end = site.now + duration; site.now < end;) {
    site.run_for(pacing.forwarding_interval);
    for (std::size_t index = 0; index < flows.size(); ++index) {
      RawFlow& flow = flows[index];
      if (site.now < flow.next_send_time) continue;
      forward_frames(site, flows, index, flow.path[0],
                     site.plan.settings.backbone.aggregation_frames);
      flow.next_send_time += get_send_period(site.plan, pacing.kbps);
    }
    for (const Notification& reception : std::exchange(site.receptions, {})) {
      for (const ModelFrame& frame : *reception.frames)
        forward_frames(site, flows, frame.contents->fragment.data()[0], reception.node, 1);
    }
  }
}

/// Returns true if each of `paths` delivers `kbps` in every window.
bool is_goodput_sustained(const SitePlan& plan, const std::vector<Path>& paths,
                          const Pacing& pacing, double kbps) {
  TestSite site({});
  site.plan = plan;
  site.category = pacing.category;
  // Idle channels and phones only take time to simulate.
  site.plan.settings.access_channel_count = 1;
  site.plan.pole_channels.clear();
  std::erase_if(site.plan.nodes,
                [](const PlannedNode& node) { return node.role == DeviceRole::phone; });
  site.start_network();
  for (std::size_t index = 0; index < plan.faults.size(); ++index) {
    PlannedFault fault = plan.faults[index];
    fault.period.start = 0s;
    if (!is_outage(fault.action)) site.network->start_fault(index, fault);
  }
  std::vector<RawFlow> flows;
  flows.reserve(paths.size());
  // The sources take turns.
  for (const Path& path : paths)
    flows.push_back({path, get_send_period(plan, pacing.kbps) * flows.size() / paths.size()});
  const double min_frame_count = kbps * to_seconds(kWindowSteps * kStep) / get_frame_kilobits(plan);
  for (std::size_t step = 0; step <= kStepCount; ++step) {
    run_flows(site, flows, pacing, step == 0 ? kWarmUpTime : kStep);
    for (RawFlow& flow : flows) {
      flow.step_counts.push_back(flow.delivered_count);
      if (step < kWindowSteps) continue;
      const std::size_t count = flow.delivered_count - flow.step_counts[step - kWindowSteps];
      if (static_cast<double>(count) < min_frame_count) return false;
    }
  }
  return true;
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
                     AccessCategory category, unsigned pace_stride) {
  for (unsigned step = 0; step < kPaceCount; step += pace_stride) {
    const double pace_kbps = kFirstPaceFactor * std::pow(kPaceFactor, step) * kbps;
    for (const Duration interval : kForwardingIntervals) {
      if (is_goodput_sustained(plan, paths, {pace_kbps, interval, category}, kbps)) return true;
    }
  }
  return false;
}

}  // namespace ridgecast::testbed
