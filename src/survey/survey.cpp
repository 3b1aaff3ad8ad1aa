#include "survey/survey.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <cmath>
#include <map>

#include "survey/coordinate.hpp"
#include "survey/input_file.hpp"
#include "survey/kmz_archive.hpp"
#include "survey/layout.hpp"

namespace ridgecast {
namespace {

/// Without a certain mark, "1.050" beside "950" has a thousands separator, unless the delimiter is
/// a comma, which locales with a decimal comma do not use.
char find_file_decimal_mark(const SurveyLayout& layout) {
  bool has_three_digit_integer = false;
  for (const CsvRow& row : layout.rows) {
    for (const std::size_t column : {layout.east_column, layout.north_column}) {
      const std::string_view cell = row.get_cell(column);
      if (const char mark = find_decimal_mark(cell)) return mark;
      has_three_digit_integer =
          has_three_digit_integer || (cell.find_first_of(".,") == std::string_view::npos &&
                                      std::abs(parse_plain_number(cell).value_or(0)) >= 100);
    }
  }
  return has_three_digit_integer && layout.delimiter != ',' ? kUnknownDecimalMark : '\0';
}

Result<SurveyedPole> parse_pole(const CsvRow& row, const SurveyLayout& layout, char decimal_mark) {
  SurveyedPole pole{std::string(layout.label_column ? row.get_cell(*layout.label_column) : "")};
  const std::string_view east = row.get_cell(layout.east_column);
  const std::string_view north = row.get_cell(layout.north_column);
  const std::string used_text = fmt::format("{} {} {}", pole.label, east, north);
  if (boost::locale::conv::utf_to_utf<char>(used_text) != used_text) {
    return reject_survey("line {} is not UTF-8; save the file as \"CSV UTF-8\"", row.line);
  }
  for (const auto& [text, axis, value] :
       {std::tie(east, kLongitude, pole.position.x), std::tie(north, kLatitude, pole.position.y)}) {
    if (text.empty()) return reject_survey("line {}: a coordinate is missing", row.line);
    const Result<double> parsed = layout.system == CoordinateSystem::degrees
                                      ? parse_degrees(text, axis)
                                      : parse_metres(text, decimal_mark);
    if (!parsed)
      return reject_survey("line {}: \"{:.80}\" {}", row.line, text, parsed.error().message);
    value = *parsed;
  }
  if (layout.system == CoordinateSystem::web_mercator) {
    pole.position = unproject_web_mercator(pole.position);
  }
  return pole;
}

double find_nearest_distance(SurveyPoint from, const std::vector<SurveyPoint>& points) {
  double distance = HUGE_VAL;
  for (const SurveyPoint to : points) distance = std::min(distance, compute_distance(from, to));
  return distance;
}

/// Refuses a site with no extent, and a pole that is far from the majority.
Result<> check_geometry(const std::vector<SurveyedPole>& poles, const SurveyLayout& layout) {
  std::vector<SurveyPoint> positions = list_positions(poles);
  if (poles.size() > 1 && compute_extent(positions) < 1) {
    return reject_survey(
        "all {} poles are within 1 m; the coordinates may have lost their decimals", poles.size());
  }
  const auto compute_radius = std::bind_front(compute_distance, compute_median_point(positions));
  std::ranges::sort(positions, {}, compute_radius);
  const auto last_inlier = std::ranges::adjacent_find(
      positions, [](double inner, double outer) { return outer - inner > kMaxLinkMetres; },
      compute_radius);
  if (last_inlier == positions.end()) return {};
  positions.erase(last_inlier + 1, positions.end());
  const auto outlier = std::ranges::find_if(poles, [&](const SurveyedPole& pole) {
    return compute_radius(pole.position) > compute_radius(positions.back());
  });
  const CsvRow& row = layout.rows[outlier - poles.begin()];
  return reject_survey(
      "line {}: \"{}\" is {:.0f} km from the other poles; check the sign, order and digits of "
      "\"{}\" and \"{}\", which were read as {}",
      row.line, outlier->label, find_nearest_distance(outlier->position, positions) / 1000,
      row.get_cell(layout.north_column), row.get_cell(layout.east_column),
      layout.system == CoordinateSystem::degrees ? "latitude and longitude"
                                                 : "metres north and east");
}

/// Coordinates that were rounded to too few decimals merge poles.
void report_coincident_poles(Survey& survey) {
  std::map<std::pair<double, double>, std::string_view> labels_by_position;
  for (const auto& [label, position] : survey.poles) {
    const auto [entry, is_new] =
        labels_by_position.emplace(std::pair(position.x, position.y), label);
    if (is_new) continue;
    survey.warnings.push_back(fmt::format(
        R"("{}" and "{}" have the same position; check the decimals of the coordinates)",
        entry->second, label));
    return;
  }
}

/// Takes the labels from the alternative column if the site has got its labels from there.
void select_label_column(SurveyLayout& layout, const ExistingLabels& existing) {
  if (!layout.alternative_label_column || existing.labels.empty()) return;
  const std::size_t preferred = *layout.label_column;
  const std::size_t alternative = *layout.alternative_label_column;
  const auto count_matches = [&](std::size_t column) {
    std::set<std::string_view> matches;
    for (const CsvRow& row : layout.rows) {
      if (existing.labels.contains(row.get_cell(column))) matches.insert(row.get_cell(column));
    }
    return matches.size();
  };
  const std::size_t preferred_count = count_matches(preferred);
  const std::size_t alternative_count = count_matches(alternative);
  if (existing.heading == layout.header.get_cell(preferred) || preferred_count > alternative_count)
    return;
  if (preferred_count == alternative_count &&
      existing.heading != layout.header.get_cell(alternative)) {
    // The versions that saved no heading always read the alternative column.
    if (!existing.heading.empty()) return;
    layout.warnings.push_back(fmt::format(
        R"(the labels are read from "{}", not "{}"; rename their column to "Label" to confirm that)",
        layout.header.get_cell(alternative), layout.header.get_cell(preferred)));
  }
  layout.label_column = alternative;
}

Result<Survey> parse_poles(const SurveyLayout& layout) {
  if (layout.rows.empty() || layout.rows.size() > kMaxSurveyPoleCount) {
    return reject_survey("the file has {} poles, expected 1 to {}", layout.rows.size(),
                         kMaxSurveyPoleCount);
  }
  const char decimal_mark = find_file_decimal_mark(layout);
  std::vector<SurveyedPole> poles;
  std::map<std::string, std::size_t> label_lines;
  for (const CsvRow& row : layout.rows) {
    if (row.cells.size() > layout.column_count) {
      return reject_survey(
          "line {} has {} fields, expected {}; quote values that contain the delimiter", row.line,
          row.cells.size(), layout.column_count);
    }
    Result<SurveyedPole> pole = parse_pole(row, layout, decimal_mark);
    if (!pole) return tl::unexpected(pole.error());
    if (pole->label.empty()) pole->label = fmt::format("pole-{}", poles.size());
    if (const auto [entry, is_new] = label_lines.emplace(pole->label, row.line); !is_new) {
      return reject_survey("line {}: label \"{}\" is already used on line {}", row.line,
                           pole->label, entry->second);
    }
    poles.push_back(std::move(*pole));
  }
  Survey survey{.poles = std::move(poles), .warnings = layout.warnings};
  if (layout.label_column) survey.label_heading = layout.header.get_cell(*layout.label_column);
  for (const CsvRow& row : layout.rows) {
    if (layout.channel_column)
      survey.channel_cells.emplace_back(row.get_cell(*layout.channel_column));
  }
  report_coincident_poles(survey);
  if (layout.system != CoordinateSystem::metres) {
    const SiteProjection& projection = survey.projection.emplace(list_positions(survey.poles));
    for (SurveyedPole& pole : survey.poles) pole.position = projection.project_point(pole.position);
  }
  return check_geometry(survey.poles, layout).map([&] { return std::move(survey); });
}

}  // namespace

std::vector<SurveyPoint> list_positions(const std::vector<SurveyedPole>& poles) {
  std::vector<SurveyPoint> positions(poles.size());
  std::ranges::transform(poles, positions.begin(), &SurveyedPole::position);
  return positions;
}

Result<Survey> parse_survey(std::string_view file_contents, const ExistingLabels& existing) {
  if (file_contents.starts_with("\ufeff")) file_contents.remove_prefix(3);
  const bool is_xml = boost::trim_left_copy(file_contents).starts_with('<');
  return (is_xml ? read_xml_layout({{"", std::string(file_contents)}})
                 : detect_csv_layout(file_contents))
      .and_then([&](SurveyLayout layout) {
        select_label_column(layout, existing);
        return parse_poles(layout);
      });
}

Result<Survey> load_survey(const std::filesystem::path& path, const ExistingLabels& existing) {
  Result<Survey> survey =
      is_zip_archive(path) ? read_kmz_archive(path).and_then(read_xml_layout).and_then(parse_poles)
                           : read_input_file(path).and_then([&](std::string_view text) {
                               return parse_survey(text, existing);
                             });
  if (!survey) return reject_survey("{}: {}", path.string(), survey.error().message);
  for (std::string& warning : survey->warnings) warning.insert(0, path.string() + ": ");
  return survey;
}

std::string format_survey(const Survey& survey) {
  std::string text = survey.projection ? "longitude,latitude,label" : "x (m),y (m),label";
  text += survey.channel_cells.empty() ? "\n" : ",channel\n";
  for (std::size_t index = 0; index < survey.poles.size(); ++index) {
    const auto& [label, position] = survey.poles[index];
    const SurveyPoint point =
        survey.projection ? survey.projection->unproject_point(position) : position;
    text += fmt::format("{:.9f},{:.9f},\"{}\"", point.x, point.y,
                        boost::replace_all_copy(label, "\"", "\"\""));
    text += survey.channel_cells.empty() ? "\n" : ',' + survey.channel_cells[index] + '\n';
  }
  return text;
}

Result<SurveyPoint> convert_site_position(const Survey& survey, double first, double second) {
  const std::vector<SurveyPoint> poles = list_positions(survey.poles);
  // Integers are metres even on a site that lies at integral degrees.
  const bool may_be_degrees =
      std::max(std::abs(first), std::abs(second)) <= kLongitude.limit_degrees &&
      (first != std::round(first) || second != std::round(second));
  if (survey.projection && may_be_degrees) {
    const SurveyPoint origin = survey.projection->origin_degrees;
    for (const SurveyPoint degrees : {SurveyPoint{second, first}, SurveyPoint{first, second}}) {
      const SurveyPoint metres = survey.projection->project_point(degrees);
      if (find_nearest_distance(metres, poles) <= kMaxLinkMetres) return metres;
      const SurveyPoint sign_corrected = survey.projection->project_point(
          {std::copysign(degrees.x, origin.x), std::copysign(degrees.y, origin.y)});
      if (find_nearest_distance(sign_corrected, poles) <= kMaxLinkMetres) {
        return reject_survey("is {:.0f} km from the nearest pole; check the signs of its degrees",
                             find_nearest_distance(metres, poles) / 1000);
      }
    }
  }
  const SurveyPoint metres{first, second};
  const double distance = find_nearest_distance(metres, poles);
  if (distance <= kMaxLinkMetres) return metres;
  return reject_survey(
      "is {:.0f} km from the nearest pole; use the survey's coordinates, in which \"{}\" is at "
      "[{:.0f}, {:.0f}]",
      distance / 1000, survey.poles[0].label, poles[0].x, poles[0].y);
}

}  // namespace ridgecast
