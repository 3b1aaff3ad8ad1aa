#include "provision/plan_scenario.hpp"

#include <fmt/format.h>

#include <sstream>

#include "provision/templates.hpp"
#include "runtime/files.hpp"

namespace ridgecast::provision {
namespace {

using std::filesystem::path;

constexpr const char* kSurveyFile = "plan.csv";
constexpr const char* kCrowdFile = "plan-crowd.toml";

toml::table create_token_crowd(const std::vector<SurveyedPole>& poles) {
  constexpr std::size_t kViewersPerPole = 2;
  const std::vector<SurveyPoint> positions = list_positions(poles);
  const SurveyPoint central_pole = std::ranges::min(
      positions, {}, std::bind_front(compute_distance, compute_median_point(positions)));
  return parse_toml(
      fill_template(kCrowdFile, {{"camera_position",
                                  fmt::format("[{:.0f}, {:.0f}]", central_pole.x, central_pole.y)},
                                 {"viewer_count", fmt::to_string(kViewersPerPole * poles.size())}}),
      kCrowdFile);
}

/// The paths of videos become absolute, so that the table can be saved elsewhere.
toml::table load_crowd(const path& crowd_path) {
  toml::table crowd = load_toml_file(crowd_path);
  for (const char* key : {"cameras", "clips"}) {
    for (std::size_t index = 0; crowd[key][index]; ++index) {
      if (toml::value<std::string>* input = crowd[key][index]["input"].as_string())
        *input = (absolute(crowd_path).parent_path() / input->get()).string();
    }
  }
  return crowd;
}

toml::table& get_or_add_table(toml::table& parent, const char* key) {
  const TomlValue value = TomlValue(parent)[key];
  if (value && !parent[key].is_table()) value.throw_error("must be a table");
  return *parent.emplace<toml::table>(key).first->second.as_table();
}

void save_table(const path& file_path, const toml::table& table) {
  std::ostringstream text;
  text << "# `ridgecast provision` rewrites this file. Pass your cameras and audience as --crowd.\n"
       << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  update_file(file_path, text.str(), FileAccess::world_readable);
}

}  // namespace

path find_crowd_path(const path& requested_path, const path& output_directory) {
  const path saved_path = output_directory / kCrowdFile;
  return requested_path.empty() && exists(saved_path) ? saved_path : requested_path;
}

std::string format_planned_survey(const WifiPlan& plan, Survey survey) {
  survey.channel_cells.clear();
  for (const SurveyedPole& pole : survey.poles) {
    survey.channel_cells.push_back(
        fmt::to_string(plan.access_points_by_label.at(pole.label).channel.number));
  }
  return format_survey(survey);
}

toml::table build_plan_scenario(const WifiPlan& plan, const PlanInputs& inputs,
                                const path& directory) {
  toml::table scenario = inputs.crowd_path.empty() ? create_token_crowd(inputs.survey.poles)
                                                   : load_crowd(inputs.crowd_path);
  toml::table& relays = get_or_add_table(scenario, "relays");
  relays.erase("grid");
  relays.erase("positions");
  relays.insert_or_assign("csv", kSurveyFile);
  const ChannelPlan& channels = plan.channels;
  toml::table& backbone = get_or_add_table(get_or_add_table(scenario, "radio"), "backbone");
  backbone.insert_or_assign("channels", std::ssize(channels.backbone_channels));
  backbone.insert_or_assign("unicast_mbps", channels.get_backbone_mbps());
  backbone.insert_or_assign("broadcast_mbps",
                            channels.backbone_channels[0].get_mesh_broadcast_mbps());
  // Ranges in the crowd's file are measurements, so they stand.
  backbone.insert("range_m", std::lround(plan.backbone.range_m));
  backbone.insert("interference_range_m", std::lround(plan.backbone.interference_range_m));
  toml::table& access = get_or_add_table(get_or_add_table(scenario, "radio"), "access");
  const std::vector<LegalChannel> access_channels = channels.list_active_access_channels();
  access.insert_or_assign("channels", std::ssize(access_channels));
  access.insert_or_assign("channels_2ghz",
                          std::ranges::count_if(access_channels, &WifiChannel::is_2ghz));
  access.insert_or_assign("unicast_mbps", get_access_mbps(access_channels.front()));
  access.erase("unicast_mbps_2ghz");
  if (access_channels.back().is_2ghz())
    access.insert("unicast_mbps_2ghz", get_access_mbps(access_channels.back()));
  access.insert_or_assign("broadcast_mbps", kAccessBroadcastMbps);
  access.insert_or_assign("etsi_minimums", plan.has_etsi_minimums);
  access.insert("max_stations", plan.settings.max_station_count);
  access.insert("interference_range_m", std::lround(plan.get_access_interference_range()));

  update_file(directory / kSurveyFile, format_planned_survey(plan, inputs.survey),
              FileAccess::world_readable);
  return scenario;
}

path save_plan_scenario(const WifiPlan& plan, const PlanInputs& inputs, const path& directory) {
  path scenario_path = directory / "plan.toml";
  // The crowd's file may be an edited plan.toml, so it is copied first.
  if (!inputs.crowd_path.empty()) save_table(directory / kCrowdFile, load_crowd(inputs.crowd_path));
  save_table(scenario_path, build_plan_scenario(plan, inputs, directory));
  return scenario_path;
}

}  // namespace ridgecast::provision
