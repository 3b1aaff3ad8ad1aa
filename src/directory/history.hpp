#pragma once

#include "directory/records.hpp"

namespace ridgecast {

/// If several apply to a version, it has the last.
enum class VersionState : std::uint8_t {
  active,
  cut_source,  ///< Its retention period has ended, but an active cut still refers to it.
  untrusted,   ///< Its publisher's key is revoked or has expired.
  expired,
  withdrawn,
  erased,
};

struct HistoryQuery {
  ndn::Name prefix;
  /// Continues an earlier page: only names after this one match.
  std::optional<ndn::Name> after;
};

/// A stream record or a withdrawal, as the operator's commands need it.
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
};

struct VersionHistory {
  std::uint64_t version = 0;
  VersionState state = VersionState::active;
  /// In ascending order; never empty.
  std::vector<RecordHistory> revisions;
  /// Its key is revoked, and the revocation exempts it.
  bool is_kept_by_revocation = false;
  /// Its key has expired by site time, and no revocation voids it.
  bool has_expired_key = false;
};

/// All that the directory holds about one name.
struct NameHistory {
  ndn::Name name;
  /// In ascending order.
  std::vector<VersionHistory> versions;
  /// Those that are neither cancelled nor orders to erase.
  std::vector<RecordHistory> withdrawals;
};

/// The generations of the site key's current records.
struct Generations {
  std::uint32_t site_time = 0;
  /// The highest of any key's revocation.
  std::uint32_t revocation = 0;
};

/// Returns the Unix time at which `record` first reached a pole, if the time is `now`. The
/// signer's clock alone can never make the result earlier.
Duration estimate_arrival_time(const RecordHistory& record, Duration now);

/// Returns the records of `signer` in `version` that had reached a pole by the Unix time `cutoff`.
/// A feed that was running then is limited to the segments that it had published.
std::vector<KeptRecord> select_kept_records(const VersionHistory& version, NodeId signer,
                                            Duration cutoff, Duration now);

}  // namespace ridgecast
