#pragma once

#include <string>
#include <vector>

#include "content/stream.hpp"
#include "media/format/media_parameters.hpp"

/// A caption is plain UTF-8 text in the padding of an Opus packet, which decoders skip. It shows
/// from that packet until the next caption or the end of the segment. See journal/captions.md.
namespace ridgecast::media {

inline constexpr std::size_t kMaxCaptionSize = 500;
inline constexpr Duration kAudioPacketDuration = kSegmentDuration / kAudioPacketsPerSegment;

/// Returns `packet`, which has one Opus frame and no padding, with `text` as its caption. An empty
/// `text` clears the previous caption.
Bytes embed_caption(ByteSpan packet, std::string_view text);

/// Returns nothing if `packet` has no caption, or one that is too long or not UTF-8.
std::optional<std::string_view> read_caption(ByteSpan packet);

struct Cue {
  Duration start{};
  Duration end{};
  std::string text;

  bool operator==(const Cue&) const = default;
};

/// Appends the captions of the segment that plays from `start`. One that continues the last of
/// `cues` extends it. Returns the time at which the segment ends.
Result<Duration> append_cues(std::vector<Cue>& cues, ByteSpan base_payload, Duration start);

/// Returns `text` with the characters of WebVTT's markup escaped, and with no empty line.
std::string escape_webvtt(std::string_view text);
/// Returns an HLS subtitle segment.
std::string format_webvtt(std::span<const Cue> cues);

}  // namespace ridgecast::media
