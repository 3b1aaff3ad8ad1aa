#pragma once

#include <boost/container/flat_map.hpp>

#include "testbed/tcp/tcp_header.hpp"

namespace ridgecast::testbed {

/// The receiving half of a connection: puts frames in order, and joins them into messages.
class TcpReceiver {
 public:
  /// Adds a `data` frame. Returns false if it is a duplicate or outside the window.
  bool add_frame(const TcpHeader& header, const Buffer& payload);
  /// Returns the oldest complete message that has not been taken.
  std::optional<Slices> take_message();
  /// Returns the slices that have arrived in order since the last complete message.
  const Slices& get_partial_message() const { return partial_message_; }
  std::size_t get_partial_size() const { return partial_size_; }

  /// Sets `ack_index`, `echo_number` and, for type `ack`, `received_mask`.
  void fill_ack(TcpHeader& header) const;

 private:
  struct EarlyFrame {
    Buffer payload;
    bool is_message_end = false;
  };

  void append_slice(Buffer payload, bool is_message_end);

  std::uint32_t next_index_ = 0;
  std::uint32_t echo_number_ = 0;
  /// By index; at most kTcpWindowFrames.
  boost::container::flat_map<std::uint32_t, EarlyFrame> early_frames_;
  Slices partial_message_;
  std::size_t partial_size_ = 0;
  std::vector<Slices> messages_;
};

}  // namespace ridgecast::testbed
