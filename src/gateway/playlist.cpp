#include "gateway/playlist.hpp"

#include <fmt/format.h>

#include <numeric>

#include "media/format/fragmented_mp4.hpp"

namespace ridgecast::gateway {
namespace {

using Period = Timeline::Period;

constexpr std::string_view kPlaylistHeader =
    "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-INDEPENDENT-SEGMENTS\n";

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
                            std::string_view type_tag, bool has_ended) {
  std::string playlist = fmt::format(
      "{}#EXT-X-TARGETDURATION:{}\n{}#EXT-X-MEDIA-SEQUENCE:{}\n#EXT-X-MAP:URI=\"{}\"\n",
      kPlaylistHeader, kSegmentDuration / 1s, type_tag,
      std::max(first_sequence, periods.front().first_sequence), format_hls_path(name, "init.mp4"));
  for (const Period& period : periods)
    append_period(playlist, period, first_sequence, max_layer_count);
  if (has_ended) playlist += "#EXT-X-ENDLIST\n";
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
  const SegmentNumber end_segment =
      std::min(stream->segment_count.value_or(0), options.end_segment);
  return format_playlist(stream->versioned_name, {{.stream = stream, .end_segment = end_segment}},
                         options.first_segment, options.max_layer_count,
                         "#EXT-X-PLAYLIST-TYPE:VOD\n", /*has_ended=*/true);
}

void Timeline::append_segments(const StreamPtr& stream, SegmentNumber first_segment,
                               SegmentNumber end_segment, SegmentNumber playback_start) {
  if (has_ended_) return;
  if (periods_.empty() || periods_.back().stream->id != stream->id) {
    periods_.push_back(
        {.first_segment = first_segment,
         .first_sequence = periods_.empty() ? min_sequence_ : periods_.back().get_end_sequence()});
    if (periods_.size() > kMaxPeriodCount) periods_.pop_front();
  }
  Period& period = periods_.back();
  period.stream = stream;
  period.end_segment = std::max(period.end_segment, end_segment);
  if (playback_start > period.first_segment && period.end_segment > period.first_segment) {
    min_sequence_ = std::max(min_sequence_, period.first_sequence - period.first_segment +
                                                std::min(playback_start, period.end_segment - 1));
  }
}

void Timeline::skip_segments(SegmentNumber count) {
  if (has_ended_) return;
  min_sequence_ = (periods_.empty() ? min_sequence_ : periods_.back().get_end_sequence()) + count;
  periods_.clear();
}

std::string Timeline::build_playlist(const ndn::Name& name, const PlaylistOptions& options) const {
  const SegmentNumber end_sequence = periods_.back().get_end_sequence();
  const SegmentNumber listed_count = std::min(end_sequence - min_sequence_, options.window_size);
  return format_playlist(name, periods_, end_sequence - listed_count, options.max_layer_count, "",
                         has_ended_);
}

}  // namespace ridgecast::gateway
