#include "testbed/browser/browser_connection.hpp"

#include <utility>

namespace ridgecast::testbed {

BrowserConnection::BrowserConnection(HttpHost& host, ConnectionPool& pool)
    : host_(host),
      pool_(pool),
      idle_timer_(host.get_scheduler(), [this] { finish_request({ErrorCode::timeout}); }) {}

void BrowserConnection::start_request(const HttpQuery& query, ResponseHandler on_response,
                                      Duration idle_timeout) {
  cancel_request();
  request_ = encode_http_query(query, host_.slice_size);
  on_response_ = std::move(on_response);
  idle_timeout_ = idle_timeout;
  send_request();
}

void BrowserConnection::cancel_request() {
  socket_.reset();
  response_start_.reset();
  idle_timer_.cancel();
}

void BrowserConnection::send_request() {
  socket_ = pool_.take_socket();
  const bool is_reused = socket_ != nullptr;
  if (!is_reused) socket_ = host_.tcp.connect_to_pole();
  const auto on_message = [this](const Slices& slices) {
    pool_.add_socket(std::move(socket_));
    finish_request(decode_http_response(slices));
  };
  const auto on_closed = [this, is_reused] {
    is_reused && !response_start_ ? send_request() : finish_request({ErrorCode::no_route});
  };
  socket_->set_handlers(
      {.on_message = on_message, .on_progress = [this] { on_progress(); }, .on_closed = on_closed});
  socket_->write({{request_}});
}

void BrowserConnection::on_progress() {
  if (!response_start_) response_start_ = host_.now();
  idle_timer_.start_after(idle_timeout_);
}

void BrowserConnection::finish_request(const HttpResponse& response) {
  transfer_time_ = host_.now() - response_start_.value_or(host_.now());
  cancel_request();
  std::exchange(on_response_, {})(response);
}

}  // namespace ridgecast::testbed
