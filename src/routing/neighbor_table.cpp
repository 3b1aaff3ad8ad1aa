#include "routing/neighbor_table.hpp"

namespace ridgecast::routing {

Adjacency* NeighborTable::find_adjacency(Neighbor neighbor) {
  const auto found = adjacencies_.find(neighbor);
  return found == adjacencies_.end() ? nullptr : &found->second;
}

std::size_t NeighborTable::count_adjacencies(FaceId face) const {
  return std::ranges::count_if(adjacencies_,
                               [&](const auto& entry) { return entry.first.face == face; });
}

bool NeighborTable::has_capacity(KeyRole role) const {
  const std::size_t count = std::ranges::count_if(
      adjacencies_, [&](const auto& entry) { return entry.second.certificate->role == role; });
  return count < (role == KeyRole::pole ? kMaxPoleCount : kMaxPublisherCount);
}

void NeighborTable::add_adjacency(Adjacency adjacency) {
  const Neighbor neighbor = adjacency.neighbor;
  const auto inserted = adjacencies_.emplace(neighbor, std::move(adjacency)).first;
  notify_observers(AdjacencyEvent::reachable, inserted->second);
}

void NeighborTable::remove_adjacency(Neighbor neighbor) {
  if (const auto entry = adjacencies_.extract(neighbor)) {
    notify_observers(AdjacencyEvent::removed, entry.mapped());
  }
}

void NeighborTable::set_liveness(Adjacency& adjacency, Liveness liveness) {
  const bool was_reachable = adjacency.is_reachable();
  const Cost previous_cost = adjacency.get_cost();
  adjacency.liveness = liveness;
  adjacency.unanswered_probe_count = 0;
  if (liveness != Liveness::up) adjacency.estimator.record_outage();
  if (adjacency.get_cost() == previous_cost) return;
  notify_observers(was_reachable ? AdjacencyEvent::cost_changed : AdjacencyEvent::reachable,
                   adjacency);
}

void NeighborTable::update_estimator(Adjacency& adjacency,
                                     const std::function<void(LinkCostEstimator&)>& update) {
  const Cost previous_cost = adjacency.get_cost();
  update(adjacency.estimator);
  if (adjacency.get_cost() != previous_cost) {
    notify_observers(AdjacencyEvent::cost_changed, adjacency);
  }
}

void NeighborTable::notify_observers(AdjacencyEvent event, const Adjacency& adjacency) {
  for (const Observer& observer : observers_) observer(event, adjacency);
}

}  // namespace ridgecast::routing
