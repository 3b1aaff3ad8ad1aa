#include "testbed/history/site_state.hpp"

namespace ridgecast::testbed {

SiteState::SiteState(const SitePlan& plan)
    : plan_(plan),
      pole_changes_(plan.nodes.size()),
      backbone_index_(plan, plan.settings.backbone.range_m),
      access_index_(plan, plan.settings.access.range_m) {
  for (const PlannedFault& fault : plan.faults) set_fault(faults_.size(), fault);
}

void SiteState::set_fault(std::size_t index, PlannedFault fault) {
  constexpr Interval kInactive{kNever, kNever};
  const Duration duration = plan_.settings.duration;
  Interval& period = fault.period;
  if (is_interference(fault.action)) period.end = std::min(period.end, duration);
  if (period.start > duration || period.start >= period.end) period = kInactive;
  if (index >= faults_.size()) faults_.resize(index + 1, {{.period = kInactive}});
  faults_.at(index) = std::move(fault);
}

bool SiteState::has_fault(NodeIndex node, Interval period, FaultAction action) const {
  return has_fault(node, period, [&](const PlannedFault& fault) { return fault.action == action; });
}

bool SiteState::is_running(NodeIndex node, Interval period) const {
  return !has_fault(node, period,
                    [](const PlannedFault& fault) { return is_outage(fault.action); });
}

bool SiteState::is_partitioned(NodeIndex first, NodeIndex second, Interval period) const {
  return std::ranges::any_of(faults_, [&](const PlannedFault& fault) {
    return fault.action == FaultAction::partition && fault.period.overlaps(period) &&
           fault.has_target(first) != fault.has_target(second);
  });
}

double SiteState::get_worst_loss(NodeIndex first, NodeIndex second, Interval period) const {
  const bool is_wired = plan_.nodes[first].is_offsite || plan_.nodes[second].is_offsite;
  double model_loss = is_wired ? 0 : plan_.settings.backbone.loss.max;
  double fault_loss = 0;
  for (const PlannedFault& fault : faults_) {
    if (fault.action != FaultAction::loss || !fault.period.overlaps(period)) continue;
    if (!fault.has_target(first) && !fault.has_target(second)) continue;
    fault_loss = std::max(fault_loss, fault.rate);
    if (fault.period.contains(period.start) && fault.period.contains(period.end)) model_loss = 0;
  }
  return std::max(model_loss, fault_loss);
}

bool SiteState::is_usable(NodeIndex pole, NodeIndex phone, Duration time) const {
  return is_running(pole, {time, time}) && !is_partitioned(phone, pole, {time, time});
}

std::optional<NodeIndex> SiteState::find_nearest_usable_pole(NodeIndex phone, Duration time) const {
  const PlannedNode& node = plan_.nodes[phone];
  for (const NodeIndex pole : node.is_offsite ? std::vector{plan_.pole_count}
                                              : access_index_.find_poles(node.get_position(time))) {
    if (is_usable(pole, phone, time)) return pole;
  }
  return std::nullopt;
}

std::optional<NodeIndex> SiteState::find_serving_pole(NodeIndex phone, Duration time) const {
  const std::vector<PoleChange>& changes = pole_changes_[phone];
  const auto next = std::ranges::upper_bound(changes, time, {}, &PoleChange::time);
  if (next == changes.begin()) return find_nearest_usable_pole(phone, time);
  const std::optional<NodeIndex> pole = std::prev(next)->pole;
  return pole && is_usable(*pole, phone, time) ? pole : std::nullopt;
}

bool SiteState::has_pole_in_range(NodeIndex phone, Duration time) const {
  // The serving pole nearly always answers this, and is much quicker to find.
  const std::optional<NodeIndex> pole = find_serving_pole(phone, time);
  const Circle range{plan_.nodes[phone].get_position(time), plan_.settings.access.range_m};
  return (pole && range.contains(plan_.nodes[*pole].get_position())) ||
         find_nearest_usable_pole(phone, time);
}

std::vector<NodeIndex> SiteState::list_adjacent_relays(NodeIndex node) const {
  if (plan_.nodes[node].role == DeviceRole::uplink) return {plan_.uplink_pole.value()};
  if (plan_.nodes[node].is_offsite) return {plan_.pole_count};
  std::vector<NodeIndex> relays = backbone_index_.find_poles(plan_.nodes[node].get_position());
  if (node == plan_.uplink_pole) relays.push_back(plan_.pole_count);
  return relays;
}

std::vector<NodeIndex> SiteState::list_reachable_relays(NodeIndex origin, Interval period,
                                                        double max_loss) const {
  if (!is_running(origin, period)) return {};
  std::vector<NodeIndex> reached{origin};
  std::vector<bool> is_reached(plan_.nodes.size());
  is_reached[origin] = true;
  for (std::size_t index = 0; index < reached.size(); ++index) {
    const NodeIndex node = reached[index];
    for (const NodeIndex relay : list_adjacent_relays(node)) {
      if (is_reached[relay] || !is_running(relay, period) || is_partitioned(node, relay, period) ||
          get_worst_loss(node, relay, period) > max_loss) {
        continue;
      }
      is_reached[relay] = true;
      reached.push_back(relay);
    }
  }
  if (plan_.nodes[origin].role == DeviceRole::publisher) std::erase(reached, origin);
  std::ranges::sort(reached);
  return reached;
}

}  // namespace ridgecast::testbed
