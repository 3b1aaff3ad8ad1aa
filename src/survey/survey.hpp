#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "survey/projection.hpp"

namespace ridgecast {

inline constexpr std::size_t kMaxSurveyPoleCount = 10'000;

/// No radio link is this long, so a greater distance from the site is a mistyped coordinate.
inline constexpr double kMaxLinkMetres = 5000;

struct SurveyedPole {
  /// Unique; "pole-<row index>" if the file has no label for the row.
  std::string label;
  SurveyPoint position;  ///< In metres.
};

std::vector<SurveyPoint> list_positions(const std::vector<SurveyedPole>& poles);

struct Survey {
  std::vector<SurveyedPole> poles;
  /// Absent if the file is in metres.
  std::optional<SiteProjection> projection;
  /// Each pole's cell in the `channel` column; empty if the file has no such column.
  std::vector<std::string> channel_cells;
  /// What the file has that was not read as a pole, and what was assumed. Show them to the user.
  std::vector<std::string> warnings;
  /// The heading of the column with the labels; empty if there is none.
  std::string label_heading;
};

/// The labels that earlier surveys gave to a site. They decide between two label columns.
struct ExistingLabels {
  std::set<std::string, std::less<>> labels;
  /// Survey::label_heading of the latest one; empty if it is unknown.
  std::string heading;
};

/// Reads a surveyor's CSV, GPX or KML file. Errors name the line and the value.
Result<Survey> parse_survey(std::string_view file_contents, const ExistingLabels& existing = {});
/// Also reads KMZ. Errors and warnings begin with `path`.
Result<Survey> load_survey(const std::filesystem::path& path, const ExistingLabels& existing = {});
/// Returns `survey` as CSV, in degrees if it has a projection.
std::string format_survey(const Survey& survey);

/// Converts a position that another file gives for the site to the metres of `survey`. The numbers
/// are x and y or, if `survey` is in degrees, a latitude and a longitude in either order. An
/// error's message completes the sentence "POSITION ...".
Result<SurveyPoint> convert_site_position(const Survey& survey, double first, double second);

}  // namespace ridgecast
