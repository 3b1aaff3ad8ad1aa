#include "directory/history.hpp"

namespace ridgecast {

Duration estimate_arrival_time(const RecordHistory& record, Duration now) {
  // `age` omits any time for which all poles were off. Two wall clocks together may make up for
  // it. Both readings are rounded down to seconds.
  const auto now_seconds = std::chrono::ceil<std::chrono::seconds>(now);
  const auto wall_time = std::max(now_seconds - record.wall_clock_age, record.published_at);
  return std::min<Duration>(now - record.age, std::min(wall_time, now_seconds) + 1s);
}

std::vector<KeptRecord> select_kept_records(const VersionHistory& version, NodeId signer,
                                            Duration cutoff, Duration now) {
  std::vector<KeptRecord> kept_records;
  for (const RecordHistory& revision : version.revisions) {
    const Duration elapsed = cutoff - estimate_arrival_time(revision, now);
    if (revision.signer != signer || elapsed < 0s) continue;
    KeptRecord& kept = kept_records.emplace_back(KeptRecord{revision.fingerprint});
    if (revision.segment_count) continue;
    kept.segment_limit = std::min<std::int64_t>(
        revision.next_segment + elapsed / kSegmentDuration + 1, kAnySegment - 1);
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
  const SegmentNumber limit = std::max(new_count, get_kept_segment_count(version));
  for (KeptRecord& record : extended_records)
    record.segment_limit = std::max(record.segment_limit, limit);
  return extended_records;
}

}  // namespace ridgecast
