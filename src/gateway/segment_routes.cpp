#include "gateway/segment_routes.hpp"

#include <fmt/format.h>

#include <fstream>
#include <numeric>
#include <utility>

#include "gateway/playout/page_messages.hpp"
#include "gateway/responses.hpp"
#include "media/format/captions.hpp"
#include "runtime/station_address.hpp"

namespace ridgecast::gateway {
namespace {

/// How long FFmpeg's first segment waits for its enhancement layers. FFmpeg scales all of its
/// output to the size of the first picture.
constexpr Duration kFfmpegStartTimeout = 4s;

struct SegmentOperation final : Operation {
  std::unique_ptr<HlsSessions::SegmentRequest> session_request;
  OperationHandle scheduler_request;
};

/// Players on this host, such as those behind a proxy, differ only in their User-Agent.
std::uint64_t compute_client_key(const http::Request& request) {
  return std::hash<std::string>()(request.client_address +
                                  (request.is_from_own_host ? request.user_agent : ""));
}

Result<SegmentQuery> parse_segment_query(const http::Request& request, const StreamPtr& stream,
                                         std::string_view number) {
  const auto parsed = parse_number("the segment number", number, 0, kMaxSegmentNumber);
  if (!parsed) return tl::unexpected(parsed.error());
  const SegmentNumber segment = *parsed;
  if (stream->segment_count && segment >= *stream->segment_count) {
    return make_error(
        stream->is_length_estimated ? ErrorCode::not_ready : ErrorCode::not_found,
        fmt::format("segment {} is past the end of {} segments", segment, *stream->segment_count));
  }
  QueryReader reader(request);
  SegmentQuery query{{.stream = stream, .segment = segment, .is_playing = true}};
  query.max_layer_count = reader.read_number("layers", 1, kMaxLayerCount).value_or(kMaxLayerCount);
  query.timeline_index = reader.read_number("at", 0, kMaxSegmentNumber).value_or(segment);
  query.is_padded = reader.read_number("pad", 0, 1) == 1U;
  if (const auto wait_ms = reader.read_number("wait_ms", 0, kMaxRequestLifetime / 1ms)) {
    query.enhancement_timeout = *wait_ms * 1ms;
  }
  return reader.check_result(query);
}

}  // namespace

std::optional<cell::Client> describe_client(const http::Request& request) {
  if (request.is_from_own_host) return std::nullopt;
  return cell::Client{ViewerId{std::hash<std::string>()(request.client_address)},
                      [address = request.client_address] {
                        std::ifstream arp_table(kArpTablePath);
                        return find_station_address(arp_table, address);
                      }};
}

std::optional<std::size_t> hash_client_address(const http::Request& request) {
  const std::string& address =
      request.is_from_own_host ? request.forwarded_address : request.client_address;
  return address.empty() ? std::nullopt : std::optional(std::hash<std::string>()(address));
}

SegmentRoutes::SegmentRoutes(MediaFiles& media_files, PlayerService& players, HlsSessions& sessions)
    : media_files_(media_files), players_(players), sessions_(sessions) {}

void SegmentRoutes::serve_segment(http::Exchange& exchange, const StreamPtr& stream,
                                  std::string_view number, bool is_sound_only) {
  auto query = parse_segment_query(exchange.get_request(), stream, number);
  if (!query) return send_error(exchange, query.error());
  query->is_sound_only = is_sound_only;
  if (is_sound_only) query->max_layer_count = 1;
  PlayerConnection connection{
      .client = describe_client(exchange.get_request()),
      .get_outstanding_bytes = [&exchange] { return exchange.get_outstanding_bytes(); },
      .is_receiver_stalled = [&exchange] { return exchange.is_receiver_stalled(); },
      .address_hash = hash_client_address(exchange.get_request())};
  auto operation = std::make_unique<SegmentOperation>();
  operation->session_request =
      sessions_.begin_request(compute_client_key(exchange.get_request()), *stream, query->segment);
  if (!query->enhancement_timeout && exchange.get_request().user_agent.starts_with("Lavf") &&
      !operation->session_request->is_continuation())
    query->enhancement_timeout = kFfmpegStartTimeout;
  connection.send_response = [this, &exchange, &session_request = *operation->session_request,
                              query = *query](const PlayerResponse& answer) {
    auto response = answer.segment.and_then(
        [&](const Segment& segment) { return build_response(query, segment); });
    if (!response) {
      session_request.record_error(response.error().code);
      return send_error(exchange, response.error(), answer.retry_after);
    }
    const std::span rates(query.stream->layer_kbps.data(),
                          query.is_sound_only ? 0 : answer.segment->layers.size());
    session_request.record_response(std::reduce(rates.begin(), rates.end()), [&exchange] {
      return exchange.get_outstanding_bytes() == 0 || exchange.is_receiver_stalled();
    });
    response->category = answer.category;
    exchange.send_response(std::move(*response));
  };
  operation->scheduler_request = players_.serve_request(*query, std::move(connection));
  exchange.hold_operation(std::move(operation));
}

void SegmentRoutes::serve_captions(http::Exchange& exchange, const StreamPtr& stream,
                                   std::string_view number) {
  auto query = parse_segment_query(exchange.get_request(), stream, number);
  if (!query) return send_error(exchange, query.error());
  query->is_sound_only = true;
  query->max_layer_count = 1;
  const auto send_captions =
      [&exchange, start = kSegmentDuration * query->timeline_index](const PlayerResponse& answer) {
        std::vector<media::Cue> cues;
        const auto end = answer.segment.and_then([&](const Segment& segment) {
          return media::append_cues(cues, assemble_layer(segment, 0), start);
        });
        if (!end) return send_error(exchange, end.error(), answer.retry_after);
        exchange.send_response(create_compressed_response(
            exchange.get_request(), "text/vtt; charset=utf-8", media::format_webvtt(cues)));
      };
  // The answer has a few hundred bytes, so it does not count as a viewer of the access radio.
  exchange.hold_operation(players_.serve_request(
      *query, {.send_response = send_captions,
               .get_outstanding_bytes = [&exchange] { return exchange.get_outstanding_bytes(); },
               .is_receiver_stalled = [&exchange] { return exchange.is_receiver_stalled(); },
               .address_hash = hash_client_address(exchange.get_request())}));
}

Result<http::Response> SegmentRoutes::build_response(const SegmentQuery& query,
                                                     const Segment& segment) {
  const Result<Fragment> fragment = media_files_.get_fragment(segment, query.timeline_index,
                                                              query.is_sound_only, query.is_padded);
  if (!fragment) return tl::unexpected(fragment.error());
  return http::Response{.content_type = query.is_sound_only ? "audio/mp4" : "video/mp4",
                        .body = fragment->body,
                        .headers = {{"Ridgecast-Layers", std::to_string(fragment->layer_count)},
                                    {"ETag", fmt::format("\"{}\"", fragment->layer_count)}}};
}

}  // namespace ridgecast::gateway
