#include "gateway/http/websocket_output.hpp"

#include <algorithm>
#include <utility>

#include "base/wire.hpp"

namespace ridgecast::http {
namespace {

/// Returns the header of an unmasked, final frame (RFC 6455, section 5.2).
Bytes encode_frame_header(bool is_text, std::size_t size) {
  Bytes header;
  ByteWriter writer(header);
  writer.write_integer<std::uint8_t>(is_text ? 0x81 : 0x82);
  writer.write_integer<std::uint8_t>(size < 126 ? size : size <= 0xffff ? 126 : 127);
  if (size > 0xffff) {
    writer.write_integer<std::uint64_t>(size);
  } else if (size >= 126) {
    writer.write_integer<std::uint16_t>(size);
  }
  return header;
}

}  // namespace

bool WebSocketOutput::push_message(WebSocketMessage message, std::size_t max_memory_size) {
  if (message.is_snapshot) discard_waiting_snapshot();
  Frame frame{std::move(message)};
  const Bytes header = encode_frame_header(frame.message.is_text, frame.get_size());
  frame.message.prefix.insert(frame.message.prefix.begin(), header.begin(), header.end());
  if (memory_size_ + frame.get_memory_size() > max_memory_size) return false;
  push_frame(std::move(frame));
  return true;
}

void WebSocketOutput::push_raw_bytes(Bytes bytes, std::function<void()> on_written) {
  push_frame({{.prefix = std::move(bytes)}, std::move(on_written)});
}

void WebSocketOutput::push_frame(Frame frame) {
  byte_count_ += frame.get_size();
  memory_size_ += frame.get_memory_size();
  frames_.push_back(std::move(frame));
}

void WebSocketOutput::discard_waiting_snapshot() {
  if (frames_.empty()) return;
  // The first frame may have been written in part.
  const auto first =
      std::next(frames_.begin(), std::max(static_cast<std::ptrdiff_t>(gathered_count_), 1L));
  const auto found = std::find_if(first, frames_.end(),
                                  [](const Frame& frame) { return frame.message.is_snapshot; });
  if (found == frames_.end()) return;
  byte_count_ -= found->get_size();
  memory_size_ -= found->get_memory_size();
  frames_.erase(found);
}

WebSocketOutput::Buffers WebSocketOutput::gather_buffers(bool is_single_frame) {
  Buffers buffers;
  std::size_t offset = offset_;
  gathered_count_ = 0;
  for (const Frame& frame : frames_) {
    for (const ByteSpan part : {ByteSpan(frame.message.prefix), frame.message.body_part}) {
      if (offset < part.size()) buffers.emplace_back(part.data() + offset, part.size() - offset);
      offset -= std::min(offset, part.size());
    }
    ++gathered_count_;
    if (is_single_frame || buffers.size() + 2 > Buffers::capacity()) break;
  }
  return buffers;
}

void WebSocketOutput::consume_bytes(std::size_t byte_count) {
  gathered_count_ = 0;
  byte_count_ -= byte_count;
  offset_ += byte_count;
  while (!frames_.empty() && offset_ >= frames_.front().get_size()) {
    const Frame& frame = frames_.front();
    offset_ -= frame.get_size();
    memory_size_ -= frame.get_memory_size();
    if (frame.on_written) frame.on_written();
    frames_.pop_front();
  }
}

void WebSocketOutput::run_pending_callbacks() {
  for (Frame& frame : frames_) {
    if (frame.on_written) std::exchange(frame.on_written, nullptr)();
  }
}

}  // namespace ridgecast::http
