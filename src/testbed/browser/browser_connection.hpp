#pragma once

#include "testbed/browser/http_host.hpp"
#include "testbed/browser/messages.hpp"

namespace ridgecast::testbed {

std::optional<Neighbor> find_pole(const HttpHost& host);

/// A browser's persistent HTTP/1.1 connection to its pole. A cancelled request closes it, and a
/// change of pole costs a new connection and request.
class BrowserConnection {
 public:
  using ResponseHandler = std::function<void(const HttpResponse&)>;

  explicit BrowserConnection(HttpHost& host);

  /// Replaces the request in progress.
  void start_request(HttpQuery query, ResponseHandler on_response);
  void cancel_request();
  bool is_receiving() const { return exchange_ && exchange_->get_response_start(); }
  /// Returns the time from the first to the last frame of the latest response.
  Duration get_transfer_time() const { return transfer_time_; }

 private:
  void follow_association();
  void send_request(Neighbor pole);
  void on_exchange_ended(const Result<Slices>& slices);

  HttpHost& host_;
  HttpQuery query_;
  TimePoint requested_at_;
  ResponseHandler on_response_;
  /// The server of the open connection, while it is idle.
  std::optional<Neighbor> idle_server_;
  std::unique_ptr<ClientExchange> exchange_;
  Duration transfer_time_{};
  Timer association_timer_;
};

}  // namespace ridgecast::testbed
