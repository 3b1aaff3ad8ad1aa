#pragma once

#include "provision/regulatory_database.hpp"
#include "survey/channel_assignment.hpp"
#include "survey/survey.hpp"

namespace ridgecast::provision {

inline constexpr double kCellRadiusMetres = 50;
/// Closer poles on one access channel share its airtime.
inline constexpr double kInterferenceRangeMetres = 70;

/// 20, 40 or 80 MHz; 0 lets the planner choose.
struct ChannelWidths {
  int backbone_mhz = 0;
  int access_mhz = 0;
};

struct ChannelPlan {
  WifiChannel backbone;
  /// All of one width. None overlaps `backbone`.
  std::vector<WifiChannel> access_channels;
  std::vector<AssignedChannel> assignment;  ///< By pole.

  const WifiChannel& get_access_channel(std::size_t pole_index) const {
    return access_channels[assignment[pole_index].channel_index];
  }
  /// Counts the poles whose `nearest_user` is closer than `range_m`, and those users.
  std::size_t count_sharing_poles(double range_m = kInterferenceRangeMetres) const;
  int get_backbone_mbps() const;
  int get_access_mbps() const;
};

/// Chooses the widest of `channels` with which most poles share their access channel's airtime with
/// no other pole. Throws Failure, and names two poles that would share, if there are too few.
ChannelPlan plan_channels(const std::vector<WifiChannel>& channels,
                          const std::vector<SurveyedPole>& poles, ChannelWidths widths);

}  // namespace ridgecast::provision
