#pragma once

#include <list>

#include "gateway/playout/page_session.hpp"
#include "testbed/browser/http_host.hpp"
#include "testbed/browser/messages.hpp"

namespace ridgecast::testbed {

/// What distinguishes Ridgecast's gateway from the `cdn` proxy.
class GatewayBackend {
 public:
  virtual ~GatewayBackend() = default;
  virtual gateway::PlayerService& get_players() = 0;
  /// `response` comes from get_players() and is not an error.
  virtual MessageBody build_body(const gateway::PlayerResponse& response) = 0;
  /// See PageContext::fixed_live_delay.
  virtual std::optional<Duration> get_fixed_live_delay() const = 0;
  /// Answers another pole's `rendition_request`.
  virtual OperationHandle serve_pole(const Message& /*request*/,
                                     const std::function<void(const Message&)>& /*send_response*/) {
    return nullptr;
  }
};

/// A pole's HTTP server on the model of TCP. Its channels run the daemon's own PageSession.
class GatewayServer {
 public:
  GatewayServer(HttpHost& host, GatewayBackend& backend, std::size_t max_connection_count);
  ~GatewayServer();

 private:
  class Connection;

  void accept_connection(std::unique_ptr<TcpSocket> socket);
  /// Returns a body of `size` zero bytes.
  MessageBody get_file(std::size_t size);

  HttpHost& host_;
  GatewayBackend& backend_;
  std::size_t max_connection_count_;
  gateway::PageService pages_;
  std::map<std::size_t, Slices> files_;
  std::list<std::unique_ptr<Connection>> connections_;
};

}  // namespace ridgecast::testbed
