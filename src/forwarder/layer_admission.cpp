#include "forwarder/layer_admission.hpp"

#include <cmath>
#include <numeric>

namespace ridgecast {
namespace {

constexpr Duration kFlowLifetime = 6s;
constexpr double kKilobitsPerFrame = 1330 * 8e-3;
constexpr unsigned kIntervalsPerSegment = kSegmentDuration / LayerAdmission::kUpdateInterval;
/// A flow with no request for this long has probably ended, and no longer counts as demand.
constexpr Duration kFlowIdleTime = kSegmentDuration + 1500ms;
constexpr double kLevelsPerDoubling = 6;
/// An admitted layer's value counts this many times, so that similar flows do not trade layers.
constexpr double kIncumbentFactor = 3;
/// Below 1, so that a feed with few viewers is not starved by a popular one.
constexpr double kViewerExponent = 0.85;
/// A new flow is admitted before the neighbours know its demand, but only within this share.
constexpr double kNewFlowAirtimeLimit = 0.2;
constexpr double kBackboneNewFlowDivisor = 4;
/// A brief excess is absorbed by the viewers' buffers.
constexpr unsigned kMaxExcessCount = 6;
constexpr Duration kMaxRaiseDelay = 20s;
/// The time until viewers request a layer that has just been offered.
constexpr Duration kRaiseTakeUpTime = 3s;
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

unsigned LayerAdmission::admit_request(FlowKey key, const StreamPtr& stream,
                                       const BlockRequest& request) {
  if (flows_.size() >= kMaxFlowCount && !flows_.contains(key)) return 1;
  const TimePoint now = context_.now();
  const auto [position, is_new] = flows_.try_emplace(key, Flow{stream});
  Flow& flow = position->second;
  flow.last_request_at = now;
  if (request.is_initial() && !request.is_urgent) {
    flow.viewers.add_amount(request.viewer_count);
    if (request.playback_layer_count >= flow.requested_layer_count || now > flow.requested_until) {
      flow.requested_layer_count = request.playback_layer_count;
      flow.requested_until = now + (key.receiver == kBroadcastAddress ? kFlowIdleTime : 1s);
    }
  }
  if (is_new) {
    flow.tie_breaker = 1 + 0.3 * context_.environment.random.draw_fraction();
    if (!key.is_catch_up) set_first_ceiling(flow, request.established_layer_count);
  }
  return std::min(context_.options.use_admission ? flow.ceiling : kMaxLayerCount,
                  context_.max_layer_count);
}

void LayerAdmission::record_copy(FlowKey key, double frame_seconds,
                                 unsigned available_layer_count) {
  const auto found = flows_.find(key);
  if (found == flows_.end()) return;
  found->second.frame_seconds.add_amount(frame_seconds);
  found->second.available_layer_count = std::max(available_layer_count, 1U);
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
    lateness_.is_base_late = true;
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
  for (auto& [key, flow] : flows_) {
    flow.viewers.advance_interval();
    flow.frame_seconds.advance_interval();
    if (now - flow.last_request_at > kFlowIdleTime) continue;
    if (StreamState* state = context_.streams.find_state(key.stream))
      state->viewer_count += flow.viewers.get_rate();
    add_demand(flow, report);
  }
  admitted_airtime_ = report.admitted_airtime;
  budget_.update_budget(report, std::exchange(lateness_, {}));
  late_receivers_.clear();
  thresholds_ = budget_.get_thresholds();
  for (auto& [key, flow] : flows_) {
    if (now - flow.last_request_at <= kFlowIdleTime) adjust_ceiling(flow);
  }
  if (std::exchange(are_enhancements_paused_,
                    context_.options.use_admission && budget_.is_base_in_distress()))
    face_.schedule_poll();
  return report;
}

double LayerAdmission::get_airtime(const Flow& flow, unsigned layer_count) const {
  const std::vector<std::uint32_t>& rates = flow.stream->layer_kbps;
  const double kbps = std::accumulate(
      rates.begin(), rates.begin() + std::min<std::size_t>(layer_count, rates.size()), 1.0);
  return kbps / kKilobitsPerFrame *
         std::max(flow.frame_seconds.get_rate(2), get_unicast_frame_seconds());
}

ValueLevel LayerAdmission::get_level(const Flow& flow, unsigned layer_count,
                                     bool is_incumbent) const {
  if (layer_count == 1) return kBaseLevel;

  const double value = std::pow(std::max(flow.viewers.get_rate(), 1.0), kViewerExponent) *
                       flow.tie_breaker * (is_incumbent ? kIncumbentFactor : 1) /
                       get_airtime(flow, layer_count);
  return static_cast<ValueLevel>(std::clamp(kLevelsPerDoubling * std::log2(value), 1.0, 127.0));
}

unsigned LayerAdmission::get_used_layer_count(const Flow& flow) const {
  return std::min({flow.ceiling, flow.available_layer_count, flow.requested_layer_count,
                   context_.max_layer_count});
}

void LayerAdmission::add_demand(const Flow& flow, AirtimeReport& report) const {
  const unsigned used_count = get_used_layer_count(flow);
  const unsigned demanded_count = context_.now() < flow.raised_at + kRaiseTakeUpTime
                                      ? std::min(flow.ceiling, flow.available_layer_count)
                                      : used_count;
  for (unsigned count = 1; count <= demanded_count; ++count) {
    report.demand[get_level(flow, count, true)] +=
        static_cast<float>(get_airtime(flow, count) - get_airtime(flow, count - 1));
  }
  report.admitted_airtime += static_cast<float>(get_airtime(flow, used_count));
}

void LayerAdmission::set_first_ceiling(Flow& flow, unsigned established_layer_count) {
  const double airtime_limit =
      std::max(kNewFlowAirtimeLimit - admitted_airtime_, kNewFlowAirtimeLimit / 4) /
      (face_.get_properties().is_backbone ? kBackboneNewFlowDivisor : 1);
  for (unsigned count = 2; count <= kMaxLayerCount && get_airtime(flow, count) <= airtime_limit;
       ++count) {
    // A flow that moves here from another link keeps its layers if they are worth keeping.
    if (count <= established_layer_count ? !can_keep(flow, count) : !can_add(flow, count)) break;
    flow.ceiling = count;
  }
  admitted_airtime_ += get_airtime(flow, flow.ceiling);
}

void LayerAdmission::adjust_ceiling(Flow& flow) {
  const TimePoint now = context_.now();
  const unsigned used_count = get_used_layer_count(flow);
  if (!can_keep(flow, used_count)) {
    if (++flow.excess_count < kMaxExcessCount && admitted_airtime_ < 1.1) return;
    for (flow.ceiling = used_count; !can_keep(flow, flow.ceiling);) --flow.ceiling;
    flow.next_raise_at =
        now + context_.environment.random.draw_duration(flow.raise_delay, 2 * flow.raise_delay);
    flow.raise_delay = std::min(3 * flow.raise_delay, kMaxRaiseDelay);
    return;
  }
  flow.excess_count = 0;
  flow.raise_delay = std::max(flow.raise_delay - kUpdateInterval / 8, kMinRaiseDelay);
  if (now < std::max(flow.next_raise_at, flow.raised_at + kRaiseTakeUpTime)) return;
  // An offered layer that nobody has taken up is offered only for as long as it could be added.
  unsigned ceiling = used_count;
  while (ceiling < std::min(kMaxLayerCount, used_count + (thresholds_.raise_level == 0 ? 3 : 1)) &&
         can_add(flow, ceiling + 1))
    ++ceiling;
  if (ceiling > std::exchange(flow.ceiling, ceiling)) flow.raised_at = now;
}

bool LayerAdmission::can_keep(const Flow& flow, unsigned layer_count) const {
  return get_level(flow, layer_count, true) >= thresholds_.keep_level;
}

bool LayerAdmission::can_add(const Flow& flow, unsigned layer_count) const {
  const ValueLevel level = get_level(flow, layer_count, false);
  return level >= thresholds_.raise_level &&
         budget_.has_room(
             level, get_airtime(flow, layer_count) -
                        get_airtime(flow, std::min(get_used_layer_count(flow), layer_count - 1)));
}

}  // namespace ridgecast
