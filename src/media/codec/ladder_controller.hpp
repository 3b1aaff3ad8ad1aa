#pragma once

#include "media/codec/ladder.hpp"
#include "media/codec/rate_controller.hpp"

namespace ridgecast::media {

/// The state from which a segment is encoded: the size and the rate controller of each layer. The
/// base layer has the ladder's size if its rate allows, and is otherwise reduced to half of each
/// side. See journal/base-layer-size.md.
class LadderController {
 public:
  LadderController(const Ladder& ladder, const Preset& preset);

  const std::vector<FrameSize>& get_layer_sizes() const { return layer_sizes_; }
  RateControllers& get_rate_controllers() { return rate_controllers_; }

  /// Chooses the next segment's base size from the quantizers of the previous one.
  void choose_base_size();
  /// Returns true if the current base segment will be too large, even at the highest quantizer.
  bool exceeds_base_rate() const;
  /// Returns true if the current segment must be encoded again after set_base_reduced(true).
  bool should_restart_segment() const { return !is_base_reduced_ && exceeds_base_rate(); }

  // These are valid only between segments.
  void set_base_reduced(bool is_reduced);
  /// Prepares to encode again the segment with which `attempt` exceeded its rates.
  void reserve_excess(const LadderController& attempt);

 private:
  FrameSize full_base_size_;
  std::vector<FrameSize> layer_sizes_;
  RateControllers rate_controllers_;
  bool is_base_reduced_ = false;
};

}  // namespace ridgecast::media
