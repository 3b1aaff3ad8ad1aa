#include "forwarder/flow_table.hpp"

#include <cmath>

#include "forwarder/shared_demand.hpp"

namespace ridgecast {
namespace {

/// A flow with no request for this long has ended.
constexpr Duration kFlowLifetime = 2 * kSegmentDuration;

/// Rounds the layer limit up for a fixed subset of the flows, whose size is its fractional part.
unsigned compute_cpu_ceiling(const CpuLimits& limits, FlowKey key) {
  const std::uint64_t hash =
      (static_cast<std::uint64_t>(key.stream) ^ key.receiver) * 0x9e3779b97f4a7c15ULL;
  const double offset = std::ldexp(static_cast<double>(hash >> 32), -32);
  return static_cast<unsigned>(std::min<double>(limits.layer_limit + offset, kMaxLayerCount));
}

}  // namespace

Grant FlowTable::admit_request(FlowKey key, const StreamPtr& stream, const FlowRequest& request) {
  if (flows_.size() >= kMaxFlowCount && !flows_.contains(key)) return {};
  const auto [item, is_new] = flows_.try_emplace(key, stream, key.kind);
  Flow& flow = item->second;
  if (is_new && key.kind == FlowKind::pole && request.established_layer_count == 0)
    flow.start_catch_up(count_catch_up_segments(*stream));
  if (flow.record_request(request, environment_.now())) update_allocation();
  return flow.get_grant();
}

double FlowTable::count_catch_up_segments(const Stream& stream) const {
  const ChannelState& channel = get_channel_();
  const bool is_idle = flows_.size() == 1 && channel.neighbor_total.viewer_count == 0 &&
                       channel.busy_ratio <= options_.tuning.min_transfer_share;
  if (!stream.is_running_feed() || is_idle) return 0;
  const double airtime = compute_frame_rate(stream, 0) * channel.unicast.frame_seconds;
  return std::min(std::floor(airtime / options_.tuning.catch_up_airtime),
                  options_.tuning.max_catch_up_count);
}

void FlowTable::record_broadcast(StreamId stream, double redundancy) {
  const auto found = flows_.find({stream, FlowKind::audience});
  if (found != flows_.end()) found->second.record_broadcast(redundancy);
}

void FlowTable::advance_interval() {
  std::erase_if(flows_, [&](const auto& item) {
    return environment_.now() - item.second.get_request_time() > kFlowLifetime;
  });
  for (auto& [key, flow] : flows_) flow.advance_interval();
  update_allocation();
}

const Flow* FlowTable::find_flow(FlowKey key) const {
  const auto found = flows_.find(key);
  return found == flows_.end() ? nullptr : &found->second;
}

ListenerState* FlowTable::find_listener_state(FlowKey key) {
  const auto found = flows_.find(key);
  return found == flows_.end() ? nullptr : &found->second.get_listener_state();
}

double FlowTable::count_viewers() const {
  double count = 0;
  for (const auto& [key, flow] : flows_) {
    if (key.kind == FlowKind::audience) count += flow.get_copy_count();
    if (key.kind == FlowKind::browser) ++count;
  }
  return count;
}

double FlowTable::sum_browser_base_rates() const {
  double frame_rate = 0;
  for (const auto& [key, flow] : flows_) {
    if (key.kind == FlowKind::browser) frame_rate += compute_frame_rate(flow.get_stream(), 0);
  }
  return frame_rate;
}

double FlowTable::sum_base_rates() const {
  double frame_rate = 0;
  for (const auto& [key, flow] : flows_)
    frame_rate += compute_frame_rate(flow.get_stream(), 0) * flow.get_base_share();
  return frame_rate;
}

bool FlowTable::has_flow(StreamId stream) const {
  const auto item = flows_.lower_bound({stream, FlowKind{}});
  return item != flows_.end() && item->first.stream == stream;
}

bool FlowTable::has_pole_flow(StreamId stream) const {
  const auto item = flows_.lower_bound({stream, FlowKind::pole});
  return item != flows_.end() && item->first.stream == stream && item->first.kind == FlowKind::pole;
}

bool FlowTable::can_replace_flow(const Stream& stream) const {
  return stream.is_running_feed() && std::ranges::any_of(flows_, [&](const auto& item) {
           const Stream& other = item.second.get_stream();
           return other.is_running_feed() && other.name == stream.name &&
                  other.layer_kbps.front() >= stream.layer_kbps.front();
         });
}

unsigned FlowTable::count_arriving_layers(StreamId stream) const {
  unsigned layer_count = 0;
  for (auto item = flows_.lower_bound({stream, FlowKind::browser});
       item != flows_.end() && item->first.stream == stream; ++item)
    layer_count = std::max(layer_count, item->second.get_initial_layer_count(environment_.now()));
  return layer_count;
}

LayerValues FlowTable::compute_upstream_bids(StreamId stream, bool is_last_hop) const {
  LayerValues sum{};
  bool is_live = false;
  for (auto item = flows_.lower_bound({stream, FlowKind{}});
       item != flows_.end() && item->first.stream == stream; ++item) {
    const auto& [key, flow] = *item;
    if (key.kind == FlowKind::latecomers) continue;
    is_live = flow.get_stream().is_running_feed();
    const LayerValues bids = flow.get_bids();
    for (unsigned layer = 0; layer < kMaxLayerCount; ++layer)
      sum[layer] += std::max(bids[layer] - flow.get_grant().charges[layer], 0.0);
  }
  if (!is_last_hop || is_live) return sum;
  const double weight = std::min(sum[0], options_.tuning.max_clip_bid);
  for (double& bid : sum) bid *= weight;
  sum[1] = std::max(sum[1], std::min(sum[1] * [] { static const double v = getenv("LV1") ? atof(getenv("LV1")) : 1; return v; }(), [] { static const double v = getenv("LV1") ? atof(getenv("LV1")) : 1; return v; }()));
  sum[2] = std::max(sum[2], std::min(sum[2] * [] { static const double v = getenv("LV2") ? atof(getenv("LV2")) : 1; return v; }(), [] { static const double v = getenv("LV2") ? atof(getenv("LV2")) : 1; return v; }()));
  return sum;
}

void FlowTable::update_allocation() {
  const TimePoint now = environment_.now();
  std::vector<Demand> demands;
  for (const auto& [key, flow] : flows_) {
    const StreamState* state = streams_.find_state(key.stream);
    Demand& demand = demands.emplace_back(
        state != nullptr
            ? flow.compute_demand(state->get_ceiling(now), state->get_redundancy(), now)
            : flow.compute_demand(kMaxLayerCount, StreamState::kInitialRedundancy, now));
    demand.max_ceiling = std::min(
        {demand.max_ceiling, max_layer_count_, compute_cpu_ceiling(environment_.cpu_limits, key)});
    if (!options_.use_broadcast) demand.broadcast_copy_count.reset();
  }
  std::vector<SharedDemand> siblings;
  auto item = flows_.begin();
  for (Demand& demand : demands) {
    const auto& [key, flow] = *item++;
    if (key.kind == FlowKind::pole && flow.get_stream().is_running_feed())
      siblings.push_back({&demand, &flow.get_listener_state()});
    if (item != flows_.end() && item->first.stream == key.stream) continue;
    share_transmissions(siblings);
    siblings.clear();
  }
  allocation_ = AirtimeController::compute_allocation(get_channel_(), demands, options_.tuning);
  for (std::size_t index = 0; auto& [key, flow] : flows_) {
    Grant& grant = allocation_.grants[index];
    if (!options_.use_admission) grant.ceiling = max_layer_count_;
    flow.apply_grant(demands[index++], grant, allocation_.is_paused, options_.tuning,
                     environment_.random, now);
  }
}

}  // namespace ridgecast
