#pragma once

#include "planner/access_model.hpp"

/// Searches of the AccessModel for channels and positions. Each is deterministic.
namespace ridgecast::planner {

/// Returns a model of `poles`, with the channels that it rates best.
AccessModel choose_channels(const std::vector<SurveyPoint>& poles,
                            std::vector<ViewerCluster> clusters, AccessLimits limits);

/// Appends `pole_count` poles where channels are fullest. Then it moves the poles from the index
/// `first_movable_pole` on, and retunes any pole, wherever the model rates that better.
void add_poles(std::size_t pole_count, std::size_t first_movable_pole, AccessModel& model);

}  // namespace ridgecast::planner
