#include "routing/backbone_router.hpp"

#include "link/link_layer.hpp"
#include "link/magnitude.hpp"
namespace ridgecast::routing {
namespace {

RouteInfo to_route_info(NodeId destination, const Route& route) {
  return {destination, route.is_pole, route.next_hop->neighbor, route.cost};
}

}  // namespace

BackboneRouter::BackboneRouter(Environment& environment, MessageLink& link, TrustStore& trust,
                               const Identity& identity)
    : routes_(environment, neighbors_, identity.get_id(),
              identity.certificate->role == KeyRole::pole),
      authenticator_(environment, link, trust, identity, neighbors_),
      link_(environment, link, neighbors_, authenticator_, routes_.is_pole()),
      hellos_(environment, link, link_, neighbors_,
              [this](FaceId face) { return encode_hello(face); }),
      monitor_(environment, link, trust, link_, neighbors_, hellos_),
      lossy_links_(environment, link, neighbors_),
      exchange_(environment, link_, neighbors_, routes_),
      requester_(environment, link_, routes_, exchange_),
      trees_(environment, link_, routes_),
      selector_(routes_, requester_, trees_),
      datagrams_(environment, link_, routes_, selector_),
      search_(environment, link_, neighbors_, routes_),
      credentials_(environment, link, identity, neighbors_, beacon_senders_) {
  neighbors_.add_observer([this](AdjacencyEvent event, const Adjacency& adjacency) {
    if (event == AdjacencyEvent::reachable) get_listeners().notify_neighbor(adjacency.get_info());
  });
  link_.set_handler(RecordType::airtime_report, [this](Adjacency& sender, ByteReader& value) {
    get_listeners().airtime_report_handler(sender.neighbor, value.get_remaining());
  });
  message_link_ = &link;
  if (getenv("TR")) fprintf(stderr, "I %d %d\n", int(std::uint64_t(identity.get_id()) % 1000003), int(link.get_properties(0).local_address));
  link_.set_handler(RecordType(12), [this](Adjacency& sender, ByteReader& value) {
    LinkCostEstimator& estimator = sender.estimator;
    estimator.sender_busy = value.read_integer<std::uint8_t>() / 255.0;
    estimator.sender_utilization = value.read_integer<std::uint8_t>() / 255.0;
    estimator.sender_price = decode_magnitude(value.read_integer<std::uint8_t>());
    while (value.has_more()) {
      const auto id = value.read_integer<std::uint16_t>();
      const double loss = value.read_integer<std::uint8_t>() / 255.0;
      if (id == std::uint16_t(routes_.get_local_id())) { estimator.reported_loss = loss; estimator.report_weight = 1; }
    }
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
  trees_.append_offers(records);
  if (auto* layer = dynamic_cast<LinkLayer*>(message_link_)) {
    const ChannelState& channel = layer->get_face(face).get_channel();
    const QueueState& queue = channel.unicast;
    Bytes value;
    ByteWriter writer(value);
    writer.write_integer<std::uint8_t>(255 * channel.busy_ratio);
    const double utilization = std::min(1.0, (queue.allocated_rate + queue.other_rate) * queue.service_seconds);
    writer.write_integer<std::uint8_t>(255 * utilization);
    const auto own = decode_airtime_report(airtime_reports_.contains(face) ? airtime_reports_[face] : Bytes{});
    const double price = (channel.neighbor_total.price + (own ? own->price : 0)) / (1.0 + channel.neighbor_count);
    writer.write_integer(encode_magnitude(price));
    static const bool is_traced = getenv("TR");
    if (is_traced) fprintf(stderr, "N %d %.2f %.2f %.0f\n", int(layer->get_properties(face).local_address), channel.busy_ratio, utilization, price);
    for (auto& [neighbor, adjacency] : neighbors_.get_adjacencies()) {
      if (neighbor.face != face) continue;
      adjacency.estimator.own_busy = channel.busy_ratio;
      if (adjacency.estimator.sent_attempts < 150) continue;
      writer.write_integer(std::uint16_t(adjacency.get_id()));
      writer.write_integer<std::uint8_t>(255 * adjacency.estimator.sent_failures / adjacency.estimator.sent_attempts);
    }
    append_record(records, RecordType(12), value);
  }
  if (const auto report = airtime_reports_.find(face); report != airtime_reports_.end())
    append_record(records, RecordType::airtime_report, report->second);
  return records;
}

}  // namespace ridgecast::routing
