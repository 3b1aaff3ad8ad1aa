#include "telemetry/alert_history.hpp"

#include "base/storage_codec.hpp"
#include "telemetry/struct_codec.hpp"

namespace ridgecast::telemetry {
namespace {

/// An alert that returns within this time continues its entry. It exceeds a scrape interval.
constexpr std::int64_t kMaxGapSeconds = 150;
/// The end of a lasting alert is stored this often, to spare the SD card.
constexpr std::int64_t kStoreIntervalSeconds = 60;
constexpr Duration kAlertSyncDelay = 3s;

}  // namespace

AlertHistory::AlertHistory(Environment& environment)
    : storage_(environment.storage),
      sync_timer_(environment.scheduler, [this] { storage_.sync_writes([](const Result<>&) {}); }) {
  storage_.scan_prefix(kAlertKeyPrefix,
                       [this](std::string_view /*key*/, const Storage::Value& value) {
                         ByteReader reader = decode_checked_value(value);
                         const auto sequence = reader.read_integer<std::uint64_t>();
                         PastAlert alert;
                         read_value(reader, alert);
                         if (reader.is_valid()) entries_[sequence] = {alert, alert.last_seen_at};
                       });
}

void AlertHistory::record_alerts(const std::vector<Alert>& alerts,
                                 const std::vector<PoleStatus>& nodes, SiteTime date) {
  const std::int64_t now = date.count();
  std::map<std::pair<NodeId, AlertCause>, std::uint64_t> recent;
  for (const auto& [sequence, entry] : entries_) {
    if (std::abs(now - entry.alert.last_seen_at) <= kMaxGapSeconds)
      recent[{entry.alert.pole, entry.alert.cause}] = sequence;
  }
  for (const Alert& alert : alerts) {
    const std::uint64_t next_sequence = entries_.empty() ? 0 : entries_.rbegin()->first + 1;
    const auto [item, is_new] = recent.try_emplace({alert.pole, alert.cause}, next_sequence);
    // With more current alerts than entries, each would replace another at every call.
    if (is_new && recent.size() > kMaxEntryCount) break;
    Entry& entry = entries_[item->second];
    const bool has_changed = is_new || (alert.is_critical && !entry.alert.is_critical);
    if (has_changed) {
      const auto node = std::ranges::find(nodes, alert.pole, &PoleStatus::id);
      entry.alert = {alert.pole,
                     node == nodes.end() ? "" : node->label.substr(0, UINT8_MAX),
                     alert.cause,
                     alert.is_critical,
                     alert.message.substr(0, UINT8_MAX),
                     is_new ? now : entry.alert.first_seen_at};
    }
    entry.alert.last_seen_at = now;
    if (has_changed || now >= entry.stored_seen_at + kStoreIntervalSeconds)
      store_entry(item->second, entry);
  }
  while (entries_.size() > kMaxEntryCount) {
    const auto oldest = std::ranges::min_element(
        entries_, {}, [](const auto& item) { return item.second.alert.last_seen_at; });
    storage_.erase_value(make_storage_key(kAlertKeyPrefix, oldest->first));
    entries_.erase(oldest);
  }
}

std::vector<PastAlert> AlertHistory::list_alerts() const {
  std::vector<PastAlert> alerts;
  for (auto item = entries_.rbegin(); item != entries_.rend(); ++item)
    alerts.push_back(item->second.alert);
  return alerts;
}

void AlertHistory::store_entry(std::uint64_t sequence, Entry& entry) {
  entry.stored_seen_at = entry.alert.last_seen_at;
  Bytes body;
  ByteWriter writer(body);
  writer.write_integer(sequence);
  write_value(writer, entry.alert);
  storage_.write_value(make_storage_key(kAlertKeyPrefix, sequence),
                       encode_checked_value(std::move(body)));
  if (!sync_timer_.is_running()) sync_timer_.start_after(kAlertSyncDelay);
}

}  // namespace ridgecast::telemetry
