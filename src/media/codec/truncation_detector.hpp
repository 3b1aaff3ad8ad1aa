#pragma once

#include <optional>

#include "media/codec/ffmpeg.hpp"
#include "media/codec/input.hpp"

namespace ridgecast::media {

/// Compares what a file or a pipe declares with what is read from it. Its checks throw Failure
/// (invalid_input).
class TruncationDetector {
 public:
  explicit TruncationDetector(const Input& input) : input_(input) {}

  /// Reads the size that a Matroska or ASF header declares. `stream` stays at its start.
  void inspect_header(AVIOContext& stream);
  /// `packet` has timestamps in kMicroseconds.
  void record_packet(const AVPacket& packet, bool is_video);
  /// Throws if the header or the index needs more than `byte_count` bytes.
  void check_size(AVFormatContext& context, std::int64_t byte_count) const;
  /// Call it after the last packet. A pipe that ends before its declared duration only gets a
  /// notice, because a program that writes to a pipe cannot correct its estimate.
  void check_end(AVFormatContext& context, const AVStream* video,
                 const NoticeHandler& on_notice) const;
  /// Returns the duration of the recorded packets.
  Duration get_duration(const AVFormatContext& context) const;

 private:
  std::int64_t count_bytes(AVIOContext& stream) const;
  /// Returns the end of the last picture of `video`, whose packets may state too short a duration.
  Duration estimate_video_end(const AVStream* video) const;

  const Input& input_;
  std::int64_t declared_size_ = 0;
  Duration end_ = Duration::min();
  std::int64_t picture_count_ = 0;
  /// The decoding time of the last picture, and its distance from that of the one before.
  std::optional<Duration> picture_time_;
  Duration picture_interval_{};
  bool is_last_packet_partial_ = false;
};

}  // namespace ridgecast::media
