#include "directory/announcement_table.hpp"

namespace ridgecast::directory {

bool AnnouncementTable::has_higher_rank(AnnouncementId id, Rank rank) const {
  const auto found = ranks_.find(id);
  return found != ranks_.end() && found->second > rank;
}

std::optional<Fingerprint> AnnouncementTable::replace_record(
    AnnouncementId id, Fingerprint fingerprint, NodeId signer,
    std::optional<Announcement> announcement) {
  const Rank rank(!announcement, fingerprint);
  const Rank previous_rank = std::exchange(ranks_.try_emplace(id, rank).first->second, rank);
  announcements_.erase(id);
  if (announcement) announcements_.try_emplace(id, std::move(*announcement), signer);
  return previous_rank == rank ? std::nullopt : std::optional(previous_rank.second);
}

std::vector<Announcement> AnnouncementTable::list_announcements(const TrustStore& trust) const {
  std::vector<Announcement> announcements;
  announcements.reserve(announcements_.size());
  for (const auto& [id, entry] : announcements_) {
    if (!trust.is_revoked(entry.second)) announcements.push_back(entry.first);
  }
  std::ranges::stable_sort(announcements, std::greater(), &Announcement::issued_at);
  return announcements;
}

}  // namespace ridgecast::directory
