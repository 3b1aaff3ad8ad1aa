#include "gateway/hls_routes.hpp"

#include <fmt/format.h>

#include <boost/lexical_cast/try_lexical_convert.hpp>

#include "consumer/stream_follower.hpp"
#include "gateway/playout/page_messages.hpp"
#include "gateway/playout/thumbnail_fetch.hpp"
#include "gateway/playout/tuning.hpp"
#include "gateway/responses.hpp"
#include "media/format/fragmented_mp4.hpp"

namespace ridgecast::gateway {
namespace {

constexpr std::uint32_t kMaxRewindSeconds = 6 * 3600;
constexpr std::size_t kMaxEventPlaylistCount = 4096;

void send_playlist(http::Exchange& exchange, std::string_view playlist) {
  exchange.send_response(create_compressed_response(exchange.get_request(),
                                                    "application/vnd.apple.mpegurl", playlist));
}

bool is_vlc(std::string_view user_agent) {
  return user_agent.find("VLC/") != std::string_view::npos;
}

Result<PlaylistOptions> parse_playlist_query(const http::Request& request,
                                             SegmentNumber playback_start) {
  QueryReader reader(request);
  PlaylistOptions options{reader.read_number("layers", 1, kMaxLayerCount).value_or(kMaxLayerCount)};
  if (const auto seconds = reader.read_number("rewind_s", 6, kMaxRewindSeconds)) {
    options.window_size = *seconds * 1s / kSegmentDuration;
  }
  const auto start = reader.read_number("start", 0, kMaxSegmentNumber);
  options.first_segment = start.value_or(playback_start);
  options.is_start_fixed = start.has_value();
  options.end_segment = reader.read_number("end", 0, kMaxSegmentNumber).value_or(kAnySegment);
  // VLC waits out a gap in the timestamps in real time.
  options.can_skip_numbers = !is_vlc(request.user_agent);
  const std::string track(reader.read_text("track").value_or("video"));
  if (track == "sound") {
    options.track = PlaylistTrack::sound;
  } else if (track == "captions") {
    options.track = PlaylistTrack::captions;
  } else if (track != "video") {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("track must be video, sound or captions, not '{}'", track));
  }
  return reader.check_result(options);
}

/// VLC reopens its video output for each decoded frame of another size, hidden or not, and then
/// displays nothing. It would choose any higher variant, so it is offered none.
unsigned count_playable_layers(std::string_view user_agent) {
  return is_vlc(user_agent) ? 1 : kMaxLayerCount;
}

/// Polls the state of a feed's end while it is pending, for at most the query timeout.
class FeedEndWait final : public Operation {
 public:
  FeedEndWait(Scheduler& scheduler, InventoryService& inventory_service, const StreamPtr& stream,
              std::function<void(bool)> on_done)
      : on_done_(std::move(on_done)),
        timer_(scheduler, [this, &scheduler, &inventory_service, stream,
                           deadline = scheduler.now() + kTuning.query_timeout] {
          const FeedEndState state = inventory_service.poll_feed_end(*stream);
          if (state == FeedEndState::pending && scheduler.now() < deadline)
            return timer_.start_after(kMinRetryDelay);
          std::exchange(on_done_, {})(state == FeedEndState::confirmed);
        }) {
    timer_.start_after(kMinRetryDelay);
  }

 private:
  std::function<void(bool)> on_done_;
  Timer timer_;
};

/// With `opened_s`, the variant is an EVENT playlist, unless the request has an `end`.
void serve_multivariant_playlist(http::Exchange& exchange, const ndn::Name& name,
                                 const Stream& stream, media::MediaParameters parameters,
                                 SegmentNumber playback_start,
                                 std::optional<std::uint32_t> opened_s, std::uint32_t generation) {
  const http::Request& request = exchange.get_request();
  const auto options = parse_playlist_query(request, playback_start);
  if (!options) return send_error(exchange, options.error());
  const unsigned layer_count = request.query.contains("layers")
                                   ? options->max_layer_count
                                   : count_playable_layers(request.user_agent);
  std::string uri = format_hls_path(stream.segment_count ? stream.versioned_name : name,
                                    fmt::format("media.m3u8?layers={}", layer_count));
  if (!stream.segment_count) {
    uri += fmt::format("&rewind_s={}&from={}", options->window_size * kSegmentDuration / 1s,
                       stream.version);
    if (generation > 0) uri += fmt::format("&generation={}", generation);
  } else if (opened_s && options->end_segment == kAnySegment) {
    uri += fmt::format("&start={}&opened={}", playback_start, *opened_s);
  } else if (stream.kind == StreamKind::live) {
    // A feed's oldest segments expire and its end can be raised, but a VOD playlist never changes.
    uri += fmt::format("&start={}&end={}", playback_start,
                       std::min(*stream.segment_count, options->end_segment));
  }
  parameters.has_captions = parameters.has_captions || options->track == PlaylistTrack::captions;
  send_playlist(exchange, build_multivariant_playlist(
                              stream, parameters,
                              options->track == PlaylistTrack::sound ? 0 : layer_count, uri));
}

}  // namespace

