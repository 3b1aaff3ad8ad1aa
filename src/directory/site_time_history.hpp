#pragma once

#include <set>

#include "directory/records.hpp"

namespace ridgecast::directory {

/// The settings of site time that no correction backwards has undone. The age of the first one
/// after the end of a certificate tells when that key expired.
class SiteTimeHistory {
 public:
  using Entry = std::pair<TimeSetting, Fingerprint>;

  /// Returns true if a greater setting has a time that is not after that of `entry`.
  bool is_superseded(const Entry& entry) const;
  bool contains(const Entry& entry) const { return std::ranges::binary_search(entries_, entry); }
  /// Adds a new `entry` that is not superseded, and returns the records that it supersedes.
  std::vector<Fingerprint> add_setting(const Entry& entry);
  /// Erases the records other than the latest and `required_records`, and returns them.
  std::vector<Fingerprint> erase_settings_except(const std::set<Fingerprint>& required_records);

  /// In ascending order.
  std::span<const Entry> get_entries() const { return entries_; }
  /// Returns the setting in force, or null.
  const Entry* find_latest() const { return entries_.empty() ? nullptr : &entries_.back(); }
  /// Returns the setting that moved site time past `time`, or null.
  const Entry* find_first_after(SiteTime time) const;

 private:
  /// In ascending order, both of the settings and of their times.
  std::vector<Entry> entries_;
};

}  // namespace ridgecast::directory
