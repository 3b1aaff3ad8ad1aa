#pragma once

#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/beast/core/flat_buffer.hpp>

#include "link/frame.hpp"
#include "runtime/event_loop.hpp"

namespace ridgecast {

using StreamSocket = boost::asio::generic::stream_protocol::socket;

/// The largest LpPacket on a stream: an NDN packet and its link header.
inline constexpr std::size_t kMaxStreamFrameSize = kMaxPacketSize + 200;

/// Returns the size of the TLV element that `bytes` starts with, or nothing if its header is
/// incomplete.
std::optional<std::uint64_t> peek_element_size(ByteSpan bytes);

/// A Unix or TCP connection that carries TLV elements. Destruction closes it. The handlers run
/// inside EventLoop::call_node(), and only `on_closed` may destroy the stream.
class ElementStream {
 public:
  struct Handlers {
    std::function<void(ByteSpan element)> on_element;
    /// `is_malformed`: the peer declared an element larger than `max_element_size`.
    std::function<void(bool is_malformed)> on_closed;
  };

  ElementStream(EventLoop& loop, StreamSocket socket, std::size_t max_element_size,
                Handlers handlers);

  /// Returns the buffer to append elements to. What one turn of the loop appends is written with
  /// one system call. The caller limits get_unsent_size().
  Bytes& prepare_output();
  std::size_t get_unsent_size() const { return output_.size() - sent_size_; }
  /// Returns true while output waits because the kernel's buffer is full.
  bool is_blocked() const { return !output_.empty() && !write_timer_.is_running(); }

 private:
  void read_input();
  void on_input_read(const boost::system::error_code& error, std::size_t size);
  bool deliver_elements();
  void write_output();

  EventLoop& loop_;
  StreamSocket socket_;
  std::size_t max_element_size_;
  Handlers handlers_;
  boost::beast::flat_buffer input_;
  Bytes output_;
  std::size_t sent_size_ = 0;
  Timer write_timer_;
  Lifetime lifetime_;
};

}  // namespace ridgecast
