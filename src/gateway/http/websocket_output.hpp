#pragma once

#include <boost/asio/buffer.hpp>
#include <boost/container/static_vector.hpp>
#include <list>

#include "gateway/http/exchange.hpp"

namespace ridgecast::http {

/// The frames that one WebSocket has yet to write. It gathers many for one system call, where Beast
/// would make a call and run a completion handler for each.
class WebSocketOutput {
 public:
  /// Asio passes no more to one sendmsg().
  using Buffers = boost::container::static_vector<boost::asio::const_buffer, 64>;

  /// Returns false, and drops `message`, if the queue would take over `max_memory_size` bytes.
  bool push_message(WebSocketMessage message, std::size_t max_memory_size);
  /// Queues bytes that need no framing. Calls `on_written` from consume_bytes().
  void push_raw_bytes(Bytes bytes, std::function<void()> on_written);

  bool is_empty() const { return frames_.empty(); }
  std::size_t get_byte_count() const { return byte_count_; }
  /// Returns the first bytes of the queue: one frame, or as many as fit. They stay valid until
  /// consume_bytes(), which must follow.
  Buffers gather_buffers(bool is_single_frame);
  void consume_bytes(std::size_t byte_count);
  /// Calls and releases the `on_written` of all frames. A write in progress keeps its buffers.
  void run_pending_callbacks();

 private:
  struct Frame {
    /// Its prefix starts with the frame's header.
    WebSocketMessage message;
    std::function<void()> on_written;

    std::size_t get_size() const { return message.prefix.size() + message.body_part.size(); }
    std::size_t get_memory_size() const { return sizeof *this + message.prefix.size(); }
  };

  void push_frame(Frame frame);
  void discard_waiting_snapshot();

  std::list<Frame> frames_;
  /// How many bytes of the first frame have been written.
  std::size_t offset_ = 0;
  /// How many frames the write in progress covers.
  std::size_t gathered_count_ = 0;
  std::size_t byte_count_ = 0;
  std::size_t memory_size_ = 0;
};

}  // namespace ridgecast::http
