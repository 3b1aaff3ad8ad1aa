#pragma once

#include "link/link_device.hpp"

namespace ridgecast {

/// The price of a channel as a function of its load. It is proportional to the viewers who use the
/// channel, so the load settles at the same point for any audience, and it has no state that could
/// wind up. A layer is added at a higher price than it is kept, which keeps the picture steady.
class PriceCurve {
 public:
  PriceCurve(const LinkProperties& link, std::size_t neighbor_count);

  /// Returns the price for keeping a layer.
  double compute_price(double load, double viewer_count) const;
  /// Returns the factor by which adding a layer that causes `load_change` costs more.
  double compute_add_factor(double load_change) const {
    return compute_factor(load_change + keep_load_ - add_load_);
  }
  /// Returns the factor by which the price changes if the load changes by `load_change`.
  double compute_factor(double load_change) const;
  /// Returns the load above which layers of average value are dropped.
  double get_keep_load() const { return keep_load_; }

 private:
  /// The loads at which a layer of average value can just be added, and kept.
  double add_load_;
  double keep_load_;
};

}  // namespace ridgecast
