#pragma once

#include "custody/distant_copy_holder.hpp"

namespace ridgecast::custody {

/// Keeps this pole's advertisement in the HolderMap up to date with its whole copies.
class Advertiser {
 public:
  Advertiser(const CustodyContext& context, const Ledger& ledger,
             const DistantCopyHolder& distant_copies, HolderMap& map);

  /// Records that segments of `stream` have been stored.
  void record_growth(StreamId stream);
  /// Updates the advertisement after a delay.
  void schedule_review();

 private:
  void review_ranges();
  void add_ranges(const SegmentSets& sets, bool is_distant, std::vector<HeldRange>& ranges) const;

  const CustodyContext& context_;
  const Ledger& ledger_;
  const DistantCopyHolder& distant_copies_;
  HolderMap& map_;
  std::set<StreamId> growing_streams_;
  /// The previous review found growing streams too.
  bool was_growing_ = false;
  Timer timer_;
};

/// Returns at most `max_count` ranges that cover `ranges`, which must not overlap. It joins those
/// of one origin and kind, the closest in time first, and then omits the shortest.
std::vector<HeldRange> merge_ranges(std::vector<HeldRange> ranges, std::size_t max_count);

}  // namespace ridgecast::custody
