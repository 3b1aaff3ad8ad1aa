#pragma once

#include <deque>

#include "forwarder/pending_table.hpp"

namespace ridgecast {

/// The parts in which a node takes the live segment of one pending entry. Each part has an entry of
/// its own, which this set keeps pending.
class PartSet {
 public:
  /// `terms` are those of each part. They expire even if the segment is never completed.
  PartSet(PendingEntry& whole_entry, const ContentStore& store, unsigned part_count,
          const RequestTerms& terms);
  PartSet(const PartSet&) = delete;
  PartSet& operator=(const PartSet&) = delete;
  ~PartSet() { whole_entry_.parts = nullptr; }

  unsigned get_part_count() const { return waiters_.size(); }
  const RequestTerms& get_terms() const { return terms_; }
  SegmentKey get_part_key(unsigned index) const;
  /// Returns null if the part's request has failed, or if the pending table had no room for it.
  PendingEntry* find_entry(unsigned index) const { return waiters_[index].find_entry(); }
  /// Returns true if no part is expected to gain a layer.
  bool is_finished() const;
  /// Returns true if every part still has its entry.
  bool is_intact() const;
  /// Returns how many layers are complete in all parts.
  unsigned count_common_layers() const;
  /// Returns a number that rises whenever a part gains a layer or becomes final.
  unsigned get_revision() const { return revision_; }
  std::vector<ReceivedPart> list_parts() const;

  /// The parts' layers do not match the segment's manifest.
  bool has_mismatch = false;

 private:
  class PartWaiter final : public Waiter {
   public:
    explicit PartWaiter(PartSet& owner) : owner_(owner) {}

    PendingEntry* find_entry() const { return is_linked() ? &get_entry() : nullptr; }
    bool is_final() const { return !is_linked() || get_entry().is_satisfied(terms); }
    void on_entry_updated() override;
    void on_request_failed(ErrorCode reason) override;

   private:
    PartSet& owner_;
    unsigned reported_layer_count_ = 0;
    bool was_final_ = false;
  };

  void record_progress();

  PendingEntry& whole_entry_;
  const ContentStore& store_;
  RequestTerms terms_;
  std::deque<PartWaiter> waiters_;
  unsigned revision_ = 0;
};

}  // namespace ridgecast
