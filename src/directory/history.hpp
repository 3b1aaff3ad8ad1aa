#pragma once

#include "directory/records.hpp"

namespace ridgecast {

/// If several apply to a version, it has the last.
enum class VersionState : std::uint8_t {
  active,
  cut_source,  ///< It has expired or is erased, but an active cut still refers to it.
  untrusted,   ///< Its key is revoked, or had expired when it reached the poles.
  expired,
  withdrawn,
  erased,
};

struct HistoryQuery {
  ndn::Name prefix;
  /// Continues an earlier page: only names after this one match.
  std::optional<ndn::Name> after;
};

/// Selects the stream records of `signer` that had reached a pole `age` ago.
struct ArrivalCutoff {
  NodeId signer{};
  Duration age{};
};

/// A stream record, a withdrawal, a FeedEnd or a FeedProgress, as the operator's commands need it.
struct RecordHistory {
  directory::Fingerprint fingerprint = 0;
  NodeId signer{};
  /// A lower bound on the time since the record first reached a pole.
  Duration age{};
  /// The same time by the wall clock of the node that reports it.
  std::chrono::seconds wall_clock_age{};
  /// These are as in StreamDescription, and unset for a withdrawal.
  std::chrono::seconds published_at{};
  SegmentNumber next_segment = 0;
  std::optional<SegmentNumber> segment_count;
  /// If a revocation keeps this revision: its KeptRecord::segment_limit.
  std::optional<SegmentNumber> kept_segment_limit;
  /// StreamDescription::revision or FeedProgress::revision.
  std::uint32_t revision = 0;
};

struct VersionHistory {
  std::uint64_t version = 0;
  VersionState state = VersionState::active;
  /// In ascending order; never empty.
  std::vector<RecordHistory> revisions;
  /// Its key is revoked, and the revocation exempts it.
  bool is_kept_by_revocation = false;
  /// Its key had expired when it reached the poles, and no revocation voids it.
  bool has_expired_key = false;
  /// Its key is revoked, and the revocation exempts other records but not this version. Or it is a
  /// cut, and its source's revocation has a cutoff that excludes one of its segments.
  bool is_after_revocation_cutoff = false;
  StreamKind kind = StreamKind::clip;
  /// For a cut: its source, then its parents.
  std::vector<StreamId> ancestors;
  /// For a cut: the segment of its source that follows its last one.
  SegmentNumber source_end_segment = 0;

  /// Returns true if the state of its key hides it, although no cutoff has excluded it.
  bool is_hidden_by_key() const {
    return state == VersionState::untrusted && !is_after_revocation_cutoff;
  }
  /// Returns true if it would not be served, even if its retention period had not ended.
  bool is_revoked_or_withdrawn() const {
    return is_after_revocation_cutoff || underlying_state != VersionState::active;
  }
  /// The FeedEnd records of a feed's origin, each with `segment_count`.
  std::vector<RecordHistory> origin_ends;
  /// The FeedProgress records of a feed, each with its count in `next_segment`.
  std::vector<RecordHistory> progress_reports;
  /// It is a feed with no final revision, whose key has expired.
  bool is_ended_by_expiry = false;
  /// It is a feed with no final revision and no certain end, whose key or origin is revoked.
  bool is_ended_by_revocation = false;
  /// As `state`, but never `expired` or `cut_source`, which hide a revocation or an erasure.
  VersionState underlying_state = VersionState::active;
  /// The first segment that a revocation's cutoff excludes.
  SegmentNumber cutoff_segment = kAnySegment;
};

/// All that the directory holds about one name.
struct NameHistory {
  ndn::Name name;
  /// In ascending order.
  std::vector<VersionHistory> versions;
  /// Those that are not cancelled, without the site key's that cover only erased video.
  std::vector<RecordHistory> withdrawals;
};

/// Returns the length of a feed on schedule, `elapsed` after it had published `segment_count`.
SegmentNumber extrapolate_segment_count(SegmentNumber segment_count, Duration elapsed);

/// Returns the Unix time at which `record` first reached a pole, if the time is `now`. The
/// signer's clock alone can never make the result earlier. After an outage of all poles the result
/// is a lower bound, up to 3 s early.
Duration estimate_arrival_time(const RecordHistory& record, Duration now);

/// Returns the records of `signer` in `version` that had reached a pole by the Unix time `cutoff`.
/// A feed that was running then is limited to the segments that it had published. A later revision
/// that reports a stall lowers the limit only if `is_history_complete` is true: a thief can sign
/// one, and only a pole's FeedProgress refutes it.
std::vector<KeptRecord> select_kept_records(const VersionHistory& version, NodeId signer,
                                            Duration cutoff, Duration now,
                                            bool is_history_complete = true);

/// Returns how many segments of `version` may have reached a pole by `cutoff`, whatever its
/// estimated arrival time; kAnySegment if all may have. An erasure must spare them. Unless
/// `is_history_complete` is true, only the publisher's clock can exclude an earlier arrival at a
/// silent pole, and that counts only if `is_date_trusted` is true.
SegmentNumber count_uncertain_segments(const VersionHistory& version, Duration cutoff, Duration now,
                                       bool is_history_complete, bool is_date_trusted = false);

/// Returns the FeedEnd and FeedProgress records of `signer` that had reached a pole by `cutoff`.
std::vector<KeptRecord> select_kept_lengths(const VersionHistory& version, NodeId signer,
                                            Duration cutoff, Duration now);

/// Returns how many segments of `version` the present revocation keeps; 0 if there is none.
SegmentNumber get_kept_segment_count(const VersionHistory& version);

/// Returns `records`, which are revisions of `version`, for an order to erase: with all that the
/// present revocation keeps, and with one limit for all running revisions. Otherwise a pole that
/// has only a part of the revocation would erase from the limit of an earlier revision on.
std::vector<KeptRecord> extend_for_erasure(const VersionHistory& version,
                                           std::span<const KeptRecord> records);

}  // namespace ridgecast
