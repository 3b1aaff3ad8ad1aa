#pragma once

#include <deque>
#include <map>

#include "content/feed_end_state.hpp"
#include "media/format/media_parameters.hpp"

namespace ridgecast::gateway {

/// Every HLS path starts with this prefix, followed by an NDN name in URI form.
inline constexpr std::string_view kHlsPathPrefix = "/hls";

/// Returns the URL path of `file_name` under `name`.
std::string format_hls_path(const ndn::Name& name, std::string_view file_name);

/// What the segments of a media playlist contain. `video` includes the sound.
enum class PlaylistTrack : std::uint8_t { video, sound, captions };

/// Returns a multivariant playlist whose one variant, at `media_uri`, has up to `layer_count`
/// layers. The gateway adapts the layer count of each segment, so the player need not switch.
/// With a `layer_count` of 0, the variant has sound alone.
std::string build_multivariant_playlist(const Stream& stream,
                                        const media::MediaParameters& parameters,
                                        unsigned layer_count, std::string_view media_uri);

/// The answer to a player that has waited for kUnknownEndTimeout.
Error make_unknown_end_error(const Stream& stream);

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
  /// If false, `first_segment` rises as segments expire.
  bool is_start_fixed = true;
  /// If false, a live playlist has no gap in its numbers or timestamps, so poles can differ.
  bool can_skip_numbers = true;
  PlaylistTrack track = PlaylistTrack::video;
};

/// Returns the media playlist of a stream that has a `segment_count`.
std::string build_vod_playlist(const StreamPtr& stream, const PlaylistOptions& options = {});

/// As build_vod_playlist(), for a feed whose length may be raised. It ends only if `has_ended`.
std::string build_event_playlist(const StreamPtr& stream, const PlaylistOptions& options,
                                 bool has_ended);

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

  /// Begins to list `stream`, no earlier than at `first_segment`, and repeats no segment. Segment n
  /// gets the sequence number `offset + n`; without `offset`, the first gets the next free one.
  /// If that leaves numbers unused, a playlist that skips them omits the earlier periods.
  void start_period(const StreamPtr& stream, SegmentNumber first_segment,
                    std::optional<std::int64_t> offset);
  /// Lists the last period's stream up to `end_segment`. Those below `playback_start` have expired.
  void extend_period(const StreamPtr& stream, SegmentNumber end_segment,
                     SegmentNumber playback_start);
  /// Lists none of the present segments again.
  void forget_periods();
  /// Records the sequence number that the name's history gives to segment 0 of `version`.
  void set_offset(std::uint64_t version, std::int64_t offset);
  void end_timeline() { has_ended_ = true; }

  bool has_ended() const { return has_ended_; }
  std::optional<std::int64_t> find_offset(std::uint64_t version) const;
  SegmentNumber get_end_sequence() const { return get_contiguous_end() + skipped_count_; }
  /// Returns null if no segment is listed.
  StreamPtr get_last_stream() const { return periods_.empty() ? nullptr : periods_.back().stream; }
  /// Requires get_last_stream().
  std::string build_playlist(const ndn::Name& name, const PlaylistOptions& options) const;

 private:
  SegmentNumber get_contiguous_end() const {
    return periods_.empty() ? min_sequence_ : periods_.back().get_end_sequence();
  }

  /// Their numbers are contiguous, and `min_sequence_` and `last_skip_sequence_` refer to them.
  std::deque<Period> periods_;
  /// The unused numbers between periods, and the first segment after the last of them.
  SegmentNumber skipped_count_ = 0;
  SegmentNumber last_skip_sequence_ = 0;
  /// Those of the kMaxPeriodCount highest versions.
  std::map<std::uint64_t, std::int64_t> offsets_;
  /// The segments below this media sequence number are not listed.
  SegmentNumber min_sequence_ = 0;
  bool has_ended_ = false;
};

}  // namespace ridgecast::gateway
