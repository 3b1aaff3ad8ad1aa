#include "forwarder/layer_admission.hpp"

#include <cmath>
#include <numeric>

#include "forwarder/layer_value.hpp"

namespace ridgecast {
namespace {

constexpr Duration kFlowLifetime = 6s;
constexpr unsigned kIntervalsPerSegment = kSegmentDuration / LayerAdmission::kUpdateInterval;
/// A flow with no request for this long has probably ended, and no longer counts as demand.
constexpr Duration kFlowIdleTime = kSegmentDuration + 1500ms;
/// A brief excess is absorbed by the viewers' buffers.
constexpr unsigned kMaxExcessCount = 4;

constexpr Duration kMinDropInterval = 3s;
constexpr Duration kMaxRaiseDelay = 20s;
/// The time until viewers request a layer that has just been offered.
constexpr Duration kRaiseTakeUpTime = 5s;
constexpr Duration kMaxBaseDelay = 550ms;
constexpr Duration kMaxEnhancementDelay = 1500ms;
/// Feeds that publish at the same moment fill an access channel for most of a segment duration.
constexpr Duration kMaxLastHopDelay = 2300ms;
constexpr double kLateReceiverShare = 0.04;

}  // namespace

void LayerAdmission::SegmentRate::advance_interval() {
  std::shift_right(amounts_.begin(), amounts_.end(), 1);
  amounts_[0] = 0;
  if (interval_count_ > 0 || amounts_[1] > 0) ++interval_count_;
}

double LayerAdmission::SegmentRate::get_rate(unsigned max_segment_count) const {
  // Whole segment durations only, because requests and copies recur with that period.
  const unsigned segment_count = std::clamp<unsigned>(interval_count_, kIntervalsPerSegment,
                                                      max_segment_count * kIntervalsPerSegment) /
                                 kIntervalsPerSegment;
  const auto first = amounts_.begin() + (interval_count_ < kIntervalsPerSegment ? 0 : 1);
  return std::accumulate(first, first + segment_count * kIntervalsPerSegment, 0.0) / segment_count;
}

void LayerAdmission::RecentMaximum::add_sample(unsigned layer_count, TimePoint now) {
  std::fill_n(seen_at_.begin(), std::max(layer_count, 1U), now);
  value_ = std::ranges::count_if(
      seen_at_, [&](TimePoint time) { return now - time < kSegmentDuration + 700ms; });
}

unsigned LayerAdmission::admit_request(FlowKey key, LinkAddress requester, const StreamPtr& stream,
                                       const BlockRequest& request) {
  if (flows_.size() >= kMaxFlowCount && !flows_.contains(key)) return 1;
  const TimePoint now = context_.now();
  const auto [position, is_new] =
      flows_.try_emplace(key, Flow{stream, key.receiver != kBroadcastAddress});
  Flow& flow = position->second;
  flow.last_request_at = now;
  if (request.is_initial() && !request.is_urgent) {
    if (requester == kBroadcastAddress) flow.viewers.add_amount(request.viewer_count);
    flow.requested_layer_count.add_sample(request.playback_layer_count, now);
  }
  LayerBids bids = request.bids;
  if (requester == kBroadcastAddress)
    bids.fill(static_cast<float>(std::max(flow.viewers.get_rate(), 1.0)));
  flow.requester_bids.set_bids({face_.get_id(), requester}, bids, now);
  flow.bids = flow.requester_bids.sum_bids(now);
  if (is_new) flow.created_at = now;
  // A flow that moves here from another link keeps its layers if they are worth keeping.
  if (!key.is_catch_up && now - flow.created_at < kFlowIdleTime && now >= flow.next_raise_at)
    raise_ceiling(flow, std::min(request.established_layer_count, request.playback_layer_count));
  if (!key.is_catch_up) forward_bids(key, flow);
  return get_ceiling(key);
}

unsigned LayerAdmission::get_ceiling(FlowKey key) const {
  const auto found = flows_.find(key);
  const bool is_limited = context_.options.use_admission && found != flows_.end();
  return std::min(is_limited ? found->second.ceiling : kMaxLayerCount, context_.max_layer_count);
}

void LayerAdmission::record_copy(FlowKey key, double frame_seconds,
                                 unsigned available_layer_count) {
  const auto found = flows_.find(key);
  if (found == flows_.end()) return;
  found->second.frame_seconds.add_amount(frame_seconds);
  found->second.available_layer_count.add_sample(available_layer_count, context_.now());
  // A pole raises its request without another admission.
  if (key.receiver != kBroadcastAddress)
    found->second.requested_layer_count.add_sample(available_layer_count, context_.now());
}

void LayerAdmission::record_queue_delay(unsigned layer, Duration delay) {
  if (layer > 0) {
    lateness_.is_enhancement_late |=
        delay > (face_.get_properties().is_backbone || face_.are_broadcasts_held()
                     ? kMaxEnhancementDelay
                     : kMaxLastHopDelay);
  } else if (delay > kMaxBaseDelay) {
    lateness_.is_base_late = true;
    are_enhancements_paused_ = context_.options.use_admission;
  }
}

void LayerAdmission::record_late_receiver(LinkAddress phone) {
  if (std::ranges::count(late_receivers_, phone) > 0) return;
  // A few phones may be joining, walking away, or lying.
  if (static_cast<double>(late_receivers_.size()) <
      std::max(2.0, kLateReceiverShare * get_phone_viewer_count())) {
    late_receivers_.push_back(phone);
  } else {
    lateness_.is_base_late = lateness_.is_base_lost = true;
  }
}

double LayerAdmission::get_unicast_frame_seconds() const {
  // Access bursts are short and go to many receivers, so probes and fades leave the channel idle.
  const double idle_factor = face_.get_properties().is_backbone ? 1 : 1.2;
  return idle_factor * face_.get_frame_seconds(false) /
         (1 - face_.get_monitor().get_failure_ratio());
}

double LayerAdmission::get_viewer_count(FlowKey key) const {
  const auto found = flows_.find(key);
  return found == flows_.end() ? 0 : found->second.viewers.get_rate();
}

double LayerAdmission::get_phone_viewer_count() const {
  double count = 0;
  for (const auto& [key, flow] : flows_) {
    if (key.receiver == kBroadcastAddress && !key.is_catch_up) count += flow.viewers.get_rate();
  }
  return count;
}

AirtimeReport LayerAdmission::update_ceilings(bool has_transfer_backlog) {
  const TimePoint now = context_.now();
  std::erase_if(
      flows_, [&](const auto& item) { return now - item.second.last_request_at > kFlowLifetime; });
  AirtimeReport report{.has_transfer_backlog = has_transfer_backlog};
  base_seconds_.advance_interval();
  report.load.base_airtime = base_seconds_.get_rate(2) / to_seconds(kSegmentDuration);
  std::vector<Flow*> active_flows;
  for (auto& [key, flow] : flows_) {
    flow.viewers.advance_interval();
    flow.frame_seconds.advance_interval();
    if (now - flow.last_request_at > kFlowIdleTime) continue;
    report.load.airtime += get_airtime(flow, get_used_layer_count(flow));

    report.load.viewer_count += flow.bids[0];
    active_flows.push_back(&flow);
  }
  budget_.update_budget(report, std::exchange(lateness_, {}));
  viewer_count_ = report.load.viewer_count;
  late_receivers_.clear();
  adjust_ceilings(active_flows);
  if (std::exchange(are_enhancements_paused_,
                    context_.options.use_admission && budget_.is_base_in_distress()))
    face_.schedule_poll();
  return report;
}

double LayerAdmission::get_airtime(const Flow& flow, unsigned layer_count) const {
  return compute_frame_rate(*flow.stream, layer_count) * get_frame_seconds(flow);
}

double LayerAdmission::get_frame_seconds(const Flow& flow) const {
  return std::max(flow.frame_seconds.get_rate(2), get_unicast_frame_seconds());
}

unsigned LayerAdmission::get_used_layer_count(const Flow& flow) const {
  return std::min({flow.ceiling, flow.available_layer_count.get_value(),
                   flow.requested_layer_count.get_value(), context_.max_layer_count});
}

unsigned LayerAdmission::get_established_layer_count(const Flow& flow) const {
  const bool is_just_offered = context_.now() < flow.raised_at + kRaiseTakeUpTime;
  return std::max(
      get_used_layer_count(flow),
      std::min({flow.ceiling, flow.supplied_layer_count,
                is_just_offered ? kMaxLayerCount : flow.requested_layer_count.get_value()}));
}

unsigned LayerAdmission::get_upstream_ceiling(const Flow& flow) const {
  const StreamState* state = context_.streams.find_state(flow.stream->id);
  return state != nullptr ? state->get_ceiling(context_.now()) : kMaxLayerCount;
}

double LayerAdmission::get_surplus(const Flow& flow, unsigned layer_count,
                                   unsigned established_layer_count) const {
  const double airtime = get_airtime(flow, layer_count);
  const double price =
      layer_count <= established_layer_count
          ? budget_.get_keep_price()
          : budget_.get_add_price(airtime - get_airtime(flow, established_layer_count));
  // A pole's bids are for one copy of each segment, however fast it fetches a clip.
  const double frame_seconds =
      flow.is_for_pole ? get_unicast_frame_seconds() : get_frame_seconds(flow);
  return flow.bids[layer_count - 1] -
         price * frame_seconds * compute_charged_frame_rate(*flow.stream, layer_count);
}

void LayerAdmission::forward_bids(FlowKey key, const Flow& flow) {
  LayerBids bids = flow.bids;
  const double bid_factor = face_.get_properties().is_backbone
                                ? 1
                                : compute_viewer_bid(*flow.stream, bids[0], viewer_count_);
  for (unsigned layer = 1; layer < kMaxLayerCount; ++layer) {
    bids[layer] = static_cast<float>(
        bid_factor *
        std::max(get_surplus(flow, layer + 1, get_established_layer_count(flow)), 0.0));
  }
  context_.streams.acquire_state(flow.stream, context_.now())
      .bids.set_bids({face_.get_id(), key.receiver}, bids, context_.now());
}

void LayerAdmission::adjust_ceilings(std::vector<Flow*> flows) {
  // Each change moves the price for the next, so the least valuable layer is the first to go.
  std::ranges::stable_sort(flows, {}, [&](const Flow* flow) {
    const unsigned layer_count = get_used_layer_count(*flow);
    return flow->bids[layer_count - 1] / get_airtime(*flow, layer_count);
  });
  for (Flow* flow : flows) lower_ceiling(*flow);
  std::ranges::reverse(flows);
  for (Flow* flow : flows) {
    if (flow->excess_count == 0 && context_.now() >= flow->next_raise_at) raise_ceiling(*flow, 0);
  }
}

void LayerAdmission::lower_ceiling(Flow& flow) {
  const unsigned used_count = get_used_layer_count(flow);
  if (used_count == 1 || get_surplus(flow, used_count, used_count) > 0) {
    flow.excess_count = 0;
    flow.raise_delay = std::max(flow.raise_delay - kUpdateInterval / 8, kMinRaiseDelay);
    return;
  }
  if (++flow.excess_count < kMaxExcessCount && !budget_.is_overloaded()) return;
  // The neighbours drop layers too, and their reports take a moment to show it.
  if (context_.now() < flow.next_drop_at) return;
  flow.next_drop_at = context_.now() + kMinDropInterval;
  flow.ceiling = used_count - 1;
  budget_.record_change(get_airtime(flow, flow.ceiling) - get_airtime(flow, used_count));
  flow.next_raise_at = context_.now() + context_.environment.random.draw_duration(
                                            flow.raise_delay, 2 * flow.raise_delay);
  flow.raise_delay = std::min(3 * flow.raise_delay, kMaxRaiseDelay);
}

void LayerAdmission::raise_ceiling(Flow& flow, unsigned moved_layer_count) {
  // An offered layer that nobody has taken up is offered only for as long as it could be added.
  const unsigned established_count = get_established_layer_count(flow);
  unsigned ceiling = established_count;
  while (ceiling < kMaxLayerCount &&
         get_surplus(flow, ceiling + 1, std::max(established_count, moved_layer_count)) > 0)
    ++ceiling;
  const unsigned previous_ceiling = std::exchange(flow.ceiling, ceiling);
  const unsigned supplied_count = std::min(ceiling, get_upstream_ceiling(flow));
  const unsigned previous_count =
      std::min(previous_ceiling, std::exchange(flow.supplied_layer_count, supplied_count));
  if (supplied_count <= previous_count) return;
  flow.raised_at = context_.now();
  budget_.record_change(get_airtime(flow, supplied_count) - get_airtime(flow, previous_count));
}

}  // namespace ridgecast
