#include "directory/stream_entry.hpp"

namespace ridgecast::directory {

Revision::Revision(const StreamDescription& description, const Provenance& record_provenance)
    : provenance(record_provenance),
      origin(description.origin),
      retention(description.retention),
      retain_until(retention ? SiteTime::max()
                             : description.retain_until.value_or(SiteTime::max())),
      first_version(description.first_version.value_or(0)),
      start_segment(description.cut ? description.cut->first_segment : description.next_segment),
      segment_count(description.segment_count),
      number(description.revision),
      previous_number(description.previous_revision.value_or(number - 1)),
      kind(description.kind) {
  provenance.published_at = description.published_at;
  if (!description.cut) return;
  ancestors = description.cut->parents;
  ancestors.insert(ancestors.begin(), description.cut->source);
}

bool Revision::can_shorten_custody(const Revision& earlier) const {
  constexpr auto kForever = std::chrono::seconds::max();
  return kind != earlier.kind || ancestors != earlier.ancestors ||
         retention.value_or(kForever) < earlier.retention.value_or(kForever) ||
         retain_until < earlier.retain_until;
}

namespace {

/// `revision.retain_until` has passed. It applies to the first segment of a feed.
SegmentNumber count_expired_by_site_time(const Revision& revision, SiteTime site_time) {
  if (revision.kind != StreamKind::live) return kAnySegment;
  // A signed record can state any time, so the difference is limited first.
  const SegmentNumber segment_count = extrapolate_segment_count(
      0, site_time - std::max(revision.retain_until, site_time - kMaxRetention) - 1s);
  return segment_count < revision.segment_count.value_or(kAnySegment) ? segment_count : kAnySegment;
}

/// Ignores the revisions above `last_index`, and those of a key that does not own the version.
Expiry evaluate_revision_ages(const StreamEntry& entry, std::size_t last_index,
                              const RecordAges& ages) {
  const Revision& current = entry.get_revision();
  // Finds the last revision that is older than the retention period.
  Duration next_change = Duration::max();
  const Revision* successor = nullptr;
  for (std::size_t index = last_index + 1; index-- > 0;) {
    const Revision& revision = entry.revisions[index];
    if (revision.provenance.signer != current.provenance.signer) continue;
    const Duration excess_age = ages.get_age(revision.provenance.fingerprint) - *current.retention;
    if (excess_age < 0s) {
      next_change = std::min(next_change, -excess_age);
      successor = &revision;
      continue;
    }
    if (revision.segment_count) return successor ? Expiry{0, next_change} : Expiry{kAnySegment};
    // A missing revision may report a stall.
    if (successor &&
        (successor->number == revision.number || successor->previous_number > revision.number)) {
      return {revision.start_segment, next_change};
    }
    const Duration elapsed = excess_age - get_schedule_tolerance(revision.number);
    const std::int64_t count = elapsed < 0s ? 0 : elapsed / kSegmentDuration + 1;
    const SegmentNumber end =
        successor ? successor->segment_count.value_or(successor->start_segment) : kAnySegment - 1;
    if (revision.start_segment + count >= end) {
      return {end, successor ? std::optional(next_change) : std::nullopt};
    }
    return {static_cast<SegmentNumber>(revision.start_segment + count),
            std::min(next_change, count * kSegmentDuration - elapsed)};
  }
  return {0, next_change};
}

/// Returns the later of the expiries by the revision in force and by its signer's highest one.
Expiry evaluate_signer_revision_ages(const StreamEntry& entry, const RecordAges& ages) {
  std::size_t last_index = entry.revisions.size() - 1;
  while (entry.revisions[last_index].provenance.signer != entry.get_revision().provenance.signer)
    --last_index;
  const Expiry current = evaluate_revision_ages(entry, entry.current_index, ages);
  if (last_index == entry.current_index) return current;
  const Expiry last = evaluate_revision_ages(entry, last_index, ages);
  return last.first_segment < current.first_segment ? last : current;
}

}  // namespace

Expiry evaluate_expiry(const StreamEntry& entry, const RecordAges& ages, SiteTime site_time,
                       std::optional<Age> end_age, bool includes_untrusted_revisions) {
  const Revision& current = entry.get_revision();
  if (current.retain_until < site_time) return {count_expired_by_site_time(current, site_time)};
  if (!current.retention) return {};
  Expiry expiry = includes_untrusted_revisions
                      ? evaluate_signer_revision_ages(entry, ages)
                      : evaluate_revision_ages(entry, entry.current_index, ages);
  if (!end_age) return expiry;
  // As with a final revision, every segment was published before the end.
  const Duration remaining_time = *current.retention - *end_age;
  if (remaining_time <= 0s) return {kAnySegment};
  expiry.next_change = std::min(expiry.next_change.value_or(remaining_time), remaining_time);
  return expiry;
}

Expiry evaluate_custody_expiry(const StreamEntry& entry, const RecordAges& ages, SiteTime site_time,
                               std::optional<Age> end_age) {
  const Revision& current = entry.get_revision();
  if (current.retain_until >= site_time)
    return evaluate_expiry(entry, ages, site_time, end_age, /*includes_untrusted_revisions=*/true);
  const Provenance& first_record = entry.revisions.front().provenance;
  const SiteTime confirmed_time =
      std::clamp(first_record.published_at, 0s, site_time) +
      std::chrono::floor<SiteTime>(ages.get_calendar_age(first_record.fingerprint));
  Expiry expiry = evaluate_expiry(entry, ages, std::min(site_time, confirmed_time), end_age,
                                  /*includes_untrusted_revisions=*/true);
  if (confirmed_time < site_time && expiry.first_segment != kAnySegment) {
    expiry.next_change = std::max<Duration>(
        std::max(current.retain_until, confirmed_time) - confirmed_time + 1s, kSegmentDuration);
  }
  return expiry;
}

Duration get_time_since_expiry(const StreamEntry& entry, SegmentNumber segment,
                               const RecordAges& ages) {
  const auto retention = entry.get_revision().retention;
  if (!retention) return 0s;
  Duration segment_age = 0s;
  for (std::size_t index = entry.current_index + 1; index-- > 0;) {
    const Revision& revision = entry.revisions[index];
    if (revision.provenance.signer != entry.get_revision().provenance.signer) continue;
    Duration age = ages.get_age(revision.provenance.fingerprint);
    const bool is_scheduled = !revision.segment_count && segment >= revision.start_segment;
    if (is_scheduled) {
      age -= get_schedule_tolerance(revision.number) +
             kSegmentDuration * std::int64_t{segment - revision.start_segment};
    }
    segment_age = std::max(segment_age, age);
    // A clip's later revision renews its retention period.
    if (is_scheduled || revision.kind == StreamKind::clip) break;
  }
  return std::max<Duration>(segment_age - *retention, 0s);
}

}  // namespace ridgecast::directory
