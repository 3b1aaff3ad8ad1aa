#include "survey/reference_system.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <regex>

#include "survey/coordinate.hpp"
#include "survey/headings.hpp"

namespace ridgecast {
namespace {

constexpr int kWebMercatorCode = 3857;

struct CodeRange {
  int first;
  int last;
  CoordinateSystem system = CoordinateSystem::metres;
};

/// The grids in metres have axes east and north, and a scale error below 0.1%.
constexpr auto kKnownCodes = std::to_array<CodeRange>({
    {0, 0},          // PostGIS: unknown.
    {2056, 2056},    // Switzerland.
    {2154, 2154},    // France.
    {2157, 2157},    // Ireland.
    {2193, 2193},    // New Zealand.
    {3006, 3006},    // Sweden.
    {3067, 3067},    // Finland.
    {7846, 7859},    // Australia, GDA2020.
    {21781, 21781},  // Switzerland.
    {25828, 25838},  // UTM, ETRS89.
    {26901, 26923},  // UTM, NAD83.
    {27700, 27700},  // Great Britain.
    {28348, 28358},  // Australia, GDA94.
    {28992, 28992},  // The Netherlands.
    {29902, 29903},  // Ireland.
    {31370, 31370},  // Belgium.
    {32601, 32660},  // UTM north, WGS 84.
    {32701, 32760},  // UTM south, WGS 84.
    {4120, 4326, CoordinateSystem::degrees},
    {4979, 4979, CoordinateSystem::degrees},
    {3785, 3785, CoordinateSystem::web_mercator},
    {kWebMercatorCode, kWebMercatorCode, CoordinateSystem::web_mercator},
    {102100, 102100, CoordinateSystem::web_mercator},
    {102113, 102113, CoordinateSystem::web_mercator},
    {900913, 900913, CoordinateSystem::web_mercator},
});

bool has_imperial_unit(std::string_view text) {
  return has_word(
      text, {"ft", "feet", "foot", "usft", "ftus", "usfeet", "sft", "ift", "yd", "yds", "yards"});
}

bool has_unsupported_unit(std::string_view text) {
  return has_imperial_unit(text) ||
         has_word(text, {"inch",        "inches",     "mi",          "miles",       "km",
                         "kilometres",  "kilometers", "dm",          "cm",          "centimetres",
                         "centimeters", "mm",         "millimetres", "millimeters", "px",
                         "pixel",       "pixels",     "rad",         "radians",     "gon",
                         "grads",       "gradians"});
}

bool has_metre_unit(std::string_view text) {
  return has_word(text, {"m", "metre", "metres", "meter", "meters"});
}

bool is_about_height(std::string_view text) {
  return has_word(text, {"z", "alt", "altitude", "elev", "elevation", "elevations", "height",
                         "heights", "vertical"});
}

std::string join_cells(const CsvRow& row) { return boost::join(row.cells, " "); }

Result<> check_headings(const SurveyLayout& layout) {
  const bool is_geographic = layout.system == CoordinateSystem::degrees;
  for (const std::size_t column : {layout.east_column, layout.north_column}) {
    const std::string_view heading = layout.header.get_cell(column);
    // In "dd mm ss", mm is minutes. "dd.mmss" only looks like decimal degrees.
    const bool is_sexagesimal =
        is_geographic && has_word(heading, {"dd"}) && !boost::icontains(heading, "dd.mm");
    if ((has_unsupported_unit(heading) && !is_sexagesimal) ||
        has_word(heading, {"mmss", "mmsss", "mmssss", "ddmm", "dddmm", "ddmmss"})) {
      return reject_survey("column \"{}\" must be in metres or degrees", heading);
    }
    if (!is_geographic && has_word(heading, {"west", "w", "westing", "westings", "south", "s",
                                             "southing", "southings", "down"})) {
      return reject_survey("column \"{}\" must increase to the east or north", heading);
    }
  }
  return {};
}

/// Refuses the units in a title row, a comment or a column of units.
Result<> check_stated_units(const SurveyLayout& layout) {
  if (has_metre_unit(layout.header.get_cell(layout.east_column))) return {};
  const auto reject_unit = [](const CsvRow& row, std::string_view text) {
    return reject_survey(
        "line {}: \"{:.80}\" states a unit other than metres; convert the coordinates, or add (m) "
        "to their headings if they are in metres",
        row.line, text);
  };
  for (const CsvRow& row : layout.ignored_rows) {
    const std::string text = join_cells(row);
    const bool is_about_coordinates = has_word(text, {"coordinates", "horizontal"}) ||
                                      (has_word(text, {"unit", "units"}) && !is_about_height(text));
    if (is_about_coordinates ? has_unsupported_unit(text) && !has_metre_unit(text)
                             : has_imperial_unit(text) && !is_about_height(text)) {
      return reject_unit(row, text);
    }
  }
  const auto column = find_column(layout.header, {"unit", "units", "uom"});
  if (!column || is_about_height(layout.header.cells[*column])) return {};
  for (const CsvRow& row : layout.rows) {
    if (has_unsupported_unit(row.get_cell(*column))) return reject_unit(row, row.get_cell(*column));
  }
  return {};
}

/// Returns each EPSG code that the file states, with the first line that does.
std::map<int, std::size_t> find_stated_codes(const SurveyLayout& layout) {
  constexpr std::size_t kMaxSearchLength = 500;
  static const std::regex pattern(
      R"((?:EPSG|SRID|WKID|ESRI)\D{0,8}(\d{1,6})|(web|pseudo).?mercator)", std::regex::icase);
  std::map<int, std::size_t> lines_by_code;
  const auto search_text = [&](std::string text, std::size_t line) {
    text.resize(std::min(text.size(), kMaxSearchLength));
    for (std::sregex_iterator match(text.begin(), text.end(), pattern), end; match != end;
         ++match) {
      lines_by_code.emplace((*match)[1].matched ? std::stoi(match->str(1)) : kWebMercatorCode,
                            line);
    }
  };
  for (const CsvRow& row : layout.ignored_rows) search_text(join_cells(row), row.line);
  for (const std::size_t column : {layout.east_column, layout.north_column}) {
    const std::string heading(layout.header.get_cell(column));
    search_text(heading, layout.header.line);
    if (boost::contains(heading, fmt::to_string(kWebMercatorCode))) {
      lines_by_code.emplace(kWebMercatorCode, layout.header.line);
    }
  }
  for (std::size_t column = 0; column < layout.header.cells.size(); ++column) {
    if (!has_word(layout.header.cells[column],
                  {"srid", "epsg", "wkid", "crs", "srs", "projection", "system"})) {
      continue;
    }
    for (const CsvRow& row : layout.rows) {
      const std::string cell(row.get_cell(column));
      search_text(boost::all(cell, boost::is_digit()) ? "EPSG:" + cell : cell, row.line);
    }
  }
  return lines_by_code;
}

Result<> apply_stated_codes(SurveyLayout& layout) {
  std::optional<int> projected_code;
  for (const auto& [code, line] : find_stated_codes(layout)) {
    const auto* range = std::ranges::find_if(kKnownCodes, [code = code](const CodeRange& known) {
      return code >= known.first && code <= known.last;
    });
    if (range == kKnownCodes.end()) {
      return reject_survey(
          "line {}: the reference system EPSG:{} is not supported; export the survey as EPSG:4326 "
          "(latitude and longitude), or remove the code if it is in metres east and north",
          line, code);
    }
    // The code of a projection's datum can accompany that of the projection.
    if (range->system == CoordinateSystem::degrees && projected_code) continue;
    if (projected_code &&
        (range->system != CoordinateSystem::web_mercator || layout.system != range->system)) {
      return reject_survey("line {}: the file mixes the reference systems EPSG:{} and EPSG:{}",
                           line, *projected_code, code);
    }
    if (range->system != CoordinateSystem::degrees) projected_code = code;
    layout.system = range->system;
  }
  return {};
}

/// UTM and most national grids in metres have eastings below this. Web Mercator and grids in feet
/// usually do not.
void report_implausible_metres(SurveyLayout& layout) {
  constexpr double kMaxUsualEasting = 1e6;
  if (layout.rows.empty() || has_metre_unit(layout.header.get_cell(layout.east_column))) return;
  const auto [east, north] = std::pair(layout.rows[0].get_cell(layout.east_column),
                                       layout.rows[0].get_cell(layout.north_column));
  const double x = parse_plain_number(east).value_or(0);
  const double y = parse_plain_number(north).value_or(0);
  if (std::abs(x) < kMaxUsualEasting && (std::abs(y) < kMaxUsualEasting || (x > 0 && y > 0)))
    return;
  layout.warnings.push_back(
      fmt::format("line {}: \"{}\" and \"{}\" are read as metres, but could be feet or Web "
                  "Mercator; add (m) or "
                  "(EPSG:3857) to their headings",
                  layout.rows[0].line, east, north));
}

/// A title such as "All longitudes are west" cannot be told from a place's name with certainty.
void report_stated_hemispheres(SurveyLayout& layout) {
  for (const CsvRow& row : layout.ignored_rows) {
    const std::string text = join_cells(row);
    if (!has_word(text, {"west", "western", "south", "southern"}) ||
        !has_word(text, {"longitude", "longitudes", "latitude", "latitudes", "degrees",
                         "hemisphere", "coordinates"})) {
      continue;
    }
    layout.warnings.push_back(fmt::format(
        "line {}: \"{:.80}\" is not applied; unsigned angles are read as north and east, unless "
        "their heading or a column states another hemisphere",
        row.line, text));
  }
}

}  // namespace

bool is_unit_name(std::string_view text) {
  return has_metre_unit(text) || has_unsupported_unit(text) || boost::contains(text, "°") ||
         has_word(text, {"deg", "degree", "degrees", "dd", "dms", "unit", "units"});
}

Result<> resolve_reference_system(SurveyLayout& layout) {
  if (Result<> result = check_headings(layout); !result) return result;
  if (layout.system == CoordinateSystem::degrees) {
    report_stated_hemispheres(layout);
    return {};
  }
  if (find_stated_codes(layout).empty()) report_implausible_metres(layout);
  return check_stated_units(layout).and_then([&] { return apply_stated_codes(layout); });
}

}  // namespace ridgecast
