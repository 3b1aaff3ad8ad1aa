#include "survey/layout.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cmath>
#include <regex>

#include "survey/coordinate.hpp"
#include "survey/projection.hpp"

namespace ridgecast {
namespace {

using Keywords = std::initializer_list<std::string_view>;

constexpr std::size_t kMaxTitleRowCount = 50;

bool has_word(const std::string& heading, std::string_view keyword) {
  std::vector<std::string> words;
  boost::split(words, boost::to_lower_copy(heading), !boost::is_alpha(), boost::token_compress_on);
  return std::ranges::find(words, keyword) != words.end();
}

/// Prefers earlier keywords, then shorter headings: "x (m)" before "x accuracy (m)".
std::optional<std::size_t> find_column(const CsvRow& header, Keywords keywords) {
  std::optional<std::size_t> best;
  for (const std::string_view keyword : keywords) {
    for (std::size_t column = 0; column < header.cells.size(); ++column) {
      const std::string& heading = header.cells[column];
      if (!has_word(heading, keyword)) continue;
      if (!best || heading.size() < header.cells[*best].size()) best = column;
    }
    if (best) break;
  }
  return best;
}

void check_units(const CsvRow& row, SurveyLayout& layout) {
  const CsvRow axes{.cells = {std::string(row.get_cell(layout.east_column)),
                              std::string(row.get_cell(layout.north_column))}};
  if (const auto axis = find_column(axes, {"ft", "feet", "usft", "yd", "km", "cm", "mm", "rad"})) {
    layout.unsupported_heading = axes.cells[*axis];
  }
}

/// Removes a row of units below the header, and a spreadsheet's row of totals at the end.
void remove_annotation_rows(SurveyLayout& layout) {
  std::vector<CsvRow>& rows = layout.rows;
  const auto has_no_digit = [](const std::string& cell) {
    return boost::all(cell, !boost::is_digit());
  };
  if (!rows.empty() && std::ranges::all_of(rows[0].cells, has_no_digit) &&
      (!layout.label_column ||
       boost::all(rows[0].get_cell(*layout.label_column), boost::is_punct()))) {
    check_units(rows[0], layout);
    rows.erase(rows.begin());
  }
  if (!rows.empty() && boost::iequals(rows.back().cells[0], "total")) rows.pop_back();
}

std::optional<SurveyLayout> match_header(CsvRow header, bool is_geographic) {
  const auto east = is_geographic ? find_column(header, {"longitude", "lon", "lng", "long"})
                                  : find_column(header, {"easting", "eastings", "x", "east", "e"});
  const auto north = is_geographic
                         ? find_column(header, {"latitude", "lat"})
                         : find_column(header, {"northing", "northings", "y", "north", "n"});
  if (!east || !north || east == north) return std::nullopt;
  SurveyLayout layout{is_geographic, *east, *north, header.cells.size()};
  check_units(header, layout);
  header.cells[*east].clear();
  header.cells[*north].clear();
  layout.label_column = find_column(header, {"label", "name", "id", "pole", "point", "station"});
  layout.channel_column = find_column(header, {"channel"});
  return layout;
}

/// Returns the coordinates of the rows that hold plain numbers.
std::vector<SurveyPoint> parse_numeric_rows(const SurveyLayout& layout) {
  const auto parse_cell = [](std::string_view cell) {
    return parse_metres(cell, find_decimal_mark(cell));
  };
  std::vector<SurveyPoint> points;
  for (const CsvRow& row : layout.rows) {
    const Result<double> x = parse_cell(row.get_cell(layout.east_column));
    const Result<double> y = parse_cell(row.get_cell(layout.north_column));
    if (x && y) points.push_back({*x, *y});
  }
  return points;
}

/// GIS programs export longitude and latitude as X and Y. Poles are over a metre apart, so valid
/// angles are degrees if most differ from their median by less than 1. A minority may be mistyped.
bool are_degrees(const std::vector<SurveyPoint>& points) {
  const auto is_angle = [](SurveyPoint point) {
    return std::abs(point.x) <= kLongitude.limit_degrees &&
           std::abs(point.y) <= kLongitude.limit_degrees;
  };
  if (points.empty() || compute_extent(points) == 0) return false;
  const SurveyPoint median = compute_median_point(points);
  const std::size_t adjacent_count = std::ranges::count_if(
      points, [&](SurveyPoint point) { return compute_distance(point, median) < 1; });
  return is_angle(median) && 2 * adjacent_count > points.size();
}

/// Replaces a column of well-known text, such as "POINT Z (x y z)", with the columns x and y.
std::vector<CsvRow> expand_wkt_column(std::vector<CsvRow> rows) {
  constexpr std::size_t kMaxWktLength = 200;
  static const std::regex pattern(
      R"((?:SRID=\d+;)?(?:MULTI)?POINT ?Z?M? ?\(+ *(\S+) +([^ )]+)[^,]*\))", std::regex::icase);
  std::smatch match;
  const auto match_point = [&](const std::string& cell) {
    return cell.size() <= kMaxWktLength && std::regex_match(cell, match, pattern);
  };
  const auto first_row = std::ranges::find_if(
      rows, [&](const CsvRow& row) { return std::ranges::any_of(row.cells, match_point); });
  if (first_row == rows.end()) return {};
  const std::size_t column =
      std::ranges::find_if(first_row->cells, match_point) - first_row->cells.begin();
  for (CsvRow& row : rows) {
    if (column >= row.cells.size()) continue;
    const std::string cell = row.cells[column];
    std::pair coordinates(cell, cell);
    if (find_column({.cells = {cell}}, {"wkt", "geometry", "geom", "shape"}))
      coordinates = {"x", "y"};
    if (match_point(cell)) coordinates = {match.str(1), match.str(2)};
    row.cells[column] = coordinates.second;
    row.cells.insert(row.cells.begin() + column, coordinates.first);
  }
  return rows;
}

std::optional<SurveyLayout> match_rows_with_header(const std::vector<CsvRow>& rows) {
  for (std::size_t index = 0; index < std::min(rows.size(), kMaxTitleRowCount); ++index) {
    std::optional<SurveyLayout> layout = match_header(rows[index], true);
    if (!layout) layout = match_header(rows[index], false);
    if (!layout) continue;
    std::copy_if(rows.begin() + index, rows.end(), std::back_inserter(layout->rows),
                 [&](const CsvRow& row) { return row.cells != rows[index].cells; });
    remove_annotation_rows(*layout);
    layout->is_geographic = layout->is_geographic || are_degrees(parse_numeric_rows(*layout));
    return layout;
  }
  return std::nullopt;
}

std::optional<SurveyLayout> match_rows_with_wkt(const std::vector<CsvRow>& rows) {
  return match_rows_with_header(expand_wkt_column(rows));
}

/// The columns are x and y, or latitude and longitude.
std::optional<SurveyLayout> match_rows_without_header(const std::vector<CsvRow>& rows) {
  if (rows.empty()) return std::nullopt;
  const auto is_number = [&](std::size_t column) {
    const std::string_view cell = rows[0].get_cell(column);
    return parse_metres(cell, find_decimal_mark(cell)).has_value();
  };
  const std::size_t first = is_number(0) ? 0 : 1;
  if (rows[0].cells.size() != first + 2 || !is_number(first) || !is_number(first + 1)) {
    return std::nullopt;
  }
  SurveyLayout layout{
      .east_column = first, .north_column = first + 1, .column_count = first + 2, .rows = rows};
  layout.is_geographic = are_degrees(parse_numeric_rows(layout));
  if (layout.is_geographic) std::swap(layout.east_column, layout.north_column);
  if (first == 1) layout.label_column = 0;
  return layout;
}

}  // namespace

Result<SurveyLayout> detect_csv_layout(std::string_view text) {
  for (const auto match_rows :
       {match_rows_with_header, match_rows_with_wkt, match_rows_without_header}) {
    for (const char delimiter : {';', '\t', ',', '|', ' '}) {
      if (auto layout = match_rows(split_csv_rows(text, delimiter))) return std::move(*layout);
    }
  }
  return make_error(ErrorCode::invalid_input,
                    "no header row names the columns x and y, easting and northing, latitude and "
                    "longitude, or WKT; the formats are CSV, GPX and KML");
}

}  // namespace ridgecast
