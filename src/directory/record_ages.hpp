#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "base/environment.hpp"
#include "directory/fingerprint_set.hpp"

namespace ridgecast::directory {

using Age = std::chrono::milliseconds;

/// Keeps sums of ages from the network far from overflow.
inline constexpr Age kMaxAge = std::chrono::years(100);
/// Nodes need not agree on an age more closely. It is more than a record takes to cross the site.
inline constexpr Age kAgeTolerance = 1s;
/// The same for ages by wall clocks, which are read in whole seconds.
inline constexpr Age kCalendarAgeTolerance = 2s;

/// What a pole reports about the time since a record first reached a pole.
struct AgeReport {
  Age age{};
  /// RecordAges::get_calendar_age(), or 0 if that equals `age`.
  std::chrono::seconds calendar_age{};
};

/// Holds a lower bound on the time since each record was published. It adds up readings of
/// monotonic clocks, so no wrong wall clock can raise it. The time for which this node is off does
/// not count, unless a pole that was running reports it or it is a restart of a few seconds.
class RecordAges {
 public:
  /// Unless `is_persistent` is true, it never touches the disk.
  RecordAges(Environment& environment, bool is_persistent);
  /// Writes the running time, which storage commits at an orderly shutdown.
  ~RecordAges();

  /// Records that the ages of a record, which may be new, are at least those of `report`.
  void raise_age(Fingerprint fingerprint, AgeReport report);
  void erase_age(Fingerprint fingerprint);
  /// Marks a new record that no pole is known to have. Its ages may include time before the
  /// hand-over.
  void mark_unconfirmed(Fingerprint fingerprint);
  /// Removes that mark, and returns true if the record had it.
  bool confirm_record(Fingerprint fingerprint);
  /// Called when this node learns the site time `setting`, which states `time`. If the wall clock
  /// cannot have measured the last downtime, the setting may have followed all that the node did
  /// before. It raises the calendar ages of those of `records` that the node had by then to match,
  /// and returns true if it has raised any.
  bool bridge_downtime(Fingerprint setting, std::chrono::seconds time,
                       std::span<const Fingerprint> records);
  /// Makes the present ages durable, so that a power loss cannot reverse an expiry.
  void save_checkpoint();

  Age get_age(Fingerprint fingerprint) const;
  /// Returns the age by this node's wall clock, which is wrong if that has been stepped.
  std::chrono::seconds get_wall_clock_age(Fingerprint fingerprint) const;
  /// Returns the age with the time for which all holders were off, if wall clocks show any. They
  /// may be wrong, so this never ends a retention period.
  Age get_calendar_age(Fingerprint fingerprint) const;
  AgeReport get_report(Fingerprint fingerprint) const;
  Age get_mean_age() const;
  /// Returns true if the store was last written by a release that did not call mark_unconfirmed().
  bool lacks_confirmations() const { return lacks_confirmations_; }
  bool empty() const { return timestamps_.empty(); }

 private:
  /// When a record's age was 0.
  struct Timestamp {
    Age running_time{};
    std::chrono::seconds wall_time{};
    /// The node had the record before it last started.
    bool is_loaded = false;
    /// See mark_unconfirmed().
    bool is_unconfirmed = false;
  };

  /// Returns the time for which this node has run, over all its starts.
  Age get_running_time() const;
  Age load_running_time();
  void load_timestamps();
  void write_running_time();
  void write_timestamp(Fingerprint fingerprint);
  void mark_dirty(Fingerprint fingerprint);
  void flush_changes();

  Environment& environment_;
  bool is_persistent_;
  bool lacks_confirmations_ = true;
  TimePoint running_time_origin_;
  Age running_time_at_start_{};
  boost::unordered_flat_map<Fingerprint, Timestamp> timestamps_;
  Age running_time_sum_{};
  std::set<Fingerprint> dirty_fingerprints_;
  Timer flush_timer_;
};

}  // namespace ridgecast::directory
