#include "telemetry/neighbor_roster.hpp"

#include "base/storage_codec.hpp"

namespace ridgecast::telemetry {
namespace {

constexpr std::size_t kMaxRosterSize = 256;
constexpr unsigned kMaxPositionRequestCount = 3;

}  // namespace

NeighborRoster::NeighborRoster(Environment& environment, const TrustStore& trust, Router& router,
                               std::optional<MapPosition> position)
    : environment_(environment), trust_(trust), router_(router), position_(position) {
  environment.storage.scan_prefix(
      kNeighborKeyPrefix, [this](std::string_view key, const auto& value) {
        ByteReader reader(to_bytes(key.substr(kNeighborKeyPrefix.size())));
        const auto id = reader.read_integer<NodeId>();
        if (!reader.is_complete() || value.empty()) return;
        entries_[id].label = to_string_view(value.front());
        if (value.size() < 2) return;
        if (const auto message = decode_position(value[1]))
          entries_[id].position = message->position;
      });
  router.add_neighbor_listener(std::bind_front(&NeighborRoster::add_neighbor, this));
}

void NeighborRoster::add_neighbor(const NeighborInfo& neighbor) {
  if (neighbor.certificate->role != KeyRole::pole) return;
  if (entries_.size() >= kMaxRosterSize && !entries_.contains(neighbor.id)) {
    return environment_.counters.increment("drop.telemetry_roster_full");
  }
  const auto [entry, is_new] =
      entries_.try_emplace(neighbor.id, Entry{neighbor.certificate->label});
  if (is_new) store_entry(neighbor.id, entry->second);
  if (position_ && !entry->second.is_position_current)
    entry->second.remaining_request_count = kMaxPositionRequestCount;
}

void NeighborRoster::request_position() {
  const auto count_requests = [this](const auto& item) {
    const unsigned count = item.second.remaining_request_count;
    return count > 0 && router_.find_route(item.first) ? count : 0;
  };
  const auto entry = std::ranges::max_element(entries_, {}, count_requests);
  if (entry == entries_.end() || count_requests(*entry) == 0) return;
  --entry->second.remaining_request_count;
  send_position(entry->first, /*needs_reply=*/true);
}

void NeighborRoster::on_position_received(NodeId source, const PositionMessage& message) {
  const auto found = entries_.find(source);
  if (found == entries_.end()) return environment_.counters.increment("drop.telemetry_unsolicited");
  Entry& entry = found->second;
  entry.is_position_current = true;
  entry.remaining_request_count = 0;
  if (std::exchange(entry.position, message.position) != message.position)
    store_entry(source, entry);
  if (message.needs_reply) send_position(source, /*needs_reply=*/false);
}

void NeighborRoster::report_lost_poles(PoleReport& report) const {
  for (const auto& [id, entry] : entries_) {
    if (report.lost_poles.size() >= kMaxReportedLostPoles) return;
    if (router_.find_route(id) || trust_.is_revoked(id) ||
        router_.sleep_roster.is_silence_expected(id, environment_.now()))
      continue;
    const bool is_labeled = report.lost_poles.size() < kMaxLabeledLostPoles;
    report.lost_poles.push_back(
        {id, entry.label.substr(0, is_labeled ? kMaxReportedLabelSize : 0)});
    report.lost_positions.push_back(entry.position);
  }
}

void NeighborRoster::store_entry(NodeId id, const Entry& entry) {
  Storage::Value value{Buffer(to_bytes(entry.label))};
  if (entry.position) value.emplace_back(encode_position({entry.position}));
  // The next sync of custody or of the directory makes this write durable.
  environment_.storage.write_value(make_storage_key(kNeighborKeyPrefix, id), std::move(value));
}

void NeighborRoster::send_position(NodeId destination, bool needs_reply) {
  router_.send_datagram(destination, DatagramPort::telemetry,
                        encode_position({position_, needs_reply}));
}

}  // namespace ridgecast::telemetry
