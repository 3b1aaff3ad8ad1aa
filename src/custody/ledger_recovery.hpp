#pragma once

#include "custody/distant_copy_holder.hpp"

namespace ridgecast::custody {

/// Rebuilds the obligations that a pole's damaged ledger has lost, from its stored segments. It
/// cannot tell for which stream a segment was stored, so it takes it for all that require it: its
/// own, and the cuts that include it.
class LedgerRecovery {
 public:
  /// `on_recovered` runs for each rebuilt obligation.
  LedgerRecovery(const CustodyContext& context, Ledger& ledger, const SurplusReleaser& releaser,
                 const DistantCopyHolder& distant_copies,
                 std::function<void(SegmentKey)> on_recovered);

 private:
  /// Rebuilds the obligations of `id` whose segments are among `stored_keys_`.
  void recover_stream(StreamId id);
  void recover_changed_streams();
  void erase_pinned_keys();

  const CustodyContext& context_;
  Ledger& ledger_;
  const SurplusReleaser& releaser_;
  std::function<void(SegmentKey)> on_recovered_;
  /// After the start: the segments with no obligation. They wait for a restoration, or for a record
  /// that the directory has lost. The ledger's size shows a loss only at the first start after it.
  std::set<SegmentKey> stored_keys_;
  std::set<StreamId> changed_streams_;
  Timer timer_;
};

}  // namespace ridgecast::custody
