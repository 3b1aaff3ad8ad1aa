#include "control/client.hpp"
#include "control/json.hpp"
#include "subcommands.hpp"
#include "text_format.hpp"

namespace ridgecast::cli {
namespace {

struct StatusOptions : CommonOptions {
  std::filesystem::path socket_path;
};

/// A column's heading, and the JSON pointer to its value in each row.
using Columns = std::vector<std::pair<std::string, std::string>>;

std::string format_cell(const Json& value) {
  if (value.is_null()) return "-";
  if (value.is_string()) return value;
  if (value.is_boolean()) return value ? "yes" : "no";
  return value.is_number_float() ? fmt::format("{:.2f}", value.get<double>()) : value.dump();
}

std::string format_section(std::string_view title, const Json& items, const Columns& columns) {
  if (items.empty()) return fmt::format("\n\n{}: none", title);
  TableRows rows(items.size() + 1, {""});
  for (const auto& [heading, pointer] : columns) {
    rows[0].push_back(heading);
    for (std::size_t index = 0; index < items.size(); ++index) {
      rows[index + 1].push_back(
          format_cell(items[index].value(Json::json_pointer(pointer), Json())));
    }
  }
  return fmt::format("\n\n{}:\n{}", title, format_table(rows));
}

std::string format_counters(std::string_view title, const char* heading, const Json& counters) {
  Json items;
  for (const auto& [name, count] : counters.items()) items += {{"name", name}, {"count", count}};
  return format_section(title, items, {{heading, "/name"}, {"COUNT", "/count"}});
}

std::string format_space(double used_bytes, double limit_bytes) {
  return fmt::format("{:.1f} of {:.0f} MiB", used_bytes / (1 << 20), limit_bytes / (1 << 20));
}

std::string format_summary(const Json& status) {
  const Json& usage = status.at("usage");
  const Json& battery = status.at("battery_level");
  return format_table({
      {"node",
       fmt::format("{} ({})", format_cell(status.at("role")), format_cell(status.at("id")))},
      {"label", status.at("label")},
      {"site", status.at("site_prefix")},
      {"site time", format_time(status.at("site_time").get<SiteTime>())},
      {"directory", status.at("is_ready") ? "ready" : "catching up"},
      {"battery", battery.is_null() ? "-" : fmt::format("{:.0f}%", 100 * battery.get<double>())},
      {"pending", fmt::format("{} of {} (peak {})", format_cell(usage.at("pending_count")),
                              format_cell(status.at("pending_limit")),
                              format_cell(usage.at("pending_peak_count")))},
      {"cache", format_space(usage.at("cache_bytes"), status.at("cache_limit_bytes"))},
      {"custody", format_space(status.at("custody_used_bytes"), status.at("custody_limit_bytes"))},
      {"viewers", format_cell(usage.at("viewer_count"))},
  });
}

void print_status(const StatusOptions& options) {
  const Json status = control::Client(options.socket_path).get_status();
  std::string text = format_summary(status);
  text += format_section("Faces", status.at("faces"),
                         {{"ADDRESS", "/properties/local_address"},
                          {"BACKBONE", "/properties/is_backbone"},
                          {"ACCESS", "/properties/is_access"},
                          {"TUNNEL", "/properties/is_point_to_point"},
                          {"MBPS", "/properties/unicast_mbps"},
                          {"ATTEMPTS", "/attempt_count"},
                          {"FAILURES", "/failure_count"},
                          {"CAPTURED/S", "/capture_rate"}});
  text += format_section("Neighbours", status.at("neighbors"),
                         {{"LABEL", "/label"},
                          {"ID", "/id"},
                          {"ROLE", "/role"},
                          {"FACE", "/neighbor/face"},
                          {"ADDRESS", "/neighbor/address"},
                          {"LOSS", "/loss_ratio"},
                          {"COST", "/link_cost"}});
  text += format_section("Routes", status.at("routes"),
                         {{"DESTINATION", "/destination"},
                          {"POLE", "/is_pole"},
                          {"FACE", "/next_hop/face"},
                          {"NEXT HOP", "/next_hop/address"},
                          {"COST", "/cost"}});
  text += format_section("Publications", status.at("publications"),
                         {{"NAME", "/stream/name"},
                          {"SEGMENTS", "/segment_count"},
                          {"ACKNOWLEDGED", "/fully_acknowledged_count"},
                          {"BACKLOG BYTES", "/backlog_bytes"},
                          {"SAFE TO LEAVE", "/is_safe_to_leave"}});
  text += format_counters("Drops", "REASON", status.at("drops"));
  text += format_counters("Counters", "NAME", status.at("counters"));
  options.print_result(status, text);
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto [command, options] =
      add_command(app,
                  {"status",
                   "Show the local node's neighbours, routes, tables and drop reasons",
                   {"ridgecast status", "ridgecast status --json | jq .drops"}},
                  print_status);
  add_socket_option(command, options.socket_path);
}

}  // namespace ridgecast::cli
