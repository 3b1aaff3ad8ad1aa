#include "survey/layout.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cmath>
#include <regex>

#include "survey/angle_columns.hpp"
#include "survey/coordinate.hpp"
#include "survey/headings.hpp"
#include "survey/projection.hpp"
#include "survey/reference_system.hpp"

namespace ridgecast {
namespace {

constexpr std::size_t kMaxTitleRowCount = 50;

/// Returns the x and y of well-known text such as "POINT Z (x y z)", and its "SRID=N;" prefix.
std::optional<std::array<std::string, 3>> parse_wkt_point(const std::string& cell) {
  constexpr std::size_t kMaxWktLength = 200;
  static const std::regex pattern(
      R"((SRID=\d+;)?(?:MULTI)?POINT ?Z?M? ?\(+ *(\S+) +([^ )]+)[^,]*\))", std::regex::icase);
  std::smatch match;
  if (cell.size() > kMaxWktLength || !std::regex_match(cell, match, pattern)) return std::nullopt;
  return std::array{match.str(2), match.str(3), match.str(1)};
}

bool is_wkt_point(const std::string& cell) { return parse_wkt_point(cell).has_value(); }

bool has_coordinates(const CsvRow& row) {
  const auto is_coordinate = [](const std::string& cell) {
    return parse_plain_number(cell) || parse_degrees(cell, kLatitude) ||
           parse_degrees(cell, kLongitude);
  };
  return std::ranges::count_if(row.cells, is_coordinate) >= 2 ||
         std::ranges::any_of(row.cells, is_wkt_point);
}

/// Returns true if `row` has only units in its coordinate columns, and no label, or if it has only
/// punctuation.
bool is_unit_row(const CsvRow& row, const SurveyLayout& layout) {
  const auto has_no_digit = [](const std::string& cell) {
    return boost::all(cell, !boost::is_digit());
  };
  if (boost::all(boost::join(row.cells, ""), boost::is_punct())) return true;
  return std::ranges::all_of(row.cells, has_no_digit) &&
         is_unit_name(row.get_cell(layout.east_column)) &&
         (!layout.label_column ||
          boost::all(row.get_cell(*layout.label_column), boost::is_punct()));
}

/// Returns true if the last row is labelled "Total", and each of its coordinates is absent or the
/// sum of its column. Otherwise it is a pole.
bool ends_with_totals(const SurveyLayout& layout) {
  if (layout.rows.empty() || !boost::iequals(layout.rows.back().cells[0], "total")) return false;
  return std::ranges::all_of(std::array{layout.east_column, layout.north_column}, [&](auto column) {
    constexpr double kRoundingTolerance = 0.01;
    const Result<double> total = parse_plain_number(layout.rows.back().get_cell(column));
    double sum = -total.value_or(0);
    for (const CsvRow& row : layout.rows)
      sum += parse_plain_number(row.get_cell(column)).value_or(0);
    return !total || std::abs(sum - *total) <= kRoundingTolerance * std::max(1.0, std::abs(sum));
  });
}

/// Removes a row of units below the header, and a spreadsheet's row of totals at the end.
void remove_annotation_rows(SurveyLayout& layout) {
  std::vector<CsvRow>& rows = layout.rows;
  if (!rows.empty() && is_unit_row(rows[0], layout)) {
    for (std::size_t column = 0; std::string & heading : layout.header.cells) {
      heading = boost::trim_copy(fmt::format("{} {}", heading, rows[0].get_cell(column++)));
    }
    rows.erase(rows.begin());
  }
  if (!ends_with_totals(layout)) return;
  layout.ignored_rows.push_back(std::move(rows.back()));
  rows.pop_back();
}

std::optional<SurveyLayout> match_header(const CsvRow& header, CoordinateSystem system) {
  CsvRow candidates = header;
  for (std::string& heading : candidates.cells) {
    if (is_angle_part_heading(heading) ||
        has_word(heading, {"accuracy", "error", "err", "precision", "rms", "sd", "sigma", "std"})) {
      heading.clear();
    }
  }
  const bool is_geographic = system == CoordinateSystem::degrees;
  // In many national grids, x is the northing.
  const auto east = is_geographic
                        ? find_column(candidates, {"longitude", "lon", "lng", "long"})
                        : find_column(candidates, {"easting", "eastings", "x", "east", "e"},
                                      {"northing", "northings", "north", "n"});
  const auto north = is_geographic
                         ? find_column(candidates, {"latitude", "lat"})
                         : find_column(candidates, {"northing", "northings", "y", "north", "n"},
                                       {"easting", "eastings", "east", "e"});
  if (!east || !north || east == north) return std::nullopt;
  candidates.cells[*east].clear();
  candidates.cells[*north].clear();
  const LabelColumns label_columns = find_label_columns(candidates);
  return SurveyLayout{.system = system,
                      .east_column = *east,
                      .north_column = *north,
                      .column_count = header.cells.size(),
                      .label_column = label_columns.preferred,
                      .alternative_label_column = label_columns.alternative,
                      .channel_column = find_column(candidates, {"channel"}),
                      .header = header};
}

/// GIS programs export longitude and latitude as X and Y. Poles are over a metre apart, so valid
/// angles are degrees if most differ from their median by less than 1. A minority may be mistyped.
bool has_degrees(const SurveyLayout& layout) {
  std::vector<SurveyPoint> points;
  for (const CsvRow& row : layout.rows) {
    const Result<double> x = parse_plain_number(row.get_cell(layout.east_column));
    const Result<double> y = parse_plain_number(row.get_cell(layout.north_column));
    if (x && y) points.push_back({*x, *y});
  }
  if (points.empty() || compute_extent(points) == 0) return false;
  const SurveyPoint median = compute_median_point(points);
  const std::size_t adjacent_count = std::ranges::count_if(
      points, [&](SurveyPoint point) { return compute_distance(point, median) < 1; });
  return std::max(std::abs(median.x), std::abs(median.y)) <= kLongitude.limit_degrees &&
         2 * adjacent_count > points.size();
}

/// In geodesy X is the latitude, which would mirror the site. Well-known text has no such variant.
void assume_degrees(SurveyLayout& layout) {
  layout.system = CoordinateSystem::degrees;
  const std::string_view heading = layout.header.get_cell(layout.east_column);
  const double x = parse_plain_number(layout.rows[0].get_cell(layout.east_column)).value_or(0);
  if (split_words(heading) != std::vector<std::string>{"x"} ||
      std::abs(x) > kLatitude.limit_degrees ||
      std::ranges::any_of(layout.header.cells, is_angle_part_heading))
    return;
  layout.warnings.push_back(fmt::format(
      R"("{}" is read as longitude and "{}" as latitude; rename these columns to confirm that)",
      heading, layout.header.get_cell(layout.north_column)));
}

/// Replaces a column of well-known text with the columns x, y and srid.
std::vector<CsvRow> expand_wkt_column(std::vector<CsvRow> rows) {
  const auto first_row = std::ranges::find_if(
      rows, [](const CsvRow& row) { return std::ranges::any_of(row.cells, is_wkt_point); });
  if (first_row == rows.end()) return {};
  const std::size_t column =
      std::ranges::find_if(first_row->cells, is_wkt_point) - first_row->cells.begin();
  for (bool is_before_data = true; CsvRow & row : rows) {
    is_before_data = is_before_data && &row != &*first_row;
    if (column >= row.cells.size() || (row.is_comment && !is_before_data)) continue;
    const std::string cell = row.cells[column];
    auto cells = parse_wkt_point(cell).value_or(std::array<std::string, 3>{cell, cell, ""});
    if (has_word(cell, {"wkt", "geometry", "geom", "shape"})) {
      cells = {"x " + cell, "y " + cell, "srid"};
    }
    row.cells.insert(row.cells.erase(row.cells.begin() + column), cells.begin(), cells.end());
  }
  return rows;
}

/// Returns true if the comment `rows[index]` directly precedes the first row, and is as wide.
bool is_commented_header(const std::vector<CsvRow>& rows, std::size_t index) {
  const auto first_row = std::ranges::find(rows, false, &CsvRow::is_comment);
  return first_row == rows.begin() + index + 1 && first_row != rows.end() &&
         first_row->cells.size() == rows[index].cells.size() && has_coordinates(*first_row);
}

std::optional<SurveyLayout> match_rows_with_header(const std::vector<CsvRow>& rows) {
  std::size_t title_row_count = 0;
  for (std::size_t index = 0; index < rows.size() && title_row_count < kMaxTitleRowCount; ++index) {
    const CsvRow& header = rows[index];
    if (header.is_comment && !is_commented_header(rows, index)) continue;
    ++title_row_count;
    std::optional<SurveyLayout> layout = match_header(header, CoordinateSystem::degrees);
    if (!layout) layout = match_header(header, CoordinateSystem::metres);
    if (!layout) continue;
    for (const CsvRow& row : rows) {
      if (row.cells == header.cells) continue;
      (row.is_comment || &row < &header ? layout->ignored_rows : layout->rows).push_back(row);
    }
    remove_annotation_rows(*layout);
    if (layout->system == CoordinateSystem::metres && has_degrees(*layout)) assume_degrees(*layout);
    return layout;
  }
  return std::nullopt;
}

std::optional<SurveyLayout> match_rows_with_wkt(const std::vector<CsvRow>& rows) {
  return match_rows_with_header(expand_wkt_column(rows));
}

/// The columns are x and y, or latitude and longitude.
std::optional<SurveyLayout> match_rows_without_header(const std::vector<CsvRow>& rows) {
  SurveyLayout layout;
  for (const CsvRow& row : rows)
    (row.is_comment ? layout.ignored_rows : layout.rows).push_back(row);
  if (layout.rows.empty()) return std::nullopt;
  const auto is_number = [&](std::size_t column) {
    return parse_plain_number(layout.rows[0].get_cell(column)).has_value();
  };
  const std::size_t first = is_number(0) ? 0 : 1;
  layout.east_column = first;
  layout.north_column = first + 1;
  layout.column_count = first + 2;
  if (layout.rows[0].cells.size() != layout.column_count || !is_number(first) ||
      !is_number(first + 1)) {
    return std::nullopt;
  }
  if (first == 1) layout.label_column = 0;
  if (has_degrees(layout)) {
    layout.system = CoordinateSystem::degrees;
    std::swap(layout.east_column, layout.north_column);
  }
  layout.warnings.push_back(fmt::format(
      "the file has no header row, so its numbers are read as {}; add a header row to confirm "
      "their order",
      layout.east_column == first ? "metres east, then north" : "latitude, then longitude"));
  return layout;
}

/// A quotation mark that is not closed makes the following lines part of one cell.
Result<> check_quoted_lines(const std::vector<CsvRow>& rows, char delimiter) {
  for (const CsvRow& row : rows) {
    for (const std::string& cell : row.cells) {
      const std::size_t line_end = cell.find_first_of("\r\n");
      if (line_end == std::string::npos) continue;
      if (std::ranges::any_of(split_csv_rows(cell.substr(line_end), delimiter), has_coordinates)) {
        return reject_survey(
            "line {}: the quoted value \"{:.40}\" continues over lines with coordinates; close its "
            "quotation mark",
            row.line, cell.substr(0, line_end));
      }
    }
  }
  return {};
}

/// Refuses a second set of coordinates that has an equal claim, as two tables side by side have.
Result<> check_unique_columns(const SurveyLayout& layout) {
  for (const std::size_t chosen : {layout.east_column, layout.north_column}) {
    const std::string_view heading = layout.header.get_cell(chosen);
    for (std::size_t column = 0; column < layout.header.cells.size(); ++column) {
      const auto is_different = [&](const CsvRow& row) {
        return row.get_cell(column) != row.get_cell(chosen);
      };
      if (split_words(layout.header.cells[column]) == split_words(heading) &&
          std::ranges::any_of(layout.rows, is_different)) {
        return reject_survey(
            "line {}: columns {} and {} are both \"{}\"; keep one pole on each row, and one column "
            "for each coordinate",
            layout.header.line, chosen + 1, column + 1, heading);
      }
    }
  }
  return {};
}

void report_ignored_rows(SurveyLayout& layout) {
  std::vector<std::size_t> lines;
  for (const CsvRow& row : layout.ignored_rows) {
    if (has_coordinates(row)) lines.push_back(row.line);
  }
  if (lines.empty()) return;
  layout.warnings.push_back(fmt::format(
      "line {} has coordinates but is not read as a pole, because it is a comment or a row of "
      "totals, or precedes the header",
      fmt::join(lines, ", line ")));
}

}  // namespace

Result<SurveyLayout> detect_csv_layout(std::string_view text) {
  for (const auto match_rows :
       {match_rows_with_header, match_rows_with_wkt, match_rows_without_header}) {
    for (const char delimiter : {';', '\t', ',', '|', ' '}) {
      const std::vector<CsvRow> rows = split_csv_rows(text, delimiter);
      std::optional<SurveyLayout> layout = match_rows(rows);
      if (!layout) continue;
      layout->delimiter = delimiter;
      report_ignored_rows(*layout);
      return check_quoted_lines(rows, delimiter)
          .and_then([&] { return check_unique_columns(*layout); })
          .and_then([&] { return resolve_reference_system(*layout); })
          .and_then([&] { return merge_angle_columns(*layout); })
          .map([&] { return std::move(*layout); });
    }
  }
  return reject_survey(
      "no header row names the columns x and y, easting and northing, latitude and longitude, or "
      "WKT; the formats are CSV, GPX, KML and KMZ");
}

}  // namespace ridgecast
