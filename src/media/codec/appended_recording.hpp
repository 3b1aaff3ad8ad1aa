#pragma once

#include <optional>

#include "base/buffer.hpp"
#include "media/codec/ffmpeg.hpp"

namespace ridgecast::media {

/// This many bytes are enough to recognise a format.
inline constexpr int kProbeSize = 8192;

/// Returns true if `block` begins a container or a raw video bitstream, or has zeros and an MP4
/// file.
bool starts_recording(ByteSpan block);

/// Returns the position of an invalid box after the last packet of a fragmented MP4 file, which
/// ends at `end_offset`. The demuxer takes such a box for the end. It moves the read position.
std::optional<std::int64_t> find_damaged_fragment(AVIOContext& stream, std::int64_t end_offset);

/// Returns the position of another file's header that follows the last packet, which ends at
/// `end_offset`. Many demuxers stop there with no error. It moves the read position, and finds
/// nothing in a stream that cannot seek.
std::optional<std::int64_t> find_appended_recording(const AVInputFormat& format,
                                                    AVIOContext& stream, std::int64_t end_offset);

/// Returns true if the demuxer of `format_name` searches any data for packets, so that another file
/// need not follow its last one.
bool is_resynchronizing_format(std::string_view format_name);

/// Searches all bytes of a pipe with a resynchronizing format for a container of another format.
class PipedContainerScanner {
 public:
  explicit PipedContainerScanner(std::string_view format_name) : format_name_(format_name) {}

  /// `offset` is the position of `bytes` in the pipe. Bytes may be repeated, but not omitted.
  void add_bytes(ByteSpan bytes, std::int64_t offset);
  std::optional<std::int64_t> find_appended_recording() const;

 private:
  std::string_view format_name_;
  /// The bytes that are yet to be searched.
  std::string block_;
  std::int64_t block_offset_ = 0;
  std::optional<std::int64_t> recording_offset_;
};

}  // namespace ridgecast::media
