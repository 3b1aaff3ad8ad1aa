#include "testbed/scenario/scenario.hpp"

#include <fmt/format.h>

#include "testbed/scenario/sections.hpp"

namespace ridgecast::testbed {
namespace {

ScheduledAnnouncement parse_announcement(const TomlValue& table, const Scenario& scenario) {
  table.check_keys({"at_s", "pole", "text"});
  return {from_seconds(table["at_s"].get_number(kTimeRange)),
          table["pole"] ? parse_pole_label(table["pole"], scenario) : 0,
          table["text"].get_string()};
}

}  // namespace

Scenario convert_scenario(const toml::table& table, const std::filesystem::path& path,
                          const ScenarioOverrides& overrides) {
  const TomlValue root(table);
  root.check_keys({"seed", "duration_s", "profile", "relays", "phones", "media", "radio", "uplink",
                   "power", "cameras", "clips", "audience", "faults", "announcements"});
  Scenario scenario{.settings = parse_settings(root, overrides)};
  const bool has_stock_phones =
      scenario.settings.profile == Profile::field && scenario.settings.access_channel_count > 0;
  scenario.default_client =
      overrides.client.value_or(has_stock_phones ? ClientType::browser : ClientType::node);
  scenario.settings.name = path.stem().string();
  parse_poles(root["relays"], path.parent_path(), scenario);
  if (root["uplink"]) scenario.settings.uplink = parse_uplink(root["uplink"], scenario);
  scenario.sources = parse_sources(root, scenario, path.parent_path());
  for (const TomlValue& group : root["audience"].get_elements()) {
    scenario.audience.push_back(parse_audience_group(group, scenario));
  }
  for (const TomlValue& fault : root["faults"].get_elements()) {
    scenario.faults.push_back(parse_fault(fault, scenario));
  }
  for (const TomlValue& announcement : root["announcements"].get_elements())
    scenario.announcements.push_back(parse_announcement(announcement, scenario));
  return scenario;
}

std::string ContentSource::get_item_name(unsigned index) const {
  return count > 1 ? fmt::format("{}/{}", name, index) : name;
}

bool matches_pattern(std::string_view pattern, std::string_view name) {
  if (pattern.ends_with('*')) return name.starts_with(pattern.substr(0, pattern.size() - 1));
  if (pattern.ends_with('/')) pattern.remove_suffix(1);
  return name.starts_with(pattern) && (name == pattern || name[pattern.size()] == '/');
}

Scenario parse_scenario(std::string_view text, const std::filesystem::path& path,
                        const ScenarioOverrides& overrides) {
  return convert_scenario(parse_toml(text, path), path, overrides);
}

Scenario load_scenario(const std::filesystem::path& path, const ScenarioOverrides& overrides) {
  return convert_scenario(load_toml_file(path), path, overrides);
}

}  // namespace ridgecast::testbed
