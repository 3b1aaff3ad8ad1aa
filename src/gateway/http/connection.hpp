#pragma once

#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>

#include "gateway/http/client_stream.hpp"
#include "gateway/http/connection_table.hpp"
#include "gateway/http/server.hpp"
#include "gateway/http/tls_certificates.hpp"
#include "runtime/event_loop.hpp"

namespace ridgecast::http {

using boost::asio::ip::tcp;
using boost::system::error_code;

struct Peer {
  boost::asio::ip::address address;
  /// The peer is on this host. It may be a reverse proxy, which stands for many clients.
  bool is_own_host = false;
  /// `address` or, during a proxy's request, the address of the client that the proxy names.
  std::optional<boost::asio::ip::address> client_address;
  /// The hash of `client_address`.
  ClientKey key;

  void set_client_address(const std::optional<boost::asio::ip::address>& client) {
    client_address = client;
    key = client ? ClientKey(std::hash<std::string>()(client->to_string())) : std::nullopt;
  }
  boost::asio::ip::address get_counted_address() const { return client_address.value_or(address); }
};

/// What the connections of one Server share.
struct ServerContext {
  EventLoop& loop;
  Counters& counters;
  ServerLimits limits;
  Server::Handler handler;
  std::shared_ptr<const TlsCertificates> certificates;
  Server::ResponseScheduler schedule_response;
  std::shared_ptr<CpuLimiter> cpu_limiter = std::make_shared<CpuLimiter>(loop, counters);
  TokenBucketTable byte_budgets{4096,
                                {limits.unscheduled_byte_interval, limits.unscheduled_burst_bytes}};
  ConnectionTable connections;
};

/// Pending I/O handlers share the ownership of a connection, so a closed one can outlive the
/// Server.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(ServerContext& context, Peer peer)
      : context_(&context), peer_(std::move(peer)), pacing_timer_(context.loop.get_io_context()) {}
  virtual ~Connection() = default;

  void close_connection() {
    if (context_ == nullptr) return;
    const auto self = shared_from_this();
    // call_node() first runs the due timers, which may still write a queued response.
    context_->loop.call_node([&] {
      if (context_ == nullptr) return;
      std::exchange(context_, nullptr)->connections.remove_connection(*this);
      pacing_timer_.cancel();
      release_resources();
    });
  }

 protected:
  bool is_open() const { return context_ != nullptr; }
  ServerContext& get_context() const { return *context_; }
  const Peer& get_peer() const { return peer_; }
  bool is_airtime_shared() const { return context_->schedule_response && !peer_.is_own_host; }

  /// Counts this connection and its later handlers against `address`, or against no client.
  void set_client_address(const std::optional<boost::asio::ip::address>& address) {
    peer_.set_client_address(address);
    context_->connections.move_connection(*this, peer_.get_counted_address());
  }

  /// Returns an I/O handler that owns this connection and calls `function`, within the
  /// client's share of the CPU, if it is still open.
  template <typename Function>
  auto bind_handler(Function function) {
    return [self = shared_from_this(), function](const error_code& error, std::size_t = 0) {
      if (!self->is_open()) return;
      self->context_->cpu_limiter->run_task(self->peer_.key, [self, function, error] {
        self->run_isolated([&] { function(error); });
      });
    };
  }

  /// Runs `task` if this connection is open. An exception closes it, and affects no other.
  void run_isolated(const auto& task) {
    if (!is_open()) return;
    Counters& counters = context_->counters;
    try {
      task();
    } catch (const std::exception& error) {
      counters.increment("drop.gateway_handler_failed");
      spdlog::debug("a gateway connection failed: {}", error.what());
      close_connection();
    }
  }

  /// Calls `write` once the client's budget for unscheduled bytes is not overdrawn, and charges it
  /// `byte_count`.
  void pace_write(std::size_t byte_count, const auto& write) {
    if (!is_airtime_shared()) return write();
    TokenBucket& budget = context_->byte_budgets.get_bucket(*peer_.key);
    const TimePoint now = EventLoop::read_clock();
    const TimePoint write_time = budget.reserve_token(now);
    budget.consume_tokens(static_cast<double>(byte_count), now);
    if (write_time <= now) return write();
    context_->counters.increment("gateway.paced_writes");
    pacing_timer_.expires_after(write_time - now);
    pacing_timer_.async_wait(bind_handler([write](const error_code&) { write(); }));
  }

  /// Closes the socket and destroys everything that refers to the node.
  virtual void release_resources() = 0;

 private:
  ServerContext* context_;
  Peer peer_;
  boost::asio::steady_timer pacing_timer_;
};

using RequestMessage = boost::beast::http::request<boost::beast::http::string_body>;

void start_http_connection(ServerContext& context, tcp::socket socket, const Peer& peer);
void start_websocket_connection(ServerContext& context, ClientStream stream, const Peer& peer,
                                const RequestMessage& upgrade, std::size_t max_message_size,
                                const WebSocketFactory& create_session);

}  // namespace ridgecast::http
