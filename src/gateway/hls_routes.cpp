#include "gateway/hls_routes.hpp"

#include <fmt/format.h>

#include <boost/lexical_cast/try_lexical_convert.hpp>

#include "gateway/playout/page_messages.hpp"
#include "gateway/playout/thumbnail_fetch.hpp"
#include "gateway/playout/tuning.hpp"
#include "gateway/responses.hpp"
#include "media/format/fragmented_mp4.hpp"

namespace ridgecast::gateway {
namespace {

constexpr std::uint32_t kMaxRewindSeconds = 6 * 3600;

http::Response create_mp4_response(Bytes bytes, std::string cache_control) {
  return {.content_type = "video/mp4",
          .body = std::make_shared<const Bytes>(std::move(bytes)),
          .cache_control = std::move(cache_control)};
}

http::Response create_playlist_response(std::string_view playlist) {
  return {.content_type = "application/vnd.apple.mpegurl", .body = http::create_body(playlist)};
}

Result<PlaylistOptions> parse_playlist_query(const http::Request& request,
                                             SegmentNumber playback_start) {
  QueryReader reader(request);
  PlaylistOptions options{reader.read_number("layers", 1, kMaxLayerCount).value_or(kMaxLayerCount)};
  if (const auto seconds = reader.read_number("rewind_s", 6, kMaxRewindSeconds)) {
    options.window_size = *seconds * 1s / kSegmentDuration;
  }
  options.first_segment =
      reader.read_number("start", 0, kMaxSegmentNumber).value_or(playback_start);
  options.end_segment = reader.read_number("end", 0, kMaxSegmentNumber).value_or(kAnySegment);
  return reader.check_result(options);
}

/// VLC reopens its video output for each decoded frame of another size, hidden or not, and then
/// displays nothing. It would choose any higher variant, so it is offered none.
unsigned count_playable_layers(std::string_view user_agent) {
  return user_agent.find("VLC/") == std::string_view::npos ? kMaxLayerCount : 1;
}

void serve_multivariant_playlist(http::Exchange& exchange, const ndn::Name& name,
                                 const Stream& stream, const media::MediaParameters& parameters,
                                 SegmentNumber playback_start) {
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
  } else if (stream.kind == StreamKind::live) {
    // A feed's oldest segments expire and its end can be raised, but a VOD playlist never changes.
    uri += fmt::format("&start={}&end={}", playback_start, *stream.segment_count);
  }
  exchange.send_response(
      create_playlist_response(build_multivariant_playlist(stream, parameters, layer_count, uri)));
}

}  // namespace

HlsRoutes::HlsRoutes(Scheduler& timers, MediaFiles& media_files, const Directory& directory,
                     Consumer& consumer, PlayoutService& playout, ViewerScheduler& scheduler)
    : media_files_(media_files),
      directory_(directory),
      consumer_(consumer),
      playout_(playout),
      live_playlists_(timers, directory, playout.get_live_edges()),
      segments_(media_files, scheduler) {}

void HlsRoutes::serve_path(http::Exchange& exchange, std::string_view path) {
  const std::string_view directory = path.substr(0, path.rfind('/') + 1);
  const auto name = ndn::Name::parse_uri(directory);
  if (!name) return send_error(exchange, name.error());
  const auto on_resolved = [this, &exchange, name = *name,
                            file_name = path.substr(directory.size())](const StreamPtr& stream) {
    serve_file(exchange, name, stream, file_name);
  };
  exchange.hold_operation(
      consumer_.resolve_name(*name, kTuning.query_timeout, on_success(exchange, on_resolved)));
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
    return serve_multivariant_playlist(exchange, name, *stream, *parameters,
                                       directory_.get_playback_start(*stream));
  }
  if (file_name == "media.m3u8") return serve_media_playlist(exchange, name, stream);
  const bool has_version = name == stream->versioned_name;
  if (!has_version && file_name != "init.mp4")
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
  const bool is_sound_only = file_name.ends_with(".m4a");
  if (!is_sound_only && !file_name.ends_with(".m4s")) {
    return send_not_found(fmt::format("has no file '{}'", file_name));
  }
  segments_.serve_segment(exchange, stream, file_name.substr(0, file_name.rfind('.')),
                          is_sound_only);
}

void HlsRoutes::serve_media_playlist(http::Exchange& exchange, const ndn::Name& name,
                                     const StreamPtr& stream) {
  const auto options =
      parse_playlist_query(exchange.get_request(), directory_.get_playback_start(*stream));
  if (!options) return send_error(exchange, options.error());
  LivePlaylists::Request request{.name = name, .stream = stream, .options = *options};
  const auto from = QueryReader(exchange.get_request()).read_text("from");
  if (from && !boost::conversion::try_lexical_convert(*from, request.first_version.emplace())) {
    return send_error(exchange, {ErrorCode::invalid_input,
                                 fmt::format("from must be a version number, not '{}'", *from)});
  }
  if (live_playlists_.is_live_request(request)) {
    const auto send_playlist = [&exchange](const std::string& playlist) {
      exchange.send_response(create_playlist_response(playlist));
    };
    return exchange.hold_operation(
        live_playlists_.build_playlist(std::move(request), on_success(exchange, send_playlist)));
  }
  if (stream->segment_count > kMaxPlaylistSegmentCount) {
    return send_error(exchange, {ErrorCode::quota_exceeded,
                                 fmt::format("a playlist has at most {} segments; cut a replay",
                                             kMaxPlaylistSegmentCount)});
  }
  exchange.send_response(create_playlist_response(build_vod_playlist(stream, *options)));
}

void HlsRoutes::serve_thumbnail(http::Exchange& exchange, const StreamPtr& stream) {
  const auto send_thumbnail = [=, &exchange](const Segment& segment) {
    auto thumbnail = media::build_thumbnail(assemble_layer(segment, 0));
    if (!thumbnail) return send_error(exchange, thumbnail.error());
    exchange.send_response(create_mp4_response(
        std::move(*thumbnail), stream->segment_count ? kImmutableCacheControl : "max-age=30"));
  };
  exchange.hold_operation(fetch_thumbnail_segment(consumer_, directory_, playout_.get_live_edges(),
                                                  stream, on_success(exchange, send_thumbnail)));
}

}  // namespace ridgecast::gateway
