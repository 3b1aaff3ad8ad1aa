#pragma once

#include <map>

#include "directory/announcement.hpp"
#include "directory/fingerprint_set.hpp"

namespace ridgecast::directory {

/// One record for each AnnouncementId. A clearance outranks an announcement, and the greater
/// fingerprint breaks a tie, so the order of arrival does not matter.
class AnnouncementTable {
 public:
  using Rank = std::pair<bool /*is_cleared*/, Fingerprint>;

  bool has_higher_rank(AnnouncementId id, Rank rank) const;
  /// `announcement` is absent for a clearance. Returns the other record that `id` had, if any.
  std::optional<Fingerprint> replace_record(AnnouncementId id, Fingerprint fingerprint,
                                            std::optional<Announcement> announcement);
  /// Returns those that are not cleared, newest first.
  std::vector<Announcement> list_announcements() const;

 private:
  std::map<AnnouncementId, Rank> ranks_;
  std::map<AnnouncementId, Announcement> announcements_;
};

}  // namespace ridgecast::directory
