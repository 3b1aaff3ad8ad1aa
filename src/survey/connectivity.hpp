#pragma once

#include "survey/survey.hpp"

namespace ridgecast {

/// The range of a backbone link that is assumed unless a scenario gives another.
inline constexpr double kDefaultBackboneRangeMetres = 90;

/// Returns a sentence for each pole or group of poles that no chain of links of at most `range_m`
/// joins to the largest group, or one sentence if there is no link at all.
std::vector<std::string> describe_isolated_poles(const std::vector<SurveyedPole>& poles,
                                                 double range_m);

}  // namespace ridgecast
