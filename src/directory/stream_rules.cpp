// The part of RecordIndex that derives the status of streams from the set of records.
#include <utility>

#include "directory/record_index.hpp"

namespace ridgecast::directory {
namespace {

template <typename Value>
void update_membership(std::set<Value>& values, Value value, bool is_member) {
  if (is_member) {
    values.insert(value);
  } else {
    values.erase(value);
  }
}

}  // namespace

Duration RecordIndex::get_time_to_cutoff(Fingerprint record,
                                         const RevocationTable::Cutoff& cutoff) const {
  return ages_.get_calendar_age(record) - ages_.get_calendar_age(cutoff.fingerprint) - cutoff.delay;
}

bool RecordIndex::is_dated_after(const Provenance& record, std::chrono::seconds time,
                                 Age time_age) const {
  // A date that follows the record's own arrival only shows that the signer's clock was ahead.
  const auto max_delay = std::chrono::ceil<std::chrono::seconds>(
      time_age - ages_.get_age(record.fingerprint) + kLateArrivalMargin);
  return record.published_at > time && record.published_at <= time + max_delay;
}

std::optional<Duration> RecordIndex::find_time_to_pending_cutoff(NodeId key_id,
                                                                 Fingerprint record) const {
  const auto cutoff = revocations_.find_pending_cutoff(key_id);
  if (!cutoff) return std::nullopt;
  // The margin spares what the missing lists may keep.
  return get_time_to_cutoff(record, *cutoff) + kLateArrivalMargin;
}

RevocationTable::Effect RecordIndex::get_revocation_effect(const Provenance& provenance) const {
  if (find_time_to_pending_cutoff(provenance.signer, provenance.fingerprint).value_or(0s) < 0s)
    return {.is_void = true};
  RevocationTable::Effect effect = revocations_.get_effect(provenance);
  const auto* cutoff = effect.is_void ? revocations_.find_cutoff(provenance.signer) : nullptr;
  if (cutoff && get_time_to_cutoff(provenance.fingerprint, *cutoff) >= 0s &&
      !is_dated_after(provenance, cutoff->time,
                      ages_.get_age(cutoff->fingerprint) + cutoff->delay)) {
    effect = {.revocation = cutoff->fingerprint};
  }
  return effect;
}

bool RecordIndex::is_void(const Provenance& provenance) const {
  return get_revocation_effect(provenance).is_void;
}

std::optional<Age> RecordIndex::find_time_since(SiteTime time) const {
  if (time >= trust_.get_site_time()) return std::nullopt;
  const SiteTimeHistory::Entry* setting = site_times_.find_first_after(time);
  return setting ? ages_.get_age(setting->second) : kMaxAge;
}

bool RecordIndex::is_younger_than_expiry(const Provenance& record) const {
  const std::optional<Age> expiry_age = find_time_since(record.signer_not_after);
  return expiry_age && ages_.get_age(record.fingerprint) + kLateArrivalMargin < *expiry_age;
}

bool RecordIndex::is_late(const Provenance& record) const {
  if (!is_younger_than_expiry(record)) return false;
  // All holders of the record may have been off. The signer's and the poles' wall clocks together
  // can show that.
  const SiteTimeHistory::Entry* setting = site_times_.find_first_after(record.signer_not_after);
  return !setting || is_dated_after(record, setting->first.time, ages_.get_age(setting->second)) ||
         ages_.get_calendar_age(record.fingerprint) + kLateArrivalMargin <
             ages_.get_calendar_age(setting->second);
}

bool RecordIndex::is_trusted(const Revision& revision) const {
  // The record of a prefix admits new packets, so it ends with its key.
  const bool is_ended_prefix = revision.kind == StreamKind::prefix &&
                               revision.provenance.signer_not_after < trust_.get_site_time();
  return !is_void(revision.provenance) && !is_late(revision.provenance) && !is_ended_prefix;
}

std::vector<Fingerprint> RecordIndex::list_records_ended_by(Fingerprint setting) const {
  std::vector<Fingerprint> records;
  const auto try_add_record = [&](const Provenance& record) {
    const SiteTimeHistory::Entry* expiry = site_times_.find_first_after(record.signer_not_after);
    if (!expiry || expiry->second != setting) return false;
    records.push_back(record.fingerprint);
    return true;
  };
  for (const auto& [id, entry] : streams_) {
    bool has_expired_key = false;
    for (const Revision& revision : entry.revisions)
      has_expired_key |= try_add_record(revision.provenance);
    if (!has_expired_key) continue;
    for (const FeedEndEntry& feed_end : get_feed_ends(id))
      records.push_back(feed_end.provenance.fingerprint);
  }
  for (const auto& [name, name_entry] : names_) {
    for (const WithdrawalEntry& withdrawal : name_entry.withdrawals)
      try_add_record(withdrawal.provenance);
  }
  return records;
}

bool RecordIndex::has_expired_before_arrival(const StreamEntry& entry) const {
  const Revision& revision = entry.get_revision();
  if (revision.kind != StreamKind::clip || !revision.retention) return false;
  // A publisher's calendar ages include the time before the hand-over. Its other ages follow the
  // poles'.
  const auto get_arrival_age = [&](const Provenance& record) {
    return role_ == NodeRole::publisher ? ages_.get_age(record.fingerprint)
                                        : ages_.get_calendar_age(record.fingerprint);
  };
  return std::ranges::any_of(get_feed_ends(entry.id), [&](const FeedEndEntry& end) {
    return end.is_from_origin && end.segment_count >= revision.number &&
           is_end_in_force(end, revision) &&
           get_arrival_age(end.provenance) + kLateArrivalMargin >=
               get_arrival_age(revision.provenance);
  });
}

bool RecordIndex::has_expired_before_revocation(const StreamEntry& entry) const {
  const Revision& revision = entry.get_revision();
  if (!revision.is_running_feed() || !revision.retention) return false;
  const RevocationTable::Effect effect = get_revocation_effect(revision.provenance);
  if (!effect.is_void || !effect.revocation) return false;
  std::optional<SegmentNumber> end_count = entry.revisions.back().segment_count;
  SegmentNumber reported_count = 0;
  Age newest_age = kMaxAge;
  for (const Revision& other : entry.revisions) {
    if (other.provenance.signer != revision.provenance.signer) return false;
    newest_age = std::min(newest_age, ages_.get_age(other.provenance.fingerprint));
  }
  for (const FeedEndEntry& end : get_feed_ends(entry.id)) {
    reported_count = std::max(reported_count, end.segment_count);
    if (end.progress_revision || end.is_lower_bound || end.provenance.signer != revision.origin)
      continue;
    end_count = std::max(end_count.value_or(0), end.segment_count);
    newest_age = std::min(newest_age, ages_.get_age(end.provenance.fingerprint));
  }
  return end_count && reported_count <= *end_count &&
         newest_age >= ages_.get_age(*effect.revocation) + *revision.retention;
}

Expiry RecordIndex::evaluate_retention(const StreamEntry& entry, Signers signers) const {
  const FeedLength length = evaluate_feed_length(entry);
  if (signers == Signers::site_key)
    return evaluate_custody_expiry(entry, ages_, trust_.get_site_time(), length.end_age);
  const Expiry expiry = evaluate_expiry(entry, ages_, trust_.get_site_time(), length.end_age,
                                        !is_trusted(entry.get_revision()));
  // Nothing after a certain end or a cutoff is served. Custody goes on, since both can be raised.
  const SegmentNumber end = std::min(length.is_certain ? length.segment_count : kAnySegment,
                                     get_kept_limit(entry, entry.get_revision()));
  const bool has_expired = expiry.first_segment >= std::max(end, 1U);
  return has_expired || has_expired_before_arrival(entry) || has_expired_before_revocation(entry)
             ? Expiry{kAnySegment}
             : expiry;
}

bool RecordIndex::is_in_force(const WithdrawalEntry& withdrawal) const {
  if (withdrawal.is_erasure) return true;
  const Provenance& record = withdrawal.provenance;
  return !is_void(record) && !restorations_.contains(record.fingerprint) &&
         (withdrawal.is_from_site || !is_late(record));
}

bool RecordIndex::covers_stream(const Withdrawal& withdrawal, const StreamEntry& entry) {
  // A higher revision cannot attach a version to a withdrawn feed.
  const std::uint64_t first_version = entry.revisions.front().first_version;
  return withdrawal.covers_version(entry.version) ||
         (withdrawal.covers_continuations && first_version > 0 &&
          withdrawal.covers_version(first_version));
}

bool RecordIndex::covers_only_erased_streams(const WithdrawalEntry& withdrawal) const {
  const auto is_erased = [](const StreamEntry* entry) {
    return entry->status.state == VersionState::erased;
  };
  bool has_version = false;
  for (const StreamEntry* entry : get_name_entry(withdrawal.name).versions) {
    if (!covers_stream(withdrawal, *entry)) continue;
    if (!is_erased(entry) || !std::ranges::all_of(list_descendants(entry->id), is_erased))
      return false;
    has_version = true;
  }
  return has_version;
}

std::size_t RecordIndex::select_revision(const StreamEntry& entry) const {
  // A version belongs to the key of its oldest trusted revision. Under another key's revision its
  // stored manifests would fail verification, and be erased as corrupt.
  const auto get_age = [&](const Revision& revision) {
    return ages_.get_age(revision.provenance.fingerprint);
  };
  const Revision* oldest = nullptr;
  for (const Revision& revision : entry.revisions) {
    if ((!oldest || get_age(revision) > get_age(*oldest)) && is_trusted(revision))
      oldest = &revision;
  }
  const auto is_eligible = [&](const Revision& revision) {
    return is_trusted(revision) && (revision.provenance.signer == oldest->provenance.signer ||
                                    get_age(revision) + kLateArrivalMargin >= get_age(*oldest));
  };
  std::size_t index = entry.revisions.size() - 1;
  while (index > 0 && !is_eligible(entry.revisions[index])) --index;
  return index;
}

VersionState RecordIndex::evaluate_withdrawals(const StreamEntry& entry, Signers signers) const {
  if (erased_sources_.contains(entry.id)) return VersionState::erased;
  VersionState state = VersionState::active;
  for (const WithdrawalEntry& withdrawal : get_name_entry(*entry.name).withdrawals) {
    if (signers == Signers::site_key && !withdrawal.is_from_site) continue;
    if (!covers_stream(withdrawal, entry) || !is_in_force(withdrawal)) continue;
    if (withdrawal.is_erasure) return VersionState::erased;
    state = VersionState::withdrawn;
  }
  return state;
}

VersionState RecordIndex::evaluate_site_orders(const StreamEntry& entry) const {
  return erased_streams_.contains(entry.id) ? VersionState::erased
                                            : evaluate_withdrawals(entry, Signers::site_key);
}

bool RecordIndex::has_conflicting_revision(const StreamEntry& entry) const {
  return std::ranges::any_of(
      std::span(entry.revisions).first(entry.current_index), [&](const Revision& earlier) {
        return entry.get_revision().can_shorten_custody(earlier) && is_trusted(earlier);
      });
}

VersionState RecordIndex::evaluate_state(const StreamEntry& entry, Signers signers) const {
  if (erased_streams_.contains(entry.id)) return VersionState::erased;
  VersionState state = evaluate_withdrawals(entry, signers);
  const auto raise_state = [&](VersionState other) { state = std::max(state, other); };
  const Revision& revision = entry.get_revision();
  // A limit alone never ends custody, because a later record can raise it.
  if (evaluate_retention(entry, signers).first_segment == kAnySegment)
    raise_state(VersionState::expired);
  if (!is_trusted(revision)) raise_state(VersionState::untrusted);
  // A neighbour has returned an evicted record. These two states are final.
  const std::optional<VersionState> last_state = tombstones_.find_state(entry.id);
  if (last_state == VersionState::expired || last_state == VersionState::erased)
    raise_state(*last_state);
  for (const StreamId id : revision.ancestors)
    raise_state(evaluate_ancestor(revision, id, signers));
  return state;
}

VersionState RecordIndex::evaluate_ancestor(const Revision& cut, StreamId ancestor_id,
                                            Signers signers) const {
  const bool is_source = ancestor_id == cut.ancestors.front();
  const StreamEntry* ancestor = find_stream(ancestor_id);
  if (!ancestor) {
    if (erased_sources_.contains(ancestor_id)) return VersionState::erased;
    const VersionState last_state =
        tombstones_.find_state(ancestor_id).value_or(VersionState::active);
    // An erasure order erases only the streams that it names.
    if (last_state == VersionState::erased && erased_streams_.contains(ancestor_id))
      return VersionState::withdrawn;
    return is_source || last_state >= VersionState::withdrawn ? last_state : VersionState::active;
  }
  if (!is_source) return evaluate_withdrawals(*ancestor, signers);
  const bool is_untrusted =
      !is_trusted(ancestor->get_revision()) || is_cut_beyond_end(cut, *ancestor);
  return std::max(evaluate_withdrawals(*ancestor, signers),
                  is_untrusted ? VersionState::untrusted : VersionState::active);
}

bool RecordIndex::is_cut_beyond_end(const Revision& cut, const StreamEntry& source) const {
  // An erasure spares the segments of a cut that it does not name, and an end that was measured
  // after it says nothing about those.
  const StreamStatus limits = evaluate_limits(source);
  return cut.get_source_end() > get_kept_limit(source, source.get_revision()) ||
         (cut.get_source_end() > limits.end_limit && limits.end_limit < limits.erasure_limit);
}

const StreamEntry* RecordIndex::find_head(const NameEntry& name) const {
  const auto head = std::ranges::find_if(name.versions, [&](const StreamEntry* entry) {
    const Revision& revision = entry->get_revision();
    // A cut that was erased with its source, and not for its own key, still replaces the lower
    // versions.
    const auto explains_erasure = [&](StreamId ancestor_id) {
      const StreamEntry* ancestor = find_stream(ancestor_id);
      if (!ancestor) return false;
      const bool is_erased_with_other_key =
          ancestor->get_revision().provenance.signer != revision.provenance.signer &&
          (erased_streams_.contains(ancestor_id) ||
           revision.get_source_end() > ancestor->status.erasure_limit);
      return is_erased_with_other_key ||
             evaluate_withdrawals(*ancestor, Signers::site_key) != VersionState::active;
    };
    const bool is_erased_with_key = erased_streams_.contains(entry->id) &&
                                    revocations_.has_erasure(revision.provenance.signer) &&
                                    std::ranges::none_of(revision.ancestors, explains_erasure);
    return !is_void(revision.provenance) && !is_late(revision.provenance) && !is_erased_with_key &&
           ((name.withdrawals.empty() && erased_sources_.empty()) ||
            evaluate_withdrawals(*entry, Signers::all) == VersionState::active);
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
  if (!entry) return false;
  const StreamStatus& status = entry->status;
  const bool is_in_erased_tail =
      key.segment >= status.erasure_limit && key.segment < status.cut_end_segment;
  if (key.segment >= status.first_segment && !is_in_erased_tail) return false;
  return std::ranges::none_of(list_active_cuts(key.stream), [&](const Revision* cut) {
    return cut->includes_segment(key.segment);
  });
}

bool RecordIndex::is_kept_by_cut(SegmentKey key) const {
  return std::ranges::any_of(list_descendants(key.stream), [&](const StreamEntry* cut) {
    const Revision& revision = cut->get_revision();
    return cut->status.custody_state < VersionState::expired && !revision.ancestors.empty() &&
           revision.ancestors.front() == key.stream &&
           (key.segment == kAnySegment || revision.includes_segment(key.segment));
  });
}

CustodyState RecordIndex::get_custody_state(SegmentKey key) const {
  const StreamEntry* entry = find_stream(key.stream);
  StreamStatus status = entry ? entry->status : StreamStatus{};
  if (const auto last_state = entry ? std::nullopt : tombstones_.find_state(key.stream))
    status.custody_state = std::max(*last_state, VersionState::expired);
  if (status.custody_state == VersionState::erased || key.segment >= status.erasure_limit ||
      (!entry && (erased_streams_.contains(key.stream) || erased_sources_.contains(key.stream)))) {
    return CustodyState::erased;
  }
  return status.custody_state >= VersionState::expired || key.segment < status.first_custody_segment
             ? CustodyState::suspended
             : CustodyState::required;
}

Age RecordIndex::get_withdrawal_age(const StreamEntry& entry) const {
  Age age = 0s;
  for (const WithdrawalEntry& withdrawal : get_name_entry(*entry.name).withdrawals) {
    if (withdrawal.is_from_site && covers_stream(withdrawal, entry) && is_in_force(withdrawal))
      age = std::max(age, ages_.get_age(withdrawal.provenance.fingerprint));
  }
  return age;
}

Duration RecordIndex::get_time_since_custody(SegmentKey key) const {
  const StreamEntry* entry = find_stream(key.stream);
  if (!entry) return kMaxAge;
  const Revision& revision = entry->get_revision();
  Age age =
      std::max(get_withdrawal_age(*entry), find_time_since(revision.retain_until).value_or(0s));
  for (const StreamId id : revision.ancestors) {
    if (const StreamEntry* ancestor = find_stream(id))
      age = std::max(age, get_withdrawal_age(*ancestor));
  }
  return std::max<Duration>(age, get_time_since_expiry(*entry, key.segment, ages_));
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
  const Revision& revision = entry.get_revision();
  const Expiry expiry = evaluate_retention(entry, Signers::all);
  const Expiry custody_expiry = evaluate_retention(entry, Signers::site_key);
  StreamStatus status = evaluate_limits(entry);
  status.state = evaluate_state(entry);
  status.fingerprint = revision.provenance.fingerprint;
  status.first_segment = expiry.first_segment;
  // A stolen key can stop the service of its video, but must not free its bytes.
  const bool has_conflict = has_conflicting_revision(entry);
  status.custody_state =
      has_conflict ? evaluate_site_orders(entry) : evaluate_state(entry, Signers::site_key);
  status.first_custody_segment = has_conflict ? 0 : custody_expiry.first_segment;
  // The custodians of a cut that an erasure order does not name keep its segments.
  if ((status.state == VersionState::expired || erased_streams_.contains(entry.id)) &&
      !list_active_cuts(entry.id).empty()) {
    status.state = VersionState::cut_source;
    status.first_segment = kAnySegment;
  }
  if (status.erasure_limit != kAnySegment) {
    for (const Revision* cut : list_active_cuts(entry.id)) {
      if (cut->get_source_end() > status.erasure_limit)
        status.cut_end_segment = std::max(status.cut_end_segment, cut->get_source_end());
    }
  }
  // The poles refute an early end that has made a feed expire, or that excludes a cut of it.
  const auto is_beyond_end = [&](const StreamEntry* cut) {
    return cut->get_revision().get_source_end() > status.end_limit;
  };
  const bool can_be_raised =
      status.is_servable() || (status.state == VersionState::expired &&
                               (status.custody_state == VersionState::active ||
                                std::ranges::any_of(list_descendants(entry.id), is_beyond_end)));
  update_membership(unfinished_feeds_, entry.id, revision.is_running_feed() && can_be_raised);
  update_membership(calendar_dependent_records_, status.fingerprint,
                    status.is_servable() && (is_younger_than_expiry(revision.provenance) ||
                                             is_raised_after_outage(entry) ||
                                             revocations_.get_effect(revision.provenance).is_void));
  for (const WithdrawalEntry& withdrawal : get_name_entry(*entry.name).withdrawals) {
    if (!covers_stream(withdrawal, entry)) continue;
    const Provenance& record = withdrawal.provenance;
    update_membership(calendar_dependent_records_, record.fingerprint,
                      is_younger_than_expiry(record) && is_in_force(withdrawal));
  }
  expiry_queue_.erase({entry.next_expiry, entry.id});
  const Duration next_change = std::min(expiry.next_change.value_or(Duration::max()),
                                        custody_expiry.next_change.value_or(Duration::max()));
  // The expiry of a withdrawn cut or source can still complete the erasure of a cut.
  const bool is_expiry_relevant =
      status.custody_state <= VersionState::expired ||
      (status.custody_state == VersionState::withdrawn &&
       (!revision.ancestors.empty() || !list_descendants(entry.id).empty()));
  if (next_change != Duration::max() && is_expiry_relevant) {
    entry.next_expiry = scheduler_.now() + next_change;
    expiry_queue_.emplace(entry.next_expiry, entry.id);
  }
  if (status != entry.status) events_.on_status_changed(entry, std::exchange(entry.status, status));
}

}  // namespace ridgecast::directory
