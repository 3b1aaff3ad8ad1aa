#include "testbed/tcp/tcp_sender.hpp"

#include <utility>

namespace ridgecast::testbed {
namespace {

constexpr Duration kInitialRoundTrip = 333ms;  ///< Gives the initial timeout of 1 s.
/// The radio's own retries of one aggregate can take this long. A real receiver's block
/// acknowledgement buffer hides them from TCP, and the radio model has none.
constexpr Duration kLinkRetryTime = 30ms;
constexpr unsigned kMaxBackoffExponent = 10;
/// Linux's tcp_stream_is_thin() and TCP_THIN_LINEAR_RETRIES.
constexpr unsigned kMaxThinFrameCount = 3;
constexpr unsigned kLinearTimeoutCount = 6;

}  // namespace

void TcpSender::append_message(TcpMessage message) {
  const std::vector<std::size_t>& starts = message.layer_starts;
  for (std::size_t index = 0; index < message.slices.size(); ++index) {
    outstanding_bytes_ += message.slices[index].size();
    frames_.push_back({.payload = std::move(message.slices[index]),
                       .layer = static_cast<std::uint8_t>(std::ranges::upper_bound(starts, index) -
                                                          starts.begin()),
                       .is_message_end = index + 1 == message.slices.size()});
  }
  state_counts_[static_cast<std::size_t>(FrameState::unsent)] += message.slices.size();
}

void TcpSender::set_state(QueuedFrame& frame, FrameState state) {
  --state_counts_[static_cast<std::size_t>(std::exchange(frame.state, state))];
  ++state_counts_[static_cast<std::size_t>(state)];
}

bool TcpSender::has_new_frame() const {
  return count_frames(FrameState::unsent) > 0 && sent_end_ - acked_end_ < kTcpWindowFrames;
}

bool TcpSender::can_send() const {
  return (count_frames(FrameState::lost) > 0 || has_new_frame()) &&
         (is_probe_due_ || count_frames(FrameState::in_flight) < window_.get_frame_count());
}

const Buffer& TcpSender::take_frame(TcpHeader& header, TimePoint now) {
  header.is_retransmission = count_frames(FrameState::lost) > 0;
  header.index = header.is_retransmission ? acked_end_ : sent_end_++;
  while (header.is_retransmission && get_frame(header.index).state != FrameState::lost)
    ++header.index;
  QueuedFrame& frame = get_frame(header.index);
  set_state(frame, FrameState::in_flight);
  header.transmission_number = frame.transmission_number = ++transmission_count_;
  header.layer = frame.layer;
  header.is_message_end = frame.is_message_end;

  if (!wait_start_) {
    wait_start_ = now;
    peak_flight_count_ = 0;
  }
  peak_flight_count_ = std::max(peak_flight_count_, count_frames(FrameState::in_flight));
  if (!timed_transmission_ || header.is_retransmission)
    timed_transmission_ = {transmission_count_, now};
  // New data postpones the tail loss probe, but not a retransmission timeout.
  if (!has_probed_ || is_probe_due_ || count_frames(FrameState::in_flight) == 1) timer_start_ = now;
  is_probe_due_ = false;
  return frame.payload;
}

void TcpSender::record_round_trip(Duration sample) {
  sample = std::max(sample, 1us);
  if (round_trip_ == 0s) {
    round_trip_ = sample;
    round_trip_deviation_ = sample / 2;
    return;
  }
  round_trip_deviation_ = (3 * round_trip_deviation_ + abs(sample - round_trip_)) / 4;
  round_trip_ = (7 * round_trip_ + sample) / 8;
}

std::size_t TcpSender::mark_acked(const TcpHeader& ack) {
  const std::size_t previous_count = count_frames(FrameState::acked);
  const auto mark_frame = [&](std::size_t index) {
    if (index < acked_end_ || index >= sent_end_) return;
    QueuedFrame& frame = get_frame(index);
    if (frame.state != FrameState::acked) set_state(frame, FrameState::acked);
  };
  for (std::uint32_t index = acked_end_; index < std::min(sent_end_, ack.ack_index); ++index)
    mark_frame(index);
  for (std::size_t word = 0; word < ack.received_mask.size(); ++word) {
    for (std::uint64_t bits = ack.received_mask[word]; bits != 0; bits &= bits - 1)
      mark_frame(ack.ack_index + 64 * word + std::countr_zero(bits));
  }
  return count_frames(FrameState::acked) - previous_count;
}

void TcpSender::release_acked_frames() {
  for (; acked_end_ < sent_end_ && get_frame(acked_end_).state == FrameState::acked; ++acked_end_) {
    outstanding_bytes_ -= std::exchange(get_frame(acked_end_).payload, {}).size();
    --state_counts_[static_cast<std::size_t>(FrameState::acked)];
  }
  const std::size_t released_count = acked_end_ - first_index_;
  if (2 * released_count < frames_.size()) return;
  frames_.erase(frames_.begin(), frames_.begin() + static_cast<std::ptrdiff_t>(released_count));
  first_index_ = acked_end_;
  if (frames_.empty()) frames_.shrink_to_fit();
}

void TcpSender::record_ack(const TcpHeader& ack, TimePoint now) {
  if (timed_transmission_ && ack.echo_number >= timed_transmission_->number)
    record_round_trip(now - std::exchange(timed_transmission_, std::nullopt)->time);
  const std::size_t acked_count = mark_acked(ack);
  if (acked_count == 0) return;
  if (recovery_) update_recovery(ack);
  release_acked_frames();
  if (!recovery_ || recovery_->is_timeout)
    window_.record_delivery(acked_count, peak_flight_count_, now);
  if (recovery_ && acked_end_ >= recovery_->end_index) recovery_.reset();

  timer_start_ = now;
  timeout_count_ = 0;
  has_probed_ = false;
  wait_start_ = acked_end_ < sent_end_ ? std::optional(now) : std::nullopt;
  if (count_frames(FrameState::acked) == 0) {
    reordering_deadline_.reset();
  } else if (!reordering_deadline_) {
    reordering_deadline_ = {ack.echo_number, now + std::max(round_trip_, kLinkRetryTime)};
  }
}

void TcpSender::update_recovery(const TcpHeader& ack) {
  std::optional<std::uint32_t>& first_lost = recovery_->first_lost_index;
  const bool has_arrived = first_lost && get_frame(*first_lost).state == FrameState::acked;
  if (!has_arrived) return;
  first_lost.reset();
  if (ack.echo_number > recovery_->transmission_number) return;
  // The original transmission arrived, so the frames were only late.
  if (settings_.is_loss_congestion) window_.undo_loss();
  recovery_.reset();
  for (std::uint32_t index = acked_end_; index < sent_end_; ++index) {
    if (get_frame(index).state == FrameState::lost)
      set_state(get_frame(index), FrameState::in_flight);
  }
}

void TcpSender::mark_lost(std::uint32_t transmission_number) {
  for (std::uint32_t index = acked_end_; index < sent_end_; ++index) {
    QueuedFrame& frame = get_frame(index);
    if (frame.state != FrameState::in_flight || frame.transmission_number > transmission_number)
      continue;
    set_state(frame, FrameState::lost);
    if (recovery_) continue;
    recovery_ = {sent_end_, transmission_count_, index};
    if (settings_.is_loss_congestion) window_.record_loss();
    is_probe_due_ = true;  // The fast retransmission.
  }
}

Duration TcpSender::get_retransmission_timeout() const {
  const Duration timeout =
      round_trip_ == 0s
          ? 3 * kInitialRoundTrip
          : round_trip_ + std::max(4 * round_trip_deviation_, settings_.min_retransmission_timeout);
  const bool is_thin =
      settings_.has_linear_timeouts && sent_end_ - acked_end_ <= kMaxThinFrameCount;
  const unsigned exponent =
      timeout_count_ - (is_thin ? std::min<unsigned>(timeout_count_, kLinearTimeoutCount) : 0);
  return std::min(timeout * (1 << std::min(exponent, kMaxBackoffExponent)),
                  settings_.max_retransmission_timeout);
}

Duration TcpSender::get_probe_timeout() const {
  // The acknowledgement of a single frame can be a delayed one.
  const Duration margin =
      count_frames(FrameState::in_flight) == 1 ? settings_.min_retransmission_timeout : 0s;
  return std::min(std::max(2 * round_trip_ + margin, kLinkRetryTime), get_retransmission_timeout());
}

TimePoint TcpSender::get_timer_expiry() const {
  if (count_frames(FrameState::in_flight) == 0 || (is_probe_due_ && can_send()))
    return TimePoint::max();
  if (reordering_deadline_) return reordering_deadline_->time;
  return timer_start_ + (has_probed_ ? get_retransmission_timeout() : get_probe_timeout());
}

void TcpSender::on_timer(TimePoint now, bool are_frames_held) {
  if (reordering_deadline_)
    return mark_lost(std::exchange(reordering_deadline_, std::nullopt)->number);
  timer_start_ = now;
  const bool is_timeout = std::exchange(has_probed_, true);
  if (are_frames_held) return;
  is_probe_due_ = true;
  if (is_timeout) {
    ++timeout_count_;
    mark_lost(transmission_count_);
    if (recovery_) recovery_->is_timeout = true;
    if (settings_.is_loss_congestion) window_.record_timeout();
    return;
  }
  // The probe is a new frame if there is one, and otherwise the last frame in flight.
  for (std::uint32_t end = sent_end_; !can_send() && end > acked_end_; --end) {
    if (get_frame(end - 1).state == FrameState::in_flight)
      set_state(get_frame(end - 1), FrameState::lost);
  }
}

}  // namespace ridgecast::testbed
