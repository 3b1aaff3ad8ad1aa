#pragma once

#include "testbed/tcp/tcp_socket.hpp"

namespace ridgecast::testbed {

/// An HTTP client's idle connections to one server.
class ConnectionPool {
 public:
  void add_socket(std::unique_ptr<TcpSocket> socket) {
    socket->set_handlers({});
    sockets_.push_back(std::move(socket));
  }
  /// Returns the open connection that was used last, or else null.
  std::unique_ptr<TcpSocket> take_socket() {
    std::erase_if(sockets_, [](const auto& socket) { return socket->is_closed(); });
    if (sockets_.empty()) return nullptr;
    std::unique_ptr<TcpSocket> socket = std::move(sockets_.back());
    sockets_.pop_back();
    return socket;
  }

 private:
  std::vector<std::unique_ptr<TcpSocket>> sockets_;
};

}  // namespace ridgecast::testbed
