#include "runtime/hostapd_socket.hpp"

namespace ridgecast {

HostapdSocket::HostapdSocket(EventLoop& loop, const std::string& path, TextHandler on_event)
    : loop_(loop),
      on_event_(std::move(on_event)),
      socket_(loop.get_io_context()),
      reply_timer_(loop.get_scheduler(), [this] { failure_ = "hostapd does not reply"; }) {
  try {
    // An empty path makes Linux choose an abstract address, to which hostapd replies.
    socket_ = Protocol::socket(loop.get_io_context(), Protocol::endpoint());
    socket_.non_blocking(true);
    socket_.connect(Protocol::endpoint(path));
    receive_message();
  } catch (const boost::system::system_error& error) {
    failure_ = error.code().message();
  }
}

bool HostapdSocket::send_command(std::string command, TextHandler on_reply) {
  if (!failure_.empty() || commands_.size() == kMaxQueuedCommandCount) return false;
  commands_.push_back({std::move(command), std::move(on_reply)});
  if (commands_.size() == 1) send_first_command();
  return failure_.empty();
}

void HostapdSocket::send_first_command() {
  boost::system::error_code error;
  socket_.send(boost::asio::buffer(commands_.front().text), 0, error);
  if (error) {
    failure_ = error.message();
  } else {
    reply_timer_.start_after(kReplyTimeout);
  }
}

void HostapdSocket::receive_message() {
  const auto on_received = [this](const boost::system::error_code& error, std::size_t size) {
    if (error) failure_ = error.message();
    if (!failure_.empty()) return;
    handle_message({buffer_.data(), size});
    receive_message();
  };
  socket_.async_receive(boost::asio::buffer(buffer_), loop_.bind_handler(lifetime_, on_received));
}

void HostapdSocket::handle_message(std::string_view message) {
  if (message.starts_with('<')) return on_event_(message.substr(message.find('>') + 1));
  if (commands_.empty()) return;
  const TextHandler on_reply = std::move(commands_.front().on_reply);
  commands_.pop_front();
  reply_timer_.cancel();
  if (!commands_.empty()) send_first_command();
  on_reply(message);
}

}  // namespace ridgecast
