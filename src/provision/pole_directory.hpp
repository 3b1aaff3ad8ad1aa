#pragma once

#include <filesystem>

#include "provision/wifi_plan.hpp"

/// The directory that becomes /etc/ridgecast on one pole. The functions throw Failure.
namespace ridgecast::provision {

/// What the directories of all poles share.
struct SharedSettings {
  Identity site;
  SiteTime now;
  Digest operator_token_digest;
  std::string authority_pem;
  /// If empty, an existing pole keeps its settings.
  std::filesystem::path template_path;
  /// New poles start from this file or, if it does not exist, from the packaged template.
  std::filesystem::path last_template_path;
  std::optional<WifiPlan> wifi;
};

enum class DirectoryChange { created, updated, unchanged };

/// Returns the position in the configuration in `directory`, if there is one. Throws if the
/// directory belongs to another site than `site`.
std::optional<SurveyPoint> read_provisioned_position(const std::filesystem::path& directory,
                                                     const Identity& site);

/// Returns true if `directory` has the radio settings that `plan` gives `pole`.
bool has_planned_radio_settings(const std::filesystem::path& directory, const SurveyedPole& pole,
                                const WifiPlan& plan);

/// Creates `directory`, or brings it up to date and keeps its key.
void write_pole_directory(const std::filesystem::path& directory, const SurveyedPole& pole,
                          const SharedSettings& settings, Random& random);

}  // namespace ridgecast::provision
