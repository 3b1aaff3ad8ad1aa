#pragma once

#include <deque>
#include <functional>

#include "base/buffer.hpp"
#include "media/codec/ffmpeg.hpp"

namespace ridgecast::media {

/// Keeps the last bytes that a demuxer has read, so that they can be read again from a pipe.
class RecordingStream {
 public:
  using ReadHandler = std::function<void(ByteSpan bytes, std::int64_t offset)>;
  /// Covers the 3 s until another MPEG-TS PID takes over, at 170 Mbit/s.
  static constexpr std::int64_t kMaxHistorySize = 64 << 20;

  /// Takes over the input stream of `context`, which must be closed before this object.
  explicit RecordingStream(AVFormatContext& context, ReadHandler on_read = {});
  RecordingStream(const RecordingStream&) = delete;

  /// Returns the position of the first byte that is kept.
  std::int64_t get_first_offset() const { return first_offset_; }
  void discard_bytes(std::int64_t end_offset);
  /// Passes `read` a stream of the kept bytes before `end_offset`, whose positions start at 0.
  void replay_bytes(std::int64_t end_offset, bool is_seekable,
                    const std::function<void(AVIOContext&)>& read) const;

 private:
  static void free_stream(AVIOContext** stream);
  using StreamPtr = FfmpegPtr<AVIOContext, free_stream>;
  static StreamPtr create_stream(void* opaque, decltype(AVIOContext::read_packet) read,
                                 decltype(AVIOContext::seek) seek);

  int read_bytes(std::uint8_t* buffer, int size);
  std::int64_t seek_input(std::int64_t offset, int whence);

  FfmpegPtr<AVIOContext, avio_closep> input_;
  StreamPtr stream_;
  ReadHandler on_read_;
  std::deque<std::uint8_t> bytes_;
  std::int64_t first_offset_;
};

}  // namespace ridgecast::media
