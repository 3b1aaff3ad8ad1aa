#include "routing/route_exchange.hpp"

#include <utility>

#include "routing/jitter.hpp"

namespace ridgecast::routing {
namespace {

/// The usual size of an advertisement in bytes.
constexpr std::size_t kAdvertisementSize = 14;
constexpr std::size_t kMaxUpdateRouteCount = kTuning.max_records_size / kAdvertisementSize;
constexpr std::size_t kMaxRangeCount = 16;

constexpr std::uint8_t kPoleFlag = 1;
constexpr std::uint8_t kReachableFlag = 2;
constexpr std::uint8_t kFallbackStoreFlag = 4;

void write_advertisement(ByteWriter<>& writer, const Advertisement& advertisement) {
  const bool is_reachable = advertisement.cost != kInfiniteCost;
  writer.write_integer<std::uint8_t>((advertisement.is_pole ? kPoleFlag : 0) |
                                     (is_reachable ? kReachableFlag : 0) |
                                     (advertisement.has_fallback_store ? kFallbackStoreFlag : 0));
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
  advertisement.has_fallback_store = (flags & kFallbackStoreFlag) != 0;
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
                             RouteTable& table, ControlBudget& budget)
    : environment_(environment),
      link_(link),
      table_(table),
      budget_(budget),
      broadcast_timer_(environment.scheduler, [this] { broadcast_changes(); }),
      urgent_timer_(environment.scheduler, [this] { broadcast_urgent_routes(); }),
      repair_timer_(environment.scheduler, [this] { request_repairs(); }) {
  broadcast_versions_.fill(table.get_version());
  table.add_change_listener(std::bind_front(&RouteExchange::on_route_changed, this));
  neighbors.add_observer(std::bind_front(&RouteExchange::on_adjacency_event, this));
  link.set_handler(RecordType::route_update, std::bind_front(&RouteExchange::on_update, this));
  link.set_handler(RecordType::route_digest, std::bind_front(&RouteExchange::on_digest, this));
  link.set_handler(RecordType::repair_request,
                   std::bind_front(&RouteExchange::on_repair_request, this));
}

void RouteExchange::append_summary(Bytes& records) const {
  std::vector<const Route*> routes;
  if (environment_.now() < refresh_until_) {
    for (const auto& [destination, route] : table_.get_routes()) {
      if (!route.is_pole && route.version > 0) routes.push_back(&route);
    }
    std::ranges::sort(routes, std::greater(), &Route::version);
    routes.resize(std::min(routes.size(), kMaxUpdateRouteCount / 4));
    if (table_.is_pole()) routes.push_back(table_.find_route(table_.get_local_id()));
  }
  // A repair would duplicate the copies that have yet to be broadcast.
  const TableVersion version = repairable_version_;
  ByteWriter(records).write_bytes(encode_update({version, version}, routes));
  if (!table_.is_pole()) return;
  Bytes digest;
  ByteWriter writer(digest);
  writer.write_integer(table_.get_digest().count);
  writer.write_integer(table_.get_digest().hash);
  append_record(records, RecordType::route_digest, digest);
}

void RouteExchange::advertise_urgently(const Route& route) {
  CopyCounts& counts = urgent_counts_[classify_route(route.is_pole)];
  if (counts.size() >= kMaxUpdateRouteCount) return;
  counts[route.destination] = 0;
  if (urgent_timer_.is_running()) return;
  urgent_timer_.start_after(draw_forwarding_delay(environment_.random));
}

void RouteExchange::send_answers(Neighbor requester, std::span<const Route* const> routes) {
  link_.send_records(requester, encode_update({0, 0}, routes), ControlClass::reply);
}

void RouteExchange::on_route_changed(const Route& route) {
  if (route.is_pole ? route.cost == kInfiniteCost : !route.is_refinement) advertise_urgently(route);
  if (!route.is_pole) refresh_until_ = environment_.now() + kTuning.neighbor_timeout;
  if (broadcast_timer_.is_running()) return;
  broadcast_timer_.start_after(environment_.random.draw_duration(0ms, get_broadcast_interval()));
}

void RouteExchange::on_adjacency_event(AdjacencyEvent event, const Adjacency& adjacency) {
  if (event == AdjacencyEvent::removed) {
    replicas_.erase(adjacency.neighbor);
  } else if (replicas_.try_emplace(adjacency.neighbor).second) {
    refresh_until_ = environment_.now() + kTuning.neighbor_timeout;
    if (count_copies() == kTuning.update_copy_count || !adjacency.is_pole())
      send_range(adjacency.neighbor, {0, table_.get_version()}, ControlClass::background);
    // That unicast is dropped if it overtakes the handshake's last message.
    if (!table_.is_pole()) advertise_urgently(*table_.find_route(table_.get_local_id()));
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
    repair_timer_.start_no_later_than(environment_.now() + kTuning.hello_interval);
  }
}

void RouteExchange::on_repair_request(const Adjacency& sender, ByteReader& value) {
  for (std::size_t index = 0; index < kMaxRangeCount && value.has_more(); ++index) {
    const VersionRange range{value.read_var_number(), value.read_var_number()};
    if (value.is_valid() && range.upper() <= table_.get_version()) {
      send_range(sender.neighbor, range, ControlClass::discovery);
    }
  }
}

Duration RouteExchange::get_broadcast_interval() const {
  // Changes wait longer to share a frame where more neighbours share the channel. Sparse meshes
  // have more hops, at each of which the wait adds up.
  return std::min<Duration>(kTuning.repetition_delay * (std::ssize(replicas_) + 1),
                            kTuning.max_update_interval);
}

void RouteExchange::broadcast_changes() {
  if (round_.empty()) {
    if (broadcast_versions_.front() == table_.get_version()) return;
    std::ranges::move(encode_range({broadcast_versions_.front(), table_.get_version()}),
                      std::back_inserter(round_));
    std::shift_left(broadcast_versions_.begin(), broadcast_versions_.end(), 1);
    std::fill(broadcast_versions_.begin() + count_copies() - 1, broadcast_versions_.end(),
              table_.get_version());
  }
  link_.broadcast_records(round_.front(), ControlClass::periodic);
  Duration delay = compute_pacing_delay(round_.front().size(), round_.size() > 1);
  round_.pop_front();
  if (round_.empty()) {
    repairable_version_ = broadcast_versions_.front();
    delay = std::max(delay, get_broadcast_interval());
  }
  broadcast_timer_.start_after(add_jitter(environment_.random, delay));
}

Duration RouteExchange::compute_pacing_delay(std::size_t size, bool may_use_savings) {
  Duration delay{};
  for (const auto& [neighbor, replica] : replicas_) {
    const FaceId face = neighbor.face;
    const double guaranteed_share =
        (1 - kTuning.hello_budget_share) / 2 * budget_.get_channel_share(face);
    const Duration period =
        budget_.compute_period(face, link_.estimate_broadcast_size(face, size), guaranteed_share);
    delay = std::max(delay, may_use_savings ? std::min(period, budget_.estimate_wait(
                                                                   face, ControlClass::background))
                                            : period);
  }
  return delay;
}

void RouteExchange::broadcast_urgent_routes() {
  for (auto& [route_class, counts] : urgent_counts_) broadcast_next_copy(route_class, counts);
  std::erase_if(urgent_counts_, [](const auto& entry) { return entry.second.empty(); });
  if (!urgent_counts_.empty())
    urgent_timer_.start_after(draw_repetition_delay(environment_.random));
}

void RouteExchange::broadcast_next_copy(ControlClass route_class, CopyCounts& counts) {
  std::vector<const Route*> routes;
  ControlClass control_class = ControlClass::background;
  // Any neighbour's copy supplies a route, but a retraction must arrive from every successor.
  const auto count_required_copies = [&](NodeId destination) {
    const Route* route = table_.find_route(destination);
    return route && route->cost == kInfiniteCost ? kTuning.update_copy_count : count_copies();
  };
  for (const auto& [destination, sent_count] : counts) {
    if (sent_count + count_copies() <= count_required_copies(destination))
      control_class = route_class;
    if (const Route* route = table_.find_route(destination)) routes.push_back(route);
  }
  if (link_.broadcast_records(encode_update({0, 0}, routes), control_class) ||
      control_class == ControlClass::background) {
    for (auto& [destination, sent_count] : counts) ++sent_count;
  }
  // An urgent route has no time for a repair, so it gets twice the copies.
  std::erase_if(counts, [&](const auto& entry) {
    return entry.second >= 2 * count_required_copies(entry.first);
  });
}

unsigned RouteExchange::count_copies() const {
  const std::size_t total_count = 2 * kTuning.sparse_neighbor_count * kTuning.update_copy_count;
  return std::clamp<std::size_t>(total_count / std::max<std::size_t>(replicas_.size(), 1), 1,
                                 kTuning.update_copy_count);
}

void RouteExchange::on_digest(const Adjacency& sender, ByteReader& value) {
  const RouteDigest digest{value.read_integer<std::uint16_t>(),
                           value.read_integer<std::uint32_t>()};
  Replica& replica = replicas_[sender.neighbor];
  if (std::exchange(replica.digest, digest) != digest || digest == table_.get_digest())
    replica.differs_since = environment_.now();
}

bool RouteExchange::needs_repair(const Replica& replica) const {
  if (!replica.digest || replicas_.size() <= kTuning.sparse_neighbor_count) return true;
  const RouteDigest digest = table_.get_digest();
  if (replica.digest == digest) return false;
  // A neighbour with fewer routes is usually behind, but this node may have missed a retraction.
  const bool has_full_copies = count_copies() > kTuning.update_copy_count / 2;
  return has_full_copies ||
         (replica.digest->count > digest.count && !broadcast_timer_.is_running()) ||
         environment_.now() >
             replica.differs_since +
                 kTuning.route_settling_time * (replica.digest->count > digest.count ? 1 : 3);
}

Bytes RouteExchange::encode_gaps(const Replica& replica) {
  Bytes request;
  ByteWriter writer(request);
  const VersionSet expected(VersionRange(0, replica.repairable_version));
  for (const VersionRange& range : expected - replica.received) {
    writer.write_var_number(range.lower());
    writer.write_var_number(range.upper());
  }
  return request;
}

void RouteExchange::request_repairs() {
  const TimePoint now = environment_.now();
  for (auto& [neighbor, replica] : replicas_) {
    const Bytes request =
        needs_repair(replica) || now >= next_optional_repair_at_ ? encode_gaps(replica) : Bytes{};
    if (!request.empty() && std::exchange(replica.is_heard, false) &&
        link_.send_records(neighbor, encode_record(RecordType::repair_request, request),
                           ControlClass::background)) {
      environment_.counters.increment("routing.repair_requests");
      // The reply can be the whole table.
      const std::size_t table_size = table_.get_routes().size() * kAdvertisementSize;
      next_optional_repair_at_ =
          now + budget_.compute_period(neighbor.face, table_size,
                                       kTuning.control_share / kTuning.preferred_neighbor_count);
    }
    if (replica.repairable_version == replica.advertised_version) continue;
    replica.repairable_version = replica.advertised_version;
    repair_timer_.start_after(kTuning.hello_interval);
  }
}

void RouteExchange::send_range(Neighbor neighbor, VersionRange range, ControlClass control_class) {
  if (!budget_.has_room(neighbor.face, control_class)) return;
  // The updates share one transmission, so none of them waits.
  for (const Bytes& update : encode_range(range))
    link_.send_records(neighbor, update, ControlClass::periodic);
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
