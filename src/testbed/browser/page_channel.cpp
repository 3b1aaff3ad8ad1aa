#include "testbed/browser/page_channel.hpp"

#include <utility>

#include "gateway/playout/page_messages.hpp"

namespace ridgecast::testbed {

void PageChannel::open_connection() {
  opening_socket_ = host_.tcp.connect_to_pole();
  opening_socket_->set_handlers({.on_message = [this](const Slices&) { on_upgraded(); },
                                 .on_closed = handlers_.on_attempt_failed});
  opening_socket_->write(encode_message({MessageKind::upgrade_request}, host_.slice_size));
}

void PageChannel::send_probe() {
  probe_socket_ = host_.tcp.connect_to_pole();
  probe_socket_->set_handlers(
      {.on_message = [this](const Slices&) { handlers_.on_probe_answered(); },
       .on_closed = handlers_.on_attempt_failed});
  probe_socket_->write(encode_message({MessageKind::probe_request}, host_.slice_size));
}

void PageChannel::send_message(const Message& message) {
  if (socket_) socket_->write(encode_message(message, host_.slice_size));
}

void PageChannel::on_upgraded() {
  socket_ = std::move(opening_socket_);
  message_start_.reset();
  const auto on_message = [this](const Slices& slices) {
    handlers_.on_message(decode_message(slices),
                         std::exchange(message_start_, std::nullopt).value_or(host_.now()));
  };
  const auto on_closed = [this] {
    socket_.reset();
    handlers_.on_closed();
  };
  socket_->set_handlers(
      {.on_message = on_message, .on_progress = [this] { on_progress(); }, .on_closed = on_closed});
  handlers_.on_opened();
}

void PageChannel::on_progress() {
  const std::size_t part_count = socket_->get_partial_size() / gateway::kMaxPartSize;
  if (message_start_ && part_count == part_count_) return;
  message_start_ = message_start_.value_or(host_.now());
  part_count_ = part_count;
  const auto kind = static_cast<MessageKind>(*socket_->get_partial_message().front().begin());
  if (kind == MessageKind::segment) handlers_.on_part();
}

}  // namespace ridgecast::testbed
