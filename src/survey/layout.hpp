#pragma once

#include <optional>

#include "base/result.hpp"
#include "survey/csv_rows.hpp"

namespace ridgecast {

/// The data rows of a survey and the meaning of their columns.
struct SurveyLayout {
  bool is_geographic = false;
  std::size_t east_column = 0;
  std::size_t north_column = 0;
  std::size_t column_count = 0;
  std::optional<std::size_t> label_column;
  std::optional<std::size_t> channel_column;
  /// A coordinate heading that names a unit other than metres or degrees, or empty.
  std::string unsupported_heading;
  std::vector<CsvRow> rows;
};

/// Finds the delimiter and the header row. A file with no header must have two numeric columns,
/// optionally after a label.
Result<SurveyLayout> detect_csv_layout(std::string_view text);

/// Converts the waypoints of a GPX file, or the points of a KML file, to rows.
Result<SurveyLayout> read_xml_layout(std::string_view text);

}  // namespace ridgecast
