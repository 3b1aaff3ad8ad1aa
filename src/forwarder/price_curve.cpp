#include "forwarder/price_curve.hpp"

#include <cmath>

// journal/layer-admission.md has the measurements behind these constants.

namespace ridgecast {
namespace {

constexpr double kExclusiveAddLoad = 0.95;
constexpr double kExclusiveKeepLoad = 1.06;
/// A few senders take turns well. Among many, each waits for several that do not hear one another,
/// and its backoffs hardly advance once the channel is 85% busy.
constexpr double kSparseAddLoad = 0.745;
constexpr double kSparseKeepLoad = 0.84;
constexpr double kDenseAddLoad = 0.51;
constexpr double kDenseKeepLoad = 0.82;
constexpr double kSparseNeighborCount = 3;
constexpr double kDenseNeighborCount = 7;
/// On a device's only radio most video is broadcast, and a collision causes no retry.
constexpr double kSingleRadioAddLoad = 0.9;
constexpr double kSingleRadioKeepLoad = 1.3;

constexpr double kAddToKeepPriceRatio = 12;
/// Keeps the price finite under any load.
constexpr double kMaxLoadChange = 2;
/// The share of its bid that a viewer spends on one hop.
constexpr double kBudgetShare = 0.3;

}  // namespace

PriceCurve::PriceCurve(const LinkProperties& link, std::size_t neighbor_count)
    : add_load_(kExclusiveAddLoad), keep_load_(kExclusiveKeepLoad) {
  if (!link.is_backbone_radio()) return;
  if (link.is_access) {
    add_load_ = kSingleRadioAddLoad;
    keep_load_ = kSingleRadioKeepLoad;
    return;
  }
  const double density = std::clamp((static_cast<double>(neighbor_count) - kSparseNeighborCount) /
                                        (kDenseNeighborCount - kSparseNeighborCount),
                                    0.0, 1.0);
  add_load_ = std::lerp(kSparseAddLoad, kDenseAddLoad, density);
  keep_load_ = std::lerp(kSparseKeepLoad, kDenseKeepLoad, density);
}

double PriceCurve::compute_price(double load, double viewer_count) const {
  return kBudgetShare * viewer_count * compute_factor(load - keep_load_);
}

double PriceCurve::compute_factor(double load_change) const {
  return std::pow(kAddToKeepPriceRatio,
                  std::min(load_change, kMaxLoadChange) / (keep_load_ - add_load_));
}

}  // namespace ridgecast
