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

SegmentNumber RecordIndex::get_pending_limit(const StreamEntry& entry) const {
  const Revision& revision = entry.get_revision();
  const NodeId signer = revision.provenance.signer;
  if (!revision.is_running_feed() || !revocations_.find_pending_cutoff(signer)) return kAnySegment;
  return estimate_segment_count(entry, revision, [&](Fingerprint record) {
    return *find_time_to_pending_cutoff(signer, record);
  });
}

bool RecordIndex::is_end_in_force(const FeedEndEntry& feed_end, const Revision& revision) const {
  if (feed_end.progress_revision || is_void(feed_end.provenance)) return false;
  if (feed_end.provenance.signer == revision.origin) return true;
  if (feed_end.is_from_successor) return !is_late(feed_end.provenance);
  if (feed_end.is_from_origin) return false;
  // A revoked origin cannot continue its feed, nor end it.
  for (const NodeId key_id : {revision.provenance.signer, revision.origin}) {
    const auto generation = revocations_.find_generation(key_id);
    if (generation && feed_end.generations.revocation >= *generation &&
        feed_end.provenance.signer == trust_.get_site_certificate()->public_key.get_id()) {
      return true;
    }
  }
  // The feed may have continued after a correction undid an earlier expiry.
  const auto* expiry = site_times_.find_first_after(revision.provenance.signer_not_after);
  return expiry && feed_end.generations.site_time >= expiry->first.generation;
}

SegmentNumber RecordIndex::estimate_count_at_expiry(
    const StreamEntry& entry, Age expiry_age,
    const std::function<Age(Fingerprint)>& get_age) const {
  const Revision& revision = entry.get_revision();
  const Duration tolerance = get_schedule_tolerance(revision.number);
  return estimate_segment_count(entry, revision, [&](Fingerprint record) {
    const Duration elapsed = get_age(record) - expiry_age;
    if (record == revision.provenance.fingerprint) return std::max(elapsed, 0us) + tolerance;
    return elapsed < 0s ? elapsed : elapsed + tolerance;
  });
}

SegmentNumber RecordIndex::get_progress_limit(const StreamEntry& entry) const {
  const Provenance& record = entry.get_revision().provenance;
  const SiteTimeHistory::Entry* expiry = site_times_.find_first_after(record.signer_not_after);
  if (!expiry) return kAnySegment;
  // A pole reports at once what it stores ahead of the schedule, so the records from before the
  // expiry account for all that it had then. Their ages omit any time for which all holders were
  // off.
  const Age expiry_age = ages_.get_calendar_age(expiry->second);
  const auto get_age = [this](Fingerprint other) { return ages_.get_calendar_age(other); };
  SegmentNumber limit = estimate_count_at_expiry(entry, expiry_age, get_age);
  for (const FeedEndEntry& report : get_feed_ends(entry.id)) {
    if (report.progress_revision &&
        (get_age(report.provenance.fingerprint) + kLateArrivalMargin >= expiry_age ||
         !is_younger_than_expiry({report.provenance.fingerprint, {}, record.signer_not_after}))) {
      limit = std::max(limit, report.segment_count);
    }
  }
  // Poles of earlier releases reported no backlog. The camera's clock shows what it had recorded.
  if (record.published_at >= trust_.get_site_certificate()->not_before &&
      record.published_at <= expiry->first.time) {
    limit = std::max(limit, extrapolate_segment_count(0, expiry->first.time - record.published_at));
  }
  return limit;
}

bool RecordIndex::is_raised_after_outage(const StreamEntry& entry) const {
  const Revision& revision = entry.get_revision();
  const auto* expiry = site_times_.find_first_after(revision.provenance.signer_not_after);
  if (!expiry || !revision.is_running_feed()) return false;
  const auto get_downtime = [this](Fingerprint record) {
    return ages_.get_calendar_age(record) - ages_.get_age(record);
  };
  return get_downtime(revision.provenance.fingerprint) >
         get_downtime(expiry->second) + kLateArrivalMargin;
}

bool RecordIndex::can_raise_final_revision(const StreamEntry& entry) const {
  const Revision& revision = entry.get_revision();
  // A thief can have added segments under a revision that is no longer in force.
  return revision.kind == StreamKind::live && revision.segment_count &&
         &revision == &entry.revisions.back() && !trust_.is_revoked(revision.provenance.signer);
}

const RecordIndex::FeedEndEntry* RecordIndex::find_excess_progress(const StreamEntry& entry) const {
  if (!can_raise_final_revision(entry)) return nullptr;
  const Revision& revision = entry.get_revision();
  const FeedEndEntry* highest = nullptr;
  for (const FeedEndEntry& report : get_feed_ends(entry.id)) {
    if (report.progress_revision && !is_void(report.provenance) &&
        report.segment_count > (highest ? highest->segment_count : *revision.segment_count)) {
      highest = &report;
    }
  }
  return highest;
}

