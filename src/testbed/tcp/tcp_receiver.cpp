#include "testbed/tcp/tcp_receiver.hpp"

#include <utility>

namespace ridgecast::testbed {

bool TcpReceiver::add_frame(const TcpHeader& header, const Buffer& payload) {
  echo_number_ = std::max(echo_number_, header.transmission_number);
  if (header.index - next_index_ >= kTcpWindowFrames) return false;
  if (header.index != next_index_)
    return early_frames_.try_emplace(header.index, EarlyFrame{payload, header.is_message_end})
        .second;
  append_slice(payload, header.is_message_end);
  auto next = early_frames_.begin();
  for (; next != early_frames_.end() && next->first == next_index_; ++next)
    append_slice(std::move(next->second.payload), next->second.is_message_end);
  early_frames_.erase(early_frames_.begin(), next);
  return true;
}

void TcpReceiver::append_slice(Buffer payload, bool is_message_end) {
  ++next_index_;
  partial_size_ += payload.size();
  partial_message_.push_back(std::move(payload));
  if (!is_message_end) return;
  messages_.push_back(std::exchange(partial_message_, {}));
  partial_size_ = 0;
}

std::optional<Slices> TcpReceiver::take_message() {
  if (messages_.empty()) return std::nullopt;
  Slices message = std::move(messages_.front());
  messages_.erase(messages_.begin());
  return message;
}

void TcpReceiver::fill_ack(TcpHeader& header) const {
  header.ack_index = next_index_;
  header.echo_number = echo_number_;
  if (header.type != TcpHeader::Type::ack) return;
  for (const auto& [index, frame] : early_frames_) {
    const std::uint32_t offset = index - next_index_;
    header.received_mask[offset / 64] |= std::uint64_t{1} << offset % 64;
  }
}

}  // namespace ridgecast::testbed
