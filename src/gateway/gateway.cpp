#include "gateway/gateway.hpp"

#include "control/json.hpp"
#include "gateway/crew_socket.hpp"
#include "gateway/fault_relay.hpp"
#include "gateway/http/tls_certificates.hpp"
#include "gateway/metrics.hpp"
#include "gateway/operator_routes.hpp"
#include "gateway/page_socket.hpp"
#include "gateway/portal_routes.hpp"
#include "gateway/responses.hpp"
#include "gateway/site_metrics.hpp"
#include "interest/interest_plane.hpp"

namespace ridgecast::gateway {
namespace {

constexpr std::string_view kFaultsPath = "/api/operator/faults";
constexpr std::string_view kLineupPath = "/api/lineup";

class NdnSession final : public http::WebSocketSession {
 public:
  explicit NdnSession(std::unique_ptr<ApplicationFace> face) : face_(std::move(face)) {}
  void on_message_received(ByteSpan message, bool /*is_text*/) override {
    face_->receive_packet(message);
  }

 private:
  std::unique_ptr<ApplicationFace> face_;
};

/// Returns the rest of `path`, from its slash on, if `path` lies under `directory`.
std::optional<std::string_view> strip_directory(std::string_view path, std::string_view directory) {
  if (!path.starts_with(directory) || !path.substr(directory.size()).starts_with('/')) return {};
  return path.substr(directory.size());
}

/// Returns true for video and its catalogue, which need no credential.
bool is_public_path(std::string_view path) {
  return strip_directory(path, kHlsPathPrefix) || strip_directory(path, "/api/streams") ||
         path == "/api/catalog";
}

bool is_thumbnail_path(std::string_view path) { return path.ends_with("/thumbnail.mp4"); }

void send_preflight_response(http::Exchange& exchange) {
  exchange.send_response({.content_type = "text/plain",
                          .body = http::create_body(""),
                          .headers = {{"Access-Control-Allow-Methods", "GET, HEAD"},
                                      {"Access-Control-Allow-Headers", "Range, If-Range, *"},
                                      {"Access-Control-Max-Age", "86400"}}});
}

std::shared_ptr<const http::TlsCertificates> load_certificates(const GatewayConfig& config) {
  if (config.tls_certificates.empty()) return nullptr;
  // Where DNS leads every name to the pole, each app on each phone tries a handshake. Refusing an
  // unknown name saves its signature and the airtime of the certificate.
  using UnknownName = http::TlsCertificates::UnknownName;
  return std::make_shared<http::TlsCertificates>(
      config.tls_certificates,
      config.player_url.empty() ? UnknownName::first_certificate : UnknownName::handshake_failure);
}

}  // namespace

Gateway::Gateway(EventLoop& loop, Node& node, GatewayConfig config, telemetry::Collector* collector)
    : loop_(loop),
      node_(node),
      config_(std::move(config)),
      collector_(collector),
      static_files_(config_.web_root),
      media_files_(node.get_environment().counters, node.get_directory()),
      playout_(node.get_environment(), node.get_consumer(), node.get_transport(), node.get_cell()),
      catalog_routes_(node.get_directory(), playout_),
      hls_sessions_(node.get_environment().scheduler, node.get_audience()),
      players_(node.get_environment().scheduler, node.get_transport(), playout_),
      hls_routes_(node.get_environment().scheduler, media_files_, node.get_directory(),
                  node.get_inventory_service(), node.get_consumer(), playout_, players_,
                  hls_sessions_),
      pages_(node, players_, select_fixed_live_delay(node.get_config())),
      server_(loop, node.get_environment().counters, config_.listen.host, config_.listen.port,
              {.max_connections = config_.max_connections,
               .max_connections_per_address = config_.max_connections_per_address},
              std::bind_front(&Gateway::route_request, this), load_certificates(config_)) {
  if (playout_.get_response_queue() != nullptr)
    server_.set_response_scheduler(std::bind_front(&Gateway::queue_response, this));
}

OperationHandle Gateway::queue_response(http::Exchange& exchange, std::size_t body_size,
                                        std::function<void(AccessCategory)> write_response) {
  const bool is_thumbnail = is_thumbnail_path(exchange.get_request().path);
  const auto client = describe_client(exchange.get_request());
  return playout_.get_response_queue()->add_response(
      {.deadline =
           node_.get_environment().now() + (is_thumbnail ? kThumbnailDelay : kPageFileDelay),
       .write_response = std::move(write_response),
       .get_outstanding_bytes = [&exchange] { return exchange.get_outstanding_bytes(); },
       .file_bytes = is_thumbnail ? 0 : body_size,
       .client = client ? std::optional(client->id) : std::nullopt,
       .is_receiver_stalled = [&exchange] { return exchange.is_receiver_stalled(); }});
}

void Gateway::route_request(http::Exchange& exchange) {
  const std::string_view path = exchange.get_request().path;
  if (is_public_path(path) || path == "*") {
    exchange.allow_any_origin();
    if (exchange.get_request().method == "OPTIONS") return send_preflight_response(exchange);
  }
  if (const std::string method = path == kFaultsPath ? "POST" : "GET";
      exchange.get_request().method != method) {
    return exchange.send_response({.status = 405,
                                   .content_type = "text/plain",
                                   .body = http::create_body("the method must be " + method + "\n"),
                                   .headers = {{"Allow", method}}});
  }
  if (const auto rest = strip_directory(path, kHlsPathPrefix)) {
    if (is_thumbnail_path(path) && node_.get_environment().cpu_limits.layer_limit <= 1) {
      node_.get_environment().counters.increment("drop.gateway_thumbnail_cpu");
      return send_error(exchange, {ErrorCode::over_capacity, "the pole is short of CPU"}, 30s);
    }
    return hls_routes_.serve_path(exchange, *rest);
  }
  if (const auto name_uri = strip_directory(path, "/api/streams")) {
    return catalog_routes_.serve_stream(exchange, *name_uri);
  }
  if (strip_directory(path, "/api/operator")) return route_operator_request(exchange, path);
  if (path == "/api/catalog") return catalog_routes_.serve_catalog(exchange);
  if (path.starts_with(kLineupPath))
    return lineup_routes_.serve_path(exchange, path.substr(kLineupPath.size()));
  if (path == "/api/site") return serve_site_description(exchange);
  if (path == "/api/captive-portal" && !config_.player_url.empty()) {
    return exchange.send_response(describe_portal(config_.player_url));
  }
  if (path == "/metrics") return serve_metrics(exchange);
  if (path == "/channel") {
    std::optional<cell::Client> client = describe_client(exchange.get_request());
    if (client && config_.find_station)
      client->find_station =
          std::bind_front(config_.find_station, exchange.get_request().client_address);
    return open_page_socket(
        exchange, pages_, media_files_, node_.get_transport().get_phone_copies(), std::move(client),
        hash_client_address(exchange.get_request()), node_.get_cell() != nullptr,
        node_.get_config().identity ? node_.get_config().identity->certificate->label : "");
  }
  if (path == "/api/crew") return open_crew_socket(exchange, node_, playout_);
  if (path == "/ndn") return open_ndn_face(exchange);
  serve_page(exchange);
}

void Gateway::serve_page(http::Exchange& exchange) {
  const http::Request& request = exchange.get_request();
  std::optional<http::Response> response = answer_connectivity_probe(request);
  if (!response) response = guard_staff_page(request, !config_.tls_certificates.empty());
  if (!response) response = redirect_to_player(request, config_.player_url);
  if (response) return exchange.send_response(std::move(*response));
  static_files_.serve_path(exchange, request.path);
}

void Gateway::serve_site_description(http::Exchange& exchange) const {
  const auto to_nullable = [](const std::string& text) {
    return text.empty() ? Json() : Json(text);
  };
  Json site{{"player_url", to_nullable(config_.player_url)},
            {"wifi_ssid", to_nullable(config_.wifi_ssid)}};
  if (!config_.wifi_password.empty()) site["wifi_password"] = config_.wifi_password;
  exchange.send_response(create_json_response(site));
}

void Gateway::route_operator_request(http::Exchange& exchange, std::string_view path) {
  const auto access = authorize_operator(exchange.get_request(), config_.operator_token_digest);
  if (!access) return send_error(exchange, access.error());
  const bool can_inject_faults = !config_.fault_socket.empty();
  if (path == "/api/operator/site" && collector_ != nullptr) {
    return serve_site_map(exchange, *collector_, can_inject_faults);
  }
  if (path == "/api/operator/alerts" && collector_ != nullptr)
    return serve_alert_history(exchange, *collector_);
  if (path == "/api/operator/path" && collector_ != nullptr)
    return serve_feed_path(exchange, *collector_);
  if (path == kFaultsPath && can_inject_faults) {
    return relay_fault(exchange, loop_, config_.fault_socket);
  }
  send_error(exchange, {ErrorCode::not_found,
                        "the map needs a pole's gateway, and faults need `ridgecast emulate`"});
}

void Gateway::serve_metrics(http::Exchange& exchange) {
  const auto access = authorize_operator(exchange.get_request(), config_.operator_token_digest);
  if (!access) return send_error(exchange, access.error());
  const std::string_view scope =
      QueryReader(exchange.get_request()).read_text("scope").value_or("site");
  if (scope != "site" && scope != "node")
    return send_error(exchange, {ErrorCode::invalid_input, "scope must be site or node"});
  const GatewayUsage usage{server_.get_connection_count(), playout_.get_scheduler().count_viewers(),
                           playout_.get_scheduler().get_layer_limit(),
                           playout_.get_scheduler().estimate_byte_capacity()};
  MetricList metrics;
  add_local_metrics(metrics, collect_status(node_), usage);
  if (collector_ != nullptr && scope == "site") add_site_metrics(metrics, *collector_);
  exchange.send_response(
      {.content_type = "text/plain; version=0.0.4", .body = http::create_body(metrics.to_text())});
}

void Gateway::open_ndn_face(http::Exchange& exchange) {
  const auto client = hash_client_address(exchange.get_request());
  exchange.accept_websocket(kMaxPacketSize, [this, client](http::WebSocket& socket) {
    const auto send_packet = [&socket](ByteSpan packet) {
      socket.send_message({.prefix = Bytes(packet.begin(), packet.end())});
    };
    return std::make_unique<NdnSession>(
        node_.get_interest_plane().open_face(FaceScope::remote, send_packet, client));
  });
}

}  // namespace ridgecast::gateway