RecordIndex::FeedLength RecordIndex::evaluate_feed_length(const StreamEntry& entry) const {
  const Revision& revision = entry.get_revision();
  if (!revision.is_running_feed()) return {};
  FeedLength length{.end_age = find_time_since(revision.provenance.signer_not_after)};
  SegmentNumber progress_limit = kAnySegment;
  if (length.end_age) {
    // The limits keep an expired key from adding what it has recorded since.
    length.segment_count = estimate_count_at_expiry(
        entry, *length.end_age, [this](Fingerprint record) { return ages_.get_age(record); });
    progress_limit = std::max(length.segment_count, get_progress_limit(entry));
  }
  std::optional<SegmentNumber> stated_count;
  Age newest_age = length.end_age.value_or(kMaxAge);
  for (const FeedEndEntry& feed_end : get_feed_ends(entry.id)) {
    if (is_end_in_force(feed_end, revision)) {
      stated_count = std::max(stated_count.value_or(0), feed_end.segment_count);
      length.is_certain |= !feed_end.is_lower_bound;
    } else if (feed_end.progress_revision && !is_void(feed_end.provenance)) {
      length.reported_count = std::max(length.reported_count, feed_end.segment_count);
    } else {
      continue;
    }
    newest_age = std::min(newest_age, ages_.get_age(feed_end.provenance.fingerprint));
  }
  if (stated_count || length.end_age) {
    length.segment_count = std::min(length.segment_count, stated_count.value_or(kAnySegment));
    const SegmentNumber stored_count = std::min(length.reported_count, progress_limit);
    length.segment_count = std::min(std::max(length.segment_count, stored_count), kAnySegment - 1);
    length.end_age = newest_age;
  }
  if (const auto revocation = get_revocation_effect(revision.provenance).revocation)
    length.end_age = std::min(newest_age, ages_.get_age(*revocation));
  return length;
}

std::vector<Provenance> RecordIndex::list_length_records(const StreamEntry& entry) const {
  const Revision& revision = entry.get_revision();
  if (const FeedEndEntry* report = find_excess_progress(entry)) return {report->provenance};
  if (!revision.is_running_feed() || entry.status.get_end() == kAnySegment) return {};
  // The highest FeedProgress, the highest lower bound, the highest certain FeedEnd, and the highest
  // FeedProgress that the expiry of the key does not limit.
  std::array<const FeedEndEntry*, 4> highest_records{};
  for (const FeedEndEntry& feed_end : get_feed_ends(entry.id)) {
    const bool is_end = is_end_in_force(feed_end, revision);
    if (!is_end && (!feed_end.progress_revision || is_void(feed_end.provenance))) continue;
    const bool is_limited = feed_end.segment_count > entry.status.end_limit;
    const FeedEndEntry*& highest =
        highest_records[is_end ? (feed_end.is_lower_bound ? 1 : 2) : (is_limited ? 0 : 3)];
    if (!highest || feed_end.segment_count > highest->segment_count) highest = &feed_end;
  }
  std::vector<Provenance> records;
  for (const FeedEndEntry* record : highest_records) {
    if (record) records.push_back(record->provenance);
  }
  return records;
}

StreamStatus RecordIndex::evaluate_limits(const StreamEntry& entry) const {
  const SegmentNumber erasure_limit = revocations_.get_erasure_limit(entry).segment;
  const SegmentNumber segment_limit = std::min(
      {get_kept_limit(entry, entry.get_revision()), get_pending_limit(entry), erasure_limit});
  const FeedLength length = evaluate_feed_length(entry);
  const FeedEndEntry* excess = find_excess_progress(entry);
  return {.segment_limit = segment_limit,
          .erasure_limit = erasure_limit,
          .end_limit = length.segment_count,
          .is_length_estimated = !length.is_certain && length.segment_count < segment_limit,
          .stored_count = excess ? std::min(excess->segment_count, kAnySegment - 1) : 0};
}

std::optional<UnfinishedFeed> RecordIndex::find_unfinished_feed(StreamId id) const {
  if (!unfinished_feeds_.contains(id)) return std::nullopt;
  const StreamEntry& entry = *find_stream(id);
  const StreamStatus& status = entry.status;
  UnfinishedFeed feed{.origin = entry.get_revision().origin,
                      .highest_revision = entry.revisions.back().number};
  if (status.end_limit < status.segment_limit) {
    feed.accounted_count = std::max(status.end_limit, evaluate_feed_length(entry).reported_count);
  } else if (status.segment_limit == kAnySegment) {
    feed.accounted_count = estimate_segment_count(
        entry, entry.get_revision(), [this](Fingerprint record) { return ages_.get_age(record); });
  }
  const auto is_origin_end = [&](const FeedEndEntry& feed_end) {
    return (feed_end.provenance.signer == feed.origin || feed_end.is_from_successor) &&
           is_end_in_force(feed_end, entry.get_revision());
  };
  if (std::ranges::none_of(get_feed_ends(id), is_origin_end))
    feed.key_expiry_age = find_time_since(entry.get_revision().provenance.signer_not_after);
  return feed;
}

SegmentNumber RecordIndex::get_accounted_count(StreamId id) const {
  if (const auto feed = find_unfinished_feed(id)) return feed->accounted_count;
  const StreamEntry* entry = find_stream(id);
  if (!entry || entry->status.state != VersionState::active || !can_raise_final_revision(*entry))
    return kAnySegment;
  return std::max(*entry->get_revision().segment_count, entry->status.stored_count);
}

std::vector<StreamId> RecordIndex::list_feeds() const {
  std::vector<StreamId> feeds;
  for (const auto& [id, entry] : streams_) {
    if (entry.get_revision().kind == StreamKind::live) feeds.push_back(id);
  }
  return feeds;
}

std::vector<StreamId> RecordIndex::list_unfinished_feeds() const {
  return {unfinished_feeds_.begin(), unfinished_feeds_.end()};
}

}  // namespace ridgecast::directory
