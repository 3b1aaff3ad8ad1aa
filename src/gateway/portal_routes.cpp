#include "gateway/portal_routes.hpp"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/authority_view.hpp>
#include <nlohmann/json.hpp>

#include "gateway/responses.hpp"

namespace ridgecast::gateway {
namespace {

struct ConnectivityProbe {
  std::string_view path;
  const char* content_type = "text/plain";
  std::string_view body;  ///< Empty: status 204.
};

constexpr std::string_view kAppleProbeHost = "captive.apple.com";
constexpr std::string_view kAppleProbePath = "/hotspot-detect.html";
constexpr std::string_view kAppleSuccessPage =
    "<HTML><HEAD><TITLE>Success</TITLE></HEAD><BODY>Success</BODY></HTML>";

constexpr ConnectivityProbe kConnectivityProbes[] = {
    // Android, its vendors' variants and Chrome.
    {"/generate_204"},
    {"/generate204"},
    {"/gen_204"},
    // iOS and macOS.
    {kAppleProbePath, "text/html", kAppleSuccessPage},
    {"/library/test/success.html", "text/html", kAppleSuccessPage},
    // Windows.
    {"/connecttest.txt", "text/plain", "Microsoft Connect Test"},
    {"/ncsi.txt", "text/plain", "Microsoft NCSI"},
    // Firefox.
    {"/success.txt", "text/plain", "success\n"},
    {"/canonical.html", "text/html",
     R"(<meta http-equiv="refresh" content="0;url=https://support.mozilla.org/kb/captive-portal"/>)"},
};

}  // namespace

std::optional<http::Response> answer_connectivity_probe(const http::Request& request) {
  const std::string_view path = request.host == kAppleProbeHost ? kAppleProbePath : request.path;
  const auto* probe = std::ranges::find(kConnectivityProbes, path, &ConnectivityProbe::path);
  if (probe == std::end(kConnectivityProbes)) return std::nullopt;
  return http::Response{.status = probe->body.empty() ? 204U : 200U,
                        .content_type = probe->content_type,
                        .body = http::create_body(probe->body)};
}

std::optional<http::Response> redirect_to_player(const http::Request& request,
                                                 const std::string& player_url) {
  // A TLS client has asked for one of the gateway's own names.
  if (player_url.empty() || request.is_encrypted) return std::nullopt;
  const auto authority = boost::urls::parse_authority(request.host);
  if (!authority || authority->host_type() != boost::urls::host_type::name ||
      authority->host().empty() || authority->host() == "localhost" ||
      boost::iequals(player_url, "http://" + request.host + "/")) {
    return std::nullopt;
  }
  const bool is_player_host = boost::iequals(player_url, "https://" + request.host + "/");
  return create_redirect(is_player_host ? player_url + request.path.substr(1) : player_url);
}

http::Response describe_portal(const std::string& player_url) {
  http::Response response =
      create_json_response({{"captive", false}, {"venue-info-url", player_url}});
  response.content_type = "application/captive+json";
  return response;
}

}  // namespace ridgecast::gateway
