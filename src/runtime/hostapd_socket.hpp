#pragma once

#include <boost/asio/local/datagram_protocol.hpp>
#include <deque>

#include "runtime/event_loop.hpp"

namespace ridgecast {

/// One connection to hostapd's control socket. It never blocks. Replies carry no identifier, so it
/// has one command outstanding at a time, and is unusable after a failure.
class HostapdSocket {
 public:
  using TextHandler = std::function<void(std::string_view)>;

  static constexpr std::size_t kMaxQueuedCommandCount = 1024;
  /// hostapd is single-threaded, and some drivers block it for 3 s.
  static constexpr Duration kReplyTimeout = 10s;

  /// `on_event` gets each unsolicited message, without its priority. It runs inside
  /// EventLoop::call_node(), as do reply handlers, and none of them may destroy this object.
  HostapdSocket(EventLoop& loop, const std::string& path, TextHandler on_event);

  /// Returns false if the queue is full or the connection has failed.
  bool send_command(
      std::string command, TextHandler on_reply = [](std::string_view) {});
  /// Returns why the connection has failed, or an empty string.
  const std::string& get_failure() const { return failure_; }

 private:
  using Protocol = boost::asio::local::datagram_protocol;

  struct Command {
    std::string text;
    TextHandler on_reply;
  };

  void send_first_command();
  void receive_message();
  void handle_message(std::string_view message);

  EventLoop& loop_;
  TextHandler on_event_;
  Protocol::socket socket_;
  std::deque<Command> commands_;
  std::array<char, 4096> buffer_{};
  std::string failure_;
  Timer reply_timer_;
  Lifetime lifetime_;
};

}  // namespace ridgecast
