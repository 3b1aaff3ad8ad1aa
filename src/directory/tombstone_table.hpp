#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "base/environment.hpp"
#include "directory/history.hpp"

namespace ridgecast::directory {

/// The last state of a stream whose records a full index has evicted.
struct Tombstone {
  StreamId stream{};
  VersionState state = VersionState::expired;
};

/// Keeps evicted streams ended, also across restarts. Beyond its cap it drops the oldest entries.
class TombstoneTable {
 public:
  /// Unless `is_persistent` is true, it never touches the disk.
  TombstoneTable(Environment& environment, bool is_persistent);

  void add_tombstones(std::span<const Tombstone> tombstones);
  std::optional<VersionState> find_state(StreamId stream) const;
  bool empty() const { return entries_.empty(); }

 private:
  using PageNumber = std::uint32_t;
  struct Entry {
    /// The stored value that holds the tombstone.
    PageNumber page = 0;
    VersionState state = VersionState::expired;
  };

  void load_page(std::string_view key, const Storage::Value& value);
  void drop_oldest_pages();
  void flush_changes();

  Environment& environment_;
  bool is_persistent_;
  boost::unordered_flat_map<StreamId, Entry> entries_;
  /// The streams of each page, oldest page first.
  std::map<PageNumber, std::vector<StreamId>> pages_;
  std::set<PageNumber> dirty_pages_;
  Timer flush_timer_;
};

}  // namespace ridgecast::directory
