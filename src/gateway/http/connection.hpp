#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>

#include "gateway/http/client_stream.hpp"
#include "gateway/http/server.hpp"
#include "gateway/http/tls_certificates.hpp"
#include "runtime/event_loop.hpp"

namespace ridgecast::http {

using boost::asio::ip::tcp;
using boost::system::error_code;

class Connection;

struct Peer {
  boost::asio::ip::address address;
  /// Absent for a client on this host, such as a reverse proxy, which stands for many clients.
  ClientKey key;
};

/// What the connections of one Server share.
struct ServerContext {
  EventLoop& loop;
  Counters& counters;
  ServerLimits limits;
  Server::Handler handler;
  std::shared_ptr<const TlsCertificates> certificates;
  std::shared_ptr<CpuLimiter> cpu_limiter = std::make_shared<CpuLimiter>(loop, counters);
  std::map<std::shared_ptr<Connection>, boost::asio::ip::address> open_connections;
};

/// Pending I/O handlers share the ownership of a connection, so a closed one can outlive the
/// Server.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(ServerContext& context, Peer peer) : context_(&context), peer_(std::move(peer)) {}
  virtual ~Connection() = default;

  void close_connection() {
    if (context_ == nullptr) return;
    const auto self = shared_from_this();
    ServerContext& context = *std::exchange(context_, nullptr);
    context.open_connections.erase(self);
    context.loop.call_node([this] { release_resources(); });
  }

 protected:
  bool is_open() const { return context_ != nullptr; }
  ServerContext& get_context() const { return *context_; }
  const Peer& get_peer() const { return peer_; }

  /// Returns an I/O handler that owns this connection and calls `function`, within the
  /// client's share of the CPU, if it is still open.
  template <typename Function>
  auto bind_handler(Function function) {
    return [self = shared_from_this(), function](const error_code& error, std::size_t = 0) {
      if (!self->is_open()) return;
      self->context_->cpu_limiter->run_task(self->peer_.key, [self, function, error] {
        if (self->is_open()) function(error);
      });
    };
  }

  /// Closes the socket and destroys everything that refers to the node.
  virtual void release_resources() = 0;

 private:
  ServerContext* context_;
  Peer peer_;
};

using RequestMessage = boost::beast::http::request<boost::beast::http::string_body>;

void start_http_connection(ServerContext& context, tcp::socket socket, const Peer& peer);
void start_websocket_connection(ServerContext& context, ClientStream stream, const Peer& peer,
                                const RequestMessage& upgrade, std::size_t max_message_size,
                                const WebSocketFactory& create_session);

}  // namespace ridgecast::http
