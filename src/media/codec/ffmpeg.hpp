#pragma once

#include "base/time.hpp"
#include "runtime/failure.hpp"

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavformat/avformat.h>
}

namespace ridgecast::media {

/// Calls an FFmpeg function that takes the address of the pointer to free.
template <auto kFree>
struct FfmpegDeleter {
  void operator()(auto* object) const { kFree(&object); }
};
template <typename Object, auto kFree>
using FfmpegPtr = std::unique_ptr<Object, FfmpegDeleter<kFree>>;

using FramePtr = FfmpegPtr<AVFrame, av_frame_free>;
using PacketPtr = FfmpegPtr<AVPacket, av_packet_free>;

using FrameHandler = std::function<void(FramePtr)>;
using NoticeHandler = std::function<void(const std::string&)>;

/// The time base of all demuxed packets and decoded frames: that of Duration.
inline constexpr AVRational kMicroseconds{1, AV_TIME_BASE};

inline Duration get_monotonic_time() {
  return duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch());
}

inline std::string describe_status(int status) {
  std::array<char, AV_ERROR_MAX_STRING_SIZE> text{};
  return av_make_error_string(text.data(), text.size(), status);
}

/// Throws "cannot <action>: <reason>" if `status` is an FFmpeg error.
inline void check_status(int status, std::string_view action) {
  if (status < 0) {
    throw std::runtime_error(fmt::format("cannot {}: {}", action, describe_status(status)));
  }
}

}  // namespace ridgecast::media
