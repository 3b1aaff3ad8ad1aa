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
  /// Loopback addresses are exempt. A client that a proxy on this host names may be a whole office,
  /// so it may have a quarter of `max_connections` if that is more.
  std::size_t max_connections_per_address = 32;
  std::uint32_t max_header_bytes = 32 << 10;
  std::size_t max_body_bytes = 1024;
  /// Browsers open spare connections, which they may never use.
  Duration first_byte_timeout = 5s;
  /// From the previous response, or the first byte, to the end of the next request.
  Duration request_timeout = 15s;
  Duration response_timeout = 20s;
  /// Shared bodies do not count.
  std::size_t max_websocket_queue_bytes = 256 << 10;
  /// One client's rate of bytes that have no access category; see Server::set_response_scheduler().
  Duration unscheduled_byte_interval = 2us;
  unsigned unscheduled_burst_bytes = 2 << 20;
};

/// An HTTP/1.1 and WebSocket server. It keeps no log.
class Server {
 public:
  /// Runs inside EventLoop::call_node().
  using Handler = std::function<void(Exchange&)>;

  /// Calls `write_response` when the response to the Exchange may be sent. The result is kept until
  /// the client's next request, or until it disconnects.
  using ResponseScheduler = std::function<OperationHandle(
      Exchange&, std::size_t body_size, std::function<void(AccessCategory)> write_response)>;

  /// With `certificates`, `port` accepts TLS too, and a server on port 80 also listens on 443.
  /// Throws Failure if `host` and `port` cannot be bound.
  Server(EventLoop& loop, Counters& counters, const std::string& host, std::uint16_t port,
         const ServerLimits& limits, Handler handler,
         std::shared_ptr<const TlsCertificates> certificates = nullptr);
  /// Closes every connection and destroys its operations.
  ~Server();

  /// From now on, a long response that has no access category waits for `scheduler`, and such bytes
  /// are paced for each client. Clients on this host are exempt.
  void set_response_scheduler(ResponseScheduler scheduler);
  /// Returns "http://ADDRESS:PORT/", with the port that was bound.
  std::string get_url() const;
  std::size_t get_connection_count() const;

 private:
  class Listener;
  std::unique_ptr<ServerContext> context_;
  std::vector<std::shared_ptr<Listener>> listeners_;
};

}  // namespace ridgecast::http
