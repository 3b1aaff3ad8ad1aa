#include <boost/algorithm/string.hpp>
#include <pugixml.hpp>

#include "survey/layout.hpp"

namespace ridgecast {
namespace {

/// Finds the line of each of a series of ascending offsets.
class LineCounter {
 public:
  explicit LineCounter(std::string_view text) : text_(text) {}

  std::size_t find_line(std::size_t offset) {
    const std::size_t start = std::exchange(offset_, std::clamp(offset, offset_, text_.size()));
    return line_ += std::ranges::count(text_.substr(start, offset_ - start), '\n');
  }

 private:
  std::string_view text_;
  std::size_t offset_ = 0;
  std::size_t line_ = 1;
};

/// Returns the name of `element` without its namespace prefix.
std::string_view get_local_name(pugi::xml_node element) {
  const std::string_view name = element.name();
  return name.substr(name.find(':') + 1);
}

pugi::xml_node find_descendant(pugi::xml_node parent, std::string_view name) {
  return parent.find_node([&](pugi::xml_node node) { return get_local_name(node) == name; });
}

std::string get_child_text(pugi::xml_node parent, std::string_view name) {
  return parent.find_child([&](pugi::xml_node node) { return get_local_name(node) == name; })
      .child_value();
}

/// Collects the points of one document, and the other features that have a position.
class PointCollector : public pugi::xml_tree_walker {
 public:
  PointCollector(std::string_view text, const XmlDocuments& documents, SurveyLayout& layout)
      : lines_(text), documents_(documents), layout_(layout) {}

  bool for_each(pugi::xml_node& element) override {
    const std::string_view name = get_local_name(element);
    if (name == "wpt") {
      add_row(element, {element.attribute("lon").value(), element.attribute("lat").value()},
              get_child_text(element, "name"));
    } else if (name == "Placemark") {
      label_ = get_child_text(element, "name");
      point_count_ = 0;
      if (find_descendant(element, "Point").empty() || has_other_geometry(element))
        skip_feature(element);
    } else if (name == "Point" && is_in_placemark(element)) {
      add_kml_point(element);
    } else if (name == "rte" || name == "trk" || name == "PhotoOverlay" ||
               (name == "NetworkLink" && !is_in_archive(element))) {
      skip_feature(element);
    }
    return outcome_.has_value();
  }

  /// Returns the first error, after adding a warning about the skipped features.
  Result<> finish_document() {
    constexpr std::size_t kMaxListedCount = 5;
    if (const std::size_t count = skipped_features_.size(); count > 0) {
      skipped_features_.resize(std::min(count, kMaxListedCount));
      layout_.warnings.push_back(fmt::format(
          "only points are read as poles, which leaves out {} of the features: {}{}", count,
          fmt::join(skipped_features_, ", "), count > kMaxListedCount ? ", ..." : ""));
    }
    return outcome_;
  }

 private:
  static bool is_in_placemark(pugi::xml_node point) {
    const std::string_view parent = get_local_name(point.parent());
    return parent == "Placemark" || parent == "MultiGeometry";
  }

  static bool has_other_geometry(pugi::xml_node placemark) {
    return std::ranges::any_of(
        std::array{"LineString", "LinearRing", "Model", "Track"},
        [&](const char* name) { return !find_descendant(placemark, name).empty(); });
  }

  bool is_in_archive(pugi::xml_node link) const {
    const std::string path = find_descendant(link, "href").child_value();
    return !path.empty() && documents_.contains(path);
  }

  void add_row(pugi::xml_node element, std::vector<std::string> coordinates, std::string label) {
    coordinates.resize(2);  // Removes the altitude.
    coordinates.push_back(std::move(label));
    layout_.rows.push_back({lines_.find_line(element.offset_debug()), std::move(coordinates)});
  }

  /// The further points of a MultiGeometry get the labels "NAME-2", "NAME-3" and so on.
  void add_kml_point(pugi::xml_node point) {
    const std::string text = get_child_text(point, "coordinates");
    std::vector<std::string> coordinates;
    boost::split(coordinates, text, boost::is_any_of(","));
    const auto has_inner_space = [](const std::string& value) {
      return !boost::all(boost::trim_copy(value), !boost::is_space());
    };
    if (coordinates.size() > 3 || std::ranges::any_of(coordinates, has_inner_space)) {
      outcome_ = reject_survey("line {}: \"{:.80}\" must be one longitude,latitude[,altitude]",
                               lines_.find_line(point.offset_debug()), text);
    }
    const bool has_suffix = ++point_count_ > 1 && !label_.empty();
    add_row(point, std::move(coordinates),
            has_suffix ? fmt::format("{}-{}", label_, point_count_) : label_);
  }

  void skip_feature(pugi::xml_node element) {
    skipped_features_.push_back(fmt::format("{} \"{:.40}\" on line {}", get_local_name(element),
                                            get_child_text(element, "name"),
                                            lines_.find_line(element.offset_debug())));
  }

  LineCounter lines_;
  const XmlDocuments& documents_;
  SurveyLayout& layout_;
  /// Of the current Placemark.
  std::string label_;
  std::size_t point_count_ = 0;
  std::vector<std::string> skipped_features_;
  Result<> outcome_;
};

Result<> read_document(std::string_view text, const XmlDocuments& documents, SurveyLayout& layout) {
  pugi::xml_document document;
  const pugi::xml_parse_result result =
      document.load_buffer(text.data(), text.size(), pugi::parse_default | pugi::parse_trim_pcdata);
  if (!result) {
    return reject_survey("line {}: invalid XML: {}", LineCounter(text).find_line(result.offset),
                         result.description());
  }
  PointCollector collector(text, documents, layout);
  document.traverse(collector);
  return collector.finish_document();
}

}  // namespace

Result<SurveyLayout> read_xml_layout(const XmlDocuments& documents) {
  SurveyLayout layout{.system = CoordinateSystem::degrees,
                      .east_column = 0,
                      .north_column = 1,
                      .column_count = 3,
                      .label_column = 2};
  for (const auto& [path, text] : documents) {
    if (const Result<> result = read_document(text, documents, layout); !result) {
      return reject_survey("{}{}{}", path, path.empty() ? "" : ": ", result.error().message);
    }
  }
  if (layout.rows.empty()) return reject_survey("the XML has no GPX waypoint and no KML point");
  return layout;
}

}  // namespace ridgecast
