#pragma once

#include <deque>
#include <map>

#include "media/codec/ffmpeg.hpp"

namespace ridgecast::media {

/// Selects the packets of the main video or audio track. The track can appear at any time, and in
/// MPEG-TS it can move to another PID, which libavformat reports as another stream.
class TrackSelector {
 public:
  /// A track in the programme of `video` is preferred.
  TrackSelector(AVFormatContext& context, AVMediaType type, const AVStream* video = nullptr);

  /// Returns null until the track appears.
  const AVStream* get_stream() const { return stream_; }
  bool is_candidate(const AVStream& stream) const;
  /// Returns true once the packets of another track have been dropped.
  bool has_concurrent_stream() const;
  /// Returns true if `stream`, of another type, is in a programme that has neither the selected
  /// track nor a possible successor.
  bool is_in_dropped_program(const AVStream& stream) const;
  /// `packet` belongs to a candidate and has timestamps in kMicroseconds. Returns the packets that
  /// continue the track, in order.
  std::deque<PacketPtr> select_packets(PacketPtr packet);
  /// Returns the packets that continue the track at the end of the input.
  std::deque<PacketPtr> flush_packets();

 private:
  struct OtherStream {
    /// What has arrived since the last packet of the selected stream.
    std::deque<PacketPtr> packets;
    std::int64_t first_byte_offset = 0;
    std::int64_t last_byte_offset = 0;
    /// True if it was interleaved with the selected stream, as a second language is.
    bool is_concurrent = false;
  };
  bool is_successor(const OtherStream& other) const;
  std::deque<PacketPtr> switch_stream(int stream_index);

  AVFormatContext& context_;
  AVMediaType type_;
  const AVStream* stream_ = nullptr;
  std::int64_t last_byte_offset_ = -1;
  bool has_dropped_stream_ = false;
  std::map<int, OtherStream> other_streams_;  ///< By stream index.
};

}  // namespace ridgecast::media
