#include "forwarder/listener_state.hpp"

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {

void ListenerState::record_overheard(SegmentNumber segment, unsigned layer, unsigned symbol_count) {
  if (segment_ != kAnySegment && segment < segment_) return;
  if (std::exchange(segment_, segment) != segment) {
    if (overheard_count_ > 0) {
      repair_ratio_ =
          std::lerp(get_repair_ratio(), std::min(repair_count_ / overheard_count_, 1.0F),
                    kTransportTuning.repair_ratio_gain);
    }
    overheard_count_ = repair_count_ = 0;
    layer_mask_ = 0;
  }
  layer_mask_ |= 1U << layer;
  overheard_count_ += static_cast<float>(symbol_count);
}

void ListenerState::record_addressed(SegmentNumber segment, unsigned layer, unsigned symbol_count) {
  if (segment == segment_ && (layer_mask_ >> layer & 1) != 0)
    repair_count_ += static_cast<float>(symbol_count);
}

double ListenerState::get_repair_ratio() const {
  return repair_ratio_.value_or(kTransportTuning.initial_repair_ratio);
}

double ListenerState::compute_rank() const {
  // A subtree waits for the repairs of a relay. The neighbour that captures least is usually the
  // farthest, and all nearer ones can decode the rate that the radio chooses for it.
  return !is_listener ? HUGE_VAL : get_repair_ratio() + (is_relay ? 1 : 0);
}

}  // namespace ridgecast
