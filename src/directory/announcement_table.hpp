#pragma once

#include <map>

#include "directory/announcement.hpp"
#include "directory/fingerprint_set.hpp"
#include "security/trust_store.hpp"

namespace ridgecast::directory {

/// One record for each AnnouncementId. A clearance outranks an announcement, and the greater
/// fingerprint breaks a tie, so the order of arrival does not matter.
class AnnouncementTable {
 public:
  using Rank = std::pair<bool /*is_cleared*/, Fingerprint>;

  bool has_higher_rank(AnnouncementId id, Rank rank) const;
  /// `announcement` is absent for a clearance. Returns the other record that `id` had, if any.
  std::optional<Fingerprint> replace_record(AnnouncementId id, Fingerprint fingerprint,
                                            NodeId signer,
                                            std::optional<Announcement> announcement);
  /// Returns those that are not cleared and whose signers are not revoked, newest first.
  std::vector<Announcement> list_announcements(const TrustStore& trust) const;
  std::size_t count_records() const { return ranks_.size(); }

 private:
  std::map<AnnouncementId, Rank> ranks_;
  std::map<AnnouncementId, std::pair<Announcement, NodeId /*signer*/>> announcements_;
};

}  // namespace ridgecast::directory
