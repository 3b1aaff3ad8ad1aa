#pragma once

#include "survey/layout.hpp"

namespace ridgecast {

/// Returns true if `heading` is that of a coordinate's minutes, seconds or hemisphere.
bool is_angle_part_heading(std::string_view heading);

/// Moves into each coordinate of a survey in degrees the minutes, seconds and hemisphere that other
/// columns, or its heading, give. Fails if a hemisphere contradicts a sign.
Result<> merge_angle_columns(SurveyLayout& layout);

}  // namespace ridgecast
