#include "routing/route_exchange.hpp"

#include <utility>

#include "routing/jitter.hpp"

namespace ridgecast::routing {
namespace {

/// Changes wait longer to share a frame where more neighbours share the channel. Sparse meshes have
/// more hops, at each of which the wait adds up.
constexpr Duration kBroadcastIntervalPerNode = 30ms;
constexpr Duration kMaxBroadcastInterval = 150ms;
constexpr unsigned kUrgentBroadcastCount = 8;
constexpr Duration kRepairInterval = 500ms;
/// Keeps an update and its tags within one frame.
constexpr std::size_t kMaxUpdateRouteCount = 75;
constexpr std::size_t kMaxRangeCount = 16;

constexpr std::uint8_t kPoleFlag = 1;
constexpr std::uint8_t kReachableFlag = 2;

void write_advertisement(ByteWriter<>& writer, const Advertisement& advertisement) {
  const bool is_reachable = advertisement.cost != kInfiniteCost;
  writer.write_integer<std::uint8_t>((advertisement.is_pole ? kPoleFlag : 0) |
                                     (is_reachable ? kReachableFlag : 0));
  writer.write_integer(advertisement.destination);
  writer.write_var_number(advertisement.seqno);
  if (!is_reachable) return;
  writer.write_var_number(advertisement.distance.cost);
  writer.write_var_number(advertisement.cost - advertisement.distance.cost);
  if (!advertisement.is_pole) writer.write_integer(advertisement.distance.successor_count);
}

Advertisement read_advertisement(ByteReader& reader) {
  const auto flags = reader.read_integer<std::uint8_t>();
  Advertisement advertisement{reader.read_integer<NodeId>(), (flags & kPoleFlag) != 0,
                              reader.read_var_number()};
  if (flags & kReachableFlag) {
    advertisement.distance.cost = read_cost(reader);
    advertisement.cost = add_costs(advertisement.distance.cost, read_cost(reader));
    if (!advertisement.is_pole) {
      advertisement.distance.successor_count = reader.read_integer<std::uint8_t>();
    }
  }
  return advertisement;
}

}  // namespace

RouteExchange::RouteExchange(Environment& environment, SecureLink& link, NeighborTable& neighbors,
                             RouteTable& table)
    : environment_(environment),
      link_(link),
      table_(table),
      broadcast_timer_(environment.scheduler, [this] { broadcast_changes(); }),
      urgent_timer_(environment.scheduler, [this] { broadcast_urgent_routes(); }),
      repair_timer_(environment.scheduler, [this] { request_repairs(); }) {
  broadcast_versions_.fill(table.get_version());
  table.add_change_listener(std::bind_front(&RouteExchange::on_route_changed, this));
  neighbors.add_observer(std::bind_front(&RouteExchange::on_adjacency_event, this));
  link.set_handler(RecordType::route_update, std::bind_front(&RouteExchange::on_update, this));
  link.set_handler(RecordType::repair_request,
                   std::bind_front(&RouteExchange::on_repair_request, this));
}

void RouteExchange::append_summary(Bytes& records) const {
  const TableVersion version = broadcast_versions_.back();
  ByteWriter(records).write_bytes(encode_update({version, version}, {}));
}

void RouteExchange::advertise_urgently(NodeId destination) {
  if (urgent_counts_.size() >= kMaxUpdateRouteCount) return;
  urgent_counts_[destination] = kUrgentBroadcastCount;
  if (urgent_timer_.is_running()) return;
  urgent_timer_.start_after(draw_forwarding_delay(environment_.random));
}

void RouteExchange::on_route_changed(const Route& route) {
  if (!route.is_pole || route.cost == kInfiniteCost) advertise_urgently(route.destination);
  if (broadcast_timer_.is_running()) return;
  broadcast_timer_.start_after(environment_.random.draw_duration(0ms, get_broadcast_interval()));
}

void RouteExchange::on_adjacency_event(AdjacencyEvent event, const Adjacency& adjacency) {
  if (event == AdjacencyEvent::removed) {
    replicas_.erase(adjacency.neighbor);
  } else if (replicas_.try_emplace(adjacency.neighbor).second) {
    send_range(adjacency.neighbor, {0, table_.get_version()});
    // That unicast is dropped if it overtakes the handshake's last message.
    if (!table_.is_pole()) advertise_urgently(table_.get_local_id());
  }
}

void RouteExchange::on_update(const Adjacency& sender, ByteReader& value) {
  const TableVersion version = value.read_var_number();
  const VersionRange range{value.read_var_number(), value.read_var_number()};
  while (value.has_more()) {
    const Advertisement advertisement = read_advertisement(value);
    if (value.is_valid()) table_.apply_advertisement(sender, version, advertisement);
  }
  if (!value.is_valid()) return;
  Replica& replica = replicas_[sender.neighbor];
  replica.is_heard = true;
  replica.received += range;
  if (replica.received.iterative_size() > kMaxRangeCount) {
    replica.received.erase(std::prev(replica.received.end()));
  }
  replica.advertised_version = std::max(replica.advertised_version, range.upper());
  if (!boost::icl::contains(replica.received, VersionRange(0, replica.advertised_version))) {
    repair_timer_.start_no_later_than(environment_.now() + kRepairInterval);
  }
}

void RouteExchange::on_repair_request(const Adjacency& sender, ByteReader& value) {
  for (std::size_t index = 0; index < kMaxRangeCount && value.has_more(); ++index) {
    const VersionRange range{value.read_var_number(), value.read_var_number()};
    if (value.is_valid() && range.upper() <= table_.get_version()) {
      send_range(sender.neighbor, range);
    }
  }
}

Duration RouteExchange::get_broadcast_interval() const {
  return std::min<Duration>(kBroadcastIntervalPerNode * (std::ssize(replicas_) + 1),
                            kMaxBroadcastInterval);
}

void RouteExchange::broadcast_changes() {
  for (const Bytes& update : encode_range({broadcast_versions_.front(), table_.get_version()})) {
    link_.broadcast_records(update);
  }
  std::shift_left(broadcast_versions_.begin(), broadcast_versions_.end(), 1);
  broadcast_versions_.back() = table_.get_version();
  if (broadcast_versions_.front() == table_.get_version()) return;
  broadcast_timer_.start_after(add_jitter(environment_.random, get_broadcast_interval()));
}

void RouteExchange::broadcast_urgent_routes() {
  std::vector<const Route*> routes;
  for (auto& [destination, remaining_count] : urgent_counts_) {
    if (const Route* route = table_.find_route(destination)) routes.push_back(route);
    --remaining_count;
  }
  link_.broadcast_records(encode_update({0, 0}, routes));
  std::erase_if(urgent_counts_, [](const auto& entry) { return entry.second == 0; });
  if (urgent_counts_.empty()) return;
  urgent_timer_.start_after(draw_repetition_delay(environment_.random));
}

void RouteExchange::request_repairs() {
  for (auto& [neighbor, replica] : replicas_) {
    Bytes request;
    ByteWriter writer(request);
    const VersionSet expected(VersionRange(0, replica.repairable_version));
    for (const VersionRange& range : expected - replica.received) {
      writer.write_var_number(range.lower());
      writer.write_var_number(range.upper());
    }
    if (!request.empty() && std::exchange(replica.is_heard, false)) {
      environment_.counters.increment("routing.repair_requests");
      link_.send_records(neighbor, encode_record(RecordType::repair_request, request));
    }
    if (replica.repairable_version == replica.advertised_version) continue;
    replica.repairable_version = replica.advertised_version;
    repair_timer_.start_after(kRepairInterval);
  }
}

void RouteExchange::send_range(Neighbor neighbor, VersionRange range) {
  for (const Bytes& update : encode_range(range)) link_.send_records(neighbor, update);
}

std::vector<Bytes> RouteExchange::encode_range(VersionRange range) const {
  std::vector<const Route*> routes;
  for (const auto& [destination, route] : table_.get_routes()) {
    if (boost::icl::contains(range, route.version)) routes.push_back(&route);
  }
  std::ranges::sort(routes, {}, &Route::version);
  std::vector<Bytes> updates;
  std::span remaining(routes);
  TableVersion lower = range.lower();
  while (remaining.size() > kMaxUpdateRouteCount) {
    const auto batch = remaining.first(kMaxUpdateRouteCount);
    updates.push_back(encode_update({lower, batch.back()->version}, batch));
    lower = batch.back()->version;
    remaining = remaining.subspan(kMaxUpdateRouteCount);
  }
  updates.push_back(encode_update({lower, range.upper()}, remaining));
  return updates;
}

Bytes RouteExchange::encode_update(VersionRange range, std::span<const Route* const> routes) const {
  Bytes value;
  ByteWriter writer(value);
  writer.write_var_number(table_.get_version());
  writer.write_var_number(range.lower());
  writer.write_var_number(range.upper());
  for (const Route* route : routes) write_advertisement(writer, *route);
  return encode_record(RecordType::route_update, value);
}

}  // namespace ridgecast::routing
