#include "telemetry/neighbor_roster.hpp"

#include "base/wire.hpp"

namespace ridgecast::telemetry {
namespace {

constexpr std::string_view kKeyPrefix = "telemetry/neighbor/";
constexpr std::size_t kMaxRosterSize = 256;

}  // namespace

NeighborRoster::NeighborRoster(Environment& environment, const TrustStore& trust)
    : environment_(environment), trust_(trust) {
  environment.storage.scan_prefix(kKeyPrefix, [this](std::string_view key, const auto& value) {
    ByteReader reader(to_bytes(key.substr(kKeyPrefix.size())));
    const auto id = reader.read_integer<NodeId>();
    if (reader.is_complete() && !value.empty()) labels_[id] = to_string_view(value.front());
  });
}

void NeighborRoster::add_neighbor(const NeighborInfo& neighbor) {
  if (neighbor.certificate->role != KeyRole::pole || labels_.contains(neighbor.id)) return;
  if (labels_.size() >= kMaxRosterSize) {
    return environment_.counters.increment("drop.telemetry_roster_full");
  }
  labels_[neighbor.id] = neighbor.certificate->label;
  Bytes key(kKeyPrefix.begin(), kKeyPrefix.end());
  ByteWriter(key).write_integer(neighbor.id);
  // The next sync of custody or of the directory makes this write durable.
  environment_.storage.write_value(to_string_view(key), {Buffer(to_bytes(labels_[neighbor.id]))});
}

std::vector<LostPole> NeighborRoster::list_lost_poles(const RouteView& routes) const {
  std::vector<LostPole> lost_poles;
  for (const auto& [id, label] : labels_) {
    if (!routes.find_route(id) && !trust_.is_revoked(id) &&
        lost_poles.size() < kMaxReportedLostPoles) {
      const bool is_labeled = lost_poles.size() < kMaxLabeledLostPoles;
      lost_poles.push_back({id, label.substr(0, is_labeled ? kMaxReportedLabelSize : 0)});
    }
  }
  return lost_poles;
}

}  // namespace ridgecast::telemetry
