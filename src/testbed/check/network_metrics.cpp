#include "testbed/check/airtime.hpp"
#include "testbed/check/metrics.hpp"
#include "testbed/history/json.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kCpuWindow = 10s;

double get_payload_bytes(const RunIndex& run, SegmentReference reference, std::size_t layer_count) {
  const PublishedSegment* segment = run.log.find_segment(reference);
  if (segment == nullptr) return 0;
  double byte_count = 0;
  for (std::size_t layer = 0; layer < std::min(layer_count, segment->layers.size()); ++layer) {
    byte_count += segment->layers[layer].size;
  }
  return byte_count;
}

bool is_phone_event(const RunIndex& run, const Event& event) {
  return run.plan.nodes[event.node].role == DeviceRole::phone;
}

/// A layer that a phone requests again in the same session counts once.
double sum_requested_bytes(const RunIndex& run) {
  std::vector<std::map<SegmentReference, double>> requested(run.plan.nodes.size());
  double total = 0;
  for (const Event& event : run.history.events) {
    if (std::holds_alternative<SessionStarted>(event.data)) requested[event.node].clear();
    const auto* request = std::get_if<SegmentRequested>(&event.data);
    if (request == nullptr || !is_phone_event(run, event)) continue;
    double& counted = requested[event.node][*request];
    const double increase =
        std::max(0.0, get_payload_bytes(run, *request, request->layer_count) - counted);
    counted += increase;
    total += increase;
  }
  return total;
}

Metric compute_phone_overhead(const RunIndex& run, const std::vector<Session>& sessions) {
  const auto is_browser = [&](NodeIndex phone) { return run.plan.nodes[phone].is_browser; };
  double spent_bytes = sum_requested_bytes(run);
  run.history.visit_events<AirtimeSample>([&](const Event& event, const AirtimeSample& sample) {
    if (is_phone_event(run, event) && !is_browser(event.node)) spent_bytes += sample.byte_count;
  });
  double played_bytes = 0;
  for (const Session& session : sessions) {
    if (is_browser(session.node)) continue;
    for (const Playback& playback : session.playbacks) {
      if (!playback.is_first_span) continue;
      const double share =
          playback.is_thinned ? 1.0 * run.settings.thinned_kbps / run.settings.layer_kbps[0] : 1;
      played_bytes += share * get_payload_bytes(run, playback.segment, playback.layer_count);
    }
  }
  return compute_ratio(spent_bytes, played_bytes);
}

boost::json::object compute_cache_hit_ratios(const RunIndex& run) {
  double requested_bytes = 0;
  double phone_bytes = 0;
  double relay_bytes = 0;
  run.history.visit_events<UsageSample>([&](const Event& event, const UsageSample& sample) {
    requested_bytes += sample.requested_bytes;
    (is_phone_event(run, event) ? phone_bytes : relay_bytes) += sample.hit_bytes;
    phone_bytes += sample.phone_hit_bytes.value_or(0);
  });
  return {{"phone", to_json_value(compute_ratio(phone_bytes, requested_bytes))},
          {"relay", to_json_value(compute_ratio(relay_bytes, requested_bytes))}};
}

/// Returns the highest mean CPU use of any relay process over kCpuWindow, in cores.
Metric compute_cpu_peak(const RunIndex& run) {
  std::map<NodeIndex, std::map<Duration, Duration>> cpu_times;
  Metric peak;
  run.history.visit_events<ProcessSample>([&](const Event& event, const ProcessSample& sample) {
    if (!run.plan.nodes[event.node].is_relay() || event.time > run.settings.duration) return;
    std::map<Duration, Duration>& earlier = cpu_times[event.node];
    if (!earlier.empty() && earlier.rbegin()->second > sample.cpu_time) earlier.clear();
    earlier[event.time] = sample.cpu_time;
    const auto after_start = earlier.upper_bound(event.time - kCpuWindow + 100ms);
    if (after_start == earlier.begin()) return;
    const auto [start_time, start_cpu_time] = *std::prev(after_start);
    peak = std::max(peak, compute_ratio(to_seconds(sample.cpu_time - start_cpu_time),
                                        to_seconds(event.time - start_time)));
  });
  return peak;
}

}  // namespace

void add_airtime_metrics(const RunIndex& run, boost::json::object& output) {
  AirtimeTotal total;
  AirtimeTotal backbone;
  AirtimeTotal access;
  visit_airtime_samples(run, [&](const Event&, const AirtimeSample& sample) {
    total.add_sample(sample);
    (run.settings.is_backbone_channel(sample.channel) ? backbone : access).add_sample(sample);
  });
  output["airtime_s"] = total.to_json();
  output["backbone_airtime_s"] = backbone.to_json();
  output["access_airtime_s"] = access.to_json();
  output["enhancement_airtime_s"] = {{"backbone", to_seconds(backbone.enhancement)},
                                     {"access", to_seconds(access.enhancement)}};
  output["unicast_collision_ratio"] = {{"backbone", to_json_value(backbone.get_collision_ratio())},
                                       {"access", to_json_value(access.get_collision_ratio())}};
}

void add_efficiency_metrics(const RunIndex& run, const std::vector<Session>& sessions,
                            boost::json::object& output) {
  UplinkUsage uplink;
  run.history.visit_events<UplinkUsage>(
      [&](const Event&, const UplinkUsage& usage) { uplink = usage; });
  output["redundant_reply_ratio"] = to_json_value(compute_redundant_reply_ratio(run));
  output["cache_hit_ratio"] = compute_cache_hit_ratios(run);
  output["phone_overhead_ratio"] = to_json_value(compute_phone_overhead(run, sessions));
  output["uplink_duplicate_ratio"] =
      to_json_value(compute_ratio(uplink.duplicate_bytes, uplink.data_bytes));
}

void add_resource_metrics(const RunIndex& run, boost::json::object& output) {
  UsageSample peak;
  run.history.visit_events<UsageSample>([&](const Event&, const UsageSample& sample) {
    peak.pending_peak_count = std::max(peak.pending_peak_count, sample.pending_peak_count);
    peak.pending_peak_bytes = std::max(peak.pending_peak_bytes, sample.pending_peak_bytes);
  });
  Metric rss_peak_mb;
  run.history.visit_events<ProcessSample>([&](const Event& event, const ProcessSample& sample) {
    if (!run.plan.nodes[event.node].is_relay()) return;
    rss_peak_mb = std::max(rss_peak_mb, compute_ratio(sample.rss_peak_bytes, 1 << 20));
  });
  output["pending_peak"] = peak.pending_peak_count;
  output["pending_peak_bytes"] = peak.pending_peak_bytes;
  output["relay_rss_peak_mb"] = to_json_value(rss_peak_mb);
  output["relay_cpu_peak"] = to_json_value(compute_cpu_peak(run));
}

}  // namespace ridgecast::testbed
