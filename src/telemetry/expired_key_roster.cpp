#include "telemetry/expired_key_roster.hpp"

#include "base/storage_codec.hpp"
#include "directory/running_feeds.hpp"
#include "telemetry/struct_codec.hpp"

namespace ridgecast::telemetry {
namespace {

constexpr std::string_view kExpiredKeysKey = "telemetry/expired-keys";
constexpr std::size_t kMaxExpiredKeyCount = 32;
/// A publisher may get the new site time, and stop its hellos, before this node does.
constexpr Duration kRecentNeighborTimeout = 1min;
constexpr std::uint32_t kAgeSaveIntervalSeconds = 600;

}  // namespace

ExpiredKeyRoster::ExpiredKeyRoster(Environment& environment, const TrustStore& trust,
                                   const Directory& directory)
    : environment_(environment), trust_(trust), directory_(directory) {
  const auto value = environment.storage.read_value(kExpiredKeysKey);
  if (!value) return;
  ByteReader reader = decode_checked_value(*value);
  read_value(reader, keys_);
  if (!reader.is_complete()) keys_.clear();
}

void ExpiredKeyRoster::record_neighbors(const std::vector<NeighborInfo>& neighbors) {
  const TimePoint now = environment_.now();
  for (const NeighborInfo& neighbor : neighbors) {
    if (neighbor.certificate->role == KeyRole::publisher)
      recent_neighbors_[neighbor.id] = {neighbor.certificate, now};
  }
  std::erase_if(recent_neighbors_, [&](const auto& item) {
    const auto& [certificate, heard_at] = item.second;
    const bool has_expired = certificate->not_after < trust_.get_site_time();
    if (has_expired) add_key(item.first, *certificate);
    return has_expired || heard_at + kRecentNeighborTimeout < now;
  });
  if (keys_.empty()) return;
  for (ExpiredKey& key : keys_) ++key.age_seconds;
  const std::size_t erased_count = std::erase_if(keys_, [&](const ExpiredKey& key) {
    // The site time may have been corrected, or the publisher may be back with another key.
    return key.age_seconds * 1s >= kExpiredCameraLifetime ||
           (directory_.is_ready() && SiteTime(key.not_after_seconds) >= trust_.get_site_time()) ||
           std::ranges::any_of(recent_neighbors_, [&](const auto& item) {
             return item.second.certificate->label == key.label;
           });
  });
  if (erased_count > 0 || keys_.front().age_seconds % kAgeSaveIntervalSeconds == 1) store_keys();
}

std::vector<ExpiredKey> ExpiredKeyRoster::list_keys() const {
  std::vector<ExpiredKey> keys;
  for (const ExpiredKey& key : keys_) {
    if (keys.size() < kMaxReportedExpiredKeys && !trust_.is_revoked(key.id)) keys.push_back(key);
  }
  return keys;
}

void ExpiredKeyRoster::add_key(NodeId id, const Certificate& certificate) {
  // The directory shows a publisher that had a feed, and also when another key has resumed it.
  const auto is_its_feed = [id](const ExpiredFeed& feed) { return feed.stream->origin == id; };
  if (std::ranges::any_of(list_expired_feeds(directory_, kExpiredCameraLifetime), is_its_feed) ||
      std::ranges::count(keys_, id, &ExpiredKey::id) > 0)
    return;
  keys_.insert(keys_.begin(), {id, certificate.label.substr(0, kMaxReportedLabelSize),
                               certificate.not_after.count()});
  keys_.resize(std::min(keys_.size(), kMaxExpiredKeyCount));
}

void ExpiredKeyRoster::store_keys() {
  Bytes body;
  ByteWriter writer(body);
  write_value(writer, keys_);
  environment_.storage.write_value(kExpiredKeysKey, encode_checked_value(std::move(body)));
  // After a failure, the publisher's other neighbours still report it.
  environment_.storage.sync_writes([](const Result<>&) {});
}

}  // namespace ridgecast::telemetry
