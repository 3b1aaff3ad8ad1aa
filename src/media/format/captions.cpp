#include "media/format/captions.hpp"

#include <fmt/format.h>

#include "base/utf8.hpp"
#include "base/wire.hpp"
#include "media/format/layer_payload.hpp"

namespace ridgecast::media {
namespace {

// RFC 6716, section 3.2.5.
constexpr std::uint8_t kFrameCountCode = 3;
constexpr std::uint8_t kOnePaddedFrame = 0x41;
constexpr std::uint8_t kPaddingSizeContinues = 255;
/// The first byte of the padding. libopus 1.5 reads it as an extension of the unassigned type 120
/// that takes the rest of the padding, and skips it.
constexpr std::uint8_t kCaptionMarker = 120 << 1;

std::string format_timestamp(Duration time) {
  return fmt::format("{:02}:{:02}:{:02}.{:03}", time / 1h, time / 1min % 60, time / 1s % 60,
                     time / 1ms % 1000);
}

}  // namespace

Bytes embed_caption(ByteSpan packet, std::string_view text) {
  Bytes padded{static_cast<std::uint8_t>(packet.front() | kFrameCountCode), kOnePaddedFrame};
  std::size_t padding_size = 1 + text.size();
  for (; padding_size >= kPaddingSizeContinues; padding_size -= kPaddingSizeContinues - 1)
    padded.push_back(kPaddingSizeContinues);
  padded.push_back(padding_size);
  ByteWriter writer(padded);
  writer.write_bytes(packet.subspan(1));
  writer.write_integer(kCaptionMarker);
  writer.write_bytes(to_bytes(text));
  return padded;
}

std::optional<std::string_view> read_caption(ByteSpan packet) {
  ByteReader reader(packet);
  if ((reader.read_integer<std::uint8_t>() & kFrameCountCode) != kFrameCountCode ||
      reader.read_integer<std::uint8_t>() != kOnePaddedFrame)
    return std::nullopt;
  std::size_t padding_size = 0;
  for (std::uint8_t byte = kPaddingSizeContinues; byte == kPaddingSizeContinues;) {
    byte = reader.read_integer<std::uint8_t>();
    padding_size += std::min<std::size_t>(byte, kPaddingSizeContinues - 1);
  }
  if (padding_size == 0 || padding_size > 1 + kMaxCaptionSize ||
      padding_size > reader.get_remaining().size())
    return std::nullopt;
  const ByteSpan padding = packet.last(padding_size);
  const std::string_view text = to_string_view(padding.subspan(1));
  if (padding.front() != kCaptionMarker || !is_valid_utf8(text)) return std::nullopt;
  return text;
}

Result<Duration> append_cues(std::vector<Cue>& cues, ByteSpan base_payload, Duration start) {
  return decode_layer_payload(base_payload).map([&](const SegmentSamples& base) {
    const Duration end = start + get_frames_duration(std::ssize(base.video_frames));
    std::string_view text;
    for (Duration time = start; const Bytes& packet : base.audio_packets) {
      text = read_caption(packet).value_or(text);
      const Duration packet_end = std::min(time + kAudioPacketDuration, end);
      if (!text.empty() && packet_end > time) {
        if (cues.empty() || cues.back().end != time || cues.back().text != text)
          cues.push_back({.start = time, .text = std::string(text)});
        cues.back().end = packet_end;
      }
      time = packet_end;
    }
    return end;
  });
}

std::string escape_webvtt(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (character == '&') {
      escaped += "&amp;";
    } else if (character == '<') {
      escaped += "&lt;";
    } else if (character == '>') {
      escaped += "&gt;";
    } else if (character != '\r' &&
               (character != '\n' || (!escaped.empty() && escaped.back() != '\n'))) {
      escaped += character;
    }
  }
  return escaped;
}

std::string format_webvtt(std::span<const Cue> cues) {
  std::string file = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:0,LOCAL:00:00:00.000\n\n";
  for (const Cue& cue : cues) {
    file += fmt::format("{} --> {}\n{}\n\n", format_timestamp(cue.start), format_timestamp(cue.end),
                        escape_webvtt(cue.text));
  }
  return file;
}

}  // namespace ridgecast::media
