#pragma once

#include "link/access_category.hpp"
#include "testbed/scenario/site_plan.hpp"

namespace ridgecast::testbed {

/// The nodes that a flow crosses, from its source on.
using Path = std::vector<NodeIndex>;

/// Returns the rate of the manifests, index packets and chunks of one feed's base layer.
double compute_base_layer_kbps(const SitePlan& plan);

/// Sends raw full frames along all of `paths` at once, at many paces. Returns true if, at some
/// pace, each path delivers `kbps` in every 10 s window. All faults of `plan` last throughout.
/// It tries only every `pace_stride`-th pace.
bool has_raw_goodput(const SitePlan& plan, const std::vector<Path>& paths, double kbps,
                     AccessCategory category = AccessCategory::best_effort,
                     unsigned pace_stride = 1);

}  // namespace ridgecast::testbed