HlsRoutes::HlsRoutes(Scheduler& timers, MediaFiles& media_files, const Directory& directory,
                     InventoryService& inventory_service, Consumer& consumer,
                     PlayoutService& playout, PlayerService& players, HlsSessions& sessions)
    : timers_(timers),
      media_files_(media_files),
      directory_(directory),
      inventory_service_(inventory_service),
      consumer_(consumer),
      playout_(playout),
      live_playlists_(timers, directory, playout.get_live_edges(), inventory_service),
      segments_(media_files, players, sessions) {}

void HlsRoutes::serve_path(http::Exchange& exchange, std::string_view path) {
  const std::string_view directory = path.substr(0, path.rfind('/') + 1);
  const auto name = ndn::Name::parse_uri(directory);
  if (!name) return send_error(exchange, name.error());
  const auto on_resolved = [this, &exchange, name = *name,
                            file_name = path.substr(directory.size())](const StreamPtr& stream) {
    if (!file_name.ends_with(".m3u8") || name != stream->versioned_name ||
        !stream->is_running_feed())
      return serve_file(exchange, name, stream, file_name);
    exchange.hold_operation(
        consumer_.measure_replaced_feed(stream, [=, this, &exchange](const StreamPtr& measured) {
          serve_file(exchange, name, measured, file_name);
        }));
  };
  exchange.hold_operation(consumer_.resolve_name(
      *name, kTuning.query_timeout, on_name_resolved(exchange, directory_, *name, on_resolved)));
}

void HlsRoutes::serve_file(http::Exchange& exchange, const ndn::Name& name, const StreamPtr& stream,
                           std::string_view file_name) {
  const auto send_not_found = [&](std::string_view reason) {
    send_error(exchange, {ErrorCode::not_found, fmt::format("{} {}", name.to_uri(), reason)});
  };
  const auto parameters = media::decode_media_parameters(stream->media_parameters);
  if (!parameters) {
    return send_error(exchange, {ErrorCode::invalid_input, name.to_uri() + " is not video"});
  }
  if (file_name == "index.m3u8") {
    if (const auto retained = check_retention(directory_, stream); !retained)
      return send_error(exchange, retained.error());
    return check_end(exchange, stream, [=, this, &exchange](bool is_confirmed) {
      const std::uint32_t generation =
          name == stream->versioned_name ? live_playlists_.find_open_generation(*stream) : 0;
      serve_multivariant_playlist(
          exchange, name, *stream, *parameters, directory_.get_playback_start(*stream),
          is_confirmed ? std::nullopt : std::optional(get_clock_seconds()), generation);
    });
  }
  if (file_name == "media.m3u8") return serve_media_playlist(exchange, name, stream);
  const bool has_version = name == stream->versioned_name;
  if (!has_version && file_name != "init.mp4" && file_name != "init.m4a")
    return send_not_found("has no version, so it has only playlists and init.mp4");
  if (file_name == "init.mp4" || file_name == "init.m4a") {
    const bool is_sound_only = file_name == "init.m4a";
    const auto send_init_segment = [&](const http::Body& body) {
      exchange.send_response({.content_type = is_sound_only ? "audio/mp4" : "video/mp4",
                              .body = body,
                              .cache_control = has_version ? kImmutableCacheControl : "no-store"});
    };
    return on_success(exchange,
                      send_init_segment)(media_files_.build_init_segment(*stream, is_sound_only));
  }
  if (file_name == "thumbnail.mp4") return serve_thumbnail(exchange, stream);
  const std::string_view number = file_name.substr(0, file_name.rfind('.'));
  if (file_name.ends_with(".vtt")) return segments_.serve_captions(exchange, stream, number);
  const bool is_sound_only = file_name.ends_with(".m4a");
  if (!is_sound_only && !file_name.ends_with(".m4s")) {
    return send_not_found(fmt::format("has no file '{}'", file_name));
  }
  segments_.serve_segment(exchange, stream, number, is_sound_only);
}

