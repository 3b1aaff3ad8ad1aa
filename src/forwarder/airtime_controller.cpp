#include "forwarder/airtime_controller.hpp"

#include <cmath>
#include <numeric>

namespace ridgecast {
namespace {

double get_copy_count(const Demand& demand, bool is_broadcast) {
  return is_broadcast ? *demand.broadcast_copy_count : demand.unicast_copy_count;
}

double sum_frame_rates(const Demand& demand, unsigned first_layer, unsigned end_layer) {
  return std::accumulate(demand.frame_rates.begin() + first_layer,
                         demand.frame_rates.begin() + end_layer, 0.0);
}

auto add_layers(auto rates, const Demand& demand, unsigned first_layer, unsigned end_layer,
                bool is_broadcast) {
  const double frame_rate = std::inner_product(demand.frame_rates.begin() + first_layer,
                                               demand.frame_rates.begin() + end_layer,
                                               demand.copy_shares.begin() + first_layer, 0.0);
  rates[is_broadcast ? 1 : 0] += frame_rate * get_copy_count(demand, is_broadcast);
  return rates;
}

const QueueState& get_queue(const ChannelState& channel, bool is_broadcast) {
  return is_broadcast ? channel.broadcast : channel.unicast;
}

}  // namespace

Allocation AirtimeController::compute_allocation(const ChannelState& channel,
                                                 std::span<const Demand> demands,
                                                 const Tuning& tuning) {
  return AirtimeController(channel, demands, tuning).allocate_airtime();
}

Allocation AirtimeController::allocate_airtime() {
  Allocation allocation;
  std::vector<std::size_t> broadcast_indices = list_broadcast_candidates();
  set_prices(allocation.report);
  // DTIM beacons carry few frames, so the smallest audiences may do better to leave them to others.
  Plan plan = plan_layers(broadcast_indices);
  while (!broadcast_indices.empty()) {
    broadcast_indices.pop_back();
    Plan other = plan_layers(broadcast_indices);
    if (compute_utilization(other.base_rates, false) > tuning_.max_utilization / 2) break;
    if (other.value > plan.value) plan = std::move(other);
  }

  const double price = compute_price(plan.rates);
  for (std::size_t index = 0; index < demands_.size(); ++index) {
    Grant& grant = plan.grants[index];
    for (unsigned layer = 1; layer < kMaxLayerCount; ++layer)
      grant.charges[layer] += price * compute_price_factor(demands_[index], layer) *
                              compute_unit_charge(demands_[index], layer, grant.is_broadcast);
  }
  const double airtime = compute_airtime(plan.rates);
  allocation.report.base_airtime =
      std::max(compute_airtime(plan.base_rates), compute_airtime({channel_.unicast.base_rate, 0}));
  allocation.report.transfer_sender_count =
      transfer_airtime_ > tuning_.min_transfer_share / 10 ? 1 : 0;
  allocation.transfer_share = compute_transfer_share(allocation.report);
  allocation.handover_share =
      std::max(allocation.transfer_share,
               std::max([] { static const double v = getenv("HO_FLOOR") ? atof(getenv("HO_FLOOR")) : 0; return v; }(), [] { static const double v = getenv("HO_MAX") ? atof(getenv("HO_MAX")) : 0.4; return v; }() * compute_slack_factor(allocation.report)));
  allocation.has_idle_airtime =
      std::max(channel_.busy_ratio, channel_.neighbor_total.busy_ratio) < tuning_.target_load;
  allocation.spare_frame_rate =
      (tuning_.max_utilization - compute_utilization(plan.base_rates, false)) /
      channel_.unicast.service_seconds;
  allocation.report.airtime_change = airtime - replaced_airtime_;
  allocation.is_paused = is_paused();
  allocation.grants = std::move(plan.grants);
  return allocation;
}

std::vector<std::size_t> AirtimeController::list_broadcast_candidates() const {
  const auto compute_cost_ratio = [&](std::size_t index) {
    const Demand& demand = demands_[index];
    return demand.broadcast_copy_count.value_or(HUGE_VAL) * channel_.broadcast.frame_seconds /
           (demand.unicast_copy_count * channel_.unicast.frame_seconds);
  };
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < demands_.size(); ++index) {
    if (compute_cost_ratio(index) < 1) indices.push_back(index);
  }
  std::ranges::stable_sort(indices, {}, compute_cost_ratio);
  return indices;
}

