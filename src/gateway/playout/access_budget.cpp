#include "gateway/playout/access_budget.hpp"

namespace ridgecast::gateway {
namespace {

/// The shares of the radio's goodput up to which a layer is added, and kept.
constexpr double kAddUtilization = 0.75;
constexpr double kKeepUtilization = 0.85;
constexpr Duration kDemandLifetime = 4s;

}  // namespace

unsigned AccessBudget::admit_viewer(ViewerId id, const StreamPtr& stream, unsigned max_layer_count,
                                    double byte_capacity) {
  const TimePoint now = scheduler_.now();
  std::erase_if(viewers_, [&](const auto& entry) { return entry.second.expiry <= now; });
  Viewer& viewer = viewers_[id];
  const unsigned previous_ceiling = viewer.ceiling;
  viewer = {stream, std::min<unsigned>(max_layer_count, stream->layer_kbps.size()), 1,
            now + kDemandLifetime};
  // Every viewer gets a layer before any gets the next.
  double byte_rate = 0;
  for (unsigned layer = 0; layer < viewer.max_layer_count; ++layer) {
    for (const auto& [other_id, other] : viewers_) {
      if (layer < other.max_layer_count) byte_rate += other.stream->layer_kbps[layer] * 125.0;
      const double utilization = layer < previous_ceiling ? kKeepUtilization : kAddUtilization;
      if (other_id == id && byte_rate <= utilization * byte_capacity) viewer.ceiling = layer + 1;
    }
  }
  return viewer.ceiling;
}

}  // namespace ridgecast::gateway
