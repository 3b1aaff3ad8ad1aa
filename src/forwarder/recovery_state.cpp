#include "forwarder/recovery_state.hpp"

#include <utility>

namespace ridgecast {

void RecoveryState::restart(TimePoint now) {
  waiting_since_ = progress_at_ = now;
  unanswered_count_ = idle_retry_count_ = started_layer_count_ = shared_layer_count_ = 0;
  is_group_member_ = has_status_ = is_next_layer_available_ = false;
}

std::uint8_t RecoveryState::record_request(TimePoint now) {
  // After a corrupt frame, a request asks for the packets themselves.
  if (has_corrupt_frame()) is_group_member_ = false;
  if (!is_unanswered()) waiting_since_ = now;
  increment_saturating(unanswered_count_);
  shared_layer_count_ = 0;
  sent_at_ = now;
  return ++sequence_;
}

void RecoveryState::record_status(const BlockStatus& status, bool has_base_layer, TimePoint now) {
  if (is_unanswered()) increment_saturating(idle_retry_count_);
  has_status_ |= !status.refusal;
  if (status.has_base_layer && !std::exchange(is_next_layer_available_, true)) progress_at_ = now;
  // A neighbour never loses a base layer, but it can pause an enhancement layer.
  if (has_base_layer) is_next_layer_available_ = status.has_base_layer;
  acknowledged_sequence_ = status.sequence;
  is_group_member_ |= status.is_broadcast;
}

void RecoveryState::record_data(std::optional<unsigned> symbol_layer, TimePoint now) {
  idle_retry_count_ = 0;
  progress_at_ = now;
  has_symbols_ |= symbol_layer == 0U;
  if (symbol_layer) return;
  has_manifest_ = true;
  manifest_received_at_ = now;
}

void RecoveryState::record_started_layer(unsigned layer) {
  started_layer_count_ = std::max<unsigned>(started_layer_count_, layer + 1);
}

void RecoveryState::record_shared_layer(unsigned layer, TimePoint now) {
  record_started_layer(layer);
  if (layer < shared_layer_count_) return;
  shared_layer_count_ = layer + 1;
  shared_at_ = now;
}

bool RecoveryState::record_repair(std::uint8_t block) {
  return std::exchange(repaired_block_, block) == block;
}

bool RecoveryState::record_reply() { return std::exchange(unanswered_count_, 0) > 0; }

unsigned RecoveryState::record_corrupt_frame() {
  increment_saturating(corrupt_count_);
  return corrupt_count_;
}

bool RecoveryState::acknowledge_request() {
  return std::exchange(acknowledged_sequence_, sequence_) != sequence_;
}

}  // namespace ridgecast
