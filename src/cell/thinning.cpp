#include "cell/thinning.hpp"

#include <cmath>

#include "content/thinned_manifest.hpp"

namespace ridgecast::cell {

ThinnedCost compute_thinned_cost(const Stream& stream, const Manifest& manifest) {
  const std::optional<ThinnedBase> thinned_base = read_thinned_base(manifest);
  if (!thinned_base) return {};
  const double nominal_size =
      stream.layer_kbps.at(0) * kBytesPerKilobit * to_seconds(kSegmentDuration);
  // The segments of a still scene are far below their nominal size, but the next one may not be.
  const double size_share =
      std::max(thinned_base->payload_size /
                   std::max<double>(manifest.layers.front().payload_size, nominal_size),
               kTuning.min_thinned_share);
  return {size_share, std::lerp(size_share, 1.0, kTuning.fixed_airtime_share)};
}

TimePoint find_thinning_start(const ViewerTable& viewers, TimePoint now,
                              const std::function<double(double)>& compute_load) {
  double byte_rate = viewers.sum_viewers(now).byte_rate;
  TimePoint start = TimePoint::max();
  if (compute_load(byte_rate) <= kTuning.thinning_load) return start;
  std::vector<const Viewer*> admitted = viewers.list_admitted_viewers(now);
  std::ranges::sort(admitted, std::greater(), &Viewer::admitted_at);
  for (const Viewer* viewer : admitted) {
    if (viewer->thinned_share == 1) continue;
    start = viewer->admitted_at;
    byte_rate -= viewer->byte_rate - viewer->get_min_byte_rate();
    if (compute_load(byte_rate) <= kTuning.thinning_load) break;
  }
  return start;
}

}  // namespace ridgecast::cell
