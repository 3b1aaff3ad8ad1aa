#pragma once

#include <functional>

#include "provision/plan_scenario.hpp"
#include "provision/pole_directory.hpp"

namespace ridgecast::provision {

struct SiteRequest {
  std::filesystem::path survey_path;
  std::filesystem::path output_directory;
  std::filesystem::path template_path;  ///< See SharedSettings.
  /// Members that are not set keep their values from the previous run in `output_directory`.
  WifiSettings wifi;
  /// The names of the members of `wifi` that are set, even if to an empty or zero value.
  std::set<std::string> given_wifi_members;
  std::filesystem::path regulatory_database_path = "/lib/firmware/regulatory.db";
  /// A scenario file with the expected cameras and audience. Later runs keep a copy for plan.toml.
  std::filesystem::path crowd_path;
  /// Chooses the channels for `crowd_path`. If it is not set, they depend on the poles' spacing
  /// alone.
  std::function<ChannelPlan(const WifiPlan&, const PlanInputs&)> choose_channels;
};

struct ProvisionedPole : SurveyedPole {
  NodeId id{};
  std::filesystem::path directory;
  DirectoryChange change = DirectoryChange::unchanged;
};

struct ProvisionedSite {
  std::filesystem::path operator_token_path;
  std::filesystem::path authority_path;
  std::vector<ProvisionedPole> poles;
  /// Absent unless a country has been chosen.
  std::optional<WifiPlan> wifi;
  std::filesystem::path scenario_path;  ///< The scenario of `wifi`.
  /// About the survey, and about its poles that have no neighbour.
  std::vector<std::string> warnings;
};

using ProgressHandler = std::function<void(std::size_t completed_count, std::size_t pole_count)>;

/// Creates or updates one directory for each surveyed pole, and the operator's token and the
/// authority's certificate in `key_directory`. Throws Failure.
ProvisionedSite provision_site(const SiteRequest& request, const Identity& site,
                               const std::filesystem::path& key_directory,
                               const ProgressHandler& on_progress);

}  // namespace ridgecast::provision
