#pragma once

#include <functional>

#include "testbed/tcp/tcp_sender.hpp"

/// The testbed's framing of HTTP and WebSocket messages. The text of a channel's messages is the
/// real one, and each header is padded to the size of a real one.
namespace ridgecast::testbed {

enum class MessageKind : std::uint8_t {
  // HTTP requests, and the answer to any of them.
  document_request,
  thumbnail_request,
  probe_request,
  upgrade_request,
  rendition_request,
  keepalive,
  response,
  // WebSocket messages.
  text,
  init_segment,
  /// A segment's text message together with its parts.
  segment,
  copy_message,
};

/// The bytes of a file or a segment.
struct MessageBody {
  /// The number of layers, or the rendition from 1 up; 0 for anything but a segment.
  std::uint8_t layer_count = 0;
  /// The layers are those of one signed part, and not of a whole segment.
  bool is_part = false;
  /// The payload of each layer or of one rendition, a file, or a certificate and a stream record.
  std::vector<Slices> parts;
  /// The signed manifest of the layers.
  Slices manifest;
  /// Returns the fMP4 file in which a real gateway sent the members above; empty in the model.
  std::function<Bytes()> build_file;

  std::size_t get_size() const;
};

struct Message {
  MessageKind kind{};
  std::string text;
  MessageBody body;
};

/// `slice_size` is the largest payload of one frame.
TcpMessage encode_message(const Message& message, std::size_t slice_size);
Message decode_message(const Slices& slices);

}  // namespace ridgecast::testbed
