#pragma once

#include <boost/container/static_vector.hpp>
#include <set>

#include "custody/custody_context.hpp"

namespace ridgecast::custody {

/// The storage key prefixes of a node's two ledgers. The number is the format version.
inline constexpr std::string_view kCustodianLedgerPrefix = "custody/1/";
inline constexpr std::string_view kPublisherLedgerPrefix = "handover/1/";

/// What another pole has acknowledged of a segment. With no layers, it has only been asked.
struct Copy {
  NodeId pole{};
  std::uint32_t disk_id = 0;
  std::uint8_t layer_count = 0;
  /// `layer_count` is from a receipt since this node started. This is not persisted.
  bool is_reported = false;
};

/// A segment that this node must keep, and whose copies it must maintain.
struct Obligation {
  /// The stored segment: for a cut, that of its source.
  SegmentKey stored_key;
  std::uint8_t layer_count = 0;
  boost::container::static_vector<Copy, kMaxCopyCount> copies;

  // The other fields are not persisted.
  /// The `layer_count` that a restart would load.
  std::uint8_t durable_layer_count = 0;
  /// A publisher has handed the segment over and no longer pins it.
  bool is_handed_over = false;
  /// All its custodians have gone silent since, and too few poles have acknowledged it again.
  bool is_orphaned = false;
  /// In the latest inventory, no pole had more layers than the publisher knew of.
  bool is_absent_from_inventory = false;

  bool is_acknowledged() const { return is_handed_over && !is_orphaned; }
  /// Forgets what the poles have acknowledged, but not which were asked.
  void discard_receipts();
  Copy* find_copy(NodeId pole);
  /// Returns the copy of `pole`, which it creates if need be, or null if the list is full of
  /// poles that may hold layers.
  Copy* add_copy(NodeId pole);
};

/// A node's durable obligations, each of which pins its segment in the store. They end by
/// erase_obligation(), or by the site key's order. Those of expired or withdrawn video are
/// suspended: they are hidden and only retain their segments, until those are evicted or the video
/// is restored.
class Ledger {
 public:
  Ledger(const CustodyContext& context, std::string_view key_prefix);

  const std::map<SegmentKey, Obligation>& get_obligations() const { return obligations_; }
  std::set<StreamId> list_streams() const;
  /// A change to the result is persisted only after mark_changed().
  Obligation* find_obligation(SegmentKey key);
  /// Returns the obligation of `key`, which it creates if need be, and marks it changed.
  Obligation& add_obligation(SegmentKey key, SegmentKey stored_key);
  void mark_changed(SegmentKey key);
  void set_handed_over(Obligation& obligation, bool is_handed_over);
  void erase_obligation(SegmentKey key);
  /// Erases the obligations of `stream`, from the last for as long as `should_release` holds, and
  /// the segments that nothing else pins.
  void release_stream(
      StreamId stream,
      const std::function<bool(SegmentKey)>& should_release = [](SegmentKey) { return true; });
  /// `listener` runs for each obligation that is no longer suspended.
  void set_resume_listener(std::function<void(SegmentKey)> listener) {
    resume_listener_ = std::move(listener);
  }
  /// `listener` runs when custody is required again of a segment that has been evicted.
  void set_eviction_listener(std::function<void()> listener) {
    eviction_listener_ = std::move(listener);
  }

  /// Makes all changes durable. `on_durable` runs inside the call if they already are.
  void commit_changes(std::function<void(const Result<>&)> on_durable = [](const Result<>&) {});

 private:
  void load_obligation(std::string_view storage_key, const Storage::Value& value);
  void schedule_write(SegmentKey key, SegmentKey stored_key);
  /// Returns the layer count of each active obligation that it has written.
  std::map<SegmentKey, std::uint8_t> write_changes();

  // In ledger_suspension.cpp.
  void review_all_streams();
  void review_stream(StreamId stream);
  void suspend_obligation(SegmentKey key);
  void resume_obligation(SegmentKey key);
  void erase_suspended_obligation(SegmentKey key);
  void prune_suspended_obligations();
  void review_evicted_segments(StreamId stream);
  TimePoint get_custody_end(SegmentKey key) const;
  /// Applies corrected record ages to the order of eviction.
  void reorder_suspended_segments();

  const CustodyContext& context_;
  std::string_view key_prefix_;
  std::map<SegmentKey, Obligation> obligations_;
  std::map<SegmentKey, Obligation> suspended_obligations_;
  std::function<void(SegmentKey)> resume_listener_ = [](SegmentKey) {};
  /// The last evicted segment of each stream whose custody is suspended.
  std::map<StreamId, SegmentNumber> evicted_segments_;
  std::function<void()> eviction_listener_ = [] {};
  /// Each key, with its stored key.
  std::map<SegmentKey, SegmentKey> changed_keys_;
  unsigned pending_commit_count_ = 0;
  unsigned failed_commit_count_ = 0;
  Timer commit_timer_;
  Timer review_timer_;
  Timer prune_timer_;
  Timer reorder_timer_;
};

}  // namespace ridgecast::custody
