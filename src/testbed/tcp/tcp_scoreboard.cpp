#include "testbed/tcp/tcp_scoreboard.hpp"

#include <utility>

namespace ridgecast::testbed {
namespace {

/// The congestion window of a persistent connection. It grows by one for each acknowledged frame.
constexpr std::size_t kInitialWindowFrames = 64;

}  // namespace

TcpScoreboard::TcpScoreboard(Slices slices)
    : slices_(std::move(slices)), outstanding_bytes_(count_bytes(slices_)) {}

bool TcpScoreboard::can_send() const {
  return !lost_indices_.empty() ||
         frames_.size() < std::min({slices_.size(), acked_end_ + kTcpWindowFrames,
                                    kInitialWindowFrames + std::size_t{2} * acked_count_});
}

const Buffer& TcpScoreboard::take_frame(TcpHeader& header) {
  header.is_retransmission = !lost_indices_.empty();
  if (lost_indices_.empty()) {
    header.index = frames_.size();
    frames_.emplace_back();
  } else {
    header.index = lost_indices_.extract(lost_indices_.begin()).value();
  }
  header.transmission_number = frames_[header.index].transmission_number = ++transmission_count_;
  header.frame_count = slices_.size();
  return slices_[header.index];
}

bool TcpScoreboard::record_ack(const TcpHeader& ack) {
  const std::uint32_t previous_count = acked_count_;
  const std::size_t end = std::min(frames_.size(), ack.index + kTcpWindowFrames);
  for (std::uint32_t index = acked_end_; index < end; ++index) {
    if (frames_[index].is_acked || (index >= ack.index && !ack.received_mask[index - ack.index]))
      continue;
    frames_[index].is_acked = true;
    lost_indices_.erase(index);
    ++acked_count_;
  }
  for (; acked_end_ < frames_.size() && frames_[acked_end_].is_acked; ++acked_end_)
    outstanding_bytes_ -= slices_[acked_end_].size();
  highest_acked_transmission_ = std::max(highest_acked_transmission_, ack.transmission_number);
  if (probe_transmission_ && ack.transmission_number >= *probe_transmission_) {
    mark_lost_before(*probe_transmission_);
    probe_transmission_.reset();
  }
  return acked_count_ > previous_count;
}

void TcpScoreboard::record_timeout() {
  probe_transmission_ = transmission_count_ + 1;
  mark_lost_before(highest_acked_transmission_);
  for (std::size_t end = frames_.size(); lost_indices_.empty() && end > acked_end_; --end) {
    if (!frames_[end - 1].is_acked) lost_indices_.insert(end - 1);
  }
}

void TcpScoreboard::mark_lost_before(std::uint32_t transmission_number) {
  for (std::uint32_t index = acked_end_; index < frames_.size(); ++index) {
    if (!frames_[index].is_acked && frames_[index].transmission_number < transmission_number)
      lost_indices_.insert(index);
  }
}

}  // namespace ridgecast::testbed
