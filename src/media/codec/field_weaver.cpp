#include "media/codec/field_weaver.hpp"

#include <tuple>

extern "C" {
#include <libavutil/imgutils.h>
}

namespace ridgecast::media {
namespace {

/// Copies `field` to the even lines of `frame` if `is_top`, and otherwise to the odd lines.
void copy_field(const AVFrame& field, bool is_top, AVFrame& frame) {
  std::array<std::uint8_t*, 4> planes{};
  std::array<const std::uint8_t*, 4> field_planes{};
  std::array<int, 4> strides{};
  for (std::size_t plane = 0; plane < planes.size() && frame.data[plane] != nullptr; ++plane) {
    planes[plane] = frame.data[plane] + (is_top ? 0 : frame.linesize[plane]);
    strides[plane] = 2 * frame.linesize[plane];
    field_planes[plane] = field.data[plane];
  }
  av_image_copy(planes.data(), strides.data(), field_planes.data(), field.linesize,
                static_cast<AVPixelFormat>(field.format), field.width, field.height);
}

bool is_field_pair(const AVFrame& first, const AVFrame& second) {
  return first.top_field_first != second.top_field_first &&
         std::tie(first.width, first.height, first.format) ==
             std::tie(second.width, second.height, second.format);
}

}  // namespace

void FieldWeaver::add_field(FramePtr field) {
  if (first_field_ && is_field_pair(*first_field_, *field)) {
    const FramePtr first = std::move(first_field_);
    return output_frame(*first, *field);
  }
  flush_field();
  first_field_ = std::move(field);
}

void FieldWeaver::flush_field() {
  if (const FramePtr field = std::move(first_field_)) output_frame(*field, *field);
}

void FieldWeaver::output_frame(const AVFrame& first, const AVFrame& second) {
  // No frame has pixels this narrow, so such a ratio describes the pixels of a field.
  constexpr double kMaxFieldPixelAspect = 0.74;
  FramePtr frame(av_frame_alloc());
  frame->format = first.format;
  frame->width = first.width;
  frame->height = 2 * first.height;
  check_status(av_frame_get_buffer(frame.get(), 0), "allocate a frame");
  check_status(av_frame_copy_props(frame.get(), &first), "allocate a frame");
  frame->pkt_duration = second.pts + second.pkt_duration - first.pts;
  if (av_q2d(first.sample_aspect_ratio) < kMaxFieldPixelAspect) {
    frame->sample_aspect_ratio = av_mul_q(first.sample_aspect_ratio, {2, 1});
  }
  copy_field(first, first.top_field_first != 0, *frame);
  copy_field(second, first.top_field_first == 0, *frame);
  on_frame_(std::move(frame));
}

}  // namespace ridgecast::media
