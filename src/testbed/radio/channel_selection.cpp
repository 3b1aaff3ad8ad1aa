#include "testbed/radio/channel_selection.hpp"

#include "survey/channel_assignment.hpp"

namespace ridgecast::testbed {

std::vector<std::uint16_t> assign_pole_channels(const SitePlan& plan) {
  if (!plan.pole_channels.empty()) return plan.pole_channels;
  std::vector<SurveyPoint> positions;
  for (NodeIndex pole = 0; pole < plan.pole_count; ++pole) {
    const Position position = plan.nodes[pole].get_position();
    positions.push_back({position.x, position.y});
  }
  std::vector<std::uint16_t> channels(positions.size());
  std::ranges::transform(
      assign_channels(positions, plan.settings.access_channel_count), channels.begin(),
      [](const AssignedChannel& assigned) { return assigned.channel_index + 1; });
  return channels;
}

}  // namespace ridgecast::testbed