void HlsRoutes::serve_media_playlist(http::Exchange& exchange, const ndn::Name& name,
                                     const StreamPtr& stream) {
  const auto options =
      parse_playlist_query(exchange.get_request(), directory_.get_playback_start(*stream));
  if (!options) return send_error(exchange, options.error());
  if (name == stream->versioned_name && options->end_segment != kAnySegment) {
    if (!stream->is_running_feed())
      return serve_recording(exchange, stream, *options, std::nullopt);
    // index.m3u8 gave this URL while the feed's camera was out of range.
    auto recording = std::make_shared<Stream>(*stream);
    recording->segment_count = options->end_segment;
    recording->duration = kSegmentDuration * options->end_segment;
    return serve_recording(exchange, recording, *options, std::nullopt);
  }
  QueryReader reader(exchange.get_request());
  const std::uint32_t generation = reader.read_number("generation", 0, UINT32_MAX).value_or(0);
  const auto opened_s = reader.check_result(reader.read_number("opened", 0, UINT32_MAX));
  if (!opened_s) return send_error(exchange, opened_s.error());
  if (*opened_s && stream->segment_count)
    return serve_recording(exchange, stream, *options, *opened_s);
  LivePlaylists::Request request{
      .name = name, .stream = stream, .options = *options, .generation = generation};
  const auto from = QueryReader(exchange.get_request()).read_text("from");
  if (from && !boost::conversion::try_lexical_convert(*from, request.first_version.emplace())) {
    return send_error(exchange, {ErrorCode::invalid_input,
                                 fmt::format("from must be a version number, not '{}'", *from)});
  }
  if (live_playlists_.is_live_request(request)) {
    return exchange.hold_operation(live_playlists_.build_playlist(
        std::move(request),
        on_success(exchange, std::bind_front(send_playlist, std::ref(exchange)))));
  }
  serve_recording(exchange, stream, *options, std::nullopt);
}

void HlsRoutes::serve_recording(http::Exchange& exchange, const StreamPtr& stream,
                                const PlaylistOptions& options,
                                std::optional<std::uint32_t> opened_s) {
  if (const auto retained = check_retention(directory_, stream); !retained)
    return send_error(exchange, retained.error());
  if (stream->segment_count > kMaxPlaylistSegmentCount) {
    return send_error(exchange, {ErrorCode::quota_exceeded,
                                 fmt::format("a playlist has at most {} segments; cut a replay",
                                             kMaxPlaylistSegmentCount)});
  }
  if (options.end_segment <= stream->segment_count)
    return send_playlist(exchange, build_vod_playlist(stream, options));
  check_end(exchange, stream, [=, this, &exchange](bool is_confirmed) {
    const Duration duration = stream->duration - kSegmentDuration * options.first_segment;
    if (!is_confirmed && opened_s &&
        measure_playlist_age(stream->id, *opened_s) > duration + kUnknownEndTimeout)
      return send_error(exchange, make_unknown_end_error(*stream));
    send_playlist(exchange, is_confirmed && !opened_s
                                ? build_vod_playlist(stream, options)
                                : build_event_playlist(stream, options, is_confirmed));
  });
}

void HlsRoutes::check_end(http::Exchange& exchange, const StreamPtr& stream,
                          const std::function<void(bool)>& on_done) {
  const FeedEndState state = inventory_service_.poll_feed_end(*stream);
  if (state != FeedEndState::pending) return on_done(state == FeedEndState::confirmed);
  exchange.hold_operation(
      std::make_unique<FeedEndWait>(timers_, inventory_service_, stream, on_done));
}

Duration HlsRoutes::measure_playlist_age(StreamId stream, std::uint32_t opened_s) {
  const std::pair key{stream, opened_s};
  if (first_request_times_.size() >= kMaxEventPlaylistCount && !first_request_times_.contains(key))
    first_request_times_.clear();
  return timers_.now() - first_request_times_.try_emplace(key, timers_.now()).first->second;
}

std::uint32_t HlsRoutes::get_clock_seconds() const {
  return static_cast<std::uint32_t>(timers_.now().time_since_epoch() / 1s);
}

void HlsRoutes::serve_thumbnail(http::Exchange& exchange, const StreamPtr& stream) {
  const auto send_thumbnail = [=, this, &exchange](const Segment& segment) {
    auto thumbnail = media_files_.get_thumbnail(segment);
    if (!thumbnail) return send_error(exchange, thumbnail.error());
    exchange.send_response(
        {.content_type = "video/mp4",
         .body = std::move(*thumbnail),
         .cache_control = stream->segment_count ? kImmutableCacheControl : "max-age=30"});
  };
  exchange.hold_operation(fetch_thumbnail_segment(consumer_, directory_, playout_.get_live_edges(),
                                                  stream, on_success(exchange, send_thumbnail)));
}

}  // namespace ridgecast::gateway
