#pragma once

#include "testbed/browser/http_host.hpp"
#include "testbed/browser/messages.hpp"

namespace ridgecast::testbed {

/// What a browser's WebSocket gives the page: an open connection, and one that is still opening.
class PageChannel {
 public:
  struct Handlers {
    std::function<void()> on_opened;
    std::function<void()> on_closed;
    std::function<void()> on_attempt_failed;
    std::function<void()> on_probe_answered;
    /// A segment's header, or one more of its parts, has arrived.
    std::function<void()> on_part;
    /// `started_at` is when the first frame of the message arrived.
    std::function<void(Message, TimePoint started_at)> on_message;
  };

  PageChannel(HttpHost& host, Handlers handlers) : host_(host), handlers_(std::move(handlers)) {}

  void open_connection();
  void send_probe();
  void cancel_connection() { opening_socket_.reset(); }
  void close_connection() { socket_.reset(); }
  /// Does nothing without an open connection.
  void send_message(const Message& message);

 private:
  void on_upgraded();

  HttpHost& host_;
  Handlers handlers_;
  std::unique_ptr<PoleConnection> socket_;
  std::unique_ptr<PoleConnection> opening_socket_;
  std::unique_ptr<PoleConnection> probe_socket_;
};

}  // namespace ridgecast::testbed
