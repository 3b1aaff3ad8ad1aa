// The part of RecordIndex that derives the status of streams from the set of records.
#include <utility>

#include "directory/record_index.hpp"

namespace ridgecast::directory {

bool RecordIndex::is_void(const Provenance& provenance) const {
  return revocations_.get_effect(provenance).is_void;
}

bool RecordIndex::is_trusted(const StreamEntry& entry) const {
  const Provenance& provenance = entry.get_revision().provenance;
  return !is_void(provenance) && provenance.signer_not_after >= trust_.get_site_time();
}

bool RecordIndex::is_in_force(const WithdrawalEntry& withdrawal) const {
  return withdrawal.is_erasure || (!is_void(withdrawal.provenance) &&
                                   !restorations_.contains(withdrawal.provenance.fingerprint));
}

std::size_t RecordIndex::select_revision(const StreamEntry& entry) const {
  std::size_t index = entry.revisions.size() - 1;
  while (index > 0 && is_void(entry.revisions[index].provenance)) --index;
  return index;
}

VersionState RecordIndex::evaluate_withdrawals(const StreamEntry& entry) const {
  VersionState state = VersionState::active;
  for (const WithdrawalEntry& withdrawal : get_name_entry(*entry.name).withdrawals) {
    if (!withdrawal.covers_version(entry.version) || !is_in_force(withdrawal)) continue;
    if (withdrawal.is_erasure) return VersionState::erased;
    state = VersionState::withdrawn;
  }
  return state;
}

VersionState RecordIndex::evaluate_state(const StreamEntry& entry) const {
  VersionState state = evaluate_withdrawals(entry);
  const auto raise_state = [&](VersionState other) { state = std::max(state, other); };
  const Revision& revision = entry.get_revision();
  if (evaluate_expiry(entry, ages_, trust_.get_site_time()).first_segment >=
      revocations_.get_effect(revision.provenance).segment_limit) {
    raise_state(VersionState::expired);
  }
  if (!is_trusted(entry)) raise_state(VersionState::untrusted);

  for (const StreamId id : revision.ancestors) {
    const StreamEntry* ancestor = find_stream(id);
    if (!ancestor) continue;
    raise_state(evaluate_withdrawals(*ancestor));
    if (id != revision.ancestors.front()) continue;
    const SegmentNumber limit =
        revocations_.get_effect(ancestor->get_revision().provenance).segment_limit;
    if (!is_trusted(*ancestor) ||
        revision.start_segment + revision.segment_count.value_or(0) > limit) {
      raise_state(VersionState::untrusted);
    }
  }
  return state;
}

const StreamEntry* RecordIndex::find_head(const NameEntry& name) const {
  const auto head = std::ranges::find_if(name.versions, [&](const StreamEntry* entry) {
    return !is_void(entry->get_revision().provenance) &&
           (name.withdrawals.empty() || evaluate_withdrawals(*entry) == VersionState::active);
  });
  return head == name.versions.end() ? nullptr : *head;
}

bool RecordIndex::is_playable(const StreamEntry* entry) const {
  if (!entry || entry->status.state != VersionState::active) return false;
  const auto& ancestors = entry->get_revision().ancestors;
  const StreamEntry* source = ancestors.empty() ? entry : find_stream(ancestors.front());
  return source && source->status.is_servable();
}

std::vector<const Revision*> RecordIndex::list_active_cuts(StreamId source) const {
  std::vector<const Revision*> cuts;
  for (const StreamEntry* cut : list_descendants(source)) {
    const Revision& revision = cut->get_revision();
    if (!revision.ancestors.empty() && revision.ancestors.front() == source &&
        evaluate_state(*cut) == VersionState::active) {
      cuts.push_back(&revision);
    }
  }
  return cuts;
}

bool RecordIndex::is_segment_expired(SegmentKey key) const {
  const StreamEntry* entry = find_stream(key.stream);
  if (!entry || key.segment >= entry->status.first_segment) return false;
  return std::ranges::none_of(list_active_cuts(key.stream), [&](const Revision* cut) {
    return key.segment >= cut->start_segment &&
           key.segment - cut->start_segment < cut->segment_count;
  });
}

void RecordIndex::mark_stale(const StreamEntry& entry) {
  std::vector<const StreamEntry*> affected = list_descendants(entry.id);
  affected.push_back(&entry);
  for (const StreamEntry* stream : affected) {
    stale_streams_.insert(stream->id);
    for (const Revision& revision : stream->revisions) {
      if (!revision.ancestors.empty()) stale_streams_.insert(revision.ancestors.front());
    }
  }
}

void RecordIndex::on_ages_raised() {
  // Ages come in many small pages.
  constexpr Duration kBatchDelay = 500ms;
  are_all_streams_stale_ = true;
  refresh_timer_.start_no_later_than(scheduler_.now() + kBatchDelay);
}

void RecordIndex::refresh_streams() {
  while (!expiry_queue_.empty() && expiry_queue_.begin()->first <= scheduler_.now()) {
    mark_stale(streams_[expiry_queue_.extract(expiry_queue_.begin()).value().second]);
  }
  std::vector<StreamEntry*> entries;
  if (std::exchange(are_all_streams_stale_, false)) {
    stale_streams_.clear();
    for (auto& [id, entry] : streams_) entries.push_back(&entry);
  }
  for (const StreamId id : std::exchange(stale_streams_, {})) {
    if (streams_.contains(id)) entries.push_back(&streams_[id]);
  }
  // A stream's state depends on the revisions in force of its ancestors and descendants.
  for (StreamEntry* entry : entries) entry->current_index = select_revision(*entry);
  for (StreamEntry* entry : entries) refresh_stream(*entry);
  if (!expiry_queue_.empty()) refresh_timer_.start_no_later_than(expiry_queue_.begin()->first);
}

void RecordIndex::refresh_stream(StreamEntry& entry) {
  const Provenance& provenance = entry.get_revision().provenance;
  const Expiry expiry = evaluate_expiry(entry, ages_, trust_.get_site_time());
  StreamStatus status{evaluate_state(entry), provenance.fingerprint, expiry.first_segment,
                      revocations_.get_effect(provenance).segment_limit,
                      revocations_.is_erasure(provenance.signer)};
  if (status.state == VersionState::expired && !list_active_cuts(entry.id).empty()) {
    status.state = VersionState::cut_source;
  }
  expiry_queue_.erase({entry.next_expiry, entry.id});
  if (expiry.next_change && status.state <= VersionState::expired) {
    entry.next_expiry = scheduler_.now() + *expiry.next_change;
    expiry_queue_.emplace(entry.next_expiry, entry.id);
  }
  if (status != entry.status) events_.on_status_changed(entry, std::exchange(entry.status, status));
}

}  // namespace ridgecast::directory
