#pragma once

#include "cell/viewer_table.hpp"
#include "content/segment.hpp"

/// Which viewers of a full access radio get the thinned base layer. See journal/thinned-base.md.
namespace ridgecast::cell {

/// What a viewer needs if its segments are thinned, relative to a nominal base layer.
struct ThinnedCost {
  double size_share = 1;
  double airtime_share = 1;
};

/// Returns the cost of segments like that of `manifest`. Both shares are 1 if it cannot be thinned.
ThinnedCost compute_thinned_cost(const Stream& stream, const Manifest& manifest);

/// Returns the latest time T such that thinning all the admitted `viewers` who began to play at T
/// or later lowers their load to `thinning_load`. Returns TimePoint::max() if nobody need be
/// thinned. `compute_load` maps the browsers' total byte rate to the load.
TimePoint find_thinning_start(const ViewerTable& viewers, TimePoint now,
                              const std::function<double(double)>& compute_load);

}  // namespace ridgecast::cell
