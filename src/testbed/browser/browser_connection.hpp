#pragma once

#include "testbed/browser/connection_pool.hpp"
#include "testbed/browser/http_host.hpp"
#include "testbed/browser/messages.hpp"

namespace ridgecast::testbed {

/// One fetch() at a time, over a pooled HTTP/1.1 connection. A cancelled request closes it. As in
/// Chromium, a request is repeated if a reused connection is reset before the response starts.
class BrowserConnection {
 public:
  using ResponseHandler = std::function<void(const HttpResponse&)>;

  BrowserConnection(HttpHost& host, ConnectionPool& pool);

  /// Replaces the request in progress. It fails after a silence of `idle_timeout` within the body.
  void start_request(const HttpQuery& query, ResponseHandler on_response,
                     Duration idle_timeout = 12s);
  void cancel_request();
  bool is_receiving() const { return socket_ && response_start_; }
  /// Returns the time from the first to the last frame of the latest response.
  Duration get_transfer_time() const { return transfer_time_; }

 private:
  void send_request();
  void on_progress();
  void finish_request(const HttpResponse& response);

  HttpHost& host_;
  ConnectionPool& pool_;
  Buffer request_;
  ResponseHandler on_response_;
  std::unique_ptr<TcpSocket> socket_;
  std::optional<TimePoint> response_start_;
  Duration transfer_time_{};
  Duration idle_timeout_{};
  Timer idle_timer_;
};

}  // namespace ridgecast::testbed
