#include "media/codec/vp9_encoder.hpp"

#include <vpx/vp8cx.h>

#include <utility>

#include "media/format/thinned_base.hpp"

namespace ridgecast::media {
namespace {

constexpr int kLayerCount = kMaxLayerCount;

vpx_codec_enc_cfg_t build_configuration(FrameSize size, const Preset& preset,
                                        unsigned thread_count) {
  vpx_codec_enc_cfg_t config{};
  vpx_codec_enc_config_default(vpx_codec_vp9_cx(), &config, 0);
  config.g_w = size.width;
  config.g_h = size.height;
  config.g_timebase = {1, kFrameRate};
  config.g_threads = thread_count;
  config.g_lag_in_frames = 0;
  // Without this, a frame's entropy coding depends on layers that a receiver may not have.
  config.g_error_resilient = VPX_ERROR_RESILIENT_DEFAULT;
  config.kf_mode = VPX_KF_DISABLED;
  // Every frame gets its quantizer from a RateController. The mode still selects speed features.
  config.rc_end_usage = VPX_CBR;
  config.rc_dropframe_thresh = 0;
  config.ss_number_layers = kLayerCount;
  config.ts_number_layers = 1;
  config.ts_rate_decimator[0] = 1;
  config.temporal_layering_mode = VP9E_TEMPORAL_LAYERING_MODE_BYPASS;
  config.rc_target_bitrate = 0;
  for (int layer = 0; layer < kLayerCount; ++layer) {
    config.layer_target_bitrate[layer] = preset.get_video_kbps(layer);
    config.rc_target_bitrate += config.layer_target_bitrate[layer];
  }
  return config;
}

vpx_svc_extra_cfg_t build_layer_parameters(const std::vector<FrameSize>& sizes,
                                           const LayerSpeeds& speeds) {
  vpx_svc_extra_cfg_t parameters{.temporal_layering_mode = VP9E_TEMPORAL_LAYERING_MODE_BYPASS};
  for (int layer = 0; layer < kLayerCount; ++layer) {
    parameters.scaling_factor_num[layer] = 1;
    parameters.scaling_factor_den[layer] = sizes.back().width / sizes[layer].width;
    parameters.speed_per_layer[layer] = speeds[layer];
  }
  return parameters;
}

/// Layer s writes reference buffer s alone, so dropping higher layers never affects it. A droppable
/// base frame writes kDroppableFrameBuffer instead, so no other base frame depends on it.
vpx_svc_ref_frame_config_t build_references(unsigned frame_index) {
  const bool is_key_picture = frame_index == 0;
  vpx_svc_ref_frame_config_t references{};
  for (int layer = 0; layer < kLayerCount; ++layer) {
    const int lower_layer = std::max(layer - 1, 0);
    references.lst_fb_idx[layer] = is_key_picture ? lower_layer : layer;
    references.gld_fb_idx[layer] = is_key_picture ? layer : lower_layer;
    references.alt_fb_idx[layer] = references.lst_fb_idx[layer];
    references.reference_last[layer] = 1;
    references.reference_golden[layer] = !is_key_picture && layer > 0 ? 1 : 0;
    references.update_buffer_slot[layer] = 1 << layer;
    references.duration[layer] = 1;
  }
  if (is_droppable_frame(frame_index)) {
    references.alt_fb_idx[0] = references.gld_fb_idx[1] = kDroppableFrameBuffer;
    references.update_buffer_slot[0] = 1 << kDroppableFrameBuffer;
  }
  return references;
}

vpx_image_t wrap_picture(const AVFrame& picture) {
  vpx_image_t image{};
  vpx_img_wrap(&image, VPX_IMG_FMT_I420, picture.width, picture.height, 1, picture.data[0]);
  std::copy_n(picture.data, 3, image.planes);
  std::copy_n(picture.linesize, 3, image.stride);
  return image;
}

}  // namespace

Vp9Encoder::Vp9Encoder(const std::vector<FrameSize>& layer_sizes, const Preset& preset,
                       const LayerSpeeds& speeds, unsigned thread_count)
    : layer_parameters_(build_layer_parameters(layer_sizes, speeds)) {
  constexpr unsigned kInterLayerPredictionOn = 0;
  const auto config = build_configuration(layer_sizes.back(), preset, thread_count);
  check_result(vpx_codec_enc_init(&codec_, vpx_codec_vp9_cx(), &config, 0));
  check_result(vpx_codec_control(&codec_, VP9E_SET_SVC, 1));
  check_result(vpx_codec_control(&codec_, VP9E_SET_SVC_PARAMETERS, &layer_parameters_));
  check_result(vpx_codec_control(&codec_, VP8E_SET_CPUUSED, speeds.back()));
  check_result(vpx_codec_control(&codec_, VP9E_SET_SVC_INTER_LAYER_PRED, kInterLayerPredictionOn));
  check_result(vpx_codec_control(&codec_, VP9E_SET_SVC_GF_TEMPORAL_REF, 0));
  check_result(vpx_codec_control(&codec_, VP9E_SET_COLOR_SPACE, VPX_CS_BT_709));
  check_result(vpx_codec_control(&codec_, VP9E_SET_ROW_MT, 1));
  // Rows give enough parallelism, and tiles cost bits.
  check_result(vpx_codec_control(&codec_, VP9E_SET_TILE_COLUMNS, 0));
  vpx_codec_priv_output_cx_pkt_cb_pair_t callback{store_frame, this};
  check_result(vpx_codec_control(&codec_, VP9E_REGISTER_CX_CALLBACK, &callback));
  enlarge_output_buffer(layer_sizes.back());
}

/// libvpx 1.12 starts a layer if the size of a raw picture is free in its output buffer, and checks
/// no bound, but a frame of noise at a low quantizer is larger than that. It sizes the buffer from
/// each call's pixel format before it checks the flags, and never shrinks it. So a rejected call
/// with 16-bit samples doubles the buffer. See journal/base-layer-size.md.
void Vp9Encoder::enlarge_output_buffer(FrameSize size) {
  constexpr vpx_enc_frame_flags_t kConflictingFlags = VP8_EFLAG_NO_UPD_GF | VP8_EFLAG_FORCE_GF;
  const std::unique_ptr<vpx_image_t, decltype(&vpx_img_free)> image(
      vpx_img_alloc(nullptr, VPX_IMG_FMT_I42016, size.width, size.height, 1), vpx_img_free);
  if (!image) throw std::bad_alloc();
  if (vpx_codec_encode(&codec_, image.get(), 0, 1, kConflictingFlags, VPX_DL_REALTIME) !=
      VPX_CODEC_INVALID_PARAM) {
    throw std::runtime_error("libvpx did not reject conflicting frame flags");
  }
}

void Vp9Encoder::store_frame(vpx_codec_cx_pkt_t* packet, void* self) {
  const auto* data = static_cast<const std::uint8_t*>(packet->data.frame.buf);
  static_cast<Vp9Encoder*>(self)->frames_.emplace_back(data, data + packet->data.frame.sz);
}

Vp9Encoder::~Vp9Encoder() { vpx_codec_destroy(&codec_); }

std::vector<Bytes> Vp9Encoder::encode_picture(const AVFrame& picture, bool is_scene_change,
                                              RateControllers& controllers) {
  const bool is_key_picture = frame_index_ % kFramesPerSegment == 0;
  for (int layer = 0; layer < kLayerCount; ++layer) {
    layer_parameters_.min_quantizers[layer] = layer_parameters_.max_quantizers[layer] =
        controllers[layer].choose_quantizer(frame_index_ % kFramesPerSegment, is_scene_change);
  }
  check_result(vpx_codec_control(&codec_, VP9E_SET_SVC_PARAMETERS, &layer_parameters_));
  vpx_svc_layer_id_t first_layer{};
  auto references = build_references(frame_index_ % kFramesPerSegment);
  const vpx_image_t image = wrap_picture(picture);
  check_result(vpx_codec_control(&codec_, VP9E_SET_SVC_LAYER_ID, &first_layer));
  check_result(vpx_codec_control(&codec_, VP9E_SET_SVC_REF_FRAME_CONFIG, &references));
  check_result(vpx_codec_encode(&codec_, &image, frame_index_++, 1,
                                is_key_picture ? VPX_EFLAG_FORCE_KF : 0, VPX_DL_REALTIME));
  // libvpx returns between two layers once their frames fill half of its buffer, as those of
  // noise do. A call without a picture encodes at least one more layer.
  for (int call_count = 1; frames_.size() < kLayerCount && call_count < kLayerCount; ++call_count) {
    check_result(vpx_codec_encode(&codec_, nullptr, frame_index_, 1, 0, VPX_DL_REALTIME));
  }
  if (frames_.size() != kLayerCount) {
    throw std::runtime_error(
        fmt::format("libvpx returned {} layers instead of {}", frames_.size(), kLayerCount));
  }
  for (int layer = 0; layer < kLayerCount; ++layer) {
    controllers[layer].record_frame(frames_[layer].size());
  }
  return std::exchange(frames_, {});
}

void Vp9Encoder::check_result(vpx_codec_err_t result) {
  if (result == VPX_CODEC_OK) return;
  throw std::runtime_error(fmt::format("libvpx failed: {}", vpx_codec_err_to_string(result)));
}

}  // namespace ridgecast::media
