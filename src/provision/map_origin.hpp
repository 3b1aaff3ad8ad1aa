#pragma once

#include <filesystem>

#include "security/certificate.hpp"
#include "survey/survey.hpp"

namespace ridgecast::provision {

/// A survey's poles in the coordinates that all poles of one output directory share.
struct AlignedSurvey {
  std::vector<SurveyedPole> poles;
  /// The longitude and latitude of position (0, 0). Absent if the survey is in metres.
  std::optional<SurveyPoint> origin_degrees;
  std::vector<std::string> warnings;
  /// The provisioned poles that the survey neither has nor replaces by another at their position.
  std::vector<SurveyedPole> omitted_poles;
  /// The survey, with `omitted_poles` appended in its own coordinates. They have no channel cells.
  Survey whole_site;
};

/// Each survey in degrees is projected from its own corner. Translates its poles to the origin of
/// those that are already provisioned, so that their files stay as they are. Throws Failure if that
/// origin is unknown. Writes nothing.
AlignedSurvey align_with_provisioned_poles(const Survey& survey,
                                           const std::filesystem::path& output_directory,
                                           const Identity& site);
void save_map_origin(const AlignedSurvey& survey, const std::filesystem::path& output_directory);

}  // namespace ridgecast::provision
