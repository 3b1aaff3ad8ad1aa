#pragma once

#include "media/codec/ffmpeg.hpp"
#include "media/codec/ladder.hpp"

namespace ridgecast::media {

/// The audio conversion stretches the sound over a smaller timestamp error, and cuts or pads it for
/// a larger one.
inline constexpr Duration kMaxResampledError = 40ms;
/// It can follow timestamps that run this much faster or slower than the samples, inaudibly.
inline constexpr double kMaxSlewRate = 0.004;

/// Replaces the missing colour tags of `frame` with what players assume.
void complete_color_tags(AVFrame& frame);

/// Returns the size of `frame` after its pixel aspect ratio and rotation are applied.
DisplaySize get_display_size(const AVFrame& frame);

/// Returns the FilterChain description that makes `frame` progressive, upright, 8-bit 4:2:0 BT.709
/// at the size of the ladder's top layer. The frame's `pts` counts output frames.
std::string describe_video_conversion(const AVFrame& frame, const Ladder& ladder,
                                      bool is_interlaced);

/// Returns the FilterChain description that makes `frame` 16-bit stereo at kAudioSampleRate,
/// stretched to follow its timestamps, which are in kMicroseconds. Removes a channel layout that
/// libavfilter does not support from `frame`.
std::string prepare_audio_conversion(AVFrame& frame);

/// Returns the FilterChain description that fits a stored picture to `width` x `height`.
std::string describe_resizing(const AVFrame& picture, int width, int height);

/// Returns the FilterChain description that regroups audio into planar floating-point frames of
/// `sample_count` samples.
std::string describe_audio_framing(const AVFrame& frame, int sample_count);

/// Returns the FilterChain description that turns a converted picture into the outage slate.
std::string describe_slate(const AVFrame& picture);

}  // namespace ridgecast::media
