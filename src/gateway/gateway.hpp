#pragma once

#include "gateway/catalog_routes.hpp"
#include "gateway/fetch_limited_players.hpp"
#include "gateway/hls_routes.hpp"
#include "gateway/http/server.hpp"
#include "gateway/lineup_routes.hpp"
#include "gateway/playout/page_session.hpp"
#include "gateway/playout/playout_service.hpp"
#include "gateway/static_files.hpp"
#include "runtime/config.hpp"
#include "telemetry/collector.hpp"

namespace ridgecast::gateway {

/// A node's HTTP interface: pages, their channels, catalogue, HLS, the WebSocket face, metrics and
/// the operator's map.
class Gateway {
 public:
  /// `collector` is null unless `node` is a pole. Throws Failure if the address or `web_root` is
  /// unusable.
  Gateway(EventLoop& loop, Node& node, GatewayConfig config, telemetry::Collector* collector);

  std::string get_url() const { return server_.get_url(); }

 private:
  OperationHandle queue_response(http::Exchange& exchange, std::size_t body_size,
                                 std::function<void(AccessCategory)> write_response);
  void route_request(http::Exchange& exchange);
  void route_operator_request(http::Exchange& exchange, std::string_view path);
  void serve_page(http::Exchange& exchange);
  void serve_site_description(http::Exchange& exchange) const;
  void serve_metrics(http::Exchange& exchange);
  void open_ndn_face(http::Exchange& exchange);

  EventLoop& loop_;
  Node& node_;
  GatewayConfig config_;
  telemetry::Collector* collector_;
  StaticFiles static_files_;
  MediaFiles media_files_;
  PlayoutService playout_;
  CatalogRoutes catalog_routes_;
  LineupRoutes lineup_routes_{node_.get_directory()};
  HlsSessions hls_sessions_;
  FetchLimitedPlayers players_;
  HlsRoutes hls_routes_;
  PageService pages_;
  http::Server server_;  ///< Last: its connections hold operations of the members above.
};

}  // namespace ridgecast::gateway