void AirtimeController::set_prices(AirtimeReport& report) {
  FrameRates rates{};
  for (const Demand& demand : demands_) {
    report.viewer_count += demand.bids[0];
    rates = add_layers(rates, demand, 0, demand.used_layer_count, demand.is_broadcast);
  }
  used_airtime_ = compute_airtime(rates);
  replaced_airtime_ =
      compute_airtime({channel_.unicast.allocated_rate, channel_.broadcast.allocated_rate}) +
      std::max(transfer_airtime_ - tuning_.min_transfer_share, 0.0);
  report.busy_ratio = estimate_peak_busy_ratio();
  // Measurements lag by seconds, so the changes that they do not show yet are added.
  const double change = channel_.neighbor_total.airtime_change + used_airtime_ - replaced_airtime_;
  const double busy_ratio = report.busy_ratio + change;
  // A sender that starves between hidden neighbours finds the channel less busy than its queue.
  load_ = std::max(busy_ratio, compute_utilization(rates, false) * tuning_.target_load /
                                   tuning_.max_utilization) +
          compute_pause_load();
  // Heavy base layers need idle time to get past senders that no pause reaches.
  if (channel_.neighbor_count > 0)
    load_ += std::max(channel_.compute_base_airtime() - 2 * tuning_.heavy_base_airtime, 0.0);
  // The price is proportional to the viewers nearby, so the load settles at the same point for any
  // audience. It has no state that could wind up.
  const double local_share = channel_.contenders.compute_local_share();
  const double viewer_count =
      report.viewer_count + channel_.neighbor_total.viewer_count +
      tuning_.viewers_per_contender * (1 - local_share) * channel_.contenders.count;
  report.price = tuning_.hop_budget * viewer_count *
                 std::exp((std::min(load_, 2.0) - tuning_.target_load) / tuning_.price_scale);
  // A busy ratio cannot show demand beyond saturation, so the price rises faster just below it.
  const double idle_ratio = ChannelState::kMaxBusyRatio - busy_ratio +
                            std::max(channel_.neighbor_total.airtime_change, 0.0);
  report.price *= std::min(
      std::pow(tuning_.barrier_width / std::clamp(idle_ratio, 1e-3, tuning_.barrier_width), 2),
      tuning_.max_barrier_factor);
  price_ = (report.price + channel_.neighbor_total.price) /
           static_cast<double>(1 + channel_.neighbor_count);
  price_ = std::max(price_, report.price);
  // Among many senders, the margin would keep the first layers against any that are worth more.
  const double foreign_load = local_share * std::clamp(busy_ratio - used_airtime_, 0.0, 1.0);
  foreign_factor_ = std::exp(tuning_.foreign_margin * foreign_load / tuning_.price_scale);
  const double congestion =
      (std::max(load_, channel_.neighbor_total.busy_ratio + change) - tuning_.min_priced_load) /
      (2 * (tuning_.target_load - tuning_.min_priced_load));
  keep_factor_ = std::pow(std::clamp(congestion, 1e-3, 1.0), 2);
  if (!is_fast_mesh()) return;
  // Hidden senders fill such a mesh far below the target load. If layers in use were free there,
  // the first ones to be granted would exclude all later ones, whatever their audience.
  const double add_factor = foreign_factor_ * std::exp(tuning_.raise_margin / tuning_.price_scale);
  const double contention = std::clamp(3 * load_ / tuning_.contended_load - 2, 0.0, 1.0);
  keep_factor_ = std::max(keep_factor_, contention * tuning_.keep_share * add_factor);
}

double AirtimeController::estimate_peak_busy_ratio() const {
  const double local_share = channel_.contenders.compute_local_share();
  if (local_share == 1) return channel_.busy_ratio;
  const double decrement = tuning_.busy_ratio_decrement * local_share / (1 - local_share);
  return std::max(channel_.busy_ratio,
                  std::min(channel_.neighbor_total.busy_ratio, 1.0) - decrement);
}

