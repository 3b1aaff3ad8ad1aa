#include "forwarder/layer_admission.hpp"

#include "forwarder/layer_value.hpp"

namespace ridgecast {
namespace {

constexpr Duration kMaxBaseDelay = 550ms;
/// Among many neighbours a long wait is common and harmless, and a pause reaches many viewers.
constexpr Duration kBaseDelayPerNeighbor = 40ms;
constexpr std::ptrdiff_t kMaxDelayNeighborCount = 12;
constexpr Duration kCongestionPause = 1700ms;
constexpr Duration kMaxEnhancementDelay = 1500ms;
/// Feeds that publish at the same moment fill an access channel for most of a segment duration.
constexpr Duration kMaxLastHopDelay = 2300ms;
constexpr double kLateReceiverShare = 0.04;
/// Where poles share the radio, a hidden one may hit too few phones to reach that share.
constexpr Duration kUnconfirmedPause = 1500ms;

void adjust_ceilings(std::vector<Flow*> flows) {
  // Each change moves the price for the next, so the least valuable layer is the first to go.
  std::ranges::stable_sort(flows, {}, &Flow::get_value);
  for (Flow* flow : flows) flow->drop_unpaid_layer();
  std::ranges::reverse(flows);
  for (Flow* flow : flows) flow->add_paid_layers();
}

}  // namespace

unsigned LayerAdmission::admit_request(FlowKey key, LinkAddress requester, const StreamPtr& stream,
                                       const BlockRequest& request) {
  if (flows_.size() >= kMaxFlowCount && !flows_.contains(key)) return 1;
  Flow& flow = flows_.try_emplace(key, context_, budget_, stream, key.receiver != kBroadcastAddress)
                   .first->second;
  flow.record_request({face_.get_id(), requester}, request);
  if (key.is_catch_up) return get_ceiling(key);
  flow.set_first_ceiling(std::min(request.established_layer_count, request.playback_layer_count));
  const double bid_factor =
      face_.get_properties().is_backbone
          ? 1
          : compute_viewer_bid(*stream, flow.get_viewer_count(), viewer_count_);
  context_.streams.acquire_state(stream, context_.now())
      .bids.set_bids({face_.get_id(), key.receiver}, flow.compute_upstream_bids(bid_factor),
                     context_.now());
  return get_ceiling(key);
}

unsigned LayerAdmission::get_ceiling(FlowKey key) const {
  const auto found = flows_.find(key);
  const bool is_limited = context_.options.use_admission && found != flows_.end();
  return std::min(is_limited ? found->second.get_ceiling() : kMaxLayerCount,
                  context_.max_layer_count);
}

void LayerAdmission::record_copy(FlowKey key, double frame_seconds,
                                 unsigned available_layer_count) {
  const auto found = flows_.find(key);
  if (found != flows_.end()) found->second.record_copy(frame_seconds, available_layer_count);
}

void LayerAdmission::record_queue_delay(unsigned layer, Duration delay) {
  if (layer > 0) {
    lateness_.is_enhancement_late |=
        delay > (face_.get_properties().is_backbone || face_.are_broadcasts_held()
                     ? kMaxEnhancementDelay
                     : kMaxLastHopDelay);
  } else if (delay > kMaxBaseDelay + kBaseDelayPerNeighbor * std::min(budget_.get_neighbor_count(),
                                                                      kMaxDelayNeighborCount)) {
    record_base_distress();
  }
}

void LayerAdmission::record_base_distress() {
  lateness_.is_base_late = true;
  distress_.pause_enhancements(face_, kCongestionPause);
}

void LayerAdmission::record_late_receiver(LinkAddress phone) {
  if (std::ranges::count(late_receivers_, phone) > 0) return;
  // A few phones may be joining, walking away, or lying.
  if (static_cast<double>(late_receivers_.size()) <
      std::max(2.0, kLateReceiverShare * get_phone_viewer_count())) {
    late_receivers_.push_back(phone);
    if (!distress_.is_pause_costly(face_) && unconfirmed_pause_limit_.try_consume(context_.now()))
      distress_.pause_enhancements(face_, kUnconfirmedPause);
  } else {
    lateness_.is_base_lost = true;
    record_base_distress();
  }
}

double LayerAdmission::get_viewer_count(FlowKey key) const {
  const auto found = flows_.find(key);
  return found == flows_.end() ? 0 : found->second.get_phone_count();
}

double LayerAdmission::get_phone_viewer_count() const {
  double count = 0;
  for (const auto& [key, flow] : flows_) {
    if (key.receiver == kBroadcastAddress && !key.is_catch_up) count += flow.get_phone_count();
  }
  return count;
}

AirtimeReport LayerAdmission::update_ceilings(bool has_transfer_backlog) {
  std::erase_if(flows_, [](const auto& item) { return item.second.has_expired(); });
  AirtimeReport report{.has_transfer_backlog = has_transfer_backlog};
  base_seconds_.advance_interval();
  report.load.base_airtime = base_seconds_.get_rate(2) / to_seconds(kSegmentDuration);
  std::vector<Flow*> active_flows;
  double refused_price = 0;
  for (auto& [key, flow] : flows_) {
    flow.advance_interval();
    if (!flow.is_active()) continue;
    report.load.airtime += flow.get_used_airtime();
    report.load.viewer_count += flow.get_viewer_count();
    if (!key.is_catch_up) refused_price = std::max(refused_price, flow.get_refused_price());
    active_flows.push_back(&flow);
  }
  budget_.set_refused_price(refused_price);
  budget_.update_budget(report, std::exchange(lateness_, {}));
  viewer_count_ = report.load.viewer_count;
  distress_.set_viewer_count(face_, budget_.get_viewer_count());
  late_receivers_.clear();
  adjust_ceilings(std::move(active_flows));
  return report;
}

}  // namespace ridgecast
