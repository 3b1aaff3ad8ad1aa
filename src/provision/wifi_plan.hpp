#pragma once

#include <map>

#include "provision/channel_plan.hpp"
#include "provision/wifi_settings.hpp"
#include "security/certificate.hpp"

namespace ridgecast::provision {

struct PlannedAccessPoint {
  std::size_t address_block = 0;  ///< From 1 to kAddressBlockCount.
  std::string bssid;
  WifiChannel channel;
  /// The labels of the poles whose cells overlap this one's, nearest first.
  std::vector<std::string> neighbor_labels;
};

struct WifiPlan {
  /// With defaults in place of the choices that the operator left open.
  WifiSettings settings;
  /// Those of the country, without `settings.excluded_channels`.
  std::vector<WifiChannel> outdoor_channels;
  /// In the order in which they got their channels.
  std::vector<SurveyedPole> poles;
  ChannelPlan channels;
  std::map<std::string, PlannedAccessPoint> access_points_by_label;
  std::string mesh_id;
  std::string player_url;
  /// The operator's private key and certificate chain. Empty: the player uses plain HTTP.
  std::string public_pem;
};

/// Writes nothing. Throws Failure if an input is invalid or the plan does not fit.
WifiPlan plan_wifi(const WifiSettings& settings, const std::filesystem::path& database_path,
                   const std::vector<SurveyedPole>& poles, const Certificate& site, SiteTime now);

}  // namespace ridgecast::provision
