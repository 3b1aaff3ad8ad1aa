#pragma once

#include "testbed/browser/messages.hpp"
#include "testbed/tcp/tcp_socket.hpp"

namespace ridgecast::testbed {

/// The server's end of one HTTP connection, which has one request at a time.
class ServerExchange {
 public:
  /// `on_ended` must destroy the exchange. It runs if no request arrives within `idle_timeout` of
  /// the accept or of a response.
  ServerExchange(Scheduler& scheduler, std::unique_ptr<TcpSocket> socket, AccessCategory category,
                 Duration idle_timeout, std::function<void()> on_ended)
      : socket_(std::move(socket)),
        category_(category),
        idle_timeout_(idle_timeout),
        idle_timer_(scheduler, std::move(on_ended)) {
    idle_timer_.start_after(idle_timeout_);
  }

  TcpSocket& get_socket() { return *socket_; }
  Neighbor get_client() const { return socket_->get_peer(); }
  std::size_t get_outstanding_bytes() const { return socket_->get_outstanding_bytes(); }
  void set_idle_timeout(Duration timeout) { idle_timeout_ = timeout; }

  void start_request() {
    idle_timer_.cancel();
    operations_.clear();
  }
  /// Keeps `operation` until the next request or the end of the connection.
  void hold_operation(OperationHandle operation) { operations_.push_back(std::move(operation)); }
  void send_response(TcpResponse response) {
    socket_->set_category(response.category.value_or(category_));
    socket_->write(std::move(response.message));
    idle_timer_.start_after(idle_timeout_);
  }

 private:
  std::unique_ptr<TcpSocket> socket_;
  AccessCategory category_;
  Duration idle_timeout_;
  Timer idle_timer_;
  std::vector<OperationHandle> operations_;
};

}  // namespace ridgecast::testbed
