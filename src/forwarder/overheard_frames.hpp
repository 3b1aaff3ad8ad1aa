#pragma once

#include <boost/container/deque.hpp>

#include "link/link_layer.hpp"
#include "link/messages.hpp"

namespace ridgecast {

/// The last few seconds of the broadcasts that a phone did not ask for, undecoded and unverified.
/// The radio receives those frames anyway. A
/// viewer who picks one of the streams then starts at once, and the pole sends no catch-up copy.
class OverheardFrames {
 public:
  /// With `max_bytes` 0 it retains nothing.
  OverheardFrames(const Scheduler& scheduler, LinkLayer& link, std::size_t max_bytes)
      : scheduler_(scheduler), link_(link), max_bytes_(max_bytes) {}

  void retain_message(StreamId stream, Neighbor sender, MessageType type, ByteSpan body,
                      const Buffer& fragment, Buffer section = {});
  /// Retains a manifest or a broadcast notice with its credential, unless it repeats a recent one.
  void retain_signed_message(const UnverifiedMessage& message);
  /// Verifies and delivers the retained messages of `stream`.
  void replay_messages(StreamId stream);

 private:
  struct Message {
    StreamId stream{};
    Neighbor sender;
    TimePoint received_at;
    Buffer fragment;
    Buffer section;  ///< Empty for a symbol.
    std::array<std::uint8_t, kMaxHeaderSize> body;
    std::uint8_t body_size;
    MessageType type;
  };

  void replay_message(const Message& message);

  const Scheduler& scheduler_;
  LinkLayer& link_;
  std::size_t max_bytes_;
  boost::container::deque<Message> messages_;
  /// The hashes of the latest signed messages.
  boost::circular_buffer_space_optimized<std::size_t> recent_hashes_{16};
  std::size_t byte_count_ = 0;
};

}  // namespace ridgecast
