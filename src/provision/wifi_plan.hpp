#pragma once

#include <map>

#include "provision/channel_plan.hpp"
#include "provision/link_budget.hpp"
#include "provision/wifi_settings.hpp"
#include "security/certificate.hpp"

namespace ridgecast::provision {

struct PlannedAccessPoint {
  std::size_t address_block = 0;  ///< From 1 to kAddressBlockCount.
  std::string bssid;
  LegalChannel channel;
};

struct WifiPlan {
  /// With defaults in place of the choices that the operator left open.
  WifiSettings settings;
  /// Those of the country, without `settings.excluded_channels`.
  std::vector<LegalChannel> outdoor_channels;
  /// It holds for all bands, since `fleet` can change a pole's channel but not its hostapd.conf.
  bool has_etsi_minimums = false;
  /// In the order in which they got their channels.
  std::vector<SurveyedPole> poles;
  ChannelPlan channels;
  BackboneBudget backbone;
  std::map<std::string, PlannedAccessPoint> access_points_by_label;
  std::string mesh_id;
  std::string player_url;
  /// The operator's private key and certificate chain. Empty: the player uses plain HTTP.
  std::string public_pem;

  /// Returns the distance, in metres, within which two 5 GHz access radios sense each other.
  double get_access_interference_range() const;
};

/// Returns a plan that has everything but its channels and what depends on them. Writes nothing.
/// Throws Failure if an input is invalid.
WifiPlan prepare_wifi_plan(const WifiSettings& settings, const std::filesystem::path& database_path,
                           const std::vector<SurveyedPole>& poles, const Certificate& site,
                           SiteTime now);

ChannelRequest get_channel_request(const WifiSettings& settings);

/// Gives `plan` the `channels`, whose assignment is in the order of `plan.poles`.
void apply_channels(ChannelPlan channels, WifiPlan& plan);

}  // namespace ridgecast::provision
