#pragma once

#include <bitset>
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
  /// A custodian has chosen the pole for a further copy, which is not yet complete. Not persisted.
  bool is_selected = false;
};

/// A segment that this node must keep, and whose copies it must maintain.
struct Obligation {
  /// The stored segment: for a cut, that of its source.
  SegmentKey stored_key;
  std::uint8_t layer_count = 0;
  boost::container::static_vector<Copy, kMaxCopyCount> copies;
  /// A custodian asked for this copy, and no publisher has had a receipt for it. A publisher's
  /// three receipts promise that each of those poles keeps its copy.
  bool is_releasable = false;
  /// The poles that held the segment before further copies were made, the earliest first. Each new
  /// copy inherits them, so that it can be released when they return. Not empty if `is_releasable`.
  boost::container::static_vector<NodeId, kMaxOtherCustodianCount> earlier_holders;

  // The other fields are not persisted.
  /// Marks the `earlier_holders` that have reported that they lack the segment.
  std::bitset<kMaxOtherCustodianCount> lacking_holders;
  /// The `layer_count` that a restart would load.
  std::uint8_t durable_layer_count = 0;
  /// A publisher has handed the segment over and no longer pins it.
  bool is_handed_over = false;
  /// All its custodians have gone silent since, and too few poles have acknowledged it again.
  bool is_orphaned = false;
  /// CopyMonitor has found too few copies since, and whether it has found any.
  bool is_degraded = false;
  bool has_counted_copy = false;
  /// The store evicts the segment only when nothing else makes room.
  bool is_retained = false;
  /// In the latest inventory, no pole had more layers than the publisher knew of.
  bool is_absent_from_inventory = false;

  bool is_acknowledged() const { return is_handed_over && !is_orphaned; }
  /// Forgets what the poles have acknowledged, but not which were asked.
  void discard_receipts();
  /// Appends `pole` to `earlier_holders`, if it is new and there is room.
  void add_earlier_holder(NodeId pole);
  void record_lacking_holder(NodeId pole);
  /// Returns the `earlier_holders` that may still have the segment.
  std::vector<NodeId> list_possible_holders() const;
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
  /// Returns true if the disk had fewer entries at the start than had been written to it.
  bool has_lost_entries() const { return has_lost_entries_; }
  /// Returns false for a ledger that was new, or that an earlier release wrote.
  bool had_size_record() const { return had_size_record_; }
  /// A change to the result is persisted only after mark_changed().
  Obligation* find_obligation(SegmentKey key);
  /// Returns the obligation of `key`, which it creates if need be, and marks it changed.
  Obligation& add_obligation(SegmentKey key, SegmentKey stored_key);
  void mark_changed(SegmentKey key);
  void set_handed_over(Obligation& obligation, bool is_handed_over);
  void set_retained(Obligation& obligation, bool is_retained);
  void erase_obligation(SegmentKey key);
  /// Erases the obligations of `stream` whose stored keys contradict its record. Storage keys have
  /// no checksum.
  void erase_corrupt_obligations(const Stream& stream);
  /// Erases the obligations of `range`, and those of its segments that nothing else pins.
  void release_range(SegmentKeyRange range);
  void release_stream(StreamId stream) { release_range({stream}); }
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
  void load_earlier_holders();
  void load_size();
  void write_earlier_holders(SegmentKey key, const Obligation* obligation);
  void schedule_write(SegmentKey key, SegmentKey stored_key);
  /// Returns the layer count of each active obligation that it has written.
  std::map<SegmentKey, std::uint8_t> write_changes();

  // In ledger_suspension.cpp.
  void review_all_streams();
  void review_stream(StreamId stream);
  void schedule_source_review(StreamId source);
  void review_cut_sources();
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
  bool has_lost_entries_ = false;
  bool had_size_record_ = false;
  unsigned pending_commit_count_ = 0;
  unsigned failed_commit_count_ = 0;
  Timer commit_timer_;
  Timer review_timer_;
  /// The sources whose cuts have changed. Each is reviewed once for a batch of its cuts.
  std::set<StreamId> changed_sources_;
  Timer source_timer_{context_.environment.scheduler, [this] { review_cut_sources(); }};
  Timer prune_timer_;
  Timer reorder_timer_;
};

}  // namespace ridgecast::custody
