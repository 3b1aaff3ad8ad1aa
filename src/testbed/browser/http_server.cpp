#include "testbed/browser/http_server.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kResolveTimeout = 4s;

}  // namespace

HttpServer::HttpServer(HttpHost& host, AccessCategory listener_category) : host_(host) {
  host.tcp.start_server(std::bind_front(&HttpServer::on_request, this), listener_category);
}

void HttpServer::send_error(ServerExchange& exchange, ErrorCode code, Duration retry_after) {
  exchange.send_response(encode_http_response({code, retry_after}));
}

void HttpServer::on_request(ServerExchange& exchange, const Buffer& request) {
  if (copy_sockets_.try_serve_offer(exchange, request)) return;
  const HttpQuery query = decode_http_query(request);
  if (!query.name.empty()) {
    return exchange.hold_operation(host_.node.get_consumer().resolve_name(
        ndn::Name::decode_value(query.name).value(), kResolveTimeout,
        std::bind_front(&HttpServer::serve_stream, this, std::ref(exchange))));
  }
  const Result<StreamPtr> stream = host_.node.get_directory().find_stream(query.key.stream);
  stream ? serve_segment(exchange, *stream, query) : send_error(exchange, stream.error().code);
}

void HttpServer::serve_stream(ServerExchange& exchange, const Result<StreamPtr>& stream) {
  if (!stream) return send_error(exchange, stream.error().code);
  if (!(*stream)->is_running_feed()) return send_stream(exchange, *stream, 0);
  exchange.hold_operation(get_live_edges().find_live_edge(
      *stream, std::bind_front(&HttpServer::send_stream, this, std::ref(exchange), *stream)));
}

void HttpServer::send_stream(ServerExchange& exchange, const StreamPtr& stream,
                             const Result<SegmentNumber>& live_edge) {
  if (!live_edge) return send_error(exchange, live_edge.error().code);
  const auto published_at =
      host_.node.get_transport().estimate_publication_time({stream->id, *live_edge});
  const HttpResponse response{
      .live_edge = *live_edge,
      .live_position = get_live_edges().estimate_live_position(stream, *live_edge, published_at),
      .parts = {split_into_slices(stream->publisher->packet, host_.slice_size),
                split_into_slices(stream->packet, host_.slice_size)}};
  exchange.send_response(encode_http_response(response));
}

}  // namespace ridgecast::testbed
