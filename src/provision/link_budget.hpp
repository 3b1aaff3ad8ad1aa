#pragma once

#include <span>

#include "provision/regulatory_database.hpp"
#include "survey/projection.hpp"
#include "wifi/mesh_radio.hpp"

/// Transmit powers and ranges in free space. See journal/transmit-power.md.
namespace ridgecast::provision {

inline constexpr int kDefaultAntennaGainDbi = 3;

struct LinkConditions {
  int antenna_gain_dbi = kDefaultAntennaGainDbi;
  int obstacle_loss_db = 0;

  /// Returns what a link between two poles gains over free space.
  int get_gain_db() const { return 2 * antenna_gain_dbi - obstacle_loss_db; }
};

struct BackboneBudget {
  MeshPower power;
  /// Where the signal falls to the peering threshold, and to the carrier-sense threshold.
  double range_m = 0;
  double interference_range_m = 0;
};

/// Returns the lowest legal power at which most of `poles` reach beyond their nearest neighbours,
/// and all are connected that can be.
BackboneBudget plan_backbone_budget(std::span<const SurveyPoint> poles, const LegalChannel& channel,
                                    LinkConditions conditions);

/// Returns `power`, widened so that it peers with a plan of any width for the same poles, and
/// limited so that it is legal on all `channels`.
MeshPower get_search_power(MeshPower power, std::span<const LegalChannel> channels,
                           int antenna_gain_dbi);

/// Returns the power, in dBm, that holds a phone in a crowd at the edge of a cell.
int plan_access_power(const LegalChannel& channel, int antenna_gain_dbi);

/// Returns the distance, in metres, within which two access radios at that power sense each other.
double compute_access_interference_range(const LegalChannel& channel, LinkConditions conditions);

}  // namespace ridgecast::provision
