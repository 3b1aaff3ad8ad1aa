#pragma once

#include <deque>
#include <map>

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

struct PlaylistOptions {
  unsigned max_layer_count = kMaxLayerCount;
  /// A live playlist lists this many of the newest segments.
  SegmentNumber window_size = 60;
  /// The stream's segments below this one have expired, and are not listed.
  SegmentNumber first_segment = 0;
};

/// Returns the media playlist of a stream that has a `segment_count`.
std::string build_vod_playlist(const StreamPtr& stream, const PlaylistOptions& options = {});

/// Builds the media playlists of live feeds. A timeline begins with one version of a name, by which
/// it is identified. Its sequence numbers and timestamps go on rising when the camera restarts with
/// a new version, and it never changes after EXT-X-ENDLIST.
class LivePlaylists {
 public:
  /// Consecutive segments of one version.
  struct Period {
    StreamPtr stream;
    SegmentNumber first_segment = 0;
    SegmentNumber end_segment = 0;
    SegmentNumber first_sequence = 0;

    SegmentNumber get_end_sequence() const { return first_sequence + end_segment - first_segment; }
  };
  /// The requested name, and the version to which it resolved when the player began.
  using TimelineKey = std::pair<ndn::Name, std::uint64_t>;

  bool has_timeline(const TimelineKey& key) const { return timelines_.contains(key); }
  /// The name in `key` now resolves to `stream`, whose segments below `end_segment` are published.
  std::string build_playlist(const TimelineKey& key, const StreamPtr& stream,
                             SegmentNumber end_segment, const PlaylistOptions& options);

 private:
  struct Timeline {
    std::deque<Period> periods;
    /// The segments below this media sequence number have expired.
    SegmentNumber min_sequence = 0;
    std::uint64_t last_request_index = 0;
  };
  Timeline& get_timeline(const TimelineKey& key);

  std::map<TimelineKey, Timeline> timelines_;
  std::uint64_t request_count_ = 0;
};

}  // namespace ridgecast::gateway
