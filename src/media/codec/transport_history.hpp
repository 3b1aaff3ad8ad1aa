#pragma once

#include <deque>

#include "media/codec/recording_stream.hpp"

namespace ridgecast::media {

/// Recovers the last pictures of an MPEG-TS PID that has ended. libavformat holds them until the
/// end of the input and cannot flush one stream, so this keeps the bytes that follow the last
/// picture read, and demuxes them again.
class TransportHistory {
 public:
  /// Takes over the input stream of `context`, which must be closed before this object.
  explicit TransportHistory(AVFormatContext& context);
  TransportHistory(const TransportHistory&) = delete;

  /// `packet` belongs to the selected video track, and has timestamps in kMicroseconds.
  void record_picture(const AVPacket& packet);
  /// Returns the packets of `stream` between the last recorded picture and byte `end_offset`.
  std::deque<PacketPtr> read_held_pictures(const AVStream& stream, std::int64_t end_offset) const;
  /// Returns true if a transport packet lacked its sync byte. libavformat skips it with no message.
  bool has_lost_sync() const { return has_lost_sync_; }

 private:
  std::deque<PacketPtr> read_pictures(AVIOContext& input, const AVStream& stream) const;
  void check_sync_bytes(ByteSpan bytes, std::int64_t offset);

  RecordingStream recording_;
  std::int64_t packet_size_ = 0;
  bool has_lost_sync_ = false;
  /// Has no data.
  PacketPtr last_picture_{av_packet_alloc()};
};

}  // namespace ridgecast::media
