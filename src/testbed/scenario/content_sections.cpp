#include <fmt/format.h>

#include <map>
#include <set>

#include "testbed/scenario/sections.hpp"

namespace ridgecast::testbed {
namespace {

constexpr std::size_t kMaxNameLength = 200;
constexpr std::size_t kMaxTitleLength = 240;

VideoInput parse_input(const TomlValue& table, const std::filesystem::path& base_directory) {
  VideoInput input{std::filesystem::absolute(base_directory / table["input"].get_string())};
  if (!std::filesystem::is_regular_file(input.path))
    table["input"].throw_error("is not a file: " + input.path);
  if (table["preset"]) input.preset = table["preset"].get_enumerator<EncoderPreset>();
  return input;
}

ContentSource parse_common_keys(const TomlValue& table, const Scenario& scenario,
                                const std::filesystem::path& base_directory) {
  ContentSource source{.name = table["name"].get_string()};
  if (source.name.ends_with('/')) source.name.pop_back();
  if (!source.name.starts_with('/') || source.name.find("//") != std::string::npos ||
      source.name.size() > kMaxNameLength) {
    table["name"].throw_error(fmt::format(
        "must be a name of at most {} bytes, such as \"/hartwell/live/main\"", kMaxNameLength));
  }
  if (source.name.find('=') != std::string::npos)
    table["name"].throw_error("must have %3D for '='");
  table.check_exclusive_keys({"position", "pole"});
  if (table["pole"]) {
    source.pole = parse_pole_label(table["pole"], scenario);
  } else if (!is_offsite(table["position"], scenario)) {
    source.position = parse_position(table["position"], scenario);
  }
  if (table["title"]) source.title = table["title"].get_string();
  if (source.title.size() > kMaxTitleLength) {
    table["title"].throw_error(fmt::format("exceeds {} bytes", kMaxTitleLength));
  }
  if (table["input"] || table["preset"]) source.input = parse_input(table, base_directory);
  return source;
}

ContentSource parse_camera(const TomlValue& table, const Scenario& scenario,
                           const std::filesystem::path& base_directory) {
  table.check_keys({"name", "position", "pole", "title", "input", "preset"});
  ContentSource camera = parse_common_keys(table, scenario, base_directory);
  camera.is_live = true;
  return camera;
}

ContentSource parse_clip(const TomlValue& table, const Scenario& scenario,
                         const std::filesystem::path& base_directory) {
  table.check_keys({"name", "position", "pole", "title", "input", "preset", "publish_at_s",
                    "length_s", "version", "count", "interval_s"});
  ContentSource clip = parse_common_keys(table, scenario, base_directory);
  table["publish_at_s"].read_duration(clip.publish_at, kTimeRange);
  table["length_s"].read_duration(clip.length, {0.1, 7200});
  table["version"].read_integer(clip.version, {0, 0x1p63});
  table["count"].read_integer(clip.count, {1, 100'000});
  table["interval_s"].read_duration(clip.interval, kTimeRange);
  return clip;
}

}  // namespace

std::vector<ContentSource> parse_sources(const TomlValue& root, const Scenario& scenario,
                                         const std::filesystem::path& base_directory) {
  std::multimap<std::size_t, ContentSource> sources_by_line;
  std::set<std::string> camera_names;
  for (const TomlValue& table : root["cameras"].get_elements()) {
    const ContentSource camera = parse_camera(table, scenario, base_directory);
    camera_names.insert(camera.name);
    sources_by_line.emplace(table.get_line(), camera);
  }
  std::set<std::pair<std::string, std::uint64_t>> clip_versions;
  for (const TomlValue& table : root["clips"].get_elements()) {
    const ContentSource clip = parse_clip(table, scenario, base_directory);
    if (clip.count == 1 && camera_names.contains(clip.name)) {
      table["name"].throw_error(clip.name + " is already used by a camera");
    }
    if (!clip_versions.emplace(clip.name, clip.version).second) {
      table["version"].throw_error(
          fmt::format("{} of {} is already used", clip.version, clip.name));
    }
    sources_by_line.emplace(table.get_line(), clip);
  }
  std::vector<ContentSource> sources;
  for (auto& [line, source] : sources_by_line) sources.push_back(std::move(source));
  return sources;
}

bool matches_any_content(std::string_view pattern, const Scenario& scenario) {
  for (const ContentSource& source : scenario.sources) {
    for (unsigned index = 0; index < source.count; ++index) {
      if (matches_pattern(pattern, source.get_item_name(index))) return true;
    }
  }
  return false;
}

}  // namespace ridgecast::testbed
