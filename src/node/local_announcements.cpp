#include "node/local_announcements.hpp"

namespace ridgecast {
namespace {

constexpr Duration kReadinessPollInterval = 100ms;

}  // namespace

LocalAnnouncements::LocalAnnouncements(Scheduler& scheduler, Directory& directory,
                                       std::string label, std::optional<SitePosition> position)
    : directory_(directory),
      label_(std::move(label)),
      position_(position),
      unconfirmed_(directory.list_announcements()),
      timer_(scheduler, [this] { update_current(); }) {
  directory.set_announcement_listener([this] { timer_.start_after(0s); });
  if (!unconfirmed_.empty()) timer_.start_after(0s);
}

void LocalAnnouncements::update_current() {
  if (directory_.is_ready()) unconfirmed_.clear();
  if (!unconfirmed_.empty()) timer_.start_after(kReadinessPollInterval);
  std::vector<Announcement> announcements = directory_.list_announcements();
  std::erase_if(announcements, [&](const Announcement& announcement) {
    return !announcement.area.contains_pole(label_, position_) ||
           std::ranges::count(unconfirmed_, announcement) > 0;
  });
  if (announcements == current_) return;
  current_ = std::move(announcements);
  if (listener_) listener_();
}

}  // namespace ridgecast
