#pragma once

#include <set>

#include "sharing/copy_server.hpp"
#include "testbed/browser/http_host.hpp"
#include "testbed/browser/server_exchange.hpp"

/// The two ends of the gateway's /copies WebSocket.
namespace ridgecast::testbed {

class PageCopySocket {
 public:
  PageCopySocket(HttpHost& host, const sharing::CopyStore& store);

  void start_offers() { server_.start_offers(); }

 private:
  void send_message(const sharing::Message& message);

  HttpHost& host_;
  std::unique_ptr<TcpSocket> socket_;
  TimePoint next_attempt_at_;
  Duration retry_delay_{};
  sharing::CopyServer server_;
};

class PoleCopySockets {
 public:
  explicit PoleCopySockets(HttpHost& host) : host_(host) {}

  /// Returns false if `bytes` is an HTTP request other than the upgrade to a /copies socket.
  bool try_serve_message(ServerExchange& exchange, const Buffer& bytes);

 private:
  struct Session;

  HttpHost& host_;
  std::set<const ServerExchange*> sessions_;
};

}  // namespace ridgecast::testbed
