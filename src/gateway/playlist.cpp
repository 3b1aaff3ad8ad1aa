#include "gateway/playlist.hpp"

#include <fmt/format.h>

#include <numeric>

#include "link/site_limits.hpp"
#include "media/format/fragmented_mp4.hpp"

namespace ridgecast::gateway {
namespace {

using Period = LivePlaylists::Period;

constexpr std::string_view kPlaylistHeader =
    "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-INDEPENDENT-SEGMENTS\n";
constexpr std::size_t kMaxPeriodCount = 8;
/// Players join a new version this many segments before its end, however long it has run.
constexpr SegmentNumber kJoinSegmentCount = 3;

Duration get_segment_duration(const Stream& stream, SegmentNumber segment) {
  const Duration remainder = stream.duration - segment * kSegmentDuration;
  const bool is_last = segment + 1 == stream.segment_count;
  return is_last && remainder > 0s ? std::min(remainder, kSegmentDuration) : kSegmentDuration;
}

/// Appends the segments of `period` from media sequence number `first_sequence` on.
void append_period(std::string& playlist, const Period& period, SegmentNumber first_sequence,
                   unsigned max_layer_count) {
  const std::string directory = format_hls_path(period.stream->versioned_name, "");
  for (SegmentNumber sequence = std::max(first_sequence, period.first_sequence);
       sequence < period.get_end_sequence(); ++sequence) {
    const SegmentNumber segment = period.first_segment + sequence - period.first_sequence;
    std::string query;
    if (sequence != segment) query += fmt::format("&at={}", sequence);
    if (max_layer_count < kMaxLayerCount) query += fmt::format("&layers={}", max_layer_count);
    if (!query.empty()) query.front() = '?';
    playlist += fmt::format("#EXTINF:{:.4g},\n{}{}.m4s{}\n",
                            to_seconds(get_segment_duration(*period.stream, segment)), directory,
                            segment, query);
  }
}

/// Periods need no EXT-X-DISCONTINUITY or EXT-X-MAP of their own, at which VLC 3 stops: their
/// timestamps are continuous, and each VP9 key frame declares its picture size.
std::string format_playlist(const ndn::Name& name, const std::deque<Period>& periods,
                            SegmentNumber first_sequence, unsigned max_layer_count,
                            std::string_view type_tag) {
  std::string playlist = fmt::format(
      "{}#EXT-X-TARGETDURATION:{}\n{}#EXT-X-MEDIA-SEQUENCE:{}\n#EXT-X-MAP:URI=\"{}\"\n",
      kPlaylistHeader, kSegmentDuration / 1s, type_tag,
      std::max(first_sequence, periods.front().first_sequence), format_hls_path(name, "init.mp4"));
  for (const Period& period : periods)
    append_period(playlist, period, first_sequence, max_layer_count);
  if (periods.back().stream->segment_count) playlist += "#EXT-X-ENDLIST\n";
  return playlist;
}

}  // namespace

std::string format_hls_path(const ndn::Name& name, std::string_view file_name) {
  return fmt::format("{}{}/{}", kHlsPathPrefix, name.to_uri(), file_name);
}

std::string build_multivariant_playlist(const Stream& stream,
                                        const media::MediaParameters& parameters,
                                        unsigned layer_count, std::string_view media_uri) {
  const auto take_layers = [&](const auto& layers) {
    return std::span(layers).first(std::min<std::size_t>(layer_count, layers.size()));
  };
  const auto rates = take_layers(stream.layer_kbps);
  const media::FrameSize size = take_layers(parameters.layer_sizes).back();
  return fmt::format(
      "{}#EXT-X-STREAM-INF:BANDWIDTH={},CODECS=\"{}\",RESOLUTION={}x{},FRAME-RATE={}\n{}\n",
      kPlaylistHeader, 1000 * std::accumulate(rates.begin(), rates.end(), std::uint64_t{0}),
      media::kMp4Codecs, size.width, size.height, media::kFrameRate, media_uri);
}

std::string build_vod_playlist(const StreamPtr& stream, const PlaylistOptions& options) {
  return format_playlist(stream->versioned_name,
                         {{.stream = stream, .end_segment = stream->segment_count.value_or(0)}},
                         options.first_segment, options.max_layer_count,
                         "#EXT-X-PLAYLIST-TYPE:VOD\n");
}

std::string LivePlaylists::build_playlist(const TimelineKey& key, const StreamPtr& stream,
                                          SegmentNumber end_segment,
                                          const PlaylistOptions& options) {
  Timeline& timeline = get_timeline(key);
  std::deque<Period>& periods = timeline.periods;
  const bool has_ended = !periods.empty() && periods.back().stream->segment_count;
  if (periods.empty()) {
    periods.push_back({.stream = stream, .end_segment = end_segment});
  } else if (!has_ended) {
    if (periods.back().stream->id != stream->id) {
      periods.push_back({.first_segment = end_segment - std::min(end_segment, kJoinSegmentCount),
                         .first_sequence = periods.back().get_end_sequence()});
      if (periods.size() > kMaxPeriodCount) periods.pop_front();
    }
    periods.back().stream = stream;
    periods.back().end_segment = std::max(periods.back().end_segment, end_segment);
  }
  const Period& period = periods.back();
  if (!has_ended && options.first_segment > period.first_segment) {
    timeline.min_sequence =
        std::min(period.first_sequence + options.first_segment - period.first_segment,
                 period.get_end_sequence() - 1);
  }
  const SegmentNumber listed_count =
      std::min(period.get_end_sequence() - timeline.min_sequence, options.window_size);
  return format_playlist(key.first, periods, period.get_end_sequence() - listed_count,
                         options.max_layer_count, "");
}

LivePlaylists::Timeline& LivePlaylists::get_timeline(const TimelineKey& key) {
  if (!has_timeline(key) && timelines_.size() >= kMaxFeedCount) {
    timelines_.erase(std::ranges::min_element(
        timelines_, {}, [](const auto& entry) { return entry.second.last_request_index; }));
  }
  Timeline& timeline = timelines_[key];
  timeline.last_request_index = request_count_++;
  return timeline;
}

}  // namespace ridgecast::gateway
