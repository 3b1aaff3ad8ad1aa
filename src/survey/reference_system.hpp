#pragma once

#include "survey/layout.hpp"

namespace ridgecast {

/// Returns true if `text` names a unit of length or angle, supported or not.
bool is_unit_name(std::string_view text);

/// Applies the EPSG code and the units that the headings, title rows, comments or other columns
/// state. Fails for any that would scale or mirror the site.
Result<> resolve_reference_system(SurveyLayout& layout);

}  // namespace ridgecast
