#include "survey/channel_assignment.hpp"

#include <algorithm>

namespace ridgecast {

std::vector<AssignedChannel> assign_channels(std::span<const SurveyPoint> poles,
                                             std::size_t channel_count) {
  std::vector<AssignedChannel> assignment;
  for (const SurveyPoint pole : poles) {
    std::vector<AssignedChannel> candidates;
    while (candidates.size() < channel_count) candidates.push_back({candidates.size()});
    for (std::size_t earlier = 0; earlier < assignment.size(); ++earlier) {
      const std::size_t channel = assignment[earlier].channel_index;
      const double distance_m = compute_distance(pole, poles[earlier]);
      if (distance_m < candidates[channel].reuse_distance_m) {
        candidates[channel] = {channel, earlier, distance_m};
      }
    }
    assignment.push_back(std::ranges::max(candidates, {}, &AssignedChannel::reuse_distance_m));
  }
  return assignment;
}

}  // namespace ridgecast
