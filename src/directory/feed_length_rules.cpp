// The part of RecordIndex that derives the length of feeds that have no final revision.
#include "directory/record_index.hpp"

namespace ridgecast::directory {

std::span<const RecordIndex::FeedEndEntry> RecordIndex::get_feed_ends(StreamId id) const {
  const auto found = feed_ends_.find(id);
  return found == feed_ends_.end() ? std::span<const FeedEndEntry>() : found->second;
}

SegmentNumber RecordIndex::estimate_segment_count(
    const StreamEntry& entry, const Revision& revision,
    const std::function<Duration(Fingerprint)>& get_elapsed_time) const {
  SegmentNumber segment_count = extrapolate_segment_count(
      revision.start_segment, std::max(get_elapsed_time(revision.provenance.fingerprint), 0us));
  for (const FeedEndEntry& report : get_feed_ends(entry.id)) {
    if (report.progress_revision < revision.number || is_void(report.provenance)) continue;
    if (const Duration elapsed = get_elapsed_time(report.provenance.fingerprint); elapsed >= 0s) {
      segment_count =
          std::max(segment_count, extrapolate_segment_count(report.segment_count, elapsed));
    }
  }
  return segment_count;
}

SegmentNumber RecordIndex::get_kept_limit(const StreamEntry& entry,
                                          const Revision& revision) const {
  const RevocationTable::Effect effect = revocations_.get_effect(revision.provenance);
  if (!effect.is_void || revision.segment_count || is_void(revision.provenance))
    return effect.segment_limit;
  const RevocationTable::Cutoff& cutoff = *revocations_.find_cutoff(revision.provenance.signer);
  return estimate_segment_count(
      entry, revision, [&](Fingerprint record) { return get_time_to_cutoff(record, cutoff); });
}

bool RecordIndex::is_end_in_force(const FeedEndEntry& feed_end, const Revision& revision) const {
  if (feed_end.progress_revision || is_void(feed_end.provenance)) return false;
  if (feed_end.provenance.signer == revision.origin) return true;
  if (feed_end.is_from_origin) return false;
  const auto revocation_generation = revocations_.find_generation(revision.provenance.signer);
  if (revocation_generation && feed_end.generations.revocation >= *revocation_generation &&
      feed_end.provenance.signer == trust_.get_site_certificate()->public_key.get_id()) {
    return true;
  }
  // The feed may have continued after a correction undid an earlier expiry.
  const auto* expiry = site_times_.find_first_after(revision.provenance.signer_not_after);
  return expiry && feed_end.generations.site_time >= expiry->first.generation;
}

RecordIndex::FeedLength RecordIndex::evaluate_feed_length(const StreamEntry& entry) const {
  const Revision& revision = entry.get_revision();
  if (!revision.is_running_feed()) return {};
  FeedLength length{.end_age = find_time_since(revision.provenance.signer_not_after)};
  if (length.end_age) {
    // The limit keeps an expired key from adding what it has recorded since.
    const Duration tolerance = get_schedule_tolerance(revision.number);
    length.segment_count = estimate_segment_count(entry, revision, [&](Fingerprint record) {
      const Duration elapsed = ages_.get_age(record) - *length.end_age;
      if (record == revision.provenance.fingerprint) return std::max(elapsed, 0us) + tolerance;
      return elapsed < 0s ? elapsed : elapsed + tolerance;
    });
  }
  std::optional<SegmentNumber> stated_count;
  SegmentNumber stored_count = 0;
  Age newest_age = length.end_age.value_or(kMaxAge);
  for (const FeedEndEntry& feed_end : get_feed_ends(entry.id)) {
    if (is_end_in_force(feed_end, revision)) {
      stated_count = std::max(stated_count.value_or(0), feed_end.segment_count);
      length.is_certain |= !feed_end.is_lower_bound;
    } else if (feed_end.progress_revision && !is_void(feed_end.provenance)) {
      stored_count = std::max(stored_count, feed_end.segment_count);
    } else {
      continue;
    }
    newest_age = std::min(newest_age, ages_.get_age(feed_end.provenance.fingerprint));
  }
  if (stated_count || length.end_age) {
    length.segment_count = std::min(length.segment_count, stated_count.value_or(kAnySegment));
    length.segment_count = std::min(std::max(length.segment_count, stored_count), kAnySegment - 1);
    length.end_age = newest_age;
  }
  if (const auto revocation = get_revocation_effect(revision.provenance).revocation)
    length.end_age = std::min(newest_age, ages_.get_age(*revocation));
  return length;
}

std::vector<Provenance> RecordIndex::list_length_records(const StreamEntry& entry) const {
  const Revision& revision = entry.get_revision();
  if (!revision.is_running_feed() || entry.status.get_end() == kAnySegment) return {};
  // The highest FeedProgress, the highest lower bound and the highest certain FeedEnd.
  std::array<const FeedEndEntry*, 3> highest_records{};
  for (const FeedEndEntry& feed_end : get_feed_ends(entry.id)) {
    const bool is_end = is_end_in_force(feed_end, revision);
    if (!is_end && (!feed_end.progress_revision || is_void(feed_end.provenance))) continue;
    const FeedEndEntry*& highest = highest_records[!is_end ? 0 : feed_end.is_lower_bound ? 1 : 2];
    if (!highest || feed_end.segment_count > highest->segment_count) highest = &feed_end;
  }
  std::vector<Provenance> records;
  for (const FeedEndEntry* record : highest_records) {
    if (record) records.push_back(record->provenance);
  }
  return records;
}

StreamStatus RecordIndex::evaluate_limits(const StreamEntry& entry) const {
  const SegmentNumber erasure_limit = revocations_.get_erasure_limit(entry);
  const SegmentNumber segment_limit =
      std::min(get_kept_limit(entry, entry.get_revision()), erasure_limit);
  const FeedLength length = evaluate_feed_length(entry);
  return {.segment_limit = segment_limit,
          .erasure_limit = erasure_limit,
          .end_limit = length.segment_count,
          .is_length_estimated = !length.is_certain && length.segment_count < segment_limit};
}

std::optional<UnfinishedFeed> RecordIndex::find_unfinished_feed(StreamId id) const {
  if (!unfinished_feeds_.contains(id)) return std::nullopt;
  const StreamEntry& entry = *find_stream(id);
  const StreamStatus& status = entry.status;
  UnfinishedFeed feed{.origin = entry.get_revision().origin,
                      .highest_revision = entry.revisions.back().number};
  if (status.end_limit < status.segment_limit) {
    feed.accounted_count = status.end_limit;
  } else if (status.segment_limit == kAnySegment) {
    feed.accounted_count = estimate_segment_count(
        entry, entry.get_revision(), [this](Fingerprint record) { return ages_.get_age(record); });
  }
  const auto is_origin_end = [&](const FeedEndEntry& feed_end) {
    return feed_end.provenance.signer == feed.origin &&
           is_end_in_force(feed_end, entry.get_revision());
  };
  if (std::ranges::none_of(get_feed_ends(id), is_origin_end))
    feed.key_expiry_age = find_time_since(entry.get_revision().provenance.signer_not_after);
  return feed;
}

std::vector<StreamId> RecordIndex::list_unfinished_feeds() const {
  return {unfinished_feeds_.begin(), unfinished_feeds_.end()};
}

}  // namespace ridgecast::directory
