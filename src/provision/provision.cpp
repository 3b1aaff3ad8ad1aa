#include "provision/provision.hpp"

#include <fmt/format.h>

#include "control/json.hpp"
#include "control/key_files.hpp"
#include "daemon/config_file.hpp"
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

/// Returns the identifiers of those of `poles` that have a certificate in `output_directory`.
std::set<NodeId> read_pole_ids(const std::vector<SurveyedPole>& poles,
                               const path& output_directory) {
  std::set<NodeId> ids;
  for (const SurveyedPole& pole : poles) {
    if (const path certificate_path = output_directory / pole.label / "pole.cert";
        exists(certificate_path))
      ids.insert(load_certificate(certificate_path)->public_key.get_id());
  }
  return ids;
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
        "widths, pass --weather-radar-channels for 120 to 128, or remove the column",
        survey.poles[index].label, cells[index], plan.settings.access_width_mhz,
        fmt::join(numbers, ", "));
  }
}

std::optional<WifiPlan> plan_requested_wifi(const SiteRequest& request, const PlanInputs& inputs,
                                            const Identity& site) {
  const WifiSettings settings = merge_wifi_settings(request.wifi, request.given_wifi_members,
                                                    request.output_directory / kWifiSettingsFile);
  const auto& projection = inputs.survey.projection;
  if (settings == WifiSettings() && request.crowd_path.empty()) return std::nullopt;
  if (projection) check_axis_order(projection->origin_degrees, settings.country);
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
  std::vector<SurveyedPole> poles = aligned.poles;
  const Survey& whole_site = aligned.whole_site;

  SystemRandom random;
  ProvisionedSite result{key_directory / "operator.token", key_directory / "authority.crt"};
  result.warnings = survey.warnings;
  std::ranges::move(describe_isolated_poles(whole_site.poles, kDefaultBackboneRangeMetres),
                    std::back_inserter(result.warnings));
  const PlanInputs inputs{whole_site,
                          find_crowd_path(request.crowd_path, request.output_directory)};
  result.wifi = plan_requested_wifi(request, inputs, site);
  if (result.wifi) {
    if (result.warnings.size() > survey.warnings.size()) {
      result.warnings.push_back(fmt::format("the planned transmit power reaches about {:.0f} m",
                                            result.wifi->backbone.range_m));
    }
    if (std::ranges::count(result.wifi->channels.access_channels, RadarCheck::weather,
                           &LegalChannel::radar_check) > 0) {
      result.warnings.emplace_back(
          "the 10-minute radar check of channels 120 to 128 is eleven checks of 60 s; unless your "
          "regulator accepts that, pass --weather-radar-channels=false");
    }
    result.scenario_path = save_plan_scenario(*result.wifi, inputs, request.output_directory);
    save_wifi_settings(result.wifi->settings, request.output_directory / kWifiSettingsFile);
  } else if (whole_site.projection &&
             read_existing_labels(request.output_directory).labels.empty()) {
    // A site that has been provisioned has had this warning, or is installed already.
    check_site_on_land(whole_site.projection->origin_degrees);
    if (const auto warning = describe_suspect_axis_order(whole_site.projection->origin_degrees))
      result.warnings.push_back(*warning);
  }
  const SiteTime now = read_wall_clock();
  if (!exists(result.authority_path) ||
      !is_certificate_current(read_small_file(result.authority_path), site, now)) {
    update_file(result.authority_path, create_authority_certificate(site, random),
                FileAccess::world_readable);
  }
  const SharedSettings settings{
      site,
      now,
      compute_sha256(to_bytes(load_or_create_token(result.operator_token_path, random))),
      read_small_file(result.authority_path),
      request.template_path,
      request.output_directory / kLastTemplateFile,
      result.wifi};
  std::ranges::copy(aligned.warnings, std::back_inserter(result.warnings));
  save_map_origin(aligned, request.output_directory);
  if (!survey.label_heading.empty()) {
    update_file(request.output_directory / kLabelHeadingFile, survey.label_heading,
                FileAccess::world_readable);
  }
  std::set<NodeId> site_pole_ids = read_pole_ids(whole_site.poles, request.output_directory);
  const auto has_outdated_pole_list = [&](const path& directory) {
    return site_pole_ids.size() < whole_site.poles.size() ||
           site_pole_ids != list_issued_poles(directory, *site.certificate);
  };
  // The plan's power and channels can change for the poles that the survey omits.
  std::ranges::copy_if(aligned.omitted_poles, std::back_inserter(poles), [&](const auto& pole) {
    const path directory = request.output_directory / pole.label;
    return has_outdated_pole_list(directory) ||
           (result.wifi && !has_planned_radio_settings(directory, pole, *result.wifi));
  });
  SharedSettings omitted_settings = settings;
  omitted_settings.template_path.clear();
  ChangeLog change_log(request.output_directory, poles);
  for (const SurveyedPole& pole : poles) {
    on_progress(result.poles.size(), poles.size());
    const path directory = request.output_directory / pole.label;
    write_pole_directory(directory, pole,
                         result.poles.size() < aligned.poles.size() ? settings : omitted_settings,
                         random);
    const NodeId id = load_certificate(directory / "pole.cert")->public_key.get_id();
    result.poles.push_back({pole, id, directory});
    site_pole_ids.insert(id);
  }
  std::string pole_list;
  for (const NodeId id : site_pole_ids) pole_list += format_id(id) + '\n';
  for (auto& pole : result.poles) {
    if (!exists(pole.directory / kPoleListFile) || has_outdated_pole_list(pole.directory))
      replace_file(pole.directory / kPoleListFile, pole_list, FileAccess::world_readable);
    pole.change = change_log.take_change(pole.directory.filename());
  }
  if (!request.template_path.empty()) {
    update_file(settings.last_template_path, read_small_file(request.template_path),
                FileAccess::world_readable);
  }
  const auto has_later_keys_file = [](const ProvisionedPole& pole) {
    return pole.change != DirectoryChange::unchanged && exists(pole.directory / kLaterWifiKeysFile);
  };
  if (std::ranges::any_of(result.poles, has_later_keys_file) && result.wifi &&
      (!result.wifi->settings.password.empty() ||
       result.wifi->channels.backbone_channels.size() > 1)) {
    result.warnings.push_back(fmt::format(
        "an earlier version provisioned these poles, so the Wi-Fi password and the second backbone "
        "interface are in {}, which only the current version reads; upgrade the poles first",
        kLaterWifiKeysFile));
  }
  change_log.save_digests();
  for (const path& directory : {request.output_directory, key_directory})
    sync_file_system(directory);
  return result;
}

}  // namespace ridgecast::provision
