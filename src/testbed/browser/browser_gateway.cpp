#include "testbed/browser/browser_gateway.hpp"

namespace ridgecast::testbed {

BrowserGateway::BrowserGateway(HttpHost& host, LayerSlicer slice_layer)
    : HttpServer(host, AccessCategory::best_effort),
      slice_layer_(std::move(slice_layer)),
      playout_(host.node.get_environment(), host.node.get_consumer(),
               gateway::find_access_face(host.node.get_link_layer())) {}

void BrowserGateway::serve_segment(ServerExchange& exchange, const StreamPtr& stream,
                                   const HttpQuery& query) {
  const gateway::PlayerRequest request{.stream = stream,
                                       .segment = query.key.segment,
                                       .max_layer_count = query.layer_count,
                                       .enhancement_timeout = query.enhancement_timeout};
  const auto send_segment = [this, &exchange, stream](const Result<Segment>& segment) {
    if (!segment) return send_error(exchange, segment.error().code);
    const HttpHost& host = get_host();
    HttpResponse response;
    while (response.layer_count < segment->layers.size())
      response.parts.push_back(slice_layer_(*segment, response.layer_count++, host.slice_size));
    response.manifest = split_into_slices(segment->manifest->packet, host.slice_size);
    response.live_position = estimate_live_position(stream, segment->manifest->key.segment);
    exchange.send_response(encode_http_response(response, AccessCategory::best_effort));
  };
  exchange.hold_operation(playout_.fetch_segment(request, send_segment));
}

}  // namespace ridgecast::testbed
