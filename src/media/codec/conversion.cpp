#include "media/codec/conversion.hpp"

#include <cmath>
#include <cstring>

#include "media/codec/downmix.hpp"

extern "C" {
#include <libavutil/pixdesc.h>
}

namespace ridgecast::media {
namespace {

/// The operations, in order, that make a picture upright.
struct Orientation {
  bool is_transposed = false;
  bool is_flipped_horizontally = false;
  bool is_flipped_vertically = false;
};

Orientation get_orientation(const AVFrame& frame) {
  const AVFrameSideData* data = av_frame_get_side_data(&frame, AV_FRAME_DATA_DISPLAYMATRIX);
  std::array<std::int32_t, 9> matrix{};
  if (data == nullptr || data->size != sizeof(matrix)) return {};
  std::memcpy(matrix.data(), data->data, sizeof(matrix));
  // The matrix maps (x, y) to (m0 x + m3 y, m1 x + m4 y).
  if (std::llabs(matrix[3]) > std::llabs(matrix[0])) return {true, matrix[3] < 0, matrix[1] < 0};
  return {false, matrix[0] < 0, matrix[4] < 0};
}

std::string describe_video_source(const AVFrame& frame) {
  return fmt::format("buffer=video_size={}x{}:pix_fmt={}:time_base=1/{}", frame.width, frame.height,
                     frame.format, kFrameRate);
}

std::string describe_audio_source(const AVFrame& frame) {
  std::array<char, 256> layout{};
  av_channel_layout_describe(&frame.ch_layout, layout.data(), layout.size());
  return fmt::format("abuffer=sample_rate={}:sample_fmt={}:channel_layout={}:time_base=1/{}",
                     frame.sample_rate, frame.format, layout.data(), kMicroseconds.den);
}

bool is_high_dynamic_range(const AVFrame& frame) {
  return frame.color_trc == AVCOL_TRC_SMPTE2084 || frame.color_trc == AVCOL_TRC_ARIB_STD_B67;
}

/// Players display the primaries of standard-definition video as those of BT.709.
bool has_wide_gamut(const AVFrame& frame) {
  return frame.color_primaries >= AVCOL_PRI_FILM && frame.color_primaries <= AVCOL_PRI_SMPTE432;
}

/// Returns the PQ or HLG signal for `light`, a fraction of the peak (ITU-R BT.2100).
double encode_light(AVColorTransferCharacteristic transfer, double light) {
  if (transfer == AVCOL_TRC_ARIB_STD_B67) {
    return light <= 1.0 / 12 ? std::sqrt(3 * light)
                             : 0.17883277 * std::log(12 * light - 0.28466892) + 0.55991073;
  }
  const double power = std::pow(light, 0.1593017578125);
  return std::pow((0.8359375 + 18.8515625 * power) / (1 + 18.6875 * power), 78.84375);
}

/// Converts HDR with the BT.2020 constant-luminance matrix (ITU-T H.273) to linear RGB, which
/// zscale does only for the BT.709 transfer function. With rescaled chroma, the other BT.2020
/// matrix gives red and blue. Green follows from those and the luminance, in linear light.
std::string describe_constant_luminance(const AVFrame& frame, std::string_view linearization) {
  constexpr double kRed = 0.2627;
  constexpr double kBlue = 0.0593;
  constexpr double kGreen = 1 - kRed - kBlue;
  const auto describe_chroma = [&](double weight) {
    return fmt::format("'32768+(val-32768)*if(lt(val,32768),{},{})'",
                       encode_light(frame.color_trc, 1 - weight) / (1 - weight),
                       (1 - encode_light(frame.color_trc, weight)) / (1 - weight));
  };
  return fmt::format(
      "format=yuv444p16le,lutyuv=y=val:u={}:v={},setparams=colorspace=bt2020nc,zscale,"
      "format=gbrpf32le,colorchannelmixer=gr={}:gg={}:gb={},zscale={},format=gbrpf32le,"
      "colorchannelmixer=gr={}:gg={}:gb={}",
      describe_chroma(kBlue), describe_chroma(kRed), kRed, kGreen, kBlue, linearization,
      -kRed / kGreen, 1 / kGreen, -kBlue / kGreen);
}

std::string describe_scaling(const AVFrame& frame, FrameSize size) {
  // Scaling comes first because zscale and tone mapping are slow.
  const std::string scale = fmt::format("scale={}:{}", size.width, size.height);
  const bool is_full_range = frame.color_range == AVCOL_RANGE_JPEG;
  const std::string zscale =
      fmt::format("{}:out_range={},zscale", scale, is_full_range ? "full" : "auto");
  if (is_high_dynamic_range(frame)) {
    // 203 cd/m2 is HDR reference white.
    constexpr std::string_view kLinearization = "t=linear:npl=203";
    const std::string linear_rgb =
        frame.colorspace == AVCOL_SPC_BT2020_CL
            ? fmt::format("{}:in_range={}:out_range=limited,{}", scale,
                          is_full_range ? "full" : "auto",
                          describe_constant_luminance(frame, kLinearization))
            : fmt::format("{}={},format=gbrpf32le", zscale, kLinearization);
    return linear_rgb + ",zscale=p=709,tonemap=mobius:desat=0,zscale=t=709:m=709:r=limited";
  }
  const bool is_linear = frame.color_trc == AVCOL_TRC_LINEAR;
  if (has_wide_gamut(frame) || is_linear || frame.colorspace == AVCOL_SPC_YCGCO) {
    // Players display every gamma-like transfer function, such as sRGB's, as that of BT.709.
    return fmt::format("{}=pin={}:tin={}:p=709:t=709:m=709:r=limited", zscale,
                       has_wide_gamut(frame) ? "input" : "709", is_linear ? "linear" : "709");
  }
  return fmt::format("{}:in_range={}:out_color_matrix=bt709:out_range=limited", scale,
                     is_full_range ? "full" : "auto");
}

}  // namespace

void complete_color_tags(AVFrame& frame) {
  const bool has_primaries =
      frame.color_primaries == AVCOL_PRI_BT709 || frame.color_primaries > AVCOL_PRI_RESERVED;
  if (!has_primaries) {
    const bool is_bt2020 = is_high_dynamic_range(frame) ||
                           frame.colorspace == AVCOL_SPC_BT2020_NCL ||
                           frame.colorspace == AVCOL_SPC_BT2020_CL;
    frame.color_primaries = is_bt2020 ? AVCOL_PRI_BT2020 : AVCOL_PRI_BT709;
  }
  const AVPixFmtDescriptor* format = av_pix_fmt_desc_get(static_cast<AVPixelFormat>(frame.format));
  if ((format->flags & (AV_PIX_FMT_FLAG_RGB | AV_PIX_FMT_FLAG_PAL)) != 0) {
    frame.colorspace = AVCOL_SPC_RGB;
  } else if (frame.colorspace == AVCOL_SPC_UNSPECIFIED || frame.colorspace == AVCOL_SPC_RESERVED) {
    const bool is_high_definition = frame.width >= 1280 || frame.height > 576;
    frame.colorspace = is_high_definition ? AVCOL_SPC_BT709 : AVCOL_SPC_SMPTE170M;
    if (frame.color_primaries == AVCOL_PRI_BT2020) frame.colorspace = AVCOL_SPC_BT2020_NCL;
  }
}

DisplaySize get_display_size(const AVFrame& frame) {
  const AVRational pixel_aspect = frame.sample_aspect_ratio;
  const bool has_pixel_aspect = pixel_aspect.num > 0 && pixel_aspect.den > 0;
  DisplaySize size{frame.width * (has_pixel_aspect ? av_q2d(pixel_aspect) : 1),
                   static_cast<double>(frame.height)};
  if (get_orientation(frame).is_transposed) std::swap(size.width, size.height);
  return size;
}

std::string describe_video_conversion(const AVFrame& frame, const Ladder& ladder,
                                      bool is_interlaced) {
  const Orientation orientation = get_orientation(frame);
  const FrameSize output_size = ladder.get_layer_sizes().back();
  FrameSize size = ladder.fit_picture(get_display_size(frame));
  const bool needs_padding = size != output_size;
  if (orientation.is_transposed) std::swap(size.width, size.height);

  std::string chain = describe_video_source(frame);
  // libswscale converts a palette with the BT.601 matrix, whichever is asked for.
  if (frame.format == AV_PIX_FMT_PAL8) chain += ",format=rgb24";
  if (is_interlaced) chain += ",bwdif=mode=send_frame:deint=interlaced";
  chain += "," + describe_scaling(frame, size) + ",format=yuv420p";
  if (orientation.is_transposed) chain += ",transpose=cclock_flip";
  if (orientation.is_flipped_horizontally) chain += ",hflip";
  // vflip only negates the strides; copy restores the positive ones that libvpx requires.
  if (orientation.is_flipped_vertically) chain += ",vflip,copy";
  if (needs_padding) {
    chain += fmt::format(",pad={}:{}:-1:-1", output_size.width, output_size.height);
  }
  return chain + ",buffersink";
}

std::string prepare_audio_conversion(AVFrame& frame) {
  const std::optional<std::string> downmix = describe_downmix(frame.ch_layout);
  if (downmix) {
    const int channel_count = frame.ch_layout.nb_channels;
    av_channel_layout_uninit(&frame.ch_layout);
    frame.ch_layout = {.order = AV_CHANNEL_ORDER_UNSPEC, .nb_channels = channel_count};
  }
  // A timestamp error over 5 ms is resampled away at up to 0.5%.
  return fmt::format(
      "{},{}aresample={}:async=240:min_comp=0.005:min_hard_comp={},"
      "aformat=sample_fmts=s16:channel_layouts=stereo,abuffersink",
      describe_audio_source(frame), downmix ? *downmix + "," : "", kAudioSampleRate,
      to_seconds(kMaxResampledError));
}

std::string describe_resizing(const AVFrame& picture, int width, int height) {
  return fmt::format(
      "{0},scale={1}:{2}:force_original_aspect_ratio=decrease:force_divisible_by=2,"
      "pad={1}:{2}:-1:-1,buffersink",
      describe_video_source(picture), width, height);
}

std::string describe_audio_framing(const AVFrame& frame, int sample_count) {
  return fmt::format("{},aformat=sample_fmts=fltp,asetnsamples=n={}:pad=0,abuffersink",
                     describe_audio_source(frame), sample_count);
}

std::string describe_slate(const AVFrame& picture) {
  return describe_video_source(picture) +
         ",drawbox=color=black@0.75:thickness=fill,drawtext=text=Waiting for the camera:"
         "fontcolor=white:fontsize=w/16:x=(w-tw)/2:y=(h-th)/2,format=yuv420p,buffersink";
}

}  // namespace ridgecast::media
