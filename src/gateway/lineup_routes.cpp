#include "gateway/lineup_routes.hpp"

#include <fmt/format.h>

#include "control/json.hpp"
#include "gateway/playout/catalog_feed.hpp"
#include "gateway/playout/tuning.hpp"
#include "gateway/responses.hpp"

namespace ridgecast::gateway {
namespace {

/// With `from`, a stage lists this many sets.
constexpr std::size_t kUpcomingSetCount = 4;

Json describe_stage(const LineupStage& stage, std::span<const StreamPtr> feeds,
                    std::optional<std::uint32_t> from_time) {
  Json sets = Json::array();
  bool has_later_sets = false;
  for (const LineupSet& set : stage.sets) {
    if (from_time && set.end.count() <= *from_time) continue;
    has_later_sets = from_time && sets.size() == kUpcomingSetCount;
    if (has_later_sets) break;
    sets.push_back({{"act", set.act}, {"start", set.start}, {"end", set.end}});
  }
  return {{"title", stage.title},
          {"feed", find_stage_feed(stage, feeds)},
          {"sets", std::move(sets)},
          {"has_later_sets", has_later_sets}};
}

}  // namespace

void LineupRoutes::serve_path(http::Exchange& exchange, std::string_view path) {
  if (path.empty()) return serve_lineup(exchange);
  if (path == "/logo") return serve_logo(exchange);
  if (path == "/recording") return serve_recording(exchange);
  send_error(exchange, {ErrorCode::not_found, fmt::format("no page at /api/lineup{}", path)});
}

std::shared_ptr<const Lineup> LineupRoutes::load_lineup() {
  const Buffer content = find_site_document(directory_, ShowKind::lineup).content;
  if (!std::ranges::equal(content, content_)) {
    content_ = content;
    auto lineup = decode_lineup(content);
    lineup_ = lineup ? std::make_shared<const Lineup>(std::move(*lineup)) : nullptr;
  }
  return lineup_;
}

void LineupRoutes::serve_lineup(http::Exchange& exchange) {
  QueryReader reader(exchange.get_request());
  const auto from_time = reader.check_result(reader.read_number("from", 0, UINT32_MAX));
  if (!from_time) return send_error(exchange, from_time.error());
  const auto lineup = load_lineup();
  if (!lineup) return send_error(exchange, {ErrorCode::not_found, "the site has no line-up"});
  const auto send_lineup = [this, &exchange, lineup, from_time](const CatalogPage& feeds) {
    Json json{{"festival", lineup->festival},
              {"time_zone", lineup->time_zone},
              {"stages", Json::array()}};
    for (const LineupStage& stage : lineup->stages)
      json["stages"].push_back(describe_stage(stage, feeds.streams, *from_time));
    if (const ShowDocument logo = find_site_document(directory_, ShowKind::logo);
        !logo.content.empty()) {
      json["logo"] = fmt::format("/api/lineup/logo?v={}", logo.sequence);
      if (logo.content.size() > kMaxFirstLoadLogoSize) json["is_logo_large"] = true;
    }
    exchange.send_response(
        create_compressed_response(exchange.get_request(), "application/json", format_json(json)));
  };
  exchange.hold_operation(
      directory_.list_catalog({.kind = StreamKind::live, .limit = CatalogFeed::kMaxPageSize},
                              kTuning.query_timeout, on_success(exchange, send_lineup)));
}

void LineupRoutes::serve_logo(http::Exchange& exchange) const {
  const ShowDocument logo = find_site_document(directory_, ShowKind::logo);
  const std::string_view type = get_logo_type(logo.content);
  if (type.empty()) return send_error(exchange, {ErrorCode::not_found, "the site has no logo"});
  const bool is_versioned =
      QueryReader(exchange.get_request()).read_text("v") == std::to_string(logo.sequence);
  // An SVG file can contain scripts, which would run if it were opened as a page.
  exchange.send_response({.content_type = std::string(type),
                          .body = http::create_body(to_string_view(logo.content)),
                          .cache_control = is_versioned ? kImmutableCacheControl : "no-store",
                          .headers = {{"Content-Security-Policy",
                                       "sandbox; default-src 'none'; style-src 'unsafe-inline'"}}});
}

void LineupRoutes::serve_recording(http::Exchange& exchange) {
  QueryReader reader(exchange.get_request());
  const auto feed = ndn::Name::parse_uri(reader.read_text("feed").value_or(""));
  if (!feed) return send_error(exchange, feed.error());
  const auto set = reader.check_result(LineupSet{
      .start = std::chrono::seconds(reader.read_number("start", 0, UINT32_MAX).value_or(0)),
      .end = std::chrono::seconds(reader.read_number("end", 0, UINT32_MAX).value_or(0))});
  if (!set) return send_error(exchange, set.error());
  const auto send_position = [this, &exchange, set](const CatalogPage& versions) {
    for (const SetRecording& recording : locate_set(*set, versions.streams)) {
      const Duration position = std::max<Duration>(
          recording.start, kSegmentDuration * directory_.get_playback_start(*recording.stream));
      if (position >= recording.end) continue;
      return exchange.send_response(create_json_response(
          {{"name", recording.stream->versioned_name}, {"position", position}}));
    }
    send_error(exchange, {ErrorCode::not_found, "no recording of this set is available"});
  };
  exchange.hold_operation(
      directory_.list_catalog({.prefix = *feed, .limit = SIZE_MAX, .is_version_list = true},
                              kTuning.query_timeout, on_success(exchange, send_position)));
}

}  // namespace ridgecast::gateway
