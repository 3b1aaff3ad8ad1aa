#pragma once

#include "testbed/scenario/site_plan.hpp"

namespace ridgecast::testbed {

/// The nodes that a flow crosses, from its source on.
using Path = std::vector<NodeIndex>;

/// Returns the rate of the manifests, index packets and chunks of one feed's base layer.
double compute_base_layer_kbps(const SitePlan& plan);

/// Sends raw full frames along each of `paths` at many paces, while the others carry
/// `competing_kbps`. Returns true if each path, at some pace, delivers `kbps` in every 10 s window.
bool has_raw_goodput(const SitePlan& plan, const std::vector<Path>& paths, double kbps,
                     double competing_kbps);

}  // namespace ridgecast::testbed
