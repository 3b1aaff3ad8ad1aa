#pragma once

#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/tcp_stream.hpp>

#include "gateway/http/cpu_limiter.hpp"
#include "gateway/http/send_queue_monitor.hpp"
#include "gateway/http/socket_options.hpp"

namespace ridgecast::http {

/// A TCP stream whose read handlers run under a CpuLimiter. That covers the work that TLS and
/// WebSocket control frames cause without ever completing a request or a message.
class LimitedTcpStream : public boost::beast::tcp_stream {
 public:
  LimitedTcpStream(boost::asio::ip::tcp::socket socket, std::weak_ptr<CpuLimiter> limiter,
                   ClientKey client)
      : boost::beast::tcp_stream(std::move(socket)),
        limiter_(std::move(limiter)),
        client_(client) {}

  void set_client(ClientKey client) { client_ = client; }

  void async_read_some(const auto& buffers, auto handler) {
    boost::beast::tcp_stream::async_read_some(
        buffers, [weak_limiter = limiter_, client = client_, handler = std::move(handler)](
                     boost::system::error_code error, std::size_t size) mutable {
          auto task = [handler = std::move(handler), error, size]() mutable {
            handler(error, size);
          };
          const auto limiter = weak_limiter.lock();
          limiter ? limiter->run_task(client, std::move(task)) : task();
        });
  }

 private:
  std::weak_ptr<CpuLimiter> limiter_;
  ClientKey client_;
};

/// A client's TCP stream, with TLS on top after start_tls(). It satisfies Beast's AsyncStream.
class ClientStream {
 public:
  using TcpStream = LimitedTcpStream;
  using executor_type = TcpStream::executor_type;

  explicit ClientStream(std::unique_ptr<TcpStream> tcp) : tcp_(std::move(tcp)) {}

  int get_descriptor() { return tcp_->socket().native_handle(); }
  executor_type get_executor() { return tcp_->get_executor(); }
  TcpStream& next_layer() { return *tcp_; }
  bool is_encrypted() const { return tls_ != nullptr; }

  /// Takes the ownership of `session`, and calls `handler` after the server's handshake.
  void start_tls(SSL* session, auto handler) {
    tls_ = std::make_unique<TlsStream>(*tcp_, session);
    tls_->async_handshake(TlsStream::server, std::move(handler));
  }

  /// Does nothing if this stream has been moved.
  void close_socket() {
    if (tcp_) tcp_->close();
    send_queue_.record_close();
  }

  SendQueueMonitor& get_send_queue() { return send_queue_; }

  template <typename Handler>
  void async_read_some(const auto& buffers, Handler&& handler) {
    if (tls_) return tls_->async_read_some(buffers, std::forward<Handler>(handler));
    tcp_->async_read_some(buffers, std::forward<Handler>(handler));
  }

  template <typename Handler>
  void async_write_some(const auto& buffers, Handler&& handler) {
    if (tls_) return tls_->async_write_some(buffers, std::forward<Handler>(handler));
    tcp_->async_write_some(buffers, std::forward<Handler>(handler));
  }

 private:
  using TlsStream = boost::asio::ssl::stream<TcpStream&>;

  std::unique_ptr<TcpStream> tcp_;
  std::unique_ptr<TlsStream> tls_;
  SendQueueMonitor send_queue_{get_descriptor()};
};

}  // namespace ridgecast::http
