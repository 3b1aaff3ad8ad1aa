#pragma once

#include <optional>

#include "media/codec/ffmpeg.hpp"
#include "media/codec/ladder.hpp"

namespace ridgecast::media {

struct PictureSize {
  std::int64_t pixel_count = 0;
  DisplaySize display_size{};

  /// Takes the size of `picture` if it has more pixels, and then returns true.
  bool try_grow(const AVFrame& picture);
};

/// Finds the largest picture of a track whose size can change, from one key frame each second.
class PictureSizeProbe {
 public:
  /// `packet` has timestamps in kMicroseconds.
  void inspect_packet(const AVStream& stream, const AVPacket& packet);
  /// Its `pixel_count` is 0 if no picture was decoded.
  PictureSize get_largest_picture() const { return largest_picture_; }

 private:
  std::optional<Duration> last_time_;
  PictureSize largest_picture_;
};

}  // namespace ridgecast::media
