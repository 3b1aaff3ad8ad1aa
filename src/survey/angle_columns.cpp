#include "survey/angle_columns.hpp"

#include <algorithm>

#include "survey/coordinate.hpp"
#include "survey/headings.hpp"

namespace ridgecast {
namespace {

bool is_minutes_heading(std::string_view text) {
  return has_word(text, {"min", "mins", "minutes"});
}
bool is_seconds_heading(std::string_view text) {
  return has_word(text, {"sec", "secs", "seconds"});
}

/// Returns the letter of each compass direction that `word` names: "NW" for "nw".
std::string parse_directions(const std::string& word) {
  static const std::map<std::string_view, std::string> letters_by_word{
      {"n", "N"},    {"north", "N"}, {"s", "S"},    {"south", "S"}, {"e", "E"},
      {"east", "E"}, {"w", "W"},     {"west", "W"}, {"ne", "NE"},   {"nw", "NW"},
      {"se", "SE"},  {"sw", "SW"},   {"ns", "NS"},  {"ew", "EW"},   {"we", "EW"}};
  const auto found = letters_by_word.find(word);
  return found == letters_by_word.end() ? "" : found->second;
}

/// Returns the hemispheres of `axis` that `text` names.
std::string find_hemispheres(std::string_view text, const GeographicAxis& axis) {
  std::string letters;
  for (const std::string& word : split_words(text)) letters += parse_directions(word);
  std::erase_if(letters, [&](char letter) {
    return letter != axis.positive_hemisphere && letter != axis.negative_hemisphere;
  });
  return letters;
}

/// Returns the hemisphere of `axis` that `cell` names, or '\0' if `cell` has anything else.
char parse_hemisphere(std::string_view cell, const GeographicAxis& axis) {
  const std::vector<std::string> words = split_words(cell);
  const std::string letters = find_hemispheres(cell, axis);
  const bool has_other_text =
      cell.find_first_of("0123456789") != std::string_view::npos ||
      std::ranges::any_of(words, [](const auto& word) { return parse_directions(word).empty(); });
  return letters.size() == 1 && !has_other_text ? letters[0] : '\0';
}

/// Returns the column that gives the hemispheres of `angle_column`. Adds a warning about a column
/// that would change their sign, but whose heading does not say that it is one.
std::optional<std::size_t> find_hemisphere_column(SurveyLayout& layout, std::size_t angle_column,
                                                  const GeographicAxis& axis) {
  std::optional<std::size_t> unrecognised_column;
  for (std::size_t column = 0; column < layout.column_count; ++column) {
    std::string letters;
    for (const CsvRow& row : layout.rows) letters += parse_hemisphere(row.get_cell(column), axis);
    const std::size_t other_count = std::ranges::count(letters, '\0');
    const std::string_view heading = layout.header.get_cell(column);
    if (other_count == letters.size() && column != angle_column &&
        split_words(heading).size() <= 2 && find_hemispheres(heading, axis).size() == 2) {
      layout.warnings.push_back(
          fmt::format("column \"{}\" has no hemisphere, and is ignored", heading));
    }
    if (column == layout.label_column || other_count == letters.size()) continue;
    const bool is_adjacent = column + 1 == angle_column || column == angle_column + 1;
    const bool is_hemisphere_heading =
        find_hemispheres(heading, axis).size() == 2 ||
        has_word(heading, {"hemisphere", "hemi", "hem", "lat", "latitude", "lon", "long", "lng",
                           "longitude"}) ||
        (is_adjacent && (heading.empty() || has_word(heading, {"ref", "h"})));
    if (is_hemisphere_heading) return column;
    if (letters == std::string(letters.size(), axis.negative_hemisphere)) {
      unrecognised_column = column;
    }
  }
  if (unrecognised_column &&
      parse_degrees(layout.rows[0].get_cell(angle_column), axis).value_or(0) > 0) {
    layout.warnings.push_back(fmt::format(
        R"(column "{}" is ignored; if its {} is the hemisphere of "{}", rename it to {}/{})",
        layout.header.get_cell(*unrecognised_column), axis.negative_hemisphere,
        layout.header.get_cell(angle_column), axis.positive_hemisphere, axis.negative_hemisphere));
  }
  return std::nullopt;
}

/// Returns true if `heading` is like "Longitude (°W)", and not like "Longitude (W is negative)".
bool implies_negative_hemisphere(std::string_view heading, const GeographicAxis& axis) {
  return find_hemispheres(heading, axis) == std::string{axis.negative_hemisphere} &&
         !has_word(heading, {"neg", "negative", "minus"}) &&
         heading.find_first_of("-<") == std::string_view::npos;
}

/// Returns false if `angle` states the other hemisphere. Leaves an invalid `angle` as it is.
bool apply_hemisphere(std::string& angle, char hemisphere, const GeographicAxis& axis) {
  const Result<double> degrees = parse_degrees(angle, axis);
  if (!degrees || *degrees == 0) return true;
  if (hemisphere == axis.positive_hemisphere) return *degrees > 0;
  if (*degrees < 0) return true;
  angle += hemisphere;
  return parse_degrees(angle, axis).has_value();
}

Result<> merge_axis_columns(SurveyLayout& layout, std::size_t column, const GeographicAxis& axis) {
  const CsvRow& header = layout.header;
  std::size_t last_column = column;
  if (const std::string_view next = header.get_cell(column + 1);
      is_minutes_heading(next) && is_angle_part_heading(next)) {
    last_column += is_seconds_heading(header.get_cell(column + 2)) ? 2 : 1;
  }
  const auto hemisphere_column = find_hemisphere_column(layout, last_column, axis);
  const bool is_negative_by_heading = implies_negative_hemisphere(header.get_cell(column), axis);
  for (CsvRow& row : layout.rows) {
    if (row.get_cell(column).empty()) continue;
    std::string& angle = row.cells[column];
    for (std::size_t part = column + 1; part <= last_column; ++part) {
      angle += fmt::format(" {}", row.get_cell(part));
    }
    if (!hemisphere_column && !is_negative_by_heading) continue;
    const std::string_view stated =
        hemisphere_column ? row.get_cell(*hemisphere_column) : header.get_cell(column);
    const char hemisphere =
        hemisphere_column ? parse_hemisphere(stated, axis) : axis.negative_hemisphere;
    if (hemisphere == '\0') {
      return reject_survey("line {}: the hemisphere \"{:.80}\" must be {} or {}", row.line, stated,
                           axis.positive_hemisphere, axis.negative_hemisphere);
    }
    if (const std::string original = angle; !apply_hemisphere(angle, hemisphere, axis)) {
      return reject_survey(R"(line {}: "{}" contradicts the hemisphere in "{}")", row.line,
                           original, stated);
    }
  }
  return {};
}

}  // namespace

bool is_angle_part_heading(std::string_view heading) {
  const bool is_part = is_minutes_heading(heading) || is_seconds_heading(heading) ||
                       has_word(heading, {"hemisphere", "hemi", "hem", "ref", "dir", "ns", "ew"});
  // "Latitude (deg min sec)" is a whole angle.
  return is_part && !has_word(heading, {"deg", "degree", "degrees"});
}

Result<> merge_angle_columns(SurveyLayout& layout) {
  if (layout.system != CoordinateSystem::degrees || layout.rows.empty()) return {};
  return merge_axis_columns(layout, layout.north_column, kLatitude).and_then([&] {
    return merge_axis_columns(layout, layout.east_column, kLongitude);
  });
}

}  // namespace ridgecast
