#include "telemetry/path_diagnosis.hpp"

#include <fmt/format.h>

#include <numeric>

namespace ridgecast::telemetry {
namespace {

/// A hop with less pressure has room, so it explains no missing layer.
constexpr int kMinPressure = 35;
/// A limit that a node has set for itself outranks any measurement of a channel.
constexpr int kNodeLimitPressure = 300;
/// Broadcasts, which measure the loss, are lost more often than unicasts.
constexpr Percent kHighLossPercent = 40;

struct Limit {
  /// About the busy percentage of the hop's channel, plus that of its loss.
  int pressure = 0;
  LimitCause cause = LimitCause::none;
  std::optional<NodeId> sender;
  std::optional<NodeId> receiver;
  std::string text;
};

Limit assess_access(const PathNode& node) {
  const HopReport& pole = *node.report;
  if (pole.has_access_interference) {
    return {pole.access_busy_percent,
            LimitCause::interference,
            node.id,
            {},
            fmt::format("the Wi-Fi of {}: another transmitter keeps its channel {}% busy",
                        pole.label, pole.access_busy_percent)};
  }
  return {pole.access_busy_percent,
          LimitCause::crowd,
          node.id,
          {},
          fmt::format("the Wi-Fi of {}: {} viewers keep its channel {}% busy", pole.label,
                      pole.all_viewer_count, pole.access_busy_percent)};
}

Limit assess_node(const PathNode& node) {
  const HopReport& pole = *node.report;
  if (!pole.is_cpu_limited && !pole.is_battery_low) return {};
  return {kNodeLimitPressure,
          pole.is_cpu_limited ? LimitCause::cpu : LimitCause::battery,
          node.id,
          {},
          pole.label + (pole.is_cpu_limited ? ": it is short of CPU" : ": its battery is low")};
}

Limit assess_link(const PathNode& sender, const PathNode& receiver) {
  const HopReport& link = *receiver.report;
  const Percent busy = std::max(link.upstream_busy_percent, sender.report->downstream_busy_percent);
  Limit limit{busy, link.is_upstream_wired ? LimitCause::wire : LimitCause::airtime, sender.id,
              receiver.id,
              fmt::format("the hop from {} to {}: ", sender.report->label, link.label)};
  if (link.upstream_loss_percent >= kHighLossPercent) {
    limit.pressure += link.upstream_loss_percent;
    limit.cause = LimitCause::loss;
    limit.text += fmt::format("it loses {}% of its frames, and ", link.upstream_loss_percent);
  }
  limit.text += link.is_upstream_wired
                    ? fmt::format("its link is {}% full", busy)
                    : fmt::format("traffic or interference keeps its channel {}% busy", busy);
  return limit;
}

/// Poles fetch no layer that no viewer downstream can get, so the ceilings fall upstream of a
/// bottleneck too. All hops that deliver only the last pole's ceiling are therefore candidates.
Limit find_greatest_pressure(const std::vector<PathNode>& path, std::size_t feed_layer_count) {
  const HopReport& pole = *path.front().report;
  std::vector<Limit> limits{assess_access(path.front()), assess_node(path.front())};
  const auto is_candidate = [&](const HopReport& receiver) {
    // A refused feed has no ceiling.
    return pole.viewer_count == 0 ||
           (pole.layer_count < feed_layer_count && receiver.layer_count <= pole.layer_count);
  };
  for (std::size_t index = 0; index + 1 < path.size() && is_candidate(*path[index].report);
       ++index) {
    limits.push_back(assess_link(path[index + 1], path[index]));
    limits.push_back(assess_node(path[index + 1]));
  }
  return std::ranges::max(limits, {}, &Limit::pressure);
}

Limit explain_path(const Stream& feed, const std::vector<PathNode>& path) {
  const PathNode& last = path.back();
  if (!last.report) {
    const std::string node =
        path.size() == 1 ? "The pole" : "The node before " + path[path.size() - 2].report->label;
    return {0,
            LimitCause::no_answer,
            last.id,
            {},
            node + " does not answer. It is out of reach, or runs an earlier release."};
  }
  if (last.id != feed.origin) {
    return {0,
            LimitCause::no_route,
            last.id,
            {},
            fmt::format("{} has no route to the camera.", last.report->label)};
  }
  const HopReport& pole = *path.front().report;
  if (pole.viewer_count == 0 && pole.bad_session_count == 0)
    return {0, LimitCause::unwatched, {}, {}, fmt::format("Nobody watches it at {}.", pole.label)};
  const std::uint32_t full_kbps = std::reduce(feed.layer_kbps.begin(), feed.layer_kbps.end());
  const std::uint32_t mean_kbps = pole.total_kbps / std::max(pole.viewer_count, 1U);
  const std::string summary =
      pole.viewer_count == 0
          ? fmt::format("Viewers at {} have been refused or frozen, and none gets video now.",
                        pole.label)
          : fmt::format("Viewers at {} get {} of {} kbps, and the pole {} of {} layers.",
                        pole.label, mean_kbps, full_kbps, pole.layer_count, feed.layer_kbps.size());
  if (10 * mean_kbps >= 9 * full_kbps) return {.text = summary + " Nothing limits them."};
  Limit limit = find_greatest_pressure(path, feed.layer_kbps.size());
  if (limit.pressure < kMinPressure && pole.viewer_count == 0)
    return {0, LimitCause::unwatched, {}, {}, summary + " No hop is busy now."};
  if (limit.pressure < kMinPressure) {
    return {0,
            LimitCause::demand,
            {},
            {},
            summary + " No hop is busy: they have just started, or their devices ask for less."};
  }
  limit.text = fmt::format("{} The limit is {}.", summary, limit.text);
  return limit;
}

}  // namespace

PathDiagnosis diagnose_path(const Stream& feed, std::vector<PathNode> path) {
  Limit limit = explain_path(feed, path);
  return {std::move(path), limit.cause, limit.sender, limit.receiver, std::move(limit.text)};
}

}  // namespace ridgecast::telemetry
