#include "cell/viewer_table.hpp"

#include "link/site_limits.hpp"

namespace ridgecast::cell {

Viewer* ViewerTable::acquire_viewer(ViewerId id, TimePoint now) {
  if (now >= next_expiry_at_) {
    next_expiry_at_ = now + kTuning.viewer_timeout;
    boost::unordered::erase_if(viewers_, [&](const auto& item) {
      return now >= item.second.heard_at + kTuning.memory_time;
    });
  }
  if (viewers_.size() >= kMaxPhoneCount && !viewers_.contains(id)) return nullptr;
  Viewer& viewer = viewers_[id];
  viewer.heard_at = now;
  return &viewer;
}

const Viewer* ViewerTable::find_viewer(ViewerId id) const {
  const auto found = viewers_.find(id);
  return found == viewers_.end() ? nullptr : &found->second;
}

void ViewerTable::deactivate_station(LinkAddress station) {
  for (auto& [id, viewer] : viewers_) {
    if (viewer.station != station) continue;
    viewer.heard_at -= kTuning.viewer_timeout;
    if (viewer.byte_rate > 0) viewer.requested_at -= kTuning.viewer_timeout;
  }
}

ViewerTotals ViewerTable::sum_viewers(TimePoint now, TimePoint max_admitted_at) const {
  ViewerTotals totals;
  for (const auto& [id, viewer] : viewers_) {
    if (!viewer.is_admitted(now)) {
      totals.waiting_count += now < viewer.heard_at + kTuning.viewer_timeout ? 1 : 0;
      totals.refused_count += now < viewer.refused_at + kTuning.viewer_timeout ? 1 : 0;
    } else if (viewer.admitted_at <= max_admitted_at) {
      ++totals.admitted_count;
      totals.byte_rate += viewer.byte_rate;
      totals.min_byte_rate += viewer.get_min_byte_rate();
    }
  }
  return totals;
}

std::vector<const Viewer*> ViewerTable::list_admitted_viewers(TimePoint now) const {
  std::vector<const Viewer*> admitted;
  for (const auto& [id, viewer] : viewers_) {
    if (viewer.is_admitted(now)) admitted.push_back(&viewer);
  }
  return admitted;
}

}  // namespace ridgecast::cell
