#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "survey/projection.hpp"

namespace ridgecast::provision {

/// Throws Failure if `degrees` is over 50 km from any land, and would be near land with its
/// latitude and longitude exchanged.
void check_site_on_land(SurveyPoint degrees);
/// Throws Failure if `degrees` is far from the cities that tzdata lists for `country`, and would be
/// near one with its latitude and longitude exchanged. A position at any listed city is accepted.
void check_axis_order(SurveyPoint degrees, std::string_view country);
/// Returns a warning if `degrees` is far from the cities of all countries, and would be much nearer
/// to one with its latitude and longitude exchanged. That also holds for some correct positions.
std::optional<std::string> describe_suspect_axis_order(SurveyPoint degrees);

}  // namespace ridgecast::provision
