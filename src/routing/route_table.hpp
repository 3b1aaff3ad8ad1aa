#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "routing/neighbor_table.hpp"

namespace ridgecast::routing {

/// A destination's sequence number. Only the destination raises it.
using Seqno = std::uint64_t;
/// Counts the changes to one node's route table since that node started.
using TableVersion = std::uint64_t;

inline constexpr std::uint8_t kMaxHopCount = 255;

/// A node's feasibility distance to one destination. It only decreases while the seqno is the same.
struct FeasibilityDistance {
  /// The lowest cost that the node has had.
  Cost cost = kInfiniteCost;
  /// The most neighbours with a lower cost that it has had at that cost. Of two nodes with equal
  /// costs, the one with more of them is usually nearer to the destination.
  std::uint8_t successor_count = 0;

  bool operator==(const FeasibilityDistance&) const = default;
  auto operator<=>(const FeasibilityDistance& other) const {
    return std::tie(cost, other.successor_count) <=> std::tie(other.cost, successor_count);
  }
};

/// A node's distance to one destination. An infinite cost retracts the route.
struct Advertisement {
  NodeId destination{};
  bool is_pole = false;
  Seqno seqno = 0;
  Cost cost = kInfiniteCost;
  FeasibilityDistance distance;
  /// See RouteInfo::has_fallback_store.
  bool has_fallback_store = false;
};

/// One neighbour's latest advertisement for a destination.
struct Candidate {
  const Adjacency* adjacency = nullptr;
  TableVersion version = 0;
  Seqno seqno = 0;
  Cost cost = kInfiniteCost;
  FeasibilityDistance distance;
  bool has_fallback_store = false;

  Cost get_total_cost() const { return add_costs(cost, adjacency->get_cost()); }
};

/// This node's advertisement for a destination, and the state from which it is computed.
struct Route : Advertisement {
  const Adjacency* next_hop = nullptr;
  std::vector<Candidate> candidates;
  /// Candidates with at least this seqno are preferred to cheaper ones.
  Seqno preferred_seqno = 0;
  /// The table version and the time of the advertisement's last change.
  TableVersion version = 0;
  TimePoint changed_at;
  /// The last change only improved a route that existed, so nothing depends on its speed.
  bool is_refinement = false;
};

/// Describes the set of destinations that a node reaches, itself included.
struct RouteDigest {
  std::uint16_t count = 0;
  std::uint32_t hash = 0;

  bool operator==(const RouteDigest&) const = default;
};

/// Returns the cheapest of `successors`, which is not empty. The route's next hop wins a tie.
const Adjacency& select_cheapest(const Route& route, std::span<const Candidate> successors);

/// A distance vector with Babel's feasibility condition (RFC 8966). Every feasible
/// candidate has a lower (-seqno, feasibility distance, NodeId) than this node, so any choice
/// among them is loop-free at every instant. Unlike Babel, a neighbour's feasibility distance is
/// compared instead of its cost, so a cost increase never makes a candidate infeasible.
class RouteTable {
 public:
  static constexpr std::size_t kMaxRouteCount = 4096;
  using Routes = boost::unordered_flat_map<NodeId, Route>;

  RouteTable(Environment& environment, NeighborTable& neighbors, NodeId local_id, bool is_pole);

  /// `listener` runs when an advertisement changes. It must not modify the table.
  void add_change_listener(std::function<void(const Route&)> listener);

  NodeId get_local_id() const { return local_id_; }
  bool is_pole() const { return is_pole_; }
  TableVersion get_version() const { return version_; }
  RouteDigest get_digest() const { return digest_; }
  /// The result includes the route to this node, which has no next hop.
  const Routes& get_routes() const { return routes_; }
  const Route* find_route(NodeId destination) const;
  bool is_feasible(const Route& route, const Candidate& candidate) const;
  /// Returns true if this node may derive its own advertisement from `candidate`.
  bool is_selectable(const Route& route, const Candidate& candidate) const;
  /// Returns the feasible candidates outside `excluded`; suspect ones only if there is no other.
  std::vector<Candidate> list_successors(const Route& route,
                                         std::span<const Neighbor> excluded) const;
  /// Returns what this node adds to a path that it relays over a link of cost `link_cost`.
  Cost get_transit_penalty(Cost link_cost) const;
  /// Returns the cost that this node would advertise with `candidate` as its next hop.
  Cost get_path_cost(const Candidate& candidate) const;

  /// Ignores `advertisement` if `sender` has sent one with a later `version`.
  void apply_advertisement(const Adjacency& sender, TableVersion version,
                           const Advertisement& advertisement);
  void raise_local_seqno(Seqno seqno);
  /// Sets Route::preferred_seqno of the existing route to `destination`.
  void prefer_seqno(NodeId destination, Seqno seqno);
  void set_battery_low(bool is_low);
  void advertise_fallback_store();
  void remove_expired_routes();

 private:
  void on_adjacency_event(AdjacencyEvent event, const Adjacency& adjacency);
  Route* find_or_create_route(const Advertisement& advertisement);
  const Candidate* find_best_candidate(const Route& route) const;
  void select_route(Route& route);
  void record_change(Route& route);

  Environment& environment_;
  NodeId local_id_;
  bool is_pole_;
  bool is_battery_low_ = false;
  TableVersion version_ = 0;
  RouteDigest digest_{1, static_cast<std::uint32_t>(local_id_)};
  Routes routes_;
  std::vector<std::function<void(const Route&)>> change_listeners_;
};

}  // namespace ridgecast::routing
