#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "fleet/services.hpp"
#include "runtime/config.hpp"
#include "runtime/event_loop.hpp"

namespace ridgecast {

/// Finds out what this daemon offers to phones, by asking its own gateway for the player.
class ServiceProbe {
 public:
  /// `gateway_url` has the port that the gateway of `config` has bound.
  ServiceProbe(EventLoop& loop, const DaemonConfig& config, const std::string& gateway_url);

  /// Until the player has answered, each call asks for it again, and a later call has the result.
  fleet::Services probe_services();

 private:
  void request_player();
  void finish_request(bool has_answered);

  EventLoop& loop_;
  std::vector<std::string> access_interface_names_;
  std::optional<boost::asio::ip::tcp::endpoint> endpoint_;
  fleet::Services services_;
  boost::asio::ip::tcp::socket socket_;
  std::string response_;
  Lifetime lifetime_;
};

}  // namespace ridgecast
