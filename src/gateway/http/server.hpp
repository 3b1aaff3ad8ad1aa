#pragma once

#include "base/environment.hpp"
#include "gateway/http/exchange.hpp"

namespace ridgecast {
class EventLoop;
}

namespace ridgecast::http {

class TlsCertificates;
struct ServerContext;

struct ServerLimits {
  std::size_t max_connections = 4096;
  /// Loopback addresses are exempt.
  std::size_t max_connections_per_address = 32;
  std::uint32_t max_header_bytes = 32 << 10;
  std::size_t max_body_bytes = 1024;
  /// From the previous response, or the accept, to the end of the next request.
  Duration request_timeout = 15s;
  Duration response_timeout = 20s;
  /// Shared bodies do not count.
  std::size_t max_websocket_queue_bytes = 256 << 10;
  /// Limits the rate at which one client is sent bytes that have no access category, and so have
  /// passed through no scheduler.
  bool is_airtime_shared = false;
  Duration unscheduled_byte_interval = 2us;
  unsigned unscheduled_burst_bytes = 2 << 20;
};

/// An HTTP/1.1 and WebSocket server. It keeps no log.
class Server {
 public:
  /// Runs inside EventLoop::call_node().
  using Handler = std::function<void(Exchange&)>;

  /// With `certificates`, `port` accepts TLS too, and a server on port 80 also listens on 443.
  /// Throws Failure if `host` and `port` cannot be bound.
  Server(EventLoop& loop, Counters& counters, const std::string& host, std::uint16_t port,
         const ServerLimits& limits, Handler handler,
         std::shared_ptr<const TlsCertificates> certificates = nullptr);
  /// Closes every connection and destroys its operations.
  ~Server();

  /// Returns "http://ADDRESS:PORT/", with the port that was bound.
  std::string get_url() const;
  std::size_t get_connection_count() const;

 private:
  class Listener;
  std::unique_ptr<ServerContext> context_;
  std::vector<std::shared_ptr<Listener>> listeners_;
};

}  // namespace ridgecast::http
