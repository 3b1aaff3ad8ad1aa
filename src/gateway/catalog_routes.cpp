#include "gateway/catalog_routes.hpp"

#include "control/json.hpp"
#include "gateway/playout/catalog_feed.hpp"
#include "gateway/playout/page_messages.hpp"
#include "gateway/playout/tuning.hpp"
#include "gateway/responses.hpp"

namespace ridgecast::gateway {
namespace {

Result<CatalogQuery> parse_catalog_query(const http::Request& request) {
  QueryReader reader(request);
  const auto prefix = ndn::Name::parse_uri(reader.read_text("prefix").value_or("/"));
  if (!prefix) return tl::unexpected(prefix.error());
  CatalogQuery query{.prefix = *prefix};
  query.offset = reader.read_number("offset", 0, UINT32_MAX).value_or(query.offset);
  query.limit = reader.read_number("limit", 1, CatalogFeed::kMaxPageSize).value_or(query.limit);
  if (const auto kind = reader.read_text("kind")) {
    if (kind != "live" && kind != "clip") {
      return make_error(ErrorCode::invalid_input, "kind must be 'live' or 'clip'");
    }
    query.kind = kind == "live" ? StreamKind::live : StreamKind::clip;
  }
  return reader.check_result(query);
}

}  // namespace

CatalogRoutes::CatalogRoutes(Directory& directory, PlayoutService& playout)
    : directory_(directory), playout_(playout) {}

void CatalogRoutes::serve_catalog(http::Exchange& exchange) {
  const auto query = parse_catalog_query(exchange.get_request());
  if (!query) return send_error(exchange, query.error());
  const auto send_page = [&exchange](const CatalogPage& page) {
    exchange.send_response(create_json_response(page));
  };
  exchange.hold_operation(
      directory_.list_catalog(*query, kTuning.query_timeout, on_success(exchange, send_page)));
}

void CatalogRoutes::serve_stream(http::Exchange& exchange, std::string_view name_uri) {
  const auto name = ndn::Name::parse_uri(name_uri);
  if (!name) return send_error(exchange, name.error());
  const auto on_resolved = [this, &exchange](const StreamPtr& stream) {
    const auto send_description = [this, &exchange, stream](SegmentNumber published_segment_count) {
      exchange.send_response(create_json_response(
          describe_stream(stream, directory_.get_playback_start(*stream), published_segment_count,
                          playout_.estimate_live_position(stream, published_segment_count - 1))));
    };
    if (stream->kind != StreamKind::live || stream->segment_count) {
      return send_description(stream->segment_count.value_or(0));
    }
    exchange.hold_operation(playout_.find_live_edge(
        stream, on_success(exchange, [=](SegmentNumber edge) { send_description(edge + 1); })));
  };
  exchange.hold_operation(directory_.resolve_name(
      *name, kTuning.query_timeout, on_name_resolved(exchange, directory_, *name, on_resolved)));
}

}  // namespace ridgecast::gateway
