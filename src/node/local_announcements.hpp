#pragma once

#include "directory/directory.hpp"

namespace ridgecast {

/// The safety announcements that apply at one node. A phone has none.
class LocalAnnouncements {
 public:
  LocalAnnouncements(Scheduler& scheduler, Directory& directory, std::string label,
                     std::optional<SitePosition> position);

  /// Returns all that are in force, newest first.
  const std::vector<Announcement>& get_current() const { return current_; }
  /// `listener` runs from a timer after each change of get_current(). It replaces the previous
  /// one; an owner that ends before the node passes null.
  void set_change_listener(std::function<void()> listener) { listener_ = std::move(listener); }

 private:
  void update_current();

  Directory& directory_;
  std::string label_;
  std::optional<SitePosition> position_;
  /// Those from the disk, which may have been cleared since, until the directory has caught up.
  std::vector<Announcement> unconfirmed_;
  std::vector<Announcement> current_;
  std::function<void()> listener_;
  Timer timer_;
};

}  // namespace ridgecast
