#include "custody/pole_roster.hpp"

#include "base/storage_codec.hpp"

namespace ridgecast::custody {
namespace {

constexpr std::size_t kMaxRosterSize = 8192;
/// Listing the routes is costly, so the short interval applies only while their number changes.
constexpr Duration kRosterUpdateInterval = 1s;
constexpr Duration kFullRosterUpdateInterval = 30s;

}  // namespace

PoleRoster::PoleRoster(const InventoryService::Context& context)
    : context_(context), timer_(context.environment.scheduler, [this] { add_reachable_poles(); }) {
  if (const auto value = context.environment.storage.read_value(kRosterKey)) {
    for (ByteReader reader = decode_checked_value(*value); reader.has_more();) {
      poles_.push_back(reader.read_integer<NodeId>());
    }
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

unsigned PoleRoster::count_poles() const {
  return std::ranges::count_if(poles_,
                               [&](NodeId pole) { return !context_.trust.is_revoked(pole); });
}

void PoleRoster::add_reachable_poles() {
  timer_.start_after(kRosterUpdateInterval);
  const TimePoint now = context_.environment.now();
  const std::size_t count = context_.routes.get_destination_count();
  if (std::exchange(destination_count_, count) == count && now < next_full_update_at_) return;
  next_full_update_at_ = now + kFullRosterUpdateInterval;

  std::set<NodeId> poles = list_reachable_poles();
  poles.insert(poles_.begin(), poles_.end());
  if (poles.size() == poles_.size() || poles.size() > kMaxRosterSize) return;
  poles_.assign(poles.begin(), poles.end());
  Bytes body;
  for (const NodeId pole : poles_) ByteWriter(body).write_integer(pole);
  context_.environment.storage.write_value(kRosterKey, encode_checked_value(std::move(body)));
  // After a failure, the rosters of other nodes take the place of this one.
  context_.environment.storage.sync_writes([](const Result<>&) {});
}

}  // namespace ridgecast::custody
