#include "directory/history.hpp"

#include <boost/range/join.hpp>

namespace ridgecast {
namespace {

/// How far a version's date may be after its arrival, and before it, for a clock that is right.
constexpr Duration kMaxDateLead = 3s;
constexpr Duration kMaxDateLag = 10s;

/// A signed record can state any date, so comparisons with one are in seconds.
std::chrono::seconds to_date(Duration time) {
  return std::chrono::floor<std::chrono::seconds>(time);
}

/// Extrapolates the running `revision`, and the poles' reports that the feed was ahead of it.
SegmentNumber estimate_count_at_cutoff(const VersionHistory& version, const RecordHistory& revision,
                                       Duration cutoff, Duration now) {
  const auto extrapolate_record = [&](const RecordHistory& record) {
    const Duration elapsed = cutoff - estimate_arrival_time(record, now);
    return elapsed < 0s ? 0 : extrapolate_segment_count(record.next_segment, elapsed);
  };
  SegmentNumber segment_count = extrapolate_record(revision);
  for (const RecordHistory& report : version.progress_reports) {
    if (report.revision >= revision.revision)
      segment_count = std::max(segment_count, extrapolate_record(report));
  }
  return segment_count;
}

/// Returns the length of the feed when it signed the running revision after `revision`, if it did.
SegmentNumber count_before_successor(const VersionHistory& version, const RecordHistory& revision) {
  const auto successor = std::ranges::find_if(version.revisions, [&](const RecordHistory& other) {
    return other.revision == revision.revision + 1 && other.signer == revision.signer &&
           !other.segment_count;
  });
  if (successor == version.revisions.end()) return kAnySegment;
  SegmentNumber segment_count = std::max(successor->next_segment, revision.next_segment);
  for (const RecordHistory& report : version.progress_reports) {
    if (report.revision < successor->revision)
      segment_count = std::max(segment_count, report.next_segment);
  }
  return segment_count;
}

/// Returns the highest count that the origin or a pole had signed by `cutoff`.
SegmentNumber count_stated_by_cutoff(const VersionHistory& version, Duration cutoff, Duration now) {
  SegmentNumber segment_count = 0;
  for (const RecordHistory& record : boost::join(version.origin_ends, version.progress_reports)) {
    if (estimate_arrival_time(record, now) <= cutoff)
      segment_count = std::max(segment_count, record.segment_count.value_or(record.next_segment));
  }
  return std::min(segment_count, kAnySegment - 1);
}

}  // namespace

SegmentNumber extrapolate_segment_count(SegmentNumber segment_count, Duration elapsed) {
  return std::min<std::int64_t>(segment_count + elapsed / kSegmentDuration + 1, kAnySegment - 1);
}

Duration estimate_arrival_time(const RecordHistory& record, Duration now) {
  // `age` omits any time for which all poles were off. Two wall clocks together may make up for
  // it. Both readings are rounded down to seconds.
  const auto now_seconds = std::chrono::ceil<std::chrono::seconds>(now);
  // A date after the latest possible arrival only shows that the signer's clock was ahead.
  const bool is_date_possible = record.published_at <= to_date(now - record.age + kMaxDateLead);
  const std::chrono::seconds date = is_date_possible ? record.published_at : 0s;
  const auto wall_time = std::max(now_seconds - record.wall_clock_age, date);
  if (now - record.age <= wall_time + 1s) return now - record.age;
  // Only whole seconds are known. Their lower bound keeps all that arrived before a cutoff. A node
  // that copies an age can date the record up to 1 s late.
  return std::max(std::chrono::floor<std::chrono::seconds>(now) - record.wall_clock_age - 1s, date);
}

std::vector<KeptRecord> select_kept_records(const VersionHistory& version, NodeId signer,
                                            Duration cutoff, Duration now,
                                            bool is_history_complete) {
  std::vector<KeptRecord> kept_records;
  for (const RecordHistory& revision : version.revisions) {
    if (revision.signer != signer || estimate_arrival_time(revision, now) > cutoff) continue;
    KeptRecord& kept = kept_records.emplace_back(KeptRecord{revision.fingerprint});
    if (revision.segment_count) continue;
    kept.segment_limit = estimate_count_at_cutoff(version, revision, cutoff, now);
    if (is_history_complete)
      kept.segment_limit = std::min(kept.segment_limit, count_before_successor(version, revision));
    kept.segment_limit = std::max(kept.segment_limit, count_stated_by_cutoff(version, cutoff, now));
  }
  return kept_records;
}

SegmentNumber count_uncertain_segments(const VersionHistory& version, Duration cutoff, Duration now,
                                       bool is_history_complete, bool is_date_trusted) {
  if (cutoff < 0s) return 0;
  const RecordHistory& record = version.revisions.front();
  const Duration calendar_time = now - std::max<Duration>(record.wall_clock_age, record.age);
  const Duration arrival_time = estimate_arrival_time(record, now);
  // After an outage, the date of a publisher's clock that was ahead has delayed the estimate.
  if (calendar_time + kMaxDateLead < arrival_time && calendar_time <= cutoff) return kAnySegment;
  if (is_history_complete) return 0;
  // Only the date shows when silent poles can have got it, and only if its clock proves right.
  if (!is_date_trusted || record.published_at > to_date(calendar_time + kMaxDateLead) ||
      record.published_at < to_date(calendar_time - kMaxDateLag)) {
    return kAnySegment;
  }
  if (record.published_at > to_date(cutoff)) return 0;
  return extrapolate_segment_count(0, cutoff - record.published_at);
}

std::vector<KeptRecord> select_kept_lengths(const VersionHistory& version, NodeId signer,
                                            Duration cutoff, Duration now) {
  std::vector<KeptRecord> kept_records;
  for (const RecordHistory& record : boost::join(version.origin_ends, version.progress_reports)) {
    if (record.signer == signer && estimate_arrival_time(record, now) <= cutoff)
      kept_records.push_back({record.fingerprint});
  }
  return kept_records;
}

SegmentNumber get_kept_segment_count(const VersionHistory& version) {
  SegmentNumber segment_count = 0;
  for (const RecordHistory& revision : version.revisions) {
    if (revision.kept_segment_limit)
      segment_count = revision.segment_count.value_or(*revision.kept_segment_limit);
  }
  return segment_count;
}

std::vector<KeptRecord> extend_for_erasure(const VersionHistory& version,
                                           std::span<const KeptRecord> records) {
  std::vector<KeptRecord> extended_records;
  SegmentNumber new_count = 0;
  for (const RecordHistory& revision : version.revisions) {
    const auto record = std::ranges::find(records, revision.fingerprint, &KeptRecord::fingerprint);
    if (record != records.end()) new_count = revision.segment_count.value_or(record->segment_limit);
    if (revision.kept_segment_limit || record != records.end())
      extended_records.push_back({revision.fingerprint, revision.segment_count ? kAnySegment : 0});
  }
  // The confirmation lists no part of a version whose final revision is kept.
  const bool is_finished =
      !extended_records.empty() && extended_records.back().segment_limit == kAnySegment;
  const SegmentNumber limit =
      is_finished ? kAnySegment : std::max(new_count, get_kept_segment_count(version));
  for (KeptRecord& record : extended_records)
    record.segment_limit = std::max(record.segment_limit, limit);
  return extended_records;
}

}  // namespace ridgecast
