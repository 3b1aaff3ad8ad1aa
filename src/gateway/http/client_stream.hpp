#pragma once

#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/websocket/teardown.hpp>

namespace ridgecast::http {

/// A client's TCP stream, with TLS on top after start_tls(). It satisfies Beast's AsyncStream.
class ClientStream {
 public:
  using TcpStream = boost::beast::tcp_stream;
  using executor_type = TcpStream::executor_type;

  explicit ClientStream(boost::asio::ip::tcp::socket socket)
      : tcp_(std::make_unique<TcpStream>(std::move(socket))) {}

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
};

}  // namespace ridgecast::http
