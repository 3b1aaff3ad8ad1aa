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

}  // namespace ridgecast::media
