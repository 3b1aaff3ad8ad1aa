#pragma once

#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/websocket/teardown.hpp>

#include "gateway/http/cpu_limiter.hpp"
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
  }

  /// Call these before the first write of `byte_count` bytes, and after the last has completed.
  void begin_transfer(std::size_t byte_count) {
    // An acknowledgement between the two reads can only lower the sum, which is the safe error.
    transfer_end_ = read_acknowledged_bytes(get_descriptor());
    *transfer_end_ += read_unacknowledged_bytes(get_descriptor()) + byte_count;
  }
  void end_transfer() { transfer_end_.reset(); }

  /// Returns the unacknowledged bytes in the kernel, plus those of the transfer that it has yet to
  /// take. Completion handlers cannot tell the latter: they run well after the kernel's copy.
  std::size_t get_outstanding_bytes() {
    const std::size_t kernel_bytes = read_unacknowledged_bytes(get_descriptor());
    if (!transfer_end_ || !tcp_->socket().is_open()) return kernel_bytes;
    const std::uint64_t acknowledged_bytes = read_acknowledged_bytes(get_descriptor());
    return std::max(acknowledged_bytes + kernel_bytes, *transfer_end_) - acknowledged_bytes;
  }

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

  /// Ends a WebSocket. Its closing handshake already rules out truncation, so TLS needs no alert.
  template <typename Handler>
  friend void async_teardown(boost::beast::role_type role, ClientStream& stream,
                             Handler&& handler) {
    boost::beast::websocket::async_teardown(role, stream.tcp_->socket(),
                                            std::forward<Handler>(handler));
  }

 private:
  using TlsStream = boost::asio::ssl::stream<TcpStream&>;

  std::unique_ptr<TcpStream> tcp_;
  std::unique_ptr<TlsStream> tls_;
  /// The offset in the TCP stream at which the transfer in progress ends.
  std::optional<std::uint64_t> transfer_end_;
};

}  // namespace ridgecast::http
