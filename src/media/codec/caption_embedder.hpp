#pragma once

#include <deque>
#include <mutex>

#include "media/codec/ffmpeg.hpp"
#include "media/format/captions.hpp"

namespace ridgecast::media {

/// The key of AVFrame::metadata under which a picture holds its caption. It is absent if the
/// source has no captions, and empty while none is showing.
inline constexpr const char* kCaptionKey = "ridgecast.caption";

/// Copies the captions of a stream's pictures into its audio packets. One thread can add pictures
/// while another passes packets.
class CaptionEmbedder {
 public:
  void add_picture(const AVFrame& picture);
  /// `packet` is the stream's next one, and the picture during which it starts has been added.
  Bytes process_packet(Bytes packet);
  bool has_captions() const;

 private:
  /// A caption that would exceed this mean rate waits, and is skipped if another replaces it.
  static constexpr std::int64_t kMaxBytesPerPacket = 10;

  struct Change {
    std::int64_t frame_index = 0;
    std::string text;
  };

  mutable std::mutex mutex_;
  bool has_captions_ = false;
  std::int64_t frame_count_ = 0;
  std::string picture_text_;
  std::deque<Change> changes_;
  std::int64_t packet_count_ = 0;
  std::int64_t next_allowed_index_ = 0;
  std::string due_text_;
  std::string shown_text_;
};

}  // namespace ridgecast::media
