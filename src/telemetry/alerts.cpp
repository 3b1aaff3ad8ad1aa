#include "telemetry/alerts.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "content/stream.hpp"
#include "telemetry/loss_window.hpp"
#include "telemetry/radio_diagnosis.hpp"

namespace ridgecast::telemetry {
namespace {

using enum AlertCause;

constexpr Percent kLowBatteryPercent = 20;
constexpr Percent kCriticalBatteryPercent = 10;
constexpr Percent kSaturatedBusyPercent = 90;
constexpr Percent kFullCustodyPercent = 90;
/// Beyond this, no viewer can be as close to the stage as a good session requires.
constexpr Duration kCriticalFeedDelay = 8s;
constexpr Duration kMaxBaseBacklog = 30s;
/// Enhancement layers yield to viewers, so they may wait longer.
constexpr Duration kMaxBacklog = 5min;
constexpr SiteTime kKeyExpiryWarningPeriod = 48h;
/// A pole's sessions raise an alert beyond both of these limits.
constexpr std::int64_t kMaxBadSessionCount = 9;
constexpr std::int64_t kMaxBadSessionPercent = 10;
/// A start or a download keeps a sound pole behind for less of a minute.
constexpr std::uint8_t kMinCpuShortageSeconds = 15;
constexpr std::size_t kMaxListedLabelCount = 5;

using NodeGroup = std::vector<const PoleStatus*>;

/// Returns text such as ", with a, b and 3 more" for all but the first of `nodes`.
std::string describe_other_nodes(const NodeGroup& nodes) {
  std::vector<std::string_view> labels;
  for (const PoleStatus* node : std::span(nodes).subspan(1)) {
    if (!node->label.empty() && labels.size() < kMaxListedLabelCount) labels.push_back(node->label);
  }
  const std::size_t unlisted_count = nodes.size() - 1 - labels.size();
  std::string text = labels.empty() ? "" : fmt::format(", with {}", fmt::join(labels, ", "));
  if (unlisted_count > 0)
    text += fmt::format("{} {} more", labels.empty() ? ", with" : " and", unlisted_count);
  return text;
}

void append_silence_alerts(std::vector<Alert>& alerts, const std::vector<PoleStatus>& nodes) {
  NodeGroup cut_off_nodes;
  for (const PoleStatus& node : nodes) {
    const std::string feeds = fmt::to_string(fmt::join(node.feeds, ", "));
    const Percent battery_percent = node.report ? node.report->battery_percent.value_or(100) : 100;
    if (node.is_cut_off && node.is_pole) {
      cut_off_nodes.push_back(&node);
    } else if (node.is_cut_off) {
      alerts.push_back(
          {node.id, cut_off, false,
           fmt::format("Cut off, with its feed {}. Restore the dead poles first.", feeds)});
    } else if (node.is_dead && node.is_pole && battery_percent < kCriticalBatteryPercent) {
      alerts.push_back({node.id, flat_battery, true,
                        fmt::format("Silent, with its battery last at {}%. Swap the battery.",
                                    battery_percent)});
    } else if (node.is_dead && node.is_pole) {
      alerts.push_back(
          {node.id, dead_pole, true, "Silent. Check its power and its backbone antenna."});
    } else if (node.is_dead) {
      alerts.push_back(
          {node.id, dead_camera, true,
           fmt::format("Camera silent: {} is off the air. Check its power and its link to a pole.",
                       feeds)});
    } else if (node.is_silent && node.has_route && !node.wakes_in) {
      alerts.push_back({node.id, no_report, node.is_pole,
                        "Has a route but sends no valid report. Check its links and its version."});
    }
  }
  if (cut_off_nodes.empty()) return;
  alerts.push_back({cut_off_nodes.front()->id, cut_off, false,
                    fmt::format("Cut off{}. Restore the dead poles first.",
                                describe_other_nodes(cut_off_nodes))});
}

void append_key_alerts(std::vector<Alert>& alerts, const std::vector<PoleStatus>& nodes,
                       SiteTime date) {
  // By default, all keys expire together with the site's.
  std::map<SiteTime, NodeGroup> groups;
  for (const PoleStatus& node : nodes) {
    if (node.key_expires_at && *node.key_expires_at < date + kKeyExpiryWarningPeriod) {
      groups[*node.key_expires_at].push_back(&node);
    }
  }
  const auto add_alert = [&](NodeId node, SiteTime expiry, std::string_view details) {
    alerts.push_back(
        {node, key_expiry, expiry < date,
         fmt::format("Key {} {:%F %R} UTC{}. Issue a new key.",
                     expiry < date ? "expired" : "expires", fmt::gmtime(expiry.count()), details)});
  };
  for (const auto& [expiry, group] : groups)
    add_alert(group.front()->id, expiry, describe_other_nodes(group));
  for (const PoleStatus& node : nodes) {
    // The node's own key has an alert if it ends no later.
    const auto get_expiry = [](const StreamPtr& feed) { return feed->publisher->not_after; };
    const auto feed = std::ranges::min_element(node.feeds_of_other_keys, {}, get_expiry);
    if (feed == node.feeds_of_other_keys.end() ||
        get_expiry(*feed) >= date + kKeyExpiryWarningPeriod ||
        get_expiry(*feed) >= node.key_expires_at.value_or(SiteTime::max()))
      continue;
    add_alert(
        node.id, get_expiry(*feed),
        fmt::format(": {}, which signs {}", (*feed)->publisher->label, (*feed)->name.to_uri()));
  }
}

void append_report_alerts(std::vector<Alert>& alerts, const std::vector<PoleStatus>& nodes) {
  const RadioDiagnosis diagnosis(nodes);
  for (const PoleStatus& node : nodes) {
    if (!node.has_current_report()) continue;
    for (Alert& alert : find_report_alerts(node.id, diagnosis.get_report(node.id))) {
      if (alert.cause == loss && diagnosis.is_loss_caused_by_neighbor(node.id)) continue;
      if (alert.cause == interference && diagnosis.can_poles_explain_interference(node.id)) {
        alert.message += " A busy pole nearby may be on the same channel.";
      }
      alerts.push_back(std::move(alert));
    }
  }
  for (const NodeId pole : diagnosis.locate_backbone_interference()) {
    alerts.push_back({pole, interference, false,
                      "Interference on the backbone channel around it. Look for a transmitter "
                      "within two poles."});
  }
  // Saturation near a foreign transmitter is its effect.
  std::set<NodeId> disturbed_nodes;
  for (const Alert& alert : alerts) {
    if (alert.cause == interference)
      disturbed_nodes.merge(diagnosis.list_interference_area(alert.pole));
  }
  std::erase_if(alerts, [&](const Alert& alert) {
    return alert.cause == saturation && disturbed_nodes.contains(alert.pole);
  });
}

}  // namespace

std::vector<Alert> find_report_alerts(NodeId id, const PoleReport& report) {
  std::vector<Alert> alerts;
  const auto add_alert = [&](AlertCause cause, bool is_critical, std::string message) {
    alerts.push_back({id, cause, is_critical, std::move(message)});
  };
  const PublishingReport& publishing = report.publishing;
  if (publishing.lost_source_seconds > 0) {
    add_alert(lost_source, true,
              fmt::format(
                  "Source lost: {} gets no picture. Check the video cable and the publish command.",
                  publishing.lost_feed));
  }
  for (const FeedDelayReport& feed : report.feed_delays) {
    const FeedDelay delay{std::chrono::milliseconds(feed.delay_milliseconds), feed.cause};
    if (!delay.is_late()) continue;
    add_alert(late_feed, delay.duration >= kCriticalFeedDelay,
              fmt::format("Late feed: {} is {}", feed.feed, describe_late_feed(delay)));
  }
  for (const SignalLossReport& feed : report.signal_losses) {
    if (feed.is_black) {
      add_alert(
          black_picture, false,
          fmt::format("Black picture: {}. Check the lens cap, the iris and the mixer's output.",
                      feed.feed));
    }
    if (feed.is_silent) {
      add_alert(no_sound, false,
                fmt::format("No sound: {}. Check the audio cable and the desk's feed.", feed.feed));
    }
  }
  if (const Duration backlog = kSegmentDuration * publishing.base_backlog_count;
      backlog >= kMaxBaseBacklog) {
    add_alert(custody_backlog, true,
              fmt::format("Custody backlog: {} s of video lack three copies. Keep it on, and check "
                          "the poles near it.",
                          backlog / 1s));
  } else if (kSegmentDuration * publishing.backlog_count >= kMaxBacklog) {
    add_alert(
        custody_backlog, false,
        fmt::format(
            "Custody backlog: the top layers of {} min of video lack three copies. Keep it on.",
            kSegmentDuration * publishing.backlog_count / 1min));
  }
  if (const Percent level = report.battery_percent.value_or(100); level < kLowBatteryPercent) {
    add_alert(battery, level < kCriticalBatteryPercent,
              fmt::format("Battery at {}%. Check the panel or swap the battery.", level));
  }
  if (report.is_battery_unreadable) {
    add_alert(battery_unreadable, false,
              "Battery unreadable. Check the charge controller and battery_path.");
  }
  if (report.custody_limit_bytes > 0) {
    const std::uint64_t used = 100 * report.custody_used_bytes / report.custody_limit_bytes;
    if (used >= kFullCustodyPercent) {
      add_alert(custody_full, false, fmt::format("Custody store {}% full. Add storage.", used));
    }
  }
  if (report.lost_segment_count > 0) {
    add_alert(disk, false,
              fmt::format("Disk lost {} segments. Check the SD card.", report.lost_segment_count));
  }
  if (report.has_high_loss) {
    add_alert(loss, false,
              fmt::format("Links lose {}% of frames. {}", report.loss_percent,
                          report.backbone_busy_percent < 100 * kAmbiguousBusyRatio
                              ? "Check the antenna."
                              : "Collisions on its busy channel can cause that for some seconds; "
                                "if it lasts, check the antenna."));
  }
  const Percent busy = std::max(report.backbone_sustained_percent, report.access_busy_percent);
  if (has_access_interference(report)) {
    add_alert(interference, false,
              fmt::format("Interference: its Wi-Fi channel is {}% busy, {}% with its own frames. "
                          "Look for a transmitter beside it.",
                          report.access_busy_percent, report.access_transmit_percent));
  } else if (busy >= kSaturatedBusyPercent) {
    add_alert(saturation, false,
              fmt::format("Channel {}% busy. Look for a crowd or interference.", busy));
  }
  if (report.cpu.limited_seconds >= kMinCpuShortageSeconds) {
    add_alert(
        cpu, false,
        fmt::format("Short of CPU: it limits {}. Check its temperature and its other "
                    "processes, or add a pole beside it.",
                    report.cpu.full_seconds > 0 ? "its layers and its viewers" : "its layers"));
  }
  if (report.refusal_count > 0) {
    add_alert(
        refused_viewers, false,
        fmt::format("Refused viewers: {} of their requests in a minute. Add a pole beside it.",
                    report.refusal_count));
  }
  // Refusals have their own alert.
  const AudienceCounts audience = sum_stages(report.audience);
  const std::int64_t admitted_count = std::int64_t{audience.session_count} - audience.refused_count;
  if (const std::int64_t bad_count = admitted_count - audience.good_count;
      bad_count > kMaxBadSessionCount && 100 * bad_count > kMaxBadSessionPercent * admitted_count) {
    add_alert(
        bad_sessions, false,
        fmt::format("Poor video: {} of {} sessions started slowly, froze or ran late. Check its "
                    "airtime and its links.",
                    bad_count, admitted_count));
  }
  return alerts;
}

std::vector<Alert> find_alerts(const std::vector<PoleStatus>& nodes, SiteTime date) {
  std::vector<Alert> alerts;
  append_silence_alerts(alerts, nodes);
  append_report_alerts(alerts, nodes);
  append_key_alerts(alerts, nodes, date);
  std::ranges::stable_sort(alerts, std::greater(), &Alert::is_critical);
  return alerts;
}

}  // namespace ridgecast::telemetry
