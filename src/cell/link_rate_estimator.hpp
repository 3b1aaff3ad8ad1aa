#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/time.hpp"

namespace ridgecast::cell {

/// Estimates the rate of one phone's own link from the durations of its transfers. The capacity of
/// the whole radio is the ChannelEstimator's.
class LinkRateEstimator {
 public:
  /// `elapsed` runs from the write of `byte_count` bytes to their acknowledgement.
  void record_transfer(std::size_t byte_count, Duration elapsed);
  /// Returns the rate that the layers may take, or nothing if no transfer has been limited by it.
  std::optional<double> estimate_usable_kbps() const;
  /// Returns how long the link needs for a base layer, beyond the wait in the response window.
  Duration estimate_base_transfer_time(std::span<const std::uint32_t> layer_kbps) const;

 private:
  /// Decaying sums over the transfers.
  double transferred_bytes_ = 0;
  double transfer_seconds_ = 0;
};

}  // namespace ridgecast::cell
