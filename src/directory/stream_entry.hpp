#pragma once

#include "directory/history.hpp"
#include "directory/record_ages.hpp"

namespace ridgecast::directory {

/// What the index keeps of a record's signature.
struct Provenance {
  Fingerprint fingerprint = 0;
  NodeId signer{};
  SiteTime signer_not_after{};
  /// The signer's clock, if the record states it.
  std::chrono::seconds published_at{};
};

/// What the index keeps of a StreamDescription.
struct Revision {
  Revision(const StreamDescription& description, const Provenance& record_provenance);

  auto get_rank() const { return std::pair(number, provenance.fingerprint); }
  bool is_running_feed() const { return kind == StreamKind::live && !segment_count; }
  /// For a cut: returns the segment of its source that follows its last one.
  SegmentNumber get_source_end() const { return start_segment + segment_count.value_or(0); }
  /// For a cut: returns true if it refers to `source_segment`.
  bool includes_segment(SegmentNumber source_segment) const {
    return source_segment >= start_segment && source_segment - start_segment < segment_count;
  }
  /// Returns true if this revision can end the custody of a segment that `earlier` keeps. An honest
  /// publisher signs no such pair.
  bool can_shorten_custody(const Revision& earlier) const;

  Provenance provenance;
  NodeId origin;
  std::optional<std::chrono::seconds> retention;
  /// The maximum, unless site time ends the retention period.
  SiteTime retain_until;
  /// For a cut: its source, then its parents.
  std::vector<StreamId> ancestors;
  /// StreamDescription::first_version, or 0.
  std::uint64_t first_version;
  /// The first segment of a cut in its source, or StreamDescription::next_segment.
  SegmentNumber start_segment;
  std::optional<SegmentNumber> segment_count;
  std::uint32_t number;
  /// The number of the revision that its signer had signed last.
  std::uint32_t previous_number;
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
  /// The site key has ordered the segments from this one on erased.
  SegmentNumber erasure_limit = kAnySegment;
  /// The length of a feed that a FeedEnd or the expiry of its key has ended. It can still rise.
  SegmentNumber end_limit = kAnySegment;
  /// See Stream::is_length_estimated.
  bool is_length_estimated = false;
  /// As `state` and `first_segment`, without what a stolen publisher key could have caused.
  VersionState custody_state = VersionState::active;
  SegmentNumber first_custody_segment = 0;
  /// See Stream::cut_end_segment.
  SegmentNumber cut_end_segment = 0;
  /// The poles' length of a feed whose final revision states a lower one, or 0.
  SegmentNumber stored_count = 0;

  /// Returns the first segment that is not served, whatever the revision in force says.
  SegmentNumber get_end() const { return std::min(segment_limit, end_limit); }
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
/// `end_age` is the time since a feed with no final revision ended, if it has. With
/// `includes_untrusted_revisions`, a renewal or a stall in a higher revision of the same signer
/// delays the expiry, because a corrected cutoff or site time can put that revision in force.
Expiry evaluate_expiry(const StreamEntry& entry, const RecordAges& ages, SiteTime site_time,
                       std::optional<Age> end_age, bool includes_untrusted_revisions);
/// As evaluate_expiry() with untrusted revisions, but site time ends a retention period only once
/// the calendar age of the record confirms that the period has passed.
Expiry evaluate_custody_expiry(const StreamEntry& entry, const RecordAges& ages, SiteTime site_time,
                               std::optional<Age> end_age);
/// Returns the time since the retention period of `segment` ended, or 0 if it has not.
Duration get_time_since_expiry(const StreamEntry& entry, SegmentNumber segment,
                               const RecordAges& ages);

}  // namespace ridgecast::directory
