#pragma once

#include "testbed/scenario/scenario.hpp"
#include "toml/toml_value.hpp"

/// The parsers of the sections of a scenario file.
namespace ridgecast::testbed {

/// As parse_scenario(), for TOML that is already parsed.
Scenario convert_scenario(const toml::table& table, const std::filesystem::path& path,
                          const ScenarioOverrides& overrides);

inline constexpr NumberRange kTimeRange{0, 604'800};
inline constexpr NumberRange kPositiveTimeRange{0.001, kTimeRange.max};
inline constexpr NumberRange kFractionRange{0, 1};
inline constexpr NumberRange kDistanceRange{0, 1e6};

/// Reads `[x, y]` or, if the poles of `scenario` were surveyed in degrees, `[latitude, longitude]`.
Position parse_position(const TomlValue& value, const Scenario& scenario);

/// Reads the keys `center` and `radius_m` of `table`.
inline Circle parse_circle(const TomlValue& table, const Scenario& scenario) {
  return {parse_position(table["center"], scenario), table["radius_m"].get_number(kDistanceRange)};
}

/// Returns the index of the pole whose label is the string `value`.
std::size_t parse_pole_label(const TomlValue& value, const Scenario& scenario);

UplinkSettings parse_uplink(const TomlValue& table, const Scenario& scenario);
SiteSettings parse_settings(const TomlValue& root, const ScenarioOverrides& overrides);
void parse_poles(const TomlValue& relays, const std::filesystem::path& base_directory,
                 Scenario& scenario);
/// Returns true if `value` is "offsite". Throws for another string, or if there is no uplink.
bool is_offsite(const TomlValue& value, const Scenario& scenario);
/// Returns nothing if `value` is absent or a string.
std::optional<Circle> parse_area(const TomlValue& value, const Scenario& scenario);

std::vector<ContentSource> parse_sources(const TomlValue& root, const Scenario& scenario,
                                         const std::filesystem::path& base_directory);
AudienceGroup parse_audience_group(const TomlValue& table, const Scenario& scenario);
Fault parse_fault(const TomlValue& table, const Scenario& scenario);
/// Returns true if `pattern` matches a camera or clip of `scenario`.
bool matches_any_content(std::string_view pattern, const Scenario& scenario);

}  // namespace ridgecast::testbed
