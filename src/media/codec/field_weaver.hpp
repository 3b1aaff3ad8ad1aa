#pragma once

#include "media/codec/ffmpeg.hpp"

namespace ridgecast::media {

/// Joins the pictures of a field sequence, each half of a frame's height, into interlaced frames.
class FieldWeaver {
 public:
  explicit FieldWeaver(FrameHandler on_frame) : on_frame_(std::move(on_frame)) {}

  /// The `top_field_first` of `field` tells whether it is a top field.
  void add_field(FramePtr field);
  /// Outputs a field that has no partner, with each of its lines doubled.
  void flush_field();

 private:
  void output_frame(const AVFrame& first, const AVFrame& second);

  FrameHandler on_frame_;
  FramePtr first_field_;
};

}  // namespace ridgecast::media
