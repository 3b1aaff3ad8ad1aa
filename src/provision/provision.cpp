#include "provision/provision.hpp"

#include <fmt/format.h>

#include "control/key_files.hpp"
#include "provision/change_log.hpp"
#include "provision/country_check.hpp"
#include "provision/map_origin.hpp"
#include "provision/wifi_files.hpp"
#include "provision/x509.hpp"
#include "runtime/failure.hpp"
#include "runtime/files.hpp"
#include "runtime/system_random.hpp"
#include "runtime/wall_clock.hpp"
#include "survey/connectivity.hpp"
#include "toml/toml_value.hpp"

namespace ridgecast::provision {
namespace {

using std::filesystem::path;

constexpr const char* kWifiSettingsFile = "wifi.json";
constexpr const char* kLastTemplateFile = "last-template.toml";
constexpr const char* kLabelHeadingFile = ".label-heading";

ExistingLabels read_existing_labels(const path& output_directory) {
  ExistingLabels existing;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(output_directory, error)) {
    const std::string label = entry.path().filename();
    if (label[0] != '.' && exists(entry.path() / "pole.cert", error)) existing.labels.insert(label);
  }
  if (exists(output_directory / kLabelHeadingFile, error))
    existing.heading = read_small_file(output_directory / kLabelHeadingFile);
  return existing;
}

std::string load_or_create_token(const path& token_path, Random& random) {
  if (!exists(token_path)) {
    create_file(token_path, fmt::format("{:016x}{:016x}\n", random.draw_bits(), random.draw_bits()),
                FileAccess::owner_only);
  }
  std::string token = read_small_file(token_path);
  token.erase(token.find_last_not_of(" \r\n") + 1);
  if (token.empty()) throw_invalid_input("{} is empty", token_path.string());
  return token;
}

/// Plans the channels, and obeys the survey's `channel` column if it has one.
void apply_surveyed_channels(const Survey& survey, WifiPlan& plan) {
  ChannelRequest request = get_channel_request(plan.settings);
  const std::vector<std::string>& cells = survey.channel_cells;
  for (std::size_t index = 0; index < cells.size(); ++index)
    request.access_numbers[survey.poles[index].label] = std::atoi(cells[index].c_str());
  apply_channels(plan_channels(plan.outdoor_channels, plan.poles, request), plan);
  std::vector<std::string> numbers;
  for (const LegalChannel& channel : plan.channels.access_channels)
    numbers.push_back(fmt::to_string(channel.number));
  for (std::size_t index = 0; index < cells.size(); ++index) {
    if (std::ranges::count(numbers, cells[index]) > 0) continue;
    throw_invalid_input(
        "the survey gives {:?} channel {:?}, but the access channels of {} MHz are {}; change the "
        "widths or remove the column",
        survey.poles[index].label, cells[index], plan.settings.access_width_mhz,
        fmt::join(numbers, ", "));
  }
}

std::optional<WifiPlan> plan_requested_wifi(const SiteRequest& request, const PlanInputs& inputs,
                                            const Identity& site) {
  const WifiSettings settings = merge_wifi_settings(request.wifi, request.given_wifi_members,
                                                    request.output_directory / kWifiSettingsFile);
  if (settings == WifiSettings() && request.crowd_path.empty()) return std::nullopt;
  if (const auto& projection = inputs.survey.projection)
    check_axis_order(projection->origin_degrees, settings.country);
  WifiPlan plan = prepare_wifi_plan(settings, request.regulatory_database_path, inputs.survey.poles,
                                    *site.certificate, read_wall_clock());
  if (request.choose_channels) {
    // Only this run's options constrain a new plan.
    plan.settings.backbone_width_mhz = request.wifi.backbone_width_mhz;
    plan.settings.access_width_mhz = request.wifi.access_width_mhz;
    plan.settings.access_channels_by_label.clear();
    apply_channels(request.choose_channels(plan, inputs), plan);
  } else {
    apply_surveyed_channels(inputs.survey, plan);
  }
  return plan;
}

}  // namespace

ProvisionedSite provision_site(const SiteRequest& request, const Identity& site,
                               const path& key_directory, const ProgressHandler& on_progress) {
  const Survey survey = get_or_throw(
      load_survey(request.survey_path, read_existing_labels(request.output_directory)));
  for (const SurveyedPole& pole : survey.poles) check_label(pole.label);
  const AlignedSurvey aligned =
      align_with_provisioned_poles(survey, request.output_directory, site);
  const std::vector<SurveyedPole>& poles = aligned.poles;

  SystemRandom random;
  ProvisionedSite result{key_directory / "operator.token", key_directory / "authority.crt"};
  result.warnings = survey.warnings;
  std::ranges::move(describe_isolated_poles(survey.poles, kDefaultBackboneRangeMetres),
                    std::back_inserter(result.warnings));
  const PlanInputs inputs{survey, find_crowd_path(request.crowd_path, request.output_directory)};
  result.wifi = plan_requested_wifi(request, inputs, site);
  if (result.wifi) {
    if (result.warnings.size() > survey.warnings.size()) {
      result.warnings.push_back(fmt::format("the planned transmit power reaches about {:.0f} m",
                                            result.wifi->backbone.range_m));
    }
    result.scenario_path = save_plan_scenario(*result.wifi, inputs, request.output_directory);
    save_wifi_settings(result.wifi->settings, request.output_directory / kWifiSettingsFile);
  }
  const SharedSettings settings{
      site,
      read_wall_clock(),
      compute_sha256(to_bytes(load_or_create_token(result.operator_token_path, random))),
      request.template_path,
      request.output_directory / kLastTemplateFile,
      result.wifi};
  if (!exists(result.authority_path) ||
      !is_certificate_current(read_small_file(result.authority_path), site, settings.now)) {
    update_file(result.authority_path, create_authority_certificate(site, random),
                FileAccess::world_readable);
  }
  std::ranges::copy(aligned.warnings, std::back_inserter(result.warnings));
  save_map_origin(aligned, request.output_directory);
  if (!survey.label_heading.empty()) {
    update_file(request.output_directory / kLabelHeadingFile, survey.label_heading,
                FileAccess::world_readable);
  }
  ChangeLog change_log(request.output_directory, poles);
  std::set<std::string> added_keys;
  for (const SurveyedPole& pole : poles) {
    on_progress(result.poles.size(), poles.size());
    const path directory = request.output_directory / pole.label;
    const std::set<std::string> unknown_keys = list_keys_unknown_to_pole(directory);
    write_pole_directory(directory, pole, settings, random);
    const DirectoryChange change = change_log.take_change(pole.label);
    if (!unknown_keys.empty()) {
      for (const auto& [key, value] : load_toml_file(directory / "ridgecastd.toml")) {
        if (unknown_keys.contains(std::string(key.str()))) added_keys.emplace(key.str());
      }
    }
    const NodeId id = load_certificate(directory / "pole.cert")->public_key.get_id();
    result.poles.push_back({pole, id, directory, change});
  }
  if (!request.template_path.empty()) {
    update_file(settings.last_template_path, read_small_file(request.template_path),
                FileAccess::world_readable);
  }
  if (!added_keys.empty()) {
    result.warnings.push_back(fmt::format(
        "an earlier version provisioned these poles, and its installed ridgecastd does not start "
        "with the new keys {}, even if the pole runs a later fleet release; install the current "
        "package on each pole to which you copy ridgecastd.toml",
        fmt::join(added_keys, ", ")));
  }
  change_log.save_digests();
  for (const path& directory : {request.output_directory, key_directory})
    sync_file_system(directory);
  return result;
}

}  // namespace ridgecast::provision
