#pragma once

#include "gateway/http/exchange.hpp"
#include "telemetry/collector.hpp"

namespace ridgecast::gateway {

/// Returns true if no other host can read `request`.
bool is_confidential(const http::Request& request);

/// Returns the response that replaces a page of the operator or the crew if `request` asks for it
/// over a connection that others can read: a redirect to HTTPS if `has_tls`, and otherwise a
/// refusal.
std::optional<http::Response> guard_staff_page(const http::Request& request, bool has_tls);

/// A proxy on this host makes every client a loopback one, so no address replaces the token.
/// Checks that `request` came over TLS or loopback, and that its bearer token has the SHA-256
/// digest `token_digest`.
Result<> authorize_operator(const http::Request& request,
                            const std::optional<Digest>& token_digest);

/// Serves the state and the alerts of every pole and camera.
void serve_site_map(http::Exchange& exchange, telemetry::Collector& collector,
                    bool can_inject_faults);

void serve_alert_history(http::Exchange& exchange, const telemetry::Collector& collector);
/// Sends the PathDiagnosis of the query's `pole` and `feed`, or null while it is being made.
void serve_feed_path(http::Exchange& exchange, telemetry::Collector& collector);

}  // namespace ridgecast::gateway
