#pragma once

#include "directory/history.hpp"
#include "directory/record_ages.hpp"

namespace ridgecast::directory {

/// What the index keeps of a record's signature.
struct Provenance {
  Fingerprint fingerprint = 0;
  NodeId signer{};
  SiteTime signer_not_after{};
};

/// What the index keeps of a StreamDescription.
struct Revision {
  Revision(const StreamDescription& description, const Provenance& record_provenance);

  auto get_rank() const { return std::pair(number, provenance.fingerprint); }

  Provenance provenance;
  std::chrono::seconds published_at;
  std::optional<std::chrono::seconds> retention;
  /// The maximum, unless site time ends the retention period.
  SiteTime retain_until;
  /// For a cut: its source, then its parents.
  std::vector<StreamId> ancestors;
  /// The first segment of a cut in its source, or StreamDescription::next_segment.
  SegmentNumber start_segment;
  std::optional<SegmentNumber> segment_count;
  std::uint32_t number;
  StreamKind kind;
};

/// What all records, and their ages, imply for one version.
struct StreamStatus {
  VersionState state = VersionState::active;
  /// The revision in force.
  Fingerprint fingerprint = 0;
  /// The retention period of all lower segments has ended.
  SegmentNumber first_segment = 0;
  /// See KeptRecord.
  SegmentNumber segment_limit = kAnySegment;
  /// The site key has ordered the segments from `segment_limit` on erased.
  bool is_tail_erased = false;
  /// For a feed that was running when its key expired: how many segments it had by then.
  SegmentNumber expiry_limit = kAnySegment;
  /// No FeedEnd states `expiry_limit`, so it is an upper bound from the feed's schedule.
  bool is_expiry_limit_estimated = false;

  /// Returns the first segment that is not served because of the state of the key.
  SegmentNumber get_end() const { return std::min(segment_limit, expiry_limit); }
  bool is_servable() const { return state <= VersionState::cut_source; }
  bool operator==(const StreamStatus&) const = default;
};

struct StreamEntry {
  StreamId id{};
  const ndn::Name* name = nullptr;
  std::uint64_t version = 0;
  /// In ascending order. All are kept, because a revocation can void the higher ones.
  std::vector<Revision> revisions;
  std::size_t current_index = 0;
  StreamStatus status;
  /// Its key in the index's expiry queue.
  TimePoint next_expiry;

  const Revision& get_revision() const { return revisions[current_index]; }
};

struct Expiry {
  /// The first segment whose retention period has not ended; kAnySegment if there is none.
  SegmentNumber first_segment = 0;
  /// The time until `first_segment` rises.
  std::optional<Duration> next_change;
};

/// Applies the retention period of `entry` to an upper bound on each segment's publication time.
Expiry evaluate_expiry(const StreamEntry& entry, const RecordAges& ages, SiteTime site_time);
/// Returns the time since the retention period of `segment` ended, or 0 if it has not.
Duration get_time_since_expiry(const StreamEntry& entry, SegmentNumber segment,
                               const RecordAges& ages);

}  // namespace ridgecast::directory
