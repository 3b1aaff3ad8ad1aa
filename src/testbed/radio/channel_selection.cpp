#include "testbed/radio/channel_selection.hpp"

namespace ridgecast::testbed {

std::vector<std::uint16_t> assign_pole_channels(const SitePlan& plan) {
  std::vector<std::uint16_t> channels;
  std::vector<Position> positions;
  for (NodeIndex pole = 0; pole < plan.pole_count; ++pole) {
    positions.push_back(plan.nodes[pole].get_position());
    std::vector<double> nearest_user_m(plan.settings.access_channel_count, HUGE_VAL);
    for (NodeIndex earlier = 0; earlier < pole; ++earlier) {
      double& distance = nearest_user_m[channels[earlier] - 1];
      distance = std::min(distance, compute_distance(positions[pole], positions[earlier]));
    }
    channels.push_back(std::ranges::max_element(nearest_user_m) - nearest_user_m.begin() + 1);
  }
  return channels;
}

}  // namespace ridgecast::testbed
