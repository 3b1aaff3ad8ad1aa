#include "directory/site_time_history.hpp"

namespace ridgecast::directory {

bool SiteTimeHistory::is_superseded(const Entry& entry) const {
  const auto next = std::ranges::upper_bound(entries_, entry);
  return next != entries_.end() && next->first.time <= entry.first.time;
}

std::vector<Fingerprint> SiteTimeHistory::add_setting(const Entry& entry) {
  std::vector<Fingerprint> superseded_records;
  auto next = std::ranges::upper_bound(entries_, entry);
  while (next != entries_.begin() && std::prev(next)->first.time >= entry.first.time) {
    superseded_records.push_back(std::prev(next)->second);
    next = entries_.erase(std::prev(next));
  }
  entries_.insert(next, entry);
  return superseded_records;
}

std::vector<Fingerprint> SiteTimeHistory::erase_settings_except(
    const std::set<Fingerprint>& required_records) {
  if (entries_.empty()) return {};
  std::vector<Fingerprint> erased_records;
  std::erase_if(entries_, [&, latest = entries_.back()](const Entry& entry) {
    if (entry == latest || required_records.contains(entry.second)) return false;
    erased_records.push_back(entry.second);
    return true;
  });
  return erased_records;
}

const SiteTimeHistory::Entry* SiteTimeHistory::find_first_after(SiteTime time) const {
  const auto first = std::ranges::upper_bound(entries_, time, {},
                                              [](const Entry& entry) { return entry.first.time; });
  return first == entries_.end() ? nullptr : &*first;
}

}  // namespace ridgecast::directory
