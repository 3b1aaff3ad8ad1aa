#pragma once

#include <optional>

#include "gateway/http/exchange.hpp"

/// A pole's DNS server resolves every name to the pole, so its gateway gets the requests that
/// phones address to the internet.
namespace ridgecast::gateway {

/// Returns the success response if `request` is the connectivity probe of a phone or a browser.
std::optional<http::Response> answer_connectivity_probe(const http::Request& request);

/// Returns a redirect to `player_url` if `request` asks for a page of another origin. IP addresses
/// and localhost are not redirected.
std::optional<http::Response> redirect_to_player(const http::Request& request,
                                                 const std::string& player_url);

/// Returns the response of the Captive Portal API (RFC 8908): no sign-in, and a link to the player.
http::Response describe_portal(const std::string& player_url);

}  // namespace ridgecast::gateway
