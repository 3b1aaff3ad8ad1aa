#pragma once

#include <algorithm>

#include "media/format/media_parameters.hpp"

namespace ridgecast::media {

/// Chooses the quantizer of each frame of one layer, so that quality is steady and each segment has
/// the layer's nominal size. libvpx's own control evens out frames instead, and overshoots when
/// pictures repeat; see journal/layer-efficiency.md.
///
/// The model is: frame size = complexity / 2^(quantizer / kHalvingStep).
class RateController {
 public:
  /// With `droppable_kbps`, the layer is a base layer: `kbps` is the rate of the frames that
  /// thinning keeps, and the droppable frames add at most `droppable_kbps`.
  RateController(std::uint32_t kbps, FrameSize size,
                 std::optional<std::uint32_t> droppable_kbps = {});

  /// Returns 1 to 63. `frame_index` counts from the segment's key picture. At a scene change, past
  /// frames do not predict the size.
  int choose_quantizer(unsigned frame_index, bool is_scene_change);
  /// Records the size of the frame whose quantizer was chosen last.
  void record_frame(std::size_t byte_count);
  /// Keeps what was learned from the frames so far, which will be encoded again.
  void discard_frames() { surplus_bytes_ = 0; }
  /// Makes the next segment smaller by as much as the segment of `attempt` was too large.
  void reserve_excess(const RateController& attempt) {
    surplus_bytes_ = std::min(attempt.surplus_bytes_, 0.0);
  }
  /// Rescales the model for frames of `size`.
  void set_frame_size(FrameSize size);

  /// Returns the mean quantizer of the current segment's inter frames.
  double get_mean_quantizer() const { return mean_quantizer_; }
  /// Returns the share of the current segment's frames that have been recorded.
  double get_segment_progress() const { return 1.0 * recorded_frame_count_ / frame_count_; }
  /// Returns the current segment's size, as a multiple of the nominal one, if all of its remaining
  /// frames get the highest quantizer.
  double predict_min_size_ratio() const;

 private:
  /// The budget and the model of a base layer's droppable frames.
  struct DroppableFrames {
    double segment_bytes = 0;
    double remaining_bytes = 0;
    double complexity = 0;
    unsigned sample_count = 0;
  };

  int choose_droppable_quantizer(unsigned frame_index);
  void record_droppable_frame(std::size_t byte_count);
  double get_initial_quantizer() const;
  void update_quantizer(unsigned frame_index);
  void reset_model();

  std::optional<DroppableFrames> droppable_;
  /// These and the following counts, sizes and complexities leave out the droppable frames.
  unsigned frame_count_;
  double segment_bytes_;
  double pixel_count_;
  /// Of the current segment.
  unsigned recorded_frame_count_ = 0;
  double recorded_bytes_ = 0;
  /// The nominal size of the frames so far, less their real size.
  double surplus_bytes_ = 0;
  /// Of inter frames.
  double quantizer_ = 0;
  double inter_complexity_ = 0;
  unsigned sample_count_ = 0;
  double key_complexity_ = 0;
  double mean_quantizer_;

  int frame_quantizer_ = 0;
  bool is_key_frame_ = false;
  bool is_droppable_frame_ = false;
  bool is_scene_change_ = false;
};

using RateControllers = std::vector<RateController>;  ///< One for each layer.

}  // namespace ridgecast::media
