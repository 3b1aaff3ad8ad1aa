#include "routing/backbone_router.hpp"

namespace ridgecast::routing {
namespace {

RouteInfo to_route_info(NodeId destination, const Route& route) {
  return {destination, route.is_pole, route.next_hop->neighbor, route.cost,
          route.has_fallback_store};
}

}  // namespace

BackboneRouter::BackboneRouter(Environment& environment, MessageLink& link, TrustStore& trust,
                               const Identity& identity)
    : routes_(environment, neighbors_, identity.get_id(),
              identity.certificate->role == KeyRole::pole),
      budget_(environment, link, routes_.is_pole()),
      authenticator_(environment, link, trust, identity, neighbors_, budget_),
      neighbor_selector_(environment, link, neighbors_, routes_, authenticator_, budget_),
      link_(environment, link, neighbors_, neighbor_selector_, budget_, routes_.is_pole()),
      hellos_(environment, link, link_, neighbors_, budget_, identity.get_id(),
              [this](FaceId face) { return encode_hello(face); }),
      monitor_(environment, link, trust, link_, neighbors_, hellos_, get_listeners()),
      load_(link, link_, get_listeners()),
      exchange_(environment, link_, neighbors_, routes_, budget_),
      requester_(environment, link_, routes_, exchange_),
      trees_(environment, link, link_, neighbors_, routes_),
      selector_(routes_, requester_, trees_),
      datagrams_(environment, link_, routes_, selector_, identity.key),
      search_(environment, link_, neighbors_, routes_),
      credentials_(environment, link, identity, neighbors_, beacon_senders_) {
  neighbors_.add_observer([this](AdjacencyEvent event, const Adjacency& adjacency) {
    if (event == AdjacencyEvent::reachable) get_listeners().notify_neighbor(adjacency.get_info());
  });
  routes_.add_change_listener([this](const Route& route) {
    if (!route.is_pole) get_listeners().successor_listener();
  });
  start_beacons(environment, link, identity);
}

std::vector<NeighborInfo> BackboneRouter::list_neighbors() const {
  std::vector<NeighborInfo> neighbors;
  for (const auto& [neighbor, adjacency] : neighbors_.get_adjacencies()) {
    if (adjacency.is_reachable()) neighbors.push_back(adjacency.get_info());
  }
  return neighbors;
}

std::optional<KeyRole> BackboneRouter::get_neighbor_role(Neighbor neighbor) const {
  const auto found = neighbors_.get_adjacencies().find(neighbor);
  if (found == neighbors_.get_adjacencies().end()) return std::nullopt;
  return found->second.certificate->role;
}

std::vector<RouteInfo> BackboneRouter::list_routes() const {
  std::vector<RouteInfo> routes;
  for (const auto& [destination, route] : routes_.get_routes()) {
    if (!route.next_hop) continue;
    routes.push_back(to_route_info(destination, route));
  }
  return routes;
}

std::optional<RouteInfo> BackboneRouter::find_route(NodeId destination) const {
  const Route* route = routes_.find_route(destination);
  if (route == nullptr || route->next_hop == nullptr) return std::nullopt;
  return to_route_info(destination, *route);
}

bool BackboneRouter::is_route_lossy(NodeId destination) const {
  const Route* route = routes_.find_route(destination);
  return route && route->next_hop && route->cost >= route->next_hop->estimator.get_min_lossy_cost();
}

Duration BackboneRouter::estimate_path_airtime(NodeId source) const {
  const Route* route = routes_.find_route(source);
  // Unlike the cost, the feasibility distance has no penalties for recent outages.
  return route != nullptr && route->next_hop != nullptr ? route->distance.cost * 1us : 0us;
}

void BackboneRouter::set_viewer_count(std::size_t viewer_count) {
  for (auto& [face, sender] : beacon_senders_) sender.set_viewer_count(viewer_count);
}

void BackboneRouter::start_beacons(Environment& environment, MessageLink& link,
                                   const Identity& identity) {
  for (std::size_t face = 0; face < link.get_face_count(); ++face) {
    if (!routes_.is_pole() || !link.get_properties(face).is_access) continue;
    beacon_senders_.try_emplace(face, environment, link, face, identity);
  }
  link.set_handler(MessageType::solicitation, [this](Neighbor sender, ByteSpan body) {
    const auto found = beacon_senders_.find(sender.face);
    if (found != beacon_senders_.end()) found->second.on_solicitation(sender, body);
  });
  // Poles that share an access channel receive each other's beacons.
  link.set_handler(MessageType::beacon, [](Neighbor, ByteSpan) {});
}

Bytes BackboneRouter::encode_hello(FaceId face) {
  Bytes records;
  exchange_.append_summary(records);
  load_.append_records(face, records);
  trees_.append_offers(records);
  return records;
}

}  // namespace ridgecast::routing
