#include <fmt/format.h>

#include <algorithm>

#include "testbed/scenario/sections.hpp"
#include "testbed/scenario/site_plan.hpp"

namespace ridgecast::testbed {
namespace {

std::string parse_content_pattern(const TomlValue& value, const Scenario& scenario) {
  std::string pattern = value.get_string();
  if (!matches_any_content(pattern, scenario)) {
    value.throw_error("matches no camera or clip: " + pattern);
  }
  return pattern;
}

DeviceRole parse_target_role(const TomlValue& table) {
  if (!table["role"] && table["poles"]) return DeviceRole::relay;
  if (!table["role"] && table["audience"]) return DeviceRole::phone;
  if (!table["role"] && table["content"]) return DeviceRole::publisher;
  return table["role"].get_enumerator<DeviceRole>();
}

FaultTarget parse_role_target(const TomlValue& table, const Scenario& scenario) {
  table.check_keys(
      {"role", "area", "poles", "audience", "content", "fraction", "count", "custodians_of"});
  table.check_exclusive_keys({"fraction", "count"});
  FaultTarget target{parse_target_role(table), is_offsite(table["area"], scenario),
                     parse_area(table["area"], scenario)};
  if (const TomlValue poles = table["poles"]) {
    if (target.role != DeviceRole::relay) poles.throw_error("needs role = \"relay\"");
    for (const TomlValue& label : poles.get_elements()) {
      target.poles.push_back(parse_pole_label(label, scenario));
    }
    if (target.poles.empty()) poles.throw_error("must list at least one pole");
  }
  if (const TomlValue audience = table["audience"]) {
    if (target.role != DeviceRole::phone) audience.throw_error("needs role = \"phone\"");
    target.audience = audience.get_string();
    if (std::ranges::count(scenario.audience, *target.audience, &AudienceGroup::name) == 0) {
      audience.throw_error("names no audience group: " + *target.audience);
    }
  }
  if (const TomlValue content = table["content"]) {
    if (target.role != DeviceRole::publisher) content.throw_error("needs role = \"publisher\"");
    target.content = parse_content_pattern(content, scenario);
  }
  if (target.role == DeviceRole::uplink && !scenario.settings.uplink) {
    table["role"].throw_error("is \"uplink\", which needs an [uplink] table");
  }
  if (table["fraction"]) target.fraction = table["fraction"].get_number(kFractionRange);
  if (table["count"]) target.count = table["count"].get_integer({0, kMaxNodeCount});
  return target;
}

/// Returns the number `key`, which the action needs if `range` is present and forbids otherwise.
double parse_action_parameter(const TomlValue& table, std::string_view key,
                              std::optional<NumberRange> range) {
  if (range) return table[key].get_number(*range);
  if (!table[key]) return 0;
  table[key].throw_error(fmt::format("does not apply to \"{}\"", table["action"].get_string()));
}

std::optional<NumberRange> get_rate_range(FaultAction action) {
  switch (action) {
    case FaultAction::loss:
    case FaultAction::jam:
    case FaultAction::corrupt:
      return kFractionRange;
    case FaultAction::flood:
      return NumberRange{0, 100'000};
    default:
      return std::nullopt;
  }
}

}  // namespace

Fault parse_fault(const TomlValue& table, const Scenario& scenario) {
  table.check_keys({"at_s", "for_s", "action", "target", "rate", "offset_s"});
  Fault fault;
  fault.action = table["action"].get_enumerator<FaultAction>();
  fault.period.start = from_seconds(table["at_s"].get_number(kTimeRange));
  if (const TomlValue length = table["for_s"]) {
    fault.period.end =
        fault.period.start + std::max(from_seconds(length.get_number(kTimeRange)), 1us);
  }
  fault.rate = parse_action_parameter(table, "rate", get_rate_range(fault.action));
  std::optional<NumberRange> offset_range;
  if (fault.action == FaultAction::skew) offset_range = {-1e11, 1e11};
  fault.clock_offset = from_seconds(parse_action_parameter(table, "offset_s", offset_range));
  const TomlValue target = table["target"];
  if (target["custodians_of"]) {
    target.check_keys({"custodians_of", "spare", "role"});
    if (target["role"]) target["role"].get_choice({"relay"});
    fault.custodians_of = parse_content_pattern(target["custodians_of"], scenario);
    target["spare"].read_integer(fault.spare_count, {0, 1000});
  } else {
    fault.target = parse_role_target(target, scenario);
  }
  return fault;
}

}  // namespace ridgecast::testbed
