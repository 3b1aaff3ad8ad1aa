#include "survey/channel_assignment.hpp"

#include <algorithm>

namespace ridgecast {

std::vector<AssignedChannel> assign_channels(
    std::span<const SurveyPoint> poles, std::size_t channel_count,
    std::span<const std::optional<std::size_t>> fixed_channels) {
  std::vector<AssignedChannel> assignment;
  for (const SurveyPoint pole : poles) {
    const std::optional<std::size_t> fixed_channel = assignment.size() < fixed_channels.size()
                                                         ? fixed_channels[assignment.size()]
                                                         : std::nullopt;
    std::vector<AssignedChannel> candidates;
    while (candidates.size() < (fixed_channel ? *fixed_channel + 1 : channel_count))
      candidates.push_back({candidates.size()});
    for (std::size_t earlier = 0; earlier < assignment.size(); ++earlier) {
      const std::size_t channel = assignment[earlier].channel_index;
      const double distance_m = compute_distance(pole, poles[earlier]);
      if (channel < candidates.size() && distance_m < candidates[channel].reuse_distance_m) {
        candidates[channel] = {channel, earlier, distance_m};
      }
    }
    assignment.push_back(
        fixed_channel ? candidates.back()
                      : std::ranges::max(candidates, {}, &AssignedChannel::reuse_distance_m));
  }
  return assignment;
}

}  // namespace ridgecast
