#pragma once

#include <cstdint>
#include <span>

#include "base/time.hpp"

namespace ridgecast::gateway {

/// Estimates the rate of one phone's own link from the durations of its transfers. The capacity of
/// the whole radio is the ChannelEstimator's.
class LinkRateEstimator {
 public:
  /// `elapsed` runs from the write of `byte_count` bytes to their acknowledgement.
  void record_transfer(std::size_t byte_count, Duration elapsed);
  /// Returns how many layers the link carries, from 1 to `max_layer_count`.
  unsigned count_fitting_layers(std::span<const std::uint32_t> layer_kbps,
                                unsigned max_layer_count) const;
  /// Returns how long the link needs for a base layer, beyond the wait in the response window.
  Duration estimate_base_transfer_time(std::span<const std::uint32_t> layer_kbps) const;

 private:
  /// Requires `transfer_seconds_` > 0.
  double estimate_usable_kbps() const;

  /// Decaying sums over the transfers.
  double transferred_bytes_ = 0;
  double transfer_seconds_ = 0;
};

}  // namespace ridgecast::gateway
