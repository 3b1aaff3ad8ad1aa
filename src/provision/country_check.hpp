#pragma once

#include <string_view>

#include "survey/projection.hpp"

namespace ridgecast::provision {

/// Throws Failure if `degrees` is far from the cities that tzdata lists for `country`, and would be
/// near one with its latitude and longitude exchanged. A position at any listed city is accepted.
void check_axis_order(SurveyPoint degrees, std::string_view country);

}  // namespace ridgecast::provision
