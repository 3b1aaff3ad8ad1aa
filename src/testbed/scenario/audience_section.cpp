#include <fmt/format.h>

#include <algorithm>

#include "testbed/scenario/sections.hpp"
#include "testbed/scenario/site_plan.hpp"

namespace ridgecast::testbed {
namespace {

/// Parses [low, high], or one number as a range of one value.
Interval parse_time_range(const TomlValue& value, NumberRange range) {
  const auto [low, high] = value.is_array()
                               ? value.get_pair(range)
                               : std::pair(value.get_number(range), value.get_number(range));
  if (low > high) value.throw_error(fmt::format("must be ascending, not [{}, {}]", low, high));
  return {from_seconds(low), from_seconds(high)};
}

std::vector<std::string> parse_watch_list(const TomlValue& value, const Scenario& scenario) {
  std::vector<std::string> patterns;
  bool has_match = false;
  for (const TomlValue& element : value.is_string() ? std::vector{value} : value.get_elements()) {
    patterns.push_back(element.get_string());
    has_match = has_match || matches_any_content(patterns.back(), scenario);
  }
  if (!patterns.empty() && !has_match) {
    value.throw_error(fmt::format("matches no camera or clip: {}", fmt::join(patterns, ", ")));
  }
  return patterns;
}

}  // namespace

AudienceGroup parse_audience_group(const TomlValue& table, const Scenario& scenario) {
  table.check_keys({"name", "count", "area", "speed_mps", "move_to", "watch", "client", "zipf",
                    "start_s", "watch_s"});
  AudienceGroup group;
  group.name = table["name"] ? table["name"].get_string()
                             : fmt::format("audience{}", scenario.audience.size());
  if (std::ranges::count(scenario.audience, group.name, &AudienceGroup::name) > 0) {
    table["name"].throw_error(fmt::format("\"{}\" is already used", group.name));
  }
  group.count = table["count"].get_integer({0, kMaxNodeCount});
  group.is_offsite = is_offsite(table["area"], scenario);
  group.area = parse_area(table["area"], scenario);
  table["speed_mps"].read_number(group.speed_mps, {0, 100});
  if (const TomlValue move_to = table["move_to"]) {
    move_to.check_keys({"at_s", "center", "radius_m"});
    if (group.is_offsite) move_to.throw_error("cannot be used with area = \"offsite\"");
    group.move_to = {from_seconds(move_to["at_s"].get_number(kTimeRange)),
                     parse_circle(move_to, scenario)};
  }
  group.watch = parse_watch_list(table["watch"], scenario);
  if (table["client"]) group.client = table["client"].get_enumerator<ClientType>();
  table["zipf"].read_number(group.zipf, {0, 100});
  if (table["start_s"]) group.start_range = parse_time_range(table["start_s"], kTimeRange);
  if (table["watch_s"]) group.watch_range = parse_time_range(table["watch_s"], kTimeRange);
  if (group.watch_range && group.watch_range->end < 100ms) {
    table["watch_s"].throw_error("must allow sessions of at least 0.1 s");
  }
  return group;
}

}  // namespace ridgecast::testbed
