#pragma once

#include <deque>

#include "content/stream.hpp"
#include "media/format/media_parameters.hpp"

namespace ridgecast::gateway {

/// Every HLS path starts with this prefix, followed by an NDN name in URI form.
inline constexpr std::string_view kHlsPathPrefix = "/hls";

/// Returns the URL path of `file_name` under `name`.
std::string format_hls_path(const ndn::Name& name, std::string_view file_name);

/// Returns a multivariant playlist whose one variant, at `media_uri`, has up to `layer_count`
/// layers. The gateway adapts the layer count of each segment, so the player need not switch.
std::string build_multivariant_playlist(const Stream& stream,
                                        const media::MediaParameters& parameters,
                                        unsigned layer_count, std::string_view media_uri);

/// Four days. It bounds the size of a playlist.
inline constexpr SegmentNumber kMaxPlaylistSegmentCount = 172'800;

struct PlaylistOptions {
  unsigned max_layer_count = kMaxLayerCount;
  /// A live playlist lists this many of the newest segments.
  SegmentNumber window_size = 60;
  /// A VOD playlist lists no segment below this one.
  SegmentNumber first_segment = 0;
  /// A VOD playlist lists no segment from this one on.
  SegmentNumber end_segment = kAnySegment;
};

/// Returns the media playlist of a stream that has a `segment_count`.
std::string build_vod_playlist(const StreamPtr& stream, const PlaylistOptions& options = {});

/// The numbering of a live playlist. Its sequence numbers and timestamps go on rising from one
/// version of a feed to the next, and it never changes after EXT-X-ENDLIST.
class Timeline {
 public:
  /// Older periods are forgotten.
  static constexpr std::size_t kMaxPeriodCount = 8;

  /// Consecutive segments of one version.
  struct Period {
    StreamPtr stream;
    SegmentNumber first_segment = 0;
    SegmentNumber end_segment = 0;
    SegmentNumber first_sequence = 0;

    SegmentNumber get_end_sequence() const { return first_sequence + end_segment - first_segment; }
  };

  /// Lists `stream` up to `end_segment`, from `first_segment` on unless it is the last stream
  /// already. Its segments below `playback_start` have expired.
  void append_segments(const StreamPtr& stream, SegmentNumber first_segment,
                       SegmentNumber end_segment, SegmentNumber playback_start = 0);
  /// Uses up `count` sequence numbers for segments that cannot be listed, nor can earlier ones.
  void skip_segments(SegmentNumber count);
  void end_timeline() { has_ended_ = true; }

  bool has_ended() const { return has_ended_; }
  /// Returns null if no segment is listed.
  StreamPtr get_last_stream() const { return periods_.empty() ? nullptr : periods_.back().stream; }
  /// Requires get_last_stream().
  std::string build_playlist(const ndn::Name& name, const PlaylistOptions& options) const;

 private:
  std::deque<Period> periods_;
  /// The segments below this media sequence number are not listed.
  SegmentNumber min_sequence_ = 0;
  bool has_ended_ = false;
};

}  // namespace ridgecast::gateway
