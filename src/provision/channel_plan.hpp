#pragma once

#include <map>

#include "provision/regulatory_database.hpp"
#include "survey/channel_assignment.hpp"
#include "survey/survey.hpp"

namespace ridgecast::provision {

inline constexpr double kCellRadiusMetres = 50;
/// Closer poles on one access channel share its airtime.
inline constexpr double kInterferenceRangeMetres = 70;
/// An access point sends multicast at its lowest basic rate.
inline constexpr int kAccessBroadcastMbps = 6;

struct ChannelRequest {
  /// 20, 40 or 80 MHz; 0 lets the planner choose.
  int backbone_mhz = 0;
  int access_mhz = 0;
  std::size_t backbone_count = 1;
  /// By label. Poles keep these channels, unless one of them is not in the plan.
  std::map<std::string, int> access_numbers;
  /// Permits channel 144 for the backbone, and four channels at 2.4 GHz. Without it, a plan has
  /// them only if `access_numbers` needs them.
  bool uses_extended_spectrum = false;
};

struct ChannelPlan {
  /// One for each backbone radio, all of one width.
  std::vector<LegalChannel> backbone_channels;
  /// No two channels of a plan overlap. Those at 5 GHz have one width. Those at 2.4 GHz have
  /// 20 MHz and come last, and only the crowd planner or the survey assigns them.
  std::vector<LegalChannel> access_channels;
  std::vector<AssignedChannel> assignment;  ///< By pole.

  const LegalChannel& get_access_channel(std::size_t pole_index) const {
    return access_channels[assignment[pole_index].channel_index];
  }
  /// Returns `access_channels`, without those at 2.4 GHz that no pole uses.
  std::vector<LegalChannel> list_active_access_channels() const;
  /// Counts the poles whose `nearest_user` is closer than `range_m`, and those users.
  std::size_t count_sharing_poles(double range_m = kInterferenceRangeMetres) const;
  int get_backbone_mbps() const;
};

int get_access_mbps(const WifiChannel& channel);

/// Returns those of `channels` that a backbone radio may use.
std::vector<LegalChannel> list_backbone_channels(std::vector<LegalChannel> channels);

/// Returns a plan for each pair of widths that `request` and `channels` permit, widest backbone
/// first and then widest access channels first. Throws Failure if there is none.
std::vector<ChannelPlan> list_channel_plans(const std::vector<LegalChannel>& channels,
                                            const std::vector<SurveyedPole>& poles,
                                            const ChannelRequest& request);

/// Chooses the widest of `channels` with which most poles share their access channel's airtime with
/// no other pole. Throws Failure, and names two poles that would share, if there are too few.
ChannelPlan plan_channels(const std::vector<LegalChannel>& channels,
                          const std::vector<SurveyedPole>& poles, const ChannelRequest& request);

}  // namespace ridgecast::provision
