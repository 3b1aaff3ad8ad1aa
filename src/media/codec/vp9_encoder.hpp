#pragma once

#include <vpx/vpx_encoder.h>

#include "media/codec/ffmpeg.hpp"
#include "media/codec/ladder.hpp"
#include "media/codec/rate_controller.hpp"

namespace ridgecast::media {

/// Encodes pictures as VP9 spatial layers, each predicted from its own previous frame and from the
/// layer below.
class Vp9Encoder {
 public:
  Vp9Encoder(const std::vector<FrameSize>& layer_sizes, const Preset& preset,
             const LayerSpeeds& speeds, unsigned thread_count);
  Vp9Encoder(const Vp9Encoder&) = delete;
  ~Vp9Encoder();

  /// Returns one frame for each layer. `picture` is 8-bit 4:2:0 at the
  /// top layer's size. Every kFramesPerSegment-th picture, from the first, is a key picture.
  std::vector<Bytes> encode_picture(const AVFrame& picture, bool is_scene_change,
                                    RateControllers& controllers);

 private:
  static void store_frame(vpx_codec_cx_pkt_t* packet, void* self);
  void enlarge_output_buffer(FrameSize size);
  void check_result(vpx_codec_err_t result);

  vpx_codec_ctx_t codec_{};
  vpx_svc_extra_cfg_t layer_parameters_;
  std::vector<Bytes> frames_;
  std::int64_t frame_index_ = 0;
};

}  // namespace ridgecast::media
