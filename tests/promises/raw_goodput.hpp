#pragma once

#include "testbed/scenario/site_plan.hpp"

namespace ridgecast::testbed {

/// The nodes that a flow crosses, from its source on.
using Path = std::vector<NodeIndex>;

/// Returns the rate of the manifests, index packets and chunks of one feed's base layer.
double compute_base_layer_kbps(const SitePlan& plan);

/// Sends raw full frames along each of `paths` at many paces, while the others carry
/// `competing_kbps`. Returns the highest goodput that every path reaches in every 10 s window.
double measure_raw_goodput_kbps(const SitePlan& plan, const std::vector<Path>& paths,
                                double competing_kbps);

}  // namespace ridgecast::testbed
