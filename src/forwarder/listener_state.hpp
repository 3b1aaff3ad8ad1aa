#pragma once

#include "content/segment.hpp"

namespace ridgecast {

/// What a sender knows about one neighbour's capture of the symbols that it sends to others.
class ListenerState {
 public:
  /// Records that `symbol_count` symbols of `layer` went to another neighbour in place of this one.
  void record_overheard(SegmentNumber segment, unsigned layer, unsigned symbol_count);
  /// Records symbols that were addressed to the neighbour. They count as repair only in a layer
  /// that it was meant to overhear.
  void record_addressed(SegmentNumber segment, unsigned layer, unsigned symbol_count);
  /// Returns the symbols of repair that the neighbour needs for each one that it should overhear.
  double get_repair_ratio() const;
  /// Of the neighbours that need the same symbols, the one with the highest rank is addressed.
  double compute_rank() const;

  /// From the neighbour's latest BlockRequest.
  bool is_listener = false;
  bool is_relay = false;

 private:
  SegmentNumber segment_ = kAnySegment;
  /// Bit i is set if symbols of layer i of `segment_` were to be overheard.
  std::uint8_t layer_mask_ = 0;
  float overheard_count_ = 0;
  float repair_count_ = 0;
  /// The ratio up to the segment before `segment_`, whose repairs are complete.
  std::optional<float> repair_ratio_;
};

}  // namespace ridgecast
