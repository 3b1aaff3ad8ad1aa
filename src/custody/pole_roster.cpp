#include "custody/pole_roster.hpp"

#include "base/storage_codec.hpp"

namespace ridgecast::custody {
namespace {

constexpr std::string_view kStartMarkerKey = "roster-started/1";
constexpr std::string_view kSettledRevocationsKey = "settled-revocations/1";
constexpr std::size_t kMaxRosterSize = 8192;
/// Listing the routes is costly, so the short interval applies only while their number changes.
constexpr Duration kRosterUpdateInterval = 1s;
constexpr Duration kFullRosterUpdateInterval = 30s;
/// Replaces the long interval while a missing pole may return to a route table of the same size.
constexpr Duration kUnsettledRosterUpdateInterval = 3s;
/// Neighbours advertise a route to a dead pole until they detect its failure, after up to 20 s.
constexpr Duration kMaxStaleRouteAge = 25s;

std::set<NodeId> read_roster(Storage& storage, std::string_view key) {
  std::set<NodeId> poles;
  if (const auto value = storage.read_value(key)) {
    for (ByteReader reader = decode_checked_value(*value); reader.has_more();) {
      poles.insert(reader.read_integer<NodeId>());
    }
  }
  return poles;
}

void write_roster(Storage& storage, std::string_view key, const std::set<NodeId>& poles) {
  Bytes body;
  for (const NodeId pole : poles) ByteWriter(body).write_integer(pole);
  storage.write_value(key, encode_checked_value(std::move(body)));
  // After a failure, the rosters of other nodes take the place of this one.
  storage.sync_writes([](const Result<>&) {});
}

}  // namespace

PoleRoster::PoleRoster(const InventoryService::Context& context)
    : context_(context),
      poles_(read_roster(context.environment.storage, kRosterKey)),
      settled_revocations_(read_roster(context.environment.storage, kSettledRevocationsKey)),
      routes_trusted_at_(context.environment.now() + kMaxStaleRouteAge),
      timer_(context.environment.scheduler, [this] { add_reachable_poles(); }) {
  std::ranges::set_intersection(read_roster(context.environment.storage, kMixedRosterKey),
                                context.issued_poles, std::inserter(poles_, poles_.end()));
  // `poles_` may have been lost or set aside.
  std::erase_if(settled_revocations_, [&](NodeId pole) { return !poles_.contains(pole); });
  if (!context.environment.storage.read_value(kStartMarkerKey)) {
    is_upgraded_ = !poles_.empty();
    if (!is_upgraded_) routes_trusted_at_ = TimePoint::min();
    settle_revocations();
    context.environment.storage.write_value(kStartMarkerKey, encode_checked_value({}));
    context.environment.storage.sync_writes([](const Result<>&) {});
  }
  timer_.start_after(kRosterUpdateInterval);
}

std::set<NodeId> PoleRoster::list_reachable_poles() const {
  std::set<NodeId> poles;
  if (context_.identity->certificate->role == KeyRole::pole) {
    poles.insert(context_.identity->get_id());
  }
  for (const RouteInfo& route : context_.routes.list_routes()) {
    if (route.is_pole) poles.insert(route.destination);
  }
  return poles;
}

unsigned PoleRoster::count_revoked_poles(const std::set<NodeId>& poles) const {
  return std::ranges::count_if(poles, [&](NodeId pole) { return context_.trust.is_revoked(pole); });
}

RosterCounts PoleRoster::count_poles() const {
  const unsigned revoked_count = count_revoked_poles(poles_);
  const unsigned known_count = poles_.size() - revoked_count;
  const unsigned unseen_count = std::ranges::count_if(context_.issued_poles, [&](NodeId pole) {
    return !poles_.contains(pole) && !context_.trust.is_revoked(pole);
  });
  return {.known_pole_count = known_count,
          .contacted_pole_count = static_cast<unsigned>(contacted_poles_.size()) -
                                  count_revoked_poles(contacted_poles_),
          .issued_pole_count = known_count + unseen_count,
          .newly_revoked_pole_count = revoked_count - count_revoked_poles(settled_revocations_),
          .is_upgraded = is_upgraded_};
}

bool PoleRoster::has_route_to_store(NodeId node) const {
  const std::optional<RouteInfo> route = context_.routes.find_route(node);
  return node == context_.identity->get_id() || (route && !route->has_fallback_store);
}

void PoleRoster::record_contact(NodeId node) {
  if (poles_.contains(node) && has_route_to_store(node)) contacted_poles_.insert(node);
}

void PoleRoster::add_reachable_poles() {
  timer_.start_after(kRosterUpdateInterval);
  const TimePoint now = context_.environment.now();
  const std::size_t count = context_.routes.get_destination_count();
  if (const RosterCounts counts = count_poles();
      counts.contacted_pole_count < counts.known_pole_count ||
      counts.newly_revoked_pole_count > 0) {
    next_full_update_at_ = std::min(next_full_update_at_, now + kUnsettledRosterUpdateInterval);
  }
  if (std::exchange(destination_count_, count) == count && now < next_full_update_at_) return;
  next_full_update_at_ = now + kFullRosterUpdateInterval;

  std::set<NodeId> reachable_poles = list_reachable_poles();
  // The number of routes does not change when such a pole returns to its store.
  if (std::erase_if(reachable_poles, [this](NodeId pole) { return !has_route_to_store(pole); }) > 0)
    next_full_update_at_ = now + kUnsettledRosterUpdateInterval;
  const std::size_t previous_size = poles_.size();
  for (const NodeId pole : reachable_poles) {
    if (poles_.size() < kMaxRosterSize) poles_.insert(pole);
    if (now >= routes_trusted_at_) record_contact(pole);
  }
  record_contact(context_.identity->get_id());
  for (const NeighborInfo& neighbor : context_.neighbors.list_neighbors())
    record_contact(neighbor.certificate->public_key.get_id());
  if (std::ranges::all_of(poles_, [&](NodeId pole) {
        return reachable_poles.contains(pole) || context_.trust.is_revoked(pole);
      })) {
    settle_revocations();
  }
  if (poles_.size() != previous_size)
    write_roster(context_.environment.storage, kRosterKey, poles_);
}

void PoleRoster::settle_revocations() {
  const std::size_t previous_size = settled_revocations_.size();
  for (const NodeId pole : poles_) {
    if (context_.trust.is_revoked(pole)) settled_revocations_.insert(pole);
  }
  if (settled_revocations_.size() != previous_size)
    write_roster(context_.environment.storage, kSettledRevocationsKey, settled_revocations_);
}

}  // namespace ridgecast::custody