AirtimeController::Plan AirtimeController::plan_layers(
    std::span<const std::size_t> broadcast_indices) const {
  Plan plan{.grants = std::vector<Grant>(demands_.size())};
  for (const std::size_t index : broadcast_indices) plan.grants[index].is_broadcast = true;

  struct Candidate {
    /// The highest price that the layer and those below it can pay.
    double max_price;
    /// Orders this face's layers, in which others' load has no say.
    double rank;
    std::size_t index;
    unsigned layer;
  };
  std::vector<Candidate> candidates;
  for (std::size_t index = 0; index < demands_.size(); ++index) {
    const Demand& demand = demands_[index];
    const bool is_broadcast = plan.grants[index].is_broadcast;
    plan.base_rates = add_layers(plan.base_rates, demand, 0, 1, is_broadcast);
    double max_price = HUGE_VAL;
    double rank = HUGE_VAL;
    for (unsigned layer = 1; layer < kMaxLayerCount; ++layer) {
      const double price = demand.bids[layer] / compute_unit_charge(demand, layer, is_broadcast);
      max_price = std::min(max_price, price / compute_price_factor(demand, layer));
      // A layer displaces one in use only if it is worth several times as much.
      const double margin =
          layer < demand.used_layer_count
              ? 0
              : tuning_.raise_margin + (is_broadcast ? 0 : get_raise_margin(demand));
      rank = std::min(rank, price * std::exp(-margin / tuning_.price_scale));
      candidates.push_back({max_price, rank, index, layer});
    }
  }
  std::ranges::stable_sort(candidates, std::greater(), &Candidate::rank);

  // The queues also keep room for layers that have been offered and are expected to arrive.
  FrameRates reserved_rates = plan.rates = plan.base_rates;
  for (const auto& [max_price, rank, index, layer] : candidates) {
    const Demand& demand = demands_[index];
    Grant& grant = plan.grants[index];
    const FrameRates rates =
        add_layers(plan.rates, demand, std::min(layer, demand.supplied_layer_count), layer + 1,
                   grant.is_broadcast);
    const FrameRates reserved =
        add_layers(reserved_rates, demand, std::min(grant.ceiling, demand.expected_layer_count),
                   layer + 1, grant.is_broadcast);
    const double utilization = compute_utilization(reserved, grant.is_broadcast);
    const double excess = utilization - compute_max_utilization(demand, layer, grant.is_broadcast);
    // A layer that does not fit costs more than its bid, the more the less it fits.
    if (excess > 0)
      grant.charges[layer] =
          demand.bids[layer] * std::exp(std::min(excess, 1.0) / tuning_.price_scale);
    if (layer >= demand.max_ceiling) grant.charges[layer] = HUGE_VAL;
    // The delay of a drop filters measurements. It does not apply to a certain overload, such as
    // new viewers' base layers cause, a channel that was saturated for a whole window, or
    // repeated pauses.
    const bool may_drop = layer >= demand.min_ceiling ||
                          channel_.busy_ratio > tuning_.max_utilization || is_paused() ||
                          compute_airtime(reserved) > tuning_.target_load ||
                          (grant.is_broadcast && utilization > tuning_.max_beacon_utilization +
                                                                   tuning_.add_utilization_margin);
    if (layer != grant.ceiling || layer >= demand.max_ceiling ||
        (may_drop && (excess > 0 || max_price <= compute_price(rates))))
      continue;
    ++grant.ceiling;
    if (layer < demand.supplied_layer_count) plan.rates = rates;
    if (layer >= demand.expected_layer_count) continue;
    if (excess <= 0)
      plan.value += (max_price - compute_price(rates)) *
                    (compute_airtime(reserved) - compute_airtime(reserved_rates));
    reserved_rates = reserved;
  }
  plan.value -= compute_price(plan.base_rates) * compute_airtime(plan.base_rates);
  return plan;
}

double AirtimeController::compute_slack_factor(const AirtimeReport& report) const {
  const double base_airtime =
      channel_.neighbor_count > 0 ? report.base_airtime + channel_.neighbor_total.base_airtime : 0;
  return std::clamp(
      std::min(2 - base_airtime / tuning_.heavy_base_airtime, 1 - 2 * channel_.pause_ratio), 0.01,
      1.0);
}

