#include "testbed/browser/http_server.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kResolveTimeout = 4s;
constexpr std::size_t kMaxShortBodySize = 4096;

}  // namespace

HttpServer::HttpServer(HttpHost& host, Limits limits) : host_(host), limits_(limits) {
  host.tcp.listen(std::bind_front(&HttpServer::accept_connection, this), AccessCategory::video);
}

void HttpServer::stop_server() {
  host_.tcp.listen({});
  exchanges_.clear();
}

void HttpServer::accept_connection(std::unique_ptr<TcpSocket> socket) {
  if (exchanges_.size() >= limits_.max_connection_count)
    return host_.node.get_environment().counters.increment("drop.gateway_connection_limit");
  const auto entry = exchanges_.emplace(exchanges_.end());
  const auto on_ended = [this, entry] { exchanges_.erase(entry); };
  ServerExchange& exchange = entry->emplace(host_.get_scheduler(), std::move(socket),
                                            AccessCategory::video, limits_.idle_timeout, on_ended);
  exchange.get_socket().set_handlers(
      {.on_message = [this, &exchange](const Slices& slices) { on_request(exchange, slices[0]); },
       .on_closed = on_ended});
}

void HttpServer::serve_file(ServerExchange& exchange, std::uint32_t size) {
  Slices& body = files_[size];
  if (body.empty()) body = split_into_slices(Bytes(size), host_.slice_size);
  exchange.send_response(encode_http_response(
      {.parts = {body}},
      size <= kMaxShortBodySize ? AccessCategory::video : AccessCategory::best_effort));
}

void HttpServer::send_error(ServerExchange& exchange, ErrorCode code, Duration retry_after) {
  exchange.send_response(encode_http_response({code, retry_after}));
}

void HttpServer::on_request(ServerExchange& exchange, const Buffer& request) {
  // A single byte is a client's keepalive.
  if (request.size() == 1 || copy_sockets_.try_serve_message(exchange, request)) return;
  exchange.start_request();
  const HttpQuery query = decode_http_query(request);
  if (query.file_size > 0) return serve_file(exchange, query.file_size);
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
