#include "testbed/browser/browser_gateway.hpp"

namespace ridgecast::testbed {

BrowserGateway::BrowserGateway(HttpHost& host, LayerSlicer slice_layer)
    : HttpServer(host, {.max_connection_count = 1024, .idle_timeout = 15s}),
      slice_layer_(std::move(slice_layer)),
      playout_(host.node.get_environment(), host.node.get_consumer(), host.node.get_transport()),
      scheduler_(host.node.get_environment(), playout_, host.node.get_transport(),
                 gateway::find_access_face(host.node.get_link_layer())) {}

void BrowserGateway::serve_segment(ServerExchange& exchange, const StreamPtr& stream,
                                   const HttpQuery& query) {
  const gateway::PlayerRequest request{.stream = stream,
                                       .segment = query.key.segment,
                                       .max_layer_count = query.layer_count,
                                       .enhancement_timeout = query.enhancement_timeout,
                                       .buffered_time = query.buffered_time,
                                       .stalled_time = query.stalled_time};
  const auto send_segment = [this, &exchange, stream](const gateway::PlayerResponse& answer) {
    const Result<Segment>& segment = answer.segment;
    if (!segment) return send_error(exchange, segment.error().code, answer.retry_after);
    const HttpHost& host = get_host();
    HttpResponse response;
    while (response.layer_count < segment->layers.size())
      response.parts.push_back(slice_layer_(*segment, response.layer_count++, host.slice_size));
    response.manifest = split_into_slices(segment->manifest->packet, host.slice_size);
    response.live_position =
        playout_.estimate_live_position(stream, segment->manifest->key.segment);
    exchange.send_response(encode_http_response(response, answer.category));
  };
  const LinkAddress station = exchange.get_client().address;
  exchange.hold_operation(scheduler_.serve_request(
      request,
      {static_cast<ViewerId>(station), send_segment,
       [&exchange] { return exchange.get_outstanding_bytes(); }, [station] { return station; }}));
}

}  // namespace ridgecast::testbed
