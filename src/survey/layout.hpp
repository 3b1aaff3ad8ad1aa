#pragma once

#include <fmt/format.h>

#include <map>
#include <optional>

#include "base/result.hpp"
#include "survey/csv_rows.hpp"

namespace ridgecast {

enum class CoordinateSystem { metres, degrees, web_mercator };

/// The data rows of a survey and the meaning of their columns.
struct SurveyLayout {
  CoordinateSystem system = CoordinateSystem::metres;
  std::size_t east_column = 0;
  std::size_t north_column = 0;
  std::size_t column_count = 0;
  std::optional<std::size_t> label_column;
  /// See LabelColumns.
  std::optional<std::size_t> alternative_label_column;
  std::optional<std::size_t> channel_column;
  char delimiter = ',';
  /// Each heading is followed by its cell in the row of units, if there is one.
  CsvRow header;
  /// The title rows and comments.
  std::vector<CsvRow> ignored_rows;
  std::vector<CsvRow> rows;
  /// What was not read as a pole although it could be one, and what was assumed.
  std::vector<std::string> warnings;
};

template <typename... Arguments>
tl::unexpected<Error> reject_survey(fmt::format_string<Arguments...> format,
                                    Arguments&&... arguments) {
  return make_error(ErrorCode::invalid_input,
                    fmt::format(format, std::forward<Arguments>(arguments)...));
}

/// Finds the delimiter and the header row. A file with no header must have two numeric columns,
/// optionally after a label.
Result<SurveyLayout> detect_csv_layout(std::string_view text);

/// The text of each document, by its path in a KMZ archive. A plain file has the empty path.
using XmlDocuments = std::map<std::string, std::string>;

/// Converts the waypoints of GPX documents, or the points of KML documents, to rows.
Result<SurveyLayout> read_xml_layout(const XmlDocuments& documents);

}  // namespace ridgecast
