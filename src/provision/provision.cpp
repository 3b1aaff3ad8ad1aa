#include "provision/provision.hpp"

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

std::optional<WifiPlan> plan_requested_wifi(const SiteRequest& request, const Survey& survey,
                                            const Identity& site) {
  const WifiSettings settings =
      merge_wifi_settings(request.wifi, request.output_directory / kWifiSettingsFile);
  if (settings == WifiSettings()) return std::nullopt;
  return plan_wifi(settings, request.regulatory_database_path, survey.poles, *site.certificate,
                   read_wall_clock());
}

/// Writes the settings for the next run, and the scenario, whose path it returns.
path save_wifi_plan(const WifiPlan& plan, const Survey& survey, const path& directory) {
  constexpr const char* kSurveyFile = "plan.csv";
  save_wifi_settings(plan.settings, directory / kWifiSettingsFile);
  update_file(directory / kSurveyFile, format_survey({plan.poles, survey.projection}),
              FileAccess::world_readable);
  path scenario_path = directory / "plan.toml";
  update_file(scenario_path, format_plan_scenario(plan, kSurveyFile), FileAccess::world_readable);
  return scenario_path;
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
  result.wifi = plan_requested_wifi(request, survey, site);
  if (result.wifi)
    result.scenario_path = save_wifi_plan(*result.wifi, survey, request.output_directory);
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
