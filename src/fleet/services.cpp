#include "fleet/services.hpp"

#include <fmt/format.h>

namespace ridgecast::fleet {
namespace {

bool is_ipv6(const std::string& host) { return host.find(':') != std::string::npos; }

/// Returns true if a listener on `host` accepts every connection that one on `other_host` does.
bool covers_host(const std::string& host, const std::string& other_host) {
  return host == other_host || host == "::" || (host == "0.0.0.0" && !is_ipv6(other_host));
}

}  // namespace

std::string describe_lost_service(const Services& previous, const Services& current) {
  if (const std::string& host = previous.player_host; !host.empty()) {
    if (current.player_host.empty() || !covers_host(current.player_host, host) ||
        (previous.player_port != 0 && previous.player_port != current.player_port)) {
      return fmt::format("the player no longer answered at {}:{}",
                         is_ipv6(host) ? '[' + host + ']' : host, previous.player_port);
    }
    if (previous.has_https && !current.has_https) return "the player no longer answered over HTTPS";
  }
  if (previous.has_access_interface && !current.has_access_interface)
    return "no access interface was running";
  return "";
}

}  // namespace ridgecast::fleet
