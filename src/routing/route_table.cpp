#include "routing/route_table.hpp"

namespace ridgecast::routing {
namespace {

/// How long a retracted route keeps its feasibility distance. It exceeds the neighbour timeout, so
/// no neighbour still holds the advertisement that was retracted.
constexpr Duration kRetractedRouteLifetime = 3 * kTuning.neighbor_timeout;

std::pair<Cost, bool> get_rank(const Route& route, const Candidate& candidate) {
  return {candidate.get_total_cost(), candidate.adjacency != route.next_hop};
}

std::uint8_t count_cheaper_candidates(const Route& route) {
  return std::ranges::count_if(
      route.candidates, [&](const Candidate& candidate) { return candidate.cost < route.cost; });
}

}  // namespace

const Adjacency& select_cheapest(const Route& route, std::span<const Candidate> successors) {
  return *std::ranges::min(successors, {}, std::bind_front(get_rank, std::cref(route))).adjacency;
}

RouteTable::RouteTable(Environment& environment, NeighborTable& neighbors, NodeId local_id,
                       bool is_pole)
    : environment_(environment), local_id_(local_id), is_pole_(is_pole) {
  record_change(routes_[local_id] = {{local_id, is_pole, 0, 0, {0}}});
  neighbors.add_observer(std::bind_front(&RouteTable::on_adjacency_event, this));
}

void RouteTable::add_change_listener(std::function<void(const Route&)> listener) {
  change_listeners_.push_back(std::move(listener));
}

const Route* RouteTable::find_route(NodeId destination) const {
  const auto found = routes_.find(destination);
  return found == routes_.end() ? nullptr : &found->second;
}

bool RouteTable::is_feasible(const Route& route, const Candidate& candidate) const {
  if (candidate.get_total_cost() == kInfiniteCost) return false;
  const NodeId neighbor_id = candidate.adjacency->get_id();
  if (neighbor_id == route.destination) return true;
  if (candidate.seqno != route.seqno) return candidate.seqno > route.seqno;
  return std::tie(candidate.distance, neighbor_id) < std::tie(route.distance, local_id_);
}

bool RouteTable::is_selectable(const Route& route, const Candidate& candidate) const {
  // Chains of detours among equidistant nodes would multiply the time that a retraction takes.
  return is_feasible(route, candidate) &&
         (candidate.seqno > route.seqno || candidate.distance.cost < route.distance.cost ||
          candidate.cost == candidate.distance.cost);
}

std::vector<Candidate> RouteTable::list_successors(const Route& route,
                                                   std::span<const Neighbor> excluded) const {
  std::vector<Candidate> successors;
  for (const Candidate& candidate : route.candidates) {
    if (is_feasible(route, candidate) &&
        std::ranges::find(excluded, candidate.adjacency->neighbor) == excluded.end()) {
      successors.push_back(candidate);
    }
  }
  const auto is_suspect = [](const Candidate& candidate) {
    return candidate.adjacency->liveness == Liveness::suspect;
  };
  if (!std::ranges::all_of(successors, is_suspect)) std::erase_if(successors, is_suspect);
  return successors;
}

Cost RouteTable::get_transit_penalty(Cost link_cost) const {
  return is_battery_low_ ? kTuning.low_battery_link_count * link_cost : 0;
}

Cost RouteTable::get_path_cost(const Candidate& candidate) const {
  return add_costs(candidate.get_total_cost(),
                   get_transit_penalty(candidate.adjacency->estimator.get_cost()));
}

void RouteTable::apply_advertisement(const Adjacency& sender, TableVersion version,
                                     const Advertisement& advertisement) {
  if (!sender.is_pole() && advertisement.destination != sender.get_id()) {
    return environment_.counters.increment("drop.route_unauthorized");
  }
  if (advertisement.destination == local_id_) {
    // A higher seqno dates from before this node restarted.
    if (advertisement.seqno > routes_[local_id_].seqno) raise_local_seqno(advertisement.seqno + 1);
    return;
  }
  Route* route = find_or_create_route(advertisement);
  if (!route) return;
  const Candidate candidate{&sender,
                            version,
                            advertisement.seqno,
                            advertisement.cost,
                            advertisement.distance,
                            advertisement.has_fallback_store};
  const auto previous = std::ranges::find(route->candidates, &sender, &Candidate::adjacency);
  if (previous == route->candidates.end()) {
    route->candidates.push_back(candidate);
  } else if (previous->version < version) {
    *previous = candidate;
  }
  select_route(*route);
}

void RouteTable::raise_local_seqno(Seqno seqno) {
  Route& route = routes_[local_id_];
  if (seqno <= route.seqno) return;
  route.seqno = seqno;
  environment_.counters.increment("routing.seqno_increases");
  record_change(route);
}

void RouteTable::prefer_seqno(NodeId destination, Seqno seqno) {
  Route& route = routes_.at(destination);
  route.preferred_seqno = seqno;
  select_route(route);
}

void RouteTable::set_battery_low(bool is_low) {
  if (is_battery_low_ == is_low) return;
  is_battery_low_ = is_low;
  for (auto& [destination, route] : routes_) {
    if (route.next_hop) select_route(route);
  }
}

void RouteTable::advertise_fallback_store() {
  Route& route = routes_[local_id_];
  route.has_fallback_store = true;
  record_change(route);
}

void RouteTable::remove_expired_routes() {
  boost::unordered::erase_if(routes_, [&](const auto& entry) {
    const Route& route = entry.second;
    return route.cost == kInfiniteCost &&
           environment_.now() > route.changed_at + kRetractedRouteLifetime &&
           std::ranges::all_of(route.candidates, [](const Candidate& candidate) {
             return candidate.cost == kInfiniteCost;
           });
  });
}

void RouteTable::on_adjacency_event(AdjacencyEvent event, const Adjacency& adjacency) {
  for (auto& [destination, route] : routes_) {
    const auto candidate = std::ranges::find(route.candidates, &adjacency, &Candidate::adjacency);
    if (candidate == route.candidates.end()) continue;
    if (event == AdjacencyEvent::removed) route.candidates.erase(candidate);
    select_route(route);
  }
}

Route* RouteTable::find_or_create_route(const Advertisement& advertisement) {
  const auto found = routes_.find(advertisement.destination);
  if (found != routes_.end()) return &found->second;
  if (advertisement.cost == kInfiniteCost) return nullptr;
  if (routes_.size() >= kMaxRouteCount) {
    environment_.counters.increment("drop.route_table_full");
    return nullptr;
  }
  Route& route = routes_[advertisement.destination];
  route.destination = advertisement.destination;
  route.is_pole = advertisement.is_pole;
  return &route;
}

const Candidate* RouteTable::find_best_candidate(const Route& route) const {
  const auto get_preference = [&](const Candidate& candidate) {
    return std::pair(candidate.seqno < route.preferred_seqno, get_rank(route, candidate));
  };
  const Candidate* best = nullptr;
  for (const Candidate& candidate : route.candidates) {
    if (is_selectable(route, candidate) &&
        (!best || get_preference(candidate) < get_preference(*best))) {
      best = &candidate;
    }
  }
  return best;
}

void RouteTable::select_route(Route& route) {
  const auto previous = std::tuple(route.seqno, route.cost, route.distance);
  const bool had_fallback_store = route.has_fallback_store;
  if (!is_pole_) {
    // No path leads through a publisher, so it needs no feasibility history.
    route.seqno = 0;
    route.distance = {};
  }
  const Candidate* best = find_best_candidate(route);
  if ((best == nullptr) != (route.next_hop == nullptr)) {
    digest_.count += best ? 1 : -1;
    digest_.hash ^= static_cast<std::uint32_t>(route.destination);
  }
  route.next_hop = best ? best->adjacency : nullptr;
  route.cost = kInfiniteCost;
  if (best) {
    route.cost = get_path_cost(*best);
    route.has_fallback_store = best->has_fallback_store;
    if (best->seqno > route.seqno) route.distance = {};
    route.seqno = std::max(route.seqno, best->seqno);
    // Only publishers are the origins of stream trees, which gain from the finer order.
    route.distance =
        std::min(route.distance,
                 {route.cost, route.is_pole ? std::uint8_t{0} : count_cheaper_candidates(route)});
  }
  if (!is_pole_ || (previous == std::tuple(route.seqno, route.cost, route.distance) &&
                    had_fallback_store == route.has_fallback_store)) {
    return;
  }
  const auto [previous_seqno, previous_cost, previous_distance] = previous;
  route.is_refinement = route.seqno == previous_seqno && route.cost <= previous_cost &&
                        previous_cost != kInfiniteCost;
  record_change(route);
}

void RouteTable::record_change(Route& route) {
  route.version = ++version_;
  route.changed_at = environment_.now();
  for (const auto& listener : change_listeners_) listener(route);
}

}  // namespace ridgecast::routing
