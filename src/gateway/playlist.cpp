#include "gateway/playlist.hpp"

#include <fmt/format.h>

#include <numeric>

#include "media/format/fragmented_mp4.hpp"

namespace ridgecast::gateway {
namespace {

using Period = Timeline::Period;

constexpr std::string_view kPlaylistHeader =
    "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-INDEPENDENT-SEGMENTS\n";

/// The MP4 boxes, the superframe indices and the signed manifest of a segment.
constexpr std::uint64_t kContainerKbps = 12;
/// RFC 8216's peak rate is that of the densest 1 to 3 s of whole segments. A last segment of 1 s
/// has a whole key frame, and any segment can make up for a small predecessor.
constexpr double kPeakRateRatio = 1.5;

/// By PlaylistTrack.
constexpr std::array<std::string_view, 3> kExtensions{"m4s", "m4a", "vtt"};
/// The peak of Opus at a mean of 48 kbps, with its boxes and captions.
constexpr unsigned kSoundBitRate = 72'000;

enum class PlaylistKind : std::uint8_t { recording, timeline };

Duration get_segment_duration(const Stream& stream, SegmentNumber segment) {
  const Duration remainder = stream.duration - segment * kSegmentDuration;
  const bool is_last = segment + 1 == stream.segment_count;
  return is_last && remainder > 0s ? std::min(remainder, kSegmentDuration) : kSegmentDuration;
}

/// Appends the segments of `period` from media sequence number `first_sequence` on.
void append_period(std::string& playlist, const Period& period, SegmentNumber first_sequence,
                   const PlaylistOptions& options, PlaylistKind kind) {
  // Another version can follow a feed's last segment, at the next multiple of 2 s. A segment can be
  // listed before it is known to be the last, and its entry must not change, so all are padded.
  const bool is_padded = kind == PlaylistKind::timeline && period.stream->kind == StreamKind::live;
  const std::string directory = format_hls_path(period.stream->versioned_name, "");
  for (SegmentNumber sequence = std::max(first_sequence, period.first_sequence);
       sequence < period.get_end_sequence(); ++sequence) {
    const SegmentNumber segment = period.first_segment + sequence - period.first_sequence;
    std::string query;
    if (sequence != segment) query += fmt::format("&at={}", sequence);
    if (options.max_layer_count < kMaxLayerCount && options.track == PlaylistTrack::video)
      query += fmt::format("&layers={}", options.max_layer_count);
    if (is_padded) query += "&pad=1";
    if (!query.empty()) query.front() = '?';
    const Duration duration =
        is_padded ? kSegmentDuration : get_segment_duration(*period.stream, segment);
    playlist +=
        fmt::format("#EXTINF:{:.4g},\n{}{}.{}{}\n", to_seconds(duration), directory, segment,
                    kExtensions.at(static_cast<std::size_t>(options.track)), query);
  }
}

/// Periods need no EXT-X-DISCONTINUITY or EXT-X-MAP of their own, at which VLC 3 stops: their
/// timestamps are continuous, and each VP9 key frame declares its picture size.
std::string format_playlist(const ndn::Name& name, const std::deque<Period>& periods,
                            SegmentNumber first_sequence, const PlaylistOptions& options,
                            PlaylistKind kind, std::string_view type_tag, bool has_ended) {
  std::string playlist = fmt::format("{}#EXT-X-TARGETDURATION:{}\n{}#EXT-X-MEDIA-SEQUENCE:{}\n",
                                     kPlaylistHeader, kSegmentDuration / 1s, type_tag,
                                     std::max(first_sequence, periods.front().first_sequence));
  if (options.track != PlaylistTrack::captions) {
    playlist += fmt::format(
        "#EXT-X-MAP:URI=\"{}\"\n",
        format_hls_path(name, options.track == PlaylistTrack::sound ? "init.m4a" : "init.mp4"));
  }
  for (const Period& period : periods)
    append_period(playlist, period, first_sequence, options, kind);
  if (has_ended) playlist += "#EXT-X-ENDLIST\n";
  return playlist;
}

/// RFC 8216 lets only a playlist with no EXT-X-PLAYLIST-TYPE lose its first segments.
std::string format_type_tag(const Stream& stream, const PlaylistOptions& options,
                            std::string_view type) {
  const bool can_shrink =
      stream.kind == StreamKind::live && stream.retention && !options.is_start_fixed;
  return can_shrink ? "" : fmt::format("#EXT-X-PLAYLIST-TYPE:{}\n", type);
}

}  // namespace

std::string format_hls_path(const ndn::Name& name, std::string_view file_name) {
  return fmt::format("{}{}/{}", kHlsPathPrefix, name.to_uri(), file_name);
}

std::string build_multivariant_playlist(const Stream& stream,
                                        const media::MediaParameters& parameters,
                                        unsigned layer_count, std::string_view media_uri) {
  std::string header(kPlaylistHeader);
  if (parameters.has_captions) {
    header += fmt::format(
        "#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"captions\",NAME=\"Captions\",AUTOSELECT=YES,URI=\"{"
        "}&track=captions\"\n",
        media_uri);
  }
  const std::string_view group = parameters.has_captions ? ",SUBTITLES=\"captions\"" : "";
  if (layer_count == 0) {
    return fmt::format("{}#EXT-X-STREAM-INF:BANDWIDTH={},CODECS=\"Opus\"{}\n{}&track=sound\n",
                       header, kSoundBitRate, group, media_uri);
  }
  const auto take_layers = [&](const auto& layers) {
    return std::span(layers).first(std::min<std::size_t>(layer_count, layers.size()));
  };
  const auto rates = take_layers(stream.layer_kbps);
  const media::FrameSize size = take_layers(parameters.layer_sizes).back();
  const std::uint64_t mean_rate =
      1000 * std::accumulate(rates.begin(), rates.end(), kContainerKbps);
  return fmt::format(
      "{}#EXT-X-STREAM-INF:BANDWIDTH={:.0f},AVERAGE-BANDWIDTH={},CODECS=\"{}\","
      "RESOLUTION={}x{},FRAME-RATE={}{}\n{}\n",
      header, kPeakRateRatio * mean_rate, mean_rate,
      media::format_mp4_codecs(take_layers(parameters.layer_sizes)), size.width, size.height,
      media::kFrameRate, group, media_uri);
}

std::string build_vod_playlist(const StreamPtr& stream, const PlaylistOptions& options) {
  const SegmentNumber end_segment =
      std::min(stream->segment_count.value_or(0), options.end_segment);
  return format_playlist(stream->versioned_name, {{.stream = stream, .end_segment = end_segment}},
                         options.first_segment, options, PlaylistKind::recording,
                         format_type_tag(*stream, options, "VOD"), /*has_ended=*/true);
}

std::string build_event_playlist(const StreamPtr& stream, const PlaylistOptions& options,
                                 bool has_ended) {
  return format_playlist(
      stream->versioned_name,
      {{.stream = stream, .end_segment = stream->segment_count.value_or(0)}}, options.first_segment,
      options, PlaylistKind::recording,
      format_type_tag(*stream, options, "EVENT") + "#EXT-X-START:TIME-OFFSET=0\n", has_ended);
}

Error make_unknown_end_error(const Stream& stream) {
  return {ErrorCode::not_ready,
          fmt::format("poles that do not answer may have more of {}; index.m3u8?end={} plays the "
                      "known segments",
                      stream.versioned_name.to_uri(), stream.segment_count.value_or(0))};
}

void Timeline::start_period(const StreamPtr& stream, SegmentNumber first_segment,
                            std::optional<std::int64_t> offset) {
  if (has_ended_) return;
  for (const Period& earlier : periods_) {
    if (earlier.stream->id == stream->id)
      first_segment = std::max(first_segment, earlier.end_segment);
  }
  const std::int64_t first_sequence =
      std::max<std::int64_t>(get_end_sequence(), offset ? *offset + first_segment : 0);
  if (offset) {
    first_segment = static_cast<SegmentNumber>(first_sequence - *offset);
  } else {
    set_offset(stream->version, first_sequence - first_segment);
  }
  const auto unused_count = static_cast<SegmentNumber>(first_sequence - get_end_sequence());
  if (periods_.empty()) {
    min_sequence_ += unused_count;
  } else if (unused_count > 0) {
    skipped_count_ += unused_count;
    last_skip_sequence_ = get_contiguous_end();
  }
  periods_.push_back({stream, first_segment, first_segment, get_contiguous_end()});
  if (periods_.size() > kMaxPeriodCount) periods_.pop_front();
}

void Timeline::extend_period(const StreamPtr& stream, SegmentNumber end_segment,
                             SegmentNumber playback_start) {
  if (has_ended_) return;
  Period& period = periods_.back();
  period.stream = stream;
  period.end_segment = std::max(period.end_segment, end_segment);
  if (playback_start > period.first_segment && period.end_segment > period.first_segment) {
    min_sequence_ = std::max(min_sequence_, period.first_sequence - period.first_segment +
                                                std::min(playback_start, period.end_segment - 1));
  }
}

void Timeline::forget_periods() {
  min_sequence_ = get_contiguous_end();
  periods_.clear();
}

void Timeline::set_offset(std::uint64_t version, std::int64_t offset) {
  if (offsets_.size() == kMaxPeriodCount && !offsets_.contains(version))
    offsets_.erase(offsets_.begin());
  offsets_[version] = offset;
}

std::optional<std::int64_t> Timeline::find_offset(std::uint64_t version) const {
  const auto found = offsets_.find(version);
  return found == offsets_.end() ? std::nullopt : std::optional(found->second);
}

std::string Timeline::build_playlist(const ndn::Name& name, const PlaylistOptions& options) const {
  const SegmentNumber end_sequence = get_contiguous_end();
  SegmentNumber first_sequence =
      end_sequence - std::min(end_sequence - min_sequence_, options.window_size);
  std::deque<Period> periods = periods_;
  if (options.can_skip_numbers) {
    first_sequence = std::max(first_sequence, last_skip_sequence_) + skipped_count_;
    for (Period& period : periods) period.first_sequence += skipped_count_;
  }
  return format_playlist(name, periods, first_sequence, options, PlaylistKind::timeline, "",
                         has_ended_);
}

}  // namespace ridgecast::gateway
