#pragma once

#include "node/node.hpp"

namespace ridgecast {

/// Its video travels through the HTTP proxies of testbed/cdn. Its nodes are Ridgecast's, and supply
/// only routes, names and the custody of the lowest rendition.
inline constexpr std::string_view kCdnStrategy = "cdn";

/// Returns the strategy called "ridgecast", "ndn" or "cdn". All nodes of a site must use the same.
/// Each "-MECHANISM" after "ridgecast" turns that mechanism off.
Result<Strategy> create_strategy(std::string_view name);

/// Returns the `cdn` player's choice among renditions, which it counts from 1 as if they were
/// layers.
std::unique_ptr<LayerPolicy> create_rendition_policy(const StreamPtr& stream,
                                                     std::vector<std::uint32_t> rendition_kbps);

}  // namespace ridgecast
