#include "media/codec/rate_controller.hpp"

#include <algorithm>
#include <cmath>

#include "media/format/thinned_base.hpp"

namespace ridgecast::media {
namespace {

constexpr double kMinQuantizer = 1;  // 0 is lossless.
constexpr double kMaxQuantizer = 63;
/// Raising the quantizer by this much roughly halves a frame.
constexpr double kHalvingStep = 9;
/// Of an inter frame of ordinary footage, in bytes.
constexpr double kTypicalComplexityPerPixel = 0.1;
/// All of a segment is predicted from its key frame, so that frame gets a lower quantizer.
constexpr double kKeyQuantizerRatio = 0.6;
constexpr double kMaxKeyFrameShare = 0.4;
/// The inter complexity is a moving average over about this many frames.
constexpr double kAveragedFrameCount = 12;
/// Frames are small while the quantizer is above that of their reference, so it falls slowly.
constexpr double kQuantizerDecreaseGain = 0.5;
/// A surplus or deficit is spread over at least this many frames, into the next segment.
constexpr double kMinHorizonFrames = 10;
/// The shares of a segment's size that the next one can inherit.
constexpr double kMaxDeficit = 0.2;
constexpr double kMaxSurplus = 0.1;
/// After any overshoot, a frame keeps this share of the mean frame size.
constexpr double kMinFrameShare = 0.1;

double compute_segment_bytes(std::uint32_t kbps) {
  return kbps * 1000.0 / 8 * kFramesPerSegment / kFrameRate;
}

double solve_quantizer(double complexity, double byte_count) {
  return std::clamp(kHalvingStep * std::log2(complexity / byte_count), kMinQuantizer,
                    kMaxQuantizer);
}

double solve_complexity(double byte_count, double quantizer) {
  return byte_count * std::exp2(quantizer / kHalvingStep);
}

}  // namespace

RateController::RateController(std::uint32_t kbps, FrameSize size,
                               std::optional<std::uint32_t> droppable_kbps)
    : frame_count_(kFramesPerSegment / (droppable_kbps ? kThinnedFrameStep : 1)),
      segment_bytes_(compute_segment_bytes(kbps)),
      pixel_count_(size.width * size.height),
      mean_quantizer_(get_initial_quantizer()) {
  if (droppable_kbps) droppable_ = DroppableFrames{compute_segment_bytes(*droppable_kbps)};
  reset_model();
}

double RateController::get_initial_quantizer() const {
  return solve_quantizer(kTypicalComplexityPerPixel * pixel_count_, segment_bytes_ / frame_count_);
}

void RateController::set_frame_size(FrameSize size) {
  const double ratio = size.width * size.height / pixel_count_;
  pixel_count_ = size.width * size.height;
  inter_complexity_ *= ratio;
  key_complexity_ *= ratio;
  if (droppable_) droppable_->complexity *= ratio;
  for (double* quantizer : {&quantizer_, &mean_quantizer_}) {
    *quantizer = solve_quantizer(solve_complexity(ratio, *quantizer), 1);
  }
}

double RateController::predict_min_size_ratio() const {
  const double min_frame_bytes = inter_complexity_ / solve_complexity(1, kMaxQuantizer);
  return (recorded_bytes_ + (frame_count_ - recorded_frame_count_) * min_frame_bytes) /
         segment_bytes_;
}

void RateController::reset_model() {
  const double initial_quantizer = get_initial_quantizer();
  quantizer_ = std::max((quantizer_ + initial_quantizer) / 2, initial_quantizer);
  mean_quantizer_ = std::max(mean_quantizer_, quantizer_);
  inter_complexity_ = solve_complexity(segment_bytes_ / frame_count_, quantizer_);
  sample_count_ = 1;
}

int RateController::choose_quantizer(unsigned frame_index, bool is_scene_change) {
  // The frame after a droppable one is predicted from the picture before that one's scene change.
  is_scene_change_ =
      is_scene_change || (is_droppable_frame_ && is_scene_change_ && frame_index > 0);
  is_key_frame_ = frame_index == 0;
  is_droppable_frame_ = droppable_ && is_droppable_frame(frame_index);
  if (is_droppable_frame_) return frame_quantizer_ = choose_droppable_quantizer(frame_index);
  if (!is_key_frame_) update_quantizer(frame_index * frame_count_ / kFramesPerSegment);
  if (is_scene_change_) reset_model();
  double quantizer = quantizer_;
  if (is_key_frame_) {
    recorded_frame_count_ = 0;
    recorded_bytes_ = 0;
    if (droppable_) droppable_->remaining_bytes = droppable_->segment_bytes;
    surplus_bytes_ =
        std::clamp(surplus_bytes_, -kMaxDeficit * segment_bytes_, kMaxSurplus * segment_bytes_);
    quantizer_ = mean_quantizer_;
    quantizer = std::max(kKeyQuantizerRatio * quantizer_,
                         solve_quantizer(key_complexity_, kMaxKeyFrameShare * segment_bytes_));
  }
  frame_quantizer_ = std::lround(quantizer);
  return frame_quantizer_;
}

int RateController::choose_droppable_quantizer(unsigned frame_index) {
  // Nothing in the base layer is predicted from this frame, so its bytes buy one picture.
  if (is_scene_change_) return kMaxQuantizer;
  const unsigned remaining_count = (kFramesPerSegment - frame_index + 1) / kThinnedFrameStep;
  const double target_bytes = std::max(droppable_->remaining_bytes / remaining_count, 1.0);
  // A picture that is sharper than both of its neighbours would flicker.
  return std::lround(std::max(quantizer_, solve_quantizer(droppable_->complexity, target_bytes)));
}

void RateController::record_droppable_frame(std::size_t byte_count) {
  droppable_->remaining_bytes -= byte_count;
  if (is_scene_change_) return;
  droppable_->complexity +=
      (solve_complexity(byte_count, frame_quantizer_) - droppable_->complexity) /
      std::min<double>(++droppable_->sample_count, kAveragedFrameCount);
}

void RateController::update_quantizer(unsigned frame_index) {
  const double mean_bytes = segment_bytes_ / frame_count_;
  const double horizon = std::max<double>(frame_count_ - frame_index,
                                          kMinHorizonFrames * frame_count_ / kFramesPerSegment);
  const double target_bytes = mean_bytes + surplus_bytes_ / horizon;
  const double change =
      solve_quantizer(inter_complexity_, std::max(target_bytes, kMinFrameShare * mean_bytes)) -
      quantizer_;
  quantizer_ += change > 0 ? change : kQuantizerDecreaseGain * change;
  mean_quantizer_ += (quantizer_ - mean_quantizer_) / frame_index;
}

void RateController::record_frame(std::size_t byte_count) {
  if (is_droppable_frame_) return record_droppable_frame(byte_count);
  ++recorded_frame_count_;
  recorded_bytes_ += byte_count;
  surplus_bytes_ += segment_bytes_ / frame_count_ - byte_count;
  const double complexity = solve_complexity(byte_count, frame_quantizer_);
  if (is_key_frame_) {
    key_complexity_ = complexity;
  } else if (is_scene_change_) {
    key_complexity_ = std::max(key_complexity_, complexity);
  } else {
    inter_complexity_ +=
        (complexity - inter_complexity_) / std::min<double>(++sample_count_, kAveragedFrameCount);
  }
}

}  // namespace ridgecast::media
