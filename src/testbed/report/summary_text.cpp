#include "testbed/report/summary_text.hpp"

#include <fmt/format.h>

namespace ridgecast::testbed {
namespace {

using Table = std::vector<std::vector<std::string>>;

/// Formats an object as "key value, key value".
std::string format_value(const Summary& value) {
  if (value.is_null()) return "-";
  if (value.is_string()) return value.get<std::string>();
  if (value.is_number_float()) {
    const auto number = value.get<double>();
    return fmt::format("{:.{}f}", number, number >= 100 ? 0 : number > 1 ? 2 : 4);
  }
  if (!value.is_object()) return value.dump();
  std::vector<std::string> members;
  for (const auto& [key, member] : value.items())
    members.push_back(key + " " + format_value(member));
  return fmt::format("{}", fmt::join(members, ", "));
}

std::string format_table(const Table& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    std::ranges::transform(
        row, widths, widths.begin(),
        [](const std::string& cell, std::size_t width) { return std::max(cell.size(), width); });
  }
  std::string text;
  for (const auto& row : rows) {
    for (std::size_t column = 0; column + 1 < row.size(); ++column) {
      text += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    text += row.back() + '\n';
  }
  return text;
}

std::string format_heading(const Summary& summary) {
  const auto get_text = [&](const char* key) { return format_value(summary.at(key)); };
  std::string text = fmt::format(
      "{}: {}, {} profile, client {}, strategy {}, seed {}; {} nodes, {} sessions, {} s of wall "
      "time\n",
      get_text("scenario"), get_text("driver"), get_text("profile"), get_text("client"),
      get_text("strategy"), get_text("seed"), get_text("node_count"), get_text("session_count"),
      get_text("wall_time_s"));
  if (summary.at("valid") == true) return text;
  return text + fmt::format(
                    "NOT VALID: this host is too small or too busy for the run (p99 lag {} ms, "
                    "limit 10 ms; "
                    "longest stall {} ms, limit 500 ms; {} frames dropped).\nThe figures below do "
                    "not describe the radio. Use more "
                    "cores, or 'ridgecast simulate'.\n",
                    get_text("lag_p99_ms"), get_text("longest_stall_ms"),
                    get_text("host_drop_count"));
}

std::string describe_batteries(const Summary& batteries) {
  if (batteries.is_null()) return "not forecast: the scenario has no [power] table";
  const Summary& worst = batteries.front();
  double saved_wh = 0;
  for (const Summary& battery : batteries) saved_wh += battery.value("saved_wh", 0.0);
  const std::string saving = saved_wh > 0
                                 ? fmt::format("; sleep saves {:.1f} Wh a night on average",
                                               saved_wh / static_cast<double>(batteries.size()))
                                 : "";
  if (worst["failing_night"].is_null()) {
    return fmt::format("all last; the lowest charge is {:.0f}%, at {}",
                       100 * worst["min_charge_ratio"].get<double>(), format_value(worst["pole"])) +
           saving;
  }
  const auto failing_count = std::ranges::count_if(
      batteries, [](const Summary& battery) { return !battery["failing_night"].is_null(); });
  return fmt::format("{} of {} run out; first {}, in night {} (it needs {:.0f} Wh a night)",
                     failing_count, batteries.size(), format_value(worst["pole"]),
                     format_value(worst["failing_night"]), worst["night_wh"].get<double>()) +
         saving;
}

std::string describe_failure_points(const Summary& points) {
  if (points.empty()) return "none";
  const Summary& worst = points.front();
  return fmt::format("{}; the worst, {}, cuts off sessions {}, poles {}, sources {}", points.size(),
                     format_value(worst["pole"]), format_value(worst["session_count"]),
                     format_value(worst["cut_off_pole_count"]), worst["cut_off_sources"].size());
}

std::string describe_next_pole(const Summary& suggestions) {
  if (suggestions.empty())
    return "none adds coverage or redundancy; for capacity, run `ridgecast provision --crowd`";
  const Summary& best = suggestions.front();
  const double east_m = best["offset"]["x"];
  const double north_m = best["offset"]["y"];
  const std::string coordinates =
      best["latitude"].is_null()
          ? ""
          : fmt::format(", at {:.6f}, {:.6f}", best["latitude"].get<double>(),
                        best["longitude"].get<double>());
  return fmt::format("{:.0f} m {} and {:.0f} m {} of {}{}: {} for {} sessions", std::abs(east_m),
                     east_m < 0 ? "west" : "east", std::abs(north_m),
                     north_m < 0 ? "south" : "north", format_value(best["nearest_pole"]),
                     coordinates, format_value(best["benefit"]),
                     format_value(best["session_count"]));
}

Table list_main_metrics(const Summary& summary) {
  Table rows;
  for (const char* key : {"good_session_ratio",
                          "admitted_good_ratio",
                          "worst_feed_good_ratio",
                          "bad_session_counts",
                          "lost_coverage_ratio",
                          "played_kbps",
                          "worst_feed_kbps",
                          "thinned_ratio",
                          "startup_s",
                          "stall_ratio",
                          "live_delay_s",
                          "recovery_s",
                          "layer_switches_per_min",
                          "herd_swing_count",
                          "backbone_airtime_s",
                          "access_airtime_s",
                          "unicast_collision_ratio",
                          "redundant_reply_ratio",
                          "cache_hit_ratio",
                          "phone_overhead_ratio",
                          "uplink_duplicate_ratio",
                          "custody_ack_ratio",
                          "custody_audit",
                          "clip_available_s",
                          "announcements",
                          "pending_peak",
                          "relay_rss_peak_mb",
                          "relay_cpu_peak",
                          "violations"}) {
    if (!summary.at(key).is_null()) rows.push_back({key, format_value(summary[key])});
  }
  for (const Summary& jam : summary.at("jams")) rows.push_back({"jam", format_value(jam)});
  const Summary& planning = summary.at("planning");
  for (const char* key :
       {"isolated_poles", "unreachable_streams", "incomplete_streams", "unmeasured_groups"}) {
    for (const Summary& item : planning[key]) rows.push_back({key, format_value(item)});
  }
  rows.push_back({"batteries", describe_batteries(planning["batteries"])});
  rows.push_back(
      {"single_points_of_failure", describe_failure_points(planning["single_points_of_failure"])});
  rows.push_back({"next_pole", describe_next_pole(planning["next_pole"])});
  return rows;
}

Table list_group_metrics(const Summary& groups) {
  Table rows{{"group", "sessions", "good", "kbps", "startup p99", "stall mean"}};
  for (const auto& [name, group] : groups.items()) {
    if (group.at("session_count") == 0) continue;
    std::vector<std::string>& row = rows.emplace_back(1, name);
    for (const char* pointer : {"/session_count", "/good_session_ratio", "/played_kbps/mean",
                                "/startup_s/p99", "/stall_ratio/mean"}) {
      row.push_back(format_value(group.at(Summary::json_pointer(pointer))));
    }
  }
  return rows;
}

}  // namespace

std::string format_summary(const Summary& summary) {
  std::string text = format_heading(summary) + format_table(list_main_metrics(summary));
  for (const Summary& example : summary.at("violation_examples")) {
    text += fmt::format("VIOLATION of {} at {:.3f} s: {} {}\n", format_value(example["promise"]),
                        example["time_s"].get<double>(), format_value(example["node"]),
                        format_value(example["description"]));
  }
  const Table groups = list_group_metrics(summary.at("groups"));
  return groups.size() > 2 ? text + '\n' + format_table(groups) : text;
}

std::string format_comparison(const Summary& summaries) {
  Table rows{{"run"}};
  for (const auto& run : summaries.items()) rows[0].push_back(run.key());
  Summary metrics = summaries.front();
  for (const char* key : {"groups", "violation_examples", "jams", "airtime_account", "planning"})
    metrics.erase(key);
  metrics = metrics.flatten();
  for (const auto& metric : metrics.items()) {
    std::vector<std::string>& row = rows.emplace_back(1, metric.key().substr(1));
    std::ranges::replace(row[0], '/', '.');
    const Summary::json_pointer pointer(metric.key());
    for (const Summary& summary : summaries) {
      row.push_back(summary.contains(pointer) ? format_value(summary[pointer]) : "-");
    }
  }
  return format_table(rows);
}

}  // namespace ridgecast::testbed
