#include "provision/provision.hpp"

#include <fmt/format.h>

#include "control/key_files.hpp"
#include "provision/wifi_files.hpp"
#include "provision/x509.hpp"
#include "runtime/failure.hpp"
#include "runtime/files.hpp"
#include "runtime/system_random.hpp"
#include "runtime/wall_clock.hpp"
#include "survey/connectivity.hpp"

namespace ridgecast::provision {
namespace {

using std::filesystem::path;

constexpr const char* kWifiSettingsFile = "wifi.json";
constexpr const char* kLastTemplateFile = "last-template.toml";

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

/// A new pole can move the origin of a projected survey. Translates its poles to the coordinates of
/// those that are already provisioned, so that their files stay as they are.
std::vector<SurveyedPole> align_with_provisioned_poles(Survey survey, const path& output_directory,
                                                       const Identity& site) {
  constexpr double kRoundingToleranceMetres = 0.25;
  std::vector<std::pair<SurveyPoint*, SurveyPoint>> provisioned_positions;
  std::vector<SurveyPoint> offsets;
  for (auto& [label, position] : survey.poles) {
    if (const auto provisioned = read_provisioned_position(output_directory / label, site)) {
      provisioned_positions.emplace_back(&position, *provisioned);
      offsets.push_back({provisioned->x - position.x, provisioned->y - position.y});
    }
  }
  if (!survey.projection || offsets.empty()) return survey.poles;
  const SurveyPoint offset = compute_median_point(offsets);
  for (SurveyedPole& pole : survey.poles) {
    pole.position = {pole.position.x + offset.x, pole.position.y + offset.y};
  }
  for (const auto& [position, provisioned] : provisioned_positions) {
    if (compute_distance(*position, provisioned) < kRoundingToleranceMetres)
      *position = provisioned;
  }
  return survey.poles;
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
  const WifiSettings settings =
      merge_wifi_settings(request.wifi, request.output_directory / kWifiSettingsFile);
  if (settings == WifiSettings() && request.crowd_path.empty()) return std::nullopt;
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
  const Survey survey = get_or_throw(load_survey(request.survey_path));
  for (const SurveyedPole& pole : survey.poles) check_label(pole.label);
  const auto poles = align_with_provisioned_poles(survey, request.output_directory, site);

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
  for (const SurveyedPole& pole : poles) {
    on_progress(result.poles.size(), poles.size());
    const path directory = request.output_directory / pole.label;
    const DirectoryChange change = write_pole_directory(directory, pole, settings, random);
    const NodeId id = load_certificate(directory / "pole.cert")->public_key.get_id();
    result.poles.push_back({pole, id, directory, change});
  }
  if (!request.template_path.empty()) {
    update_file(settings.last_template_path, read_small_file(request.template_path),
                FileAccess::world_readable);
  }
  return result;
}

}  // namespace ridgecast::provision
