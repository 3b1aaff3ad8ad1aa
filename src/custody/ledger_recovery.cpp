#include "custody/ledger_recovery.hpp"

#include "custody/segment_keys.hpp"

namespace ridgecast::custody {

LedgerRecovery::LedgerRecovery(const CustodyContext& context, Ledger& ledger,
                               const SurplusReleaser& releaser,
                               const DistantCopyHolder& distant_copies,
                               std::function<void(SegmentKey)> on_recovered)
    : context_(context),
      ledger_(ledger),
      releaser_(releaser),
      on_recovered_(std::move(on_recovered)),
      stored_keys_(context.store.list_segments()),
      timer_(context.environment.scheduler, [this] { recover_changed_streams(); }) {
  // An entry that remains does not show that the segment had no other.
  if (!ledger.has_lost_entries()) {
    erase_pinned_keys();
    std::erase_if(stored_keys_, [&](SegmentKey key) { return distant_copies.has_copy(key); });
  }
  if (stored_keys_.empty()) return;
  for_each_version(context.directory, [&](StreamId id, const VersionHistory& version) {
    if (get_stream_range(stored_keys_, version.ancestors.empty() ? id : version.ancestors.front()))
      recover_stream(id);
  });
  erase_pinned_keys();
  context.store.protect_unpinned_segments([&](SegmentKey key) {
    return stored_keys_.contains(key) &&
           (ledger.has_lost_entries() ||
            (!ledger.had_size_record() && !context.directory.is_stream_known(key.stream)));
  });
  context.directory.add_custody_listener([this](StreamId id) {
    if (stored_keys_.empty()) return;
    // The directory is still evaluating its records.
    changed_streams_.insert(id);
    timer_.start_after(0s);
  });
}

void LedgerRecovery::erase_pinned_keys() {
  std::erase_if(stored_keys_, [&](SegmentKey key) { return context_.store.is_pinned(key); });
}

void LedgerRecovery::recover_changed_streams() {
  for (const StreamId id : std::exchange(changed_streams_, {})) recover_stream(id);
  erase_pinned_keys();
}

void LedgerRecovery::recover_stream(StreamId id) {
  const auto stream = context_.directory.find_stored_stream(id);
  if (!stream) return;
  ledger_.erase_corrupt_obligations(**stream);
  const SegmentKey first = get_stored_key(**stream, 0);
  for (const SegmentKey stored_key : get_stream_range(stored_keys_, first.stream)) {
    const SegmentKey key{id, stored_key.segment - first.segment};
    const bool is_included = !(*stream)->cut || (stored_key.segment >= first.segment &&
                                                 (*stream)->can_have_segment(key.segment));
    if (!is_included || ledger_.find_obligation(key) || releaser_.is_released(key) ||
        context_.store.get_segment_bytes(stored_key) == 0 ||
        context_.directory.get_custody_state(key) != CustodyState::required)
      continue;
    ledger_.add_obligation(key, stored_key).layer_count =
        std::max(1U, context_.store.get_layer_count(stored_key));
    on_recovered_(key);
  }
}

}  // namespace ridgecast::custody
