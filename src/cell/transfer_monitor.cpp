#include "cell/transfer_monitor.hpp"

#include <utility>

#include "cell/layer_rules.hpp"

namespace ridgecast::cell {

void TransferMonitor::start_transfer(std::size_t size, double base_share,
                                     std::size_t outstanding_bytes) {
  is_running_ = true;
  was_interrupted_ = false;
  started_at_ = progressed_at_ = environment_.now();
  size_ = size;
  base_share_ = base_share;
  outstanding_bytes_ = outstanding_bytes;
}

TransferOutcome TransferMonitor::poll_transfer(const ReceiverState& receiver) {
  const TimePoint now = environment_.now();
  if (receiver.outstanding_bytes < std::exchange(outstanding_bytes_, receiver.outstanding_bytes))
    progressed_at_ = now;
  if (client_) {
    const bool is_answered = std::max(progressed_at_, receiver.heard_at) > started_at_;
    cell_->record_transfer(*client_, now - started_at_,
                           outstanding_bytes_ == 0 ? TransferState::complete
                           : is_answered           ? TransferState::incomplete
                                                   : TransferState::unanswered);
  }
  if (outstanding_bytes_ > 0)
    return check_cancellation(receiver) ? TransferOutcome::cancelled : TransferOutcome::running;
  link_rate_.record_transfer(size_, now - started_at_);
  is_running_ = false;
  if (client_ && receiver.buffered_time >= receiver.target.get_min_move_buffer()) {
    cell_->offer_move(*client_);
  } else if (client_) {
    cell_->plan_move(*client_);
  }
  return TransferOutcome::complete;
}

Duration TransferMonitor::get_poll_delay() const {
  return std::clamp((environment_.now() - progressed_at_) / 2, 2 * kTuning.socket_poll_period,
                    kTuning.window_time);
}

bool TransferMonitor::check_cancellation(const ReceiverState& receiver) {
  const TimePoint now = environment_.now();
  const Duration silence = now - progressed_at_;
  was_interrupted_ |= receiver.is_progress_visible && silence >= kTuning.max_window_stay;
  const auto size = static_cast<double>(size_);
  if (client_ && base_share_ < 1 && !receiver.is_paused &&
      should_cancel_layers(
          {size, size * base_share_, static_cast<double>(outstanding_bytes_), now - started_at_},
          receiver.buffered_time - receiver.transfer_duration, receiver.target)) {
    environment_.counters.increment("gateway.cancelled_transfers");
    return true;
  }
  const bool is_abandoned =
      (was_interrupted_ && now + 2 * kTuning.window_time > receiver.stale_at) ||
      silence >= kTuning.acknowledgement_timeout || (client_ && cell_->has_departed(*client_));
  if (is_abandoned) environment_.counters.increment("gateway.abandoned_pages");
  return is_abandoned;
}

}  // namespace ridgecast::cell
