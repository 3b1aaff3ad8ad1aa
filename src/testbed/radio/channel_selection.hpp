#pragma once

#include "testbed/scenario/site_plan.hpp"

namespace ridgecast::testbed {

/// Returns each pole's access channel, from 1: the plan's own or else, in index order, the channel
/// whose nearest earlier user is farthest away. Requires at least one access channel.
std::vector<std::uint16_t> assign_pole_channels(const SitePlan& plan);

}  // namespace ridgecast::testbed
