#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <pugixml.hpp>

#include "survey/layout.hpp"

namespace ridgecast {

Result<SurveyLayout> read_xml_layout(std::string_view text) {
  // Offsets arrive in ascending order.
  auto find_line = [text, line = std::size_t{1},
                    cursor = text.begin()](std::size_t offset) mutable {
    const auto end = text.begin() + std::min(offset, text.size());
    return line += std::count(std::exchange(cursor, end), end, '\n');
  };
  pugi::xml_document document;
  const pugi::xml_parse_result result =
      document.load_buffer(text.data(), text.size(), pugi::parse_default | pugi::parse_trim_pcdata);
  if (!result) {
    return make_error(
        ErrorCode::invalid_input,
        fmt::format("line {}: invalid XML: {}", find_line(result.offset), result.description()));
  }
  SurveyLayout layout{.is_geographic = true,
                      .east_column = 0,
                      .north_column = 1,
                      .column_count = 3,
                      .label_column = 2};
  pugi::xpath_node_set points = document.select_nodes("/gpx/wpt | /kml//Placemark[Point]");
  points.sort();
  for (const pugi::xpath_node& point : points) {
    const pugi::xml_node element = point.node();
    CsvRow row{find_line(element.offset_debug()),
               {element.attribute("lon").value(), element.attribute("lat").value()}};
    if (const pugi::xml_node kml_point = element.child("Point")) {
      boost::split(row.cells, std::string(kml_point.child_value("coordinates")),
                   boost::is_from_range(',', ','));
      row.cells.resize(2);  // Removes the altitude.
    }
    row.cells.emplace_back(element.child_value("name"));
    layout.rows.push_back(std::move(row));
  }
  if (layout.rows.empty()) {
    return make_error(ErrorCode::invalid_input, "the XML has no GPX waypoint and no KML point");
  }
  return layout;
}

}  // namespace ridgecast
