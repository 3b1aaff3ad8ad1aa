#include "testbed/browser/page_channel.hpp"

namespace ridgecast::testbed {

void PageChannel::open_connection() {
  opening_socket_ = host_.connect_to_pole();
  opening_socket_->set_handlers({.on_message = [this](const Message&, TimePoint) { on_upgraded(); },
                                 .on_closed = handlers_.on_attempt_failed});
  opening_socket_->send_message({MessageKind::upgrade_request});
}

void PageChannel::send_probe() {
  probe_socket_ = host_.connect_to_pole();
  probe_socket_->set_handlers(
      {.on_message = [this](const Message&, TimePoint) { handlers_.on_probe_answered(); },
       .on_closed = handlers_.on_attempt_failed});
  probe_socket_->send_message({MessageKind::probe_request});
}

void PageChannel::send_message(const Message& message) {
  if (socket_) socket_->send_message(message);
}

void PageChannel::on_upgraded() {
  socket_ = std::move(opening_socket_);
  const auto on_closed = [this] {
    socket_.reset();
    handlers_.on_closed();
  };
  socket_->set_handlers({handlers_.on_message, handlers_.on_part, on_closed});
  handlers_.on_opened();
}

}  // namespace ridgecast::testbed
