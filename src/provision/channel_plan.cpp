#include "provision/channel_plan.hpp"

#include <set>

#include "runtime/failure.hpp"

namespace ridgecast::provision {
namespace {

/// At one modulation, the rate of 802.11ac is proportional to this number.
int count_data_subcarriers(int width_mhz) {
  return width_mhz == 80 ? 234 : width_mhz == 40 ? 108 : 52;
}

std::optional<ChannelPlan> build_plan(const std::vector<WifiChannel>& channels,
                                      const std::vector<SurveyPoint>& positions,
                                      ChannelWidths widths) {
  std::vector<WifiChannel> candidates = channels;
  std::erase_if(candidates, [&](const WifiChannel& channel) {
    return channel.width_mhz != widths.backbone_mhz;
  });
  if (candidates.empty()) return std::nullopt;
  // Radar on the backbone's channel disturbs the whole site.
  ChannelPlan plan{std::ranges::min(candidates, {}, &WifiChannel::needs_radar_detection), channels};
  std::erase_if(plan.access_channels, [&](const WifiChannel& channel) {
    return channel.width_mhz != widths.access_mhz || channel.overlaps(plan.backbone);
  });
  if (plan.access_channels.empty()) return std::nullopt;
  std::ranges::stable_sort(plan.access_channels, {}, &WifiChannel::needs_radar_detection);
  plan.assignment = assign_channels(positions, plan.access_channels.size());
  return plan;
}

std::vector<int> list_widths(int requested_mhz, std::vector<int> default_widths) {
  return requested_mhz == 0 ? std::move(default_widths) : std::vector{requested_mhz};
}

}  // namespace

std::size_t ChannelPlan::count_sharing_poles(double range_m) const {
  std::set<std::size_t> poles;
  for (std::size_t pole = 0; pole < assignment.size(); ++pole) {
    if (assignment[pole].reuse_distance_m < range_m)
      poles.insert({pole, assignment[pole].nearest_user});
  }
  return poles.size();
}

int ChannelPlan::get_backbone_mbps() const {
  return 400 * count_data_subcarriers(backbone.width_mhz) / count_data_subcarriers(80);
}

int ChannelPlan::get_access_mbps() const {
  return 150 * count_data_subcarriers(access_channels[0].width_mhz) / count_data_subcarriers(40);
}

ChannelPlan plan_channels(const std::vector<WifiChannel>& channels,
                          const std::vector<SurveyedPole>& poles, ChannelWidths widths) {
  const std::vector<int> access_widths = list_widths(widths.access_mhz, {40, 20});
  std::optional<ChannelPlan> plan;
  for (const int backbone_mhz : list_widths(widths.backbone_mhz, {80, 40, 20})) {
    for (const int access_mhz : access_widths) {
      plan = build_plan(channels, list_positions(poles), {backbone_mhz, access_mhz});
      if (!plan) continue;
      // Wide access channels are chosen only if the cells of each are disjoint. But a narrower
      // backbone costs more than some sharing does (journal/joining-wifi.md).
      const bool does_fit = access_mhz == access_widths.back()
                                ? 2 * plan->count_sharing_poles() < poles.size()
                                : plan->count_sharing_poles(2 * kCellRadiusMetres) == 0;
      if (does_fit) return *plan;
    }
  }
  if (!plan) {
    throw_invalid_input(
        "the channel plan does not fit: the country's {} usable outdoor channels of 20 MHz at 5 "
        "GHz "
        "cannot hold both a backbone channel and an access channel of the required widths",
        std::ranges::count(channels, 20, &WifiChannel::width_mhz));
  }
  const auto closest =
      std::ranges::min_element(plan->assignment, {}, &AssignedChannel::reuse_distance_m);
  throw_invalid_input(
      "the channel plan does not fit: a backbone of {} MHz leaves {} access channels of {} MHz, so "
      "{} of {} poles would interfere with another; {:?} and {:?} would share one {:.0f} m apart",
      plan->backbone.width_mhz, plan->access_channels.size(), access_widths.back(),
      plan->count_sharing_poles(), poles.size(), poles[closest->nearest_user].label,
      poles[closest - plan->assignment.begin()].label, closest->reuse_distance_m);
}

}  // namespace ridgecast::provision
