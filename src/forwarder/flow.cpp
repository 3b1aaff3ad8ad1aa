#include "forwarder/flow.hpp"

#include <utility>
#include "../cell/knob.hpp"

namespace ridgecast {
namespace {

/// A flow's first segments get whichever layers are at hand.
constexpr Duration kSettlingTime = 3 * kSegmentDuration;
/// Misses that are further apart count as single events, which change no ceiling.
constexpr Duration kMissMemory = 30s;

}  // namespace

bool Flow::record_request(const FlowRequest& request, TimePoint now) {
  requested_at_ = now;
  cached_layer_count_ = request.cached_layer_count;
  listener_.is_listener = request.is_listener;
  listener_.is_relay = request.is_relay;
  copies_.add_amount(request.copy_count);
  const bool is_shared = kind_ == FlowKind::audience && granted_bid_;
  const double weight = is_shared ? 1 / std::max(get_copy_count(), 1.0) : 1;
  for (unsigned layer = 0; layer < kMaxLayerCount; ++layer)
    unit_bids_[layer] = std::lerp(unit_bids_[layer], request.bids[layer], weight);
  // A flow that moves from another link adds no load to the area.
  if (!granted_bid_) {
    created_at_ = now;
    initial_layer_count_ = request.established_layer_count;
    grant_.ceiling = std::max(initial_layer_count_, 1U);
  }
  if (kind_ == FlowKind::browser) record_received_layers(request, now);
  const bool was_catching_up = std::exchange(is_catching_up_, catch_up_count_ > 0);
  if (is_catching_up_) catch_up_count_ -= request.copy_count;
  return !granted_bid_ || has_missed_layer_ || was_catching_up != is_catching_up_ ||
         get_bids()[0] > 2 * *granted_bid_;
}

void Flow::record_received_layers(const FlowRequest& request, TimePoint now) {
  const unsigned layer_count = request.established_layer_count;
  const unsigned previous_count = std::exchange(received_layer_count_, layer_count);
  if (layer_count > previous_count || layer_count >= grant_.ceiling) is_falling_ = false;
  // A count of 0 is a start or a seek, and a bid of 0 is the viewer's own limit.
  if (layer_count == 0 || layer_count >= std::min(previous_count, grant_.ceiling) ||
      request.bids[layer_count] == 0 || now <= created_at_ + kSettlingTime)
    return;
  const bool is_same_event = std::exchange(is_falling_, true);
  if (is_same_event || std::exchange(missed_at_, now) < now - kMissMemory) return;
  grant_.ceiling = layer_count;
  has_missed_layer_ = true;
}

void Flow::advance_interval() {
  copies_.advance_interval();
  broadcast_copies_.advance_interval();
}

LayerValues Flow::get_bids() const {
  LayerValues bids = unit_bids_;
  if (kind_ == FlowKind::audience || kind_ == FlowKind::latecomers)
    for (double& bid : bids) bid *= std::max(get_copy_count(), 1.0);
  return bids;
}

Demand Flow::compute_demand(unsigned upstream_ceiling, double redundancy, TimePoint now) const {
  Demand demand{.bids = get_bids(),
                .unicast_copy_count = std::max(get_copy_count(), 1.0),
                .supplied_layer_count = std::max(upstream_ceiling, cached_layer_count_),
                .is_broadcast = grant_.is_broadcast};
  for (unsigned layer = 0; layer < kMaxLayerCount; ++layer)
    demand.frame_rates[layer] = compute_frame_rate(*stream_, layer);
  const bool is_live = stream_->is_running_feed();
  // A new branch or browser fetches a few segments at once, but then takes one at a time.
  if (kind_ == FlowKind::pole || kind_ == FlowKind::browser) demand.unicast_copy_count = 1;
  if (kind_ == FlowKind::audience)
    demand.broadcast_copy_count =
        std::max(is_live ? 0 : broadcast_copies_.get_window_rate(), redundancy);
  demand.used_layer_count = std::min(grant_.ceiling, demand.supplied_layer_count);
  if (demand.supplied_layer_count < grant_.ceiling && now > raised_at_ + 2 * kSegmentDuration)
    demand.expected_layer_count = demand.supplied_layer_count;
  demand.offered_layer_count = std::min(grant_.ceiling, demand.expected_layer_count);
  demand.is_settled = initial_layer_count_ > 1 || now > created_at_ + kSettlingTime;
  if (granted_bid_ && now < drop_at_) demand.min_ceiling = demand.used_layer_count;
  if (now < raise_at_ || is_catching_up_ || has_missed_layer_) demand.max_ceiling = grant_.ceiling;
  return demand;
}

void Flow::apply_grant(const Demand& demand, const Grant& grant, bool is_paused,
                       const Tuning& tuning, Random& random, TimePoint now) {
  const unsigned top_layer = demand.used_layer_count - 1;
  const bool is_dropped = grant.ceiling <= top_layer;
  if (is_dropped && granted_bid_ && demand.bids[grant.ceiling] > 0 &&
      (kind_ != FlowKind::pole || !is_paused || now >= raise_at_)) {
    const bool is_first = std::exchange(dropped_at_, now) < now - 3 * tuning.raise_delay;
    const Duration delay = kind_ == FlowKind::pole && is_paused && is_first
                               ? tuning.short_raise_delay
                               : from_seconds(kind_ == FlowKind::pole ? KNOB(RD, 15) : KNOB(BRD, 15));
    raise_at_ = std::max(raise_at_, now + random.draw_duration(delay, 2 * delay));
  }
  if (std::exchange(has_missed_layer_, false))
    raise_at_ = now + random.draw_duration(from_seconds(KNOB(MISS, 30)), from_seconds(1.5 * KNOB(MISS, 30)));
  if (is_dropped || demand.bids[top_layer] > grant.charges[top_layer]) {
    drop_at_ = TimePoint::max();
  } else if (drop_at_ == TimePoint::max()) {
    drop_at_ = now + random.draw_duration(tuning.drop_delay, tuning.drop_delay + kSegmentDuration);
  }
  if (grant.ceiling > grant_.ceiling && demand.expected_layer_count == kMaxLayerCount)
    raised_at_ = now;
  base_share_ = demand.copy_shares[0];
  grant_ = grant;
  granted_bid_ = demand.bids[0];
}

}  // namespace ridgecast
