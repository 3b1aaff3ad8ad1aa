#pragma once

#include "night/guardians.hpp"

namespace ridgecast::night {

/// Returns the share of a night that each pole at `positions` sleeps, if all batteries start equal,
/// poles within `link_range_m` have a link, and none has viewers or stored video.
std::vector<double> forecast_sleep_ratios(std::span<const SitePosition> positions,
                                          double link_range_m, double access_range_m);

}  // namespace ridgecast::night
