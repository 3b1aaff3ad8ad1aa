#pragma once

#include <fmt/format.h>

#include "promises/simulation.hpp"

namespace ridgecast::testbed {

/// Returns a ladder of poles with a camera and a clip at one end, and ten viewers of `name` at the
/// other.
inline SitePlan build_ladder_plan(std::string_view client, std::string_view name,
                                  std::string_view faults) {
  const std::string scenario = fmt::format(R"(
    duration_s = 70
    relays.positions = [[0, 0], [70, 0], [70, 30], [140, 0], [140, 30]]
    cameras = [{{ name = "/site/live", position = [-40, 0] }}]
    clips = [{{ name = "/site/clip", position = [-40, 5], publish_at_s = 5, length_s = 30 }}]
    faults = [{}]
    [[audience]]
    count = 10
    client = "{}"
    area = {{ center = [145, 0], radius_m = 5 }}
    watch = ["{}"]
    start_s = [20, 22]
  )",
                                           faults, client, name);
  return build_test_plan(parse_scenario(scenario));
}

}  // namespace ridgecast::testbed
