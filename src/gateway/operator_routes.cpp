#include "gateway/operator_routes.hpp"

#include <boost/algorithm/string/predicate.hpp>
#include <charconv>

#include "gateway/pole_json.hpp"
#include "gateway/responses.hpp"

namespace ridgecast::gateway {

bool is_confidential(const http::Request& request) {
  return request.is_encrypted || request.is_from_loopback;
}

std::optional<http::Response> guard_staff_page(const http::Request& request, bool has_tls) {
  constexpr std::array<std::string_view, 3> kStaffPages{"/operator", "/crew", "/screen"};
  const auto* page = std::ranges::find_if(
      kStaffPages, [&](std::string_view path) { return request.path.starts_with(path); });
  if (page == kStaffPages.end() || is_confidential(request)) return std::nullopt;
  if (has_tls) return create_redirect("https://" + request.host + std::string(*page));
  return http::Response{
      .status = 403,
      .content_type = "text/plain",
      .body = http::create_body("This page needs HTTPS, and this pole has no certificate. "
                                "Run 'ridgecast provision' again and copy the pole's files.\n")};
}

Result<> authorize_operator(const http::Request& request,
                            const std::optional<Digest>& token_digest) {
  constexpr std::string_view kScheme = "Bearer ";
  if (!is_confidential(request)) {
    return make_error(ErrorCode::unauthorized, "the operator token is accepted only over HTTPS");
  }
  if (!token_digest) {
    return make_error(ErrorCode::unauthorized, "this gateway has no operator token configured");
  }
  // The time that comparing digests takes reveals nothing about the token.
  const std::string_view header = request.authorization;
  if (!boost::istarts_with(header, kScheme) ||
      compute_sha256(to_bytes(header.substr(kScheme.size()))) != *token_digest) {
    return make_error(ErrorCode::unauthorized, "the operator token is missing or wrong");
  }
  return {};
}

void serve_alert_history(http::Exchange& exchange, const telemetry::Collector& collector) {
  const Json history{{"date", collector.estimate_date().count()},
                     {"alerts", collector.get_alert_history().list_alerts()}};
  exchange.send_response(
      create_compressed_response(exchange.get_request(), "application/json", format_json(history)));
}

void serve_feed_path(http::Exchange& exchange, telemetry::Collector& collector) {
  QueryReader reader(exchange.get_request());
  const std::string_view pole = reader.read_text("pole").value_or("");
  std::uint64_t id = 0;
  if (pole.size() != 16 || std::from_chars(pole.begin(), pole.end(), id, 16).ptr != pole.end())
    return send_error(exchange, {ErrorCode::invalid_input, "pole must be 16 hexadecimal digits"});
  const auto diagnosis =
      ndn::Name::parse_uri(reader.read_text("feed").value_or(""))
          .and_then([&](const ndn::Name& feed) { return collector.poll_path(feed, NodeId{id}); });
  if (!diagnosis) return send_error(exchange, diagnosis.error());
  exchange.send_response(create_json_response(Json(*diagnosis)));
}

void serve_site_map(http::Exchange& exchange, telemetry::Collector& collector,
                    bool can_inject_faults) {
  QueryReader reader(exchange.get_request());
  const auto max_age_seconds = reader.check_result(reader.read_number("max_report_age", 0, 86'400));
  if (!max_age_seconds) return send_error(exchange, max_age_seconds.error());
  const std::vector<telemetry::PoleStatus> nodes = collector.list_nodes();
  Json poles = Json::array();
  Json cameras = Json::array();
  for (telemetry::PoleStatus node : nodes) {
    if (*max_age_seconds && to_seconds(node.report_age) > **max_age_seconds) node.report.reset();
    (node.is_pole ? poles : cameras).push_back(node);
  }
  exchange.send_response(
      create_json_response({{"poles", poles},
                            {"cameras", cameras},
                            {"audience", sum_site_audience(nodes, collector.get_feeds())},
                            {"alerts", collector.check_alerts(nodes)},
                            {"can_inject_faults", can_inject_faults}}));
}

}  // namespace ridgecast::gateway