double AirtimeController::compute_transfer_share(const AirtimeReport& report) const {
  const AirtimeReport& neighbors = channel_.neighbor_total;
  // Busy time that no nearby transfer explains may come from viewers whose reports cannot get out.
  const bool has_foreign_load =
      channel_.busy_ratio - transfer_airtime_ * (1 + neighbors.transfer_sender_count) >
      tuning_.transfer_load;
  const double max_load = price_ > 0 || has_foreign_load ? tuning_.transfer_load
                          : channel_.neighbor_count > 0  ? tuning_.target_load
                                                         : 1;
  const double free_airtime =
      max_load - std::max(channel_.busy_ratio, neighbors.busy_ratio) + transfer_airtime_;
  // The senders beyond the neighbours take as much again, and their base layers are in no report.
  const double locality = channel_.compute_locality();
  return compute_slack_factor(report) * locality *
         (locality * tuning_.min_transfer_share + std::max(free_airtime, 0.0)) /
         (1 + neighbors.transfer_sender_count);
}

bool AirtimeController::is_fast_mesh() const {
  return channel_.neighbor_count > 0 && channel_.contenders.can_be_many() &&
         channel_.contenders.compute_local_share() > 0.5 &&
         channel_.unicast.frame_seconds < tuning_.max_fast_frame_seconds;
}

double AirtimeController::compute_pause_ratio() const {
  if (!is_fast_mesh()) return channel_.pause_ratio;
  const double busy_ratio = std::max(channel_.busy_ratio, channel_.neighbor_total.busy_ratio);
  const double weight =
      (busy_ratio - tuning_.min_priced_load) / (tuning_.target_load - tuning_.min_priced_load);
  return channel_.pause_ratio * std::clamp(weight, 0.0, 1.0);
}

double AirtimeController::compute_pause_load() const {
  return tuning_.pause_load * std::pow(pause_ratio_, 2);
}

double AirtimeController::compute_airtime(const FrameRates& rates) const {
  return rates[0] * channel_.unicast.frame_seconds + rates[1] * channel_.broadcast.frame_seconds;
}

double AirtimeController::compute_utilization(const FrameRates& rates, bool is_broadcast) const {
  return get_queue(channel_, is_broadcast).compute_utilization(rates[is_broadcast ? 1 : 0]);
}

double AirtimeController::compute_max_utilization(const Demand& demand, unsigned layer,
                                                  bool is_broadcast) const {
  // The demand for beacons is known exactly and no other sender shares them, so a narrow dead band
  // is enough. Their buffer drains in one period, so a pause needs no lower ceiling either.
  if (is_broadcast && channel_.neighbor_count == 0 && !channel_.is_shared) {
    if (layer < std::max(demand.used_layer_count, demand.offered_layer_count))
      return tuning_.max_beacon_utilization;
    return tuning_.target_load + (demand.is_settled ? 0 : tuning_.add_utilization_margin);
  }
  // The next hops' relaying of a new layer will slow this queue, so between poles even a new flow
  // needs the margin of a settled one.
  const double raise_margin = channel_.neighbor_count > 0 && !is_broadcast
                                  ? tuning_.raise_margin
                                  : get_raise_margin(demand);
  const double margin =
      layer < demand.used_layer_count ? 0 : tuning_.add_utilization_margin + raise_margin;
  // A queue towards other poles must catch up after a fade, or all viewers behind it miss the top
  // layer. Beacons on a shared channel must keep room for the repair of collisions.
  const bool needs_room = is_broadcast || channel_.neighbor_count > 0;
  return (needs_room ? tuning_.target_load : tuning_.max_utilization) - margin -
         compute_pause_load();
}

double AirtimeController::compute_price(const FrameRates& rates) const {
  const double load_change = sender_count_ * (compute_airtime(rates) - used_airtime_);
  return price_ * std::exp(std::min(load_change, 2.0) / tuning_.price_scale);
}

double AirtimeController::compute_unit_charge(const Demand& demand, unsigned layer,
                                              bool is_broadcast) const {
  // The charge follows the rate up to the layer, so each doubling of a viewer's rate is worth the
  // same. In a fast mesh it follows the square root, so a large audience's top layer can outbid a
  // small one's lower layer.
  const double frame_rate = sum_frame_rates(demand, 0, layer + 1);
  const double charged_rate =
      is_fast_mesh() ? std::sqrt(frame_rate * demand.frame_rates[0]) : frame_rate;
  return charged_rate * get_copy_count(demand, is_broadcast) *
         get_queue(channel_, is_broadcast).frame_seconds * demand.copy_shares[layer];
}

double AirtimeController::compute_price_factor(const Demand& demand, unsigned layer) const {
  return layer < demand.used_layer_count
             ? keep_factor_
             : foreign_factor_ * std::exp(get_raise_margin(demand) / tuning_.price_scale);
}

}  // namespace ridgecast
