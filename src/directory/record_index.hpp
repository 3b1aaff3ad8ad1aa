#pragma once

#include <map>
#include <set>

#include "directory/announcement_table.hpp"
#include "directory/directory.hpp"
#include "directory/revocation_table.hpp"
#include "directory/show_table.hpp"
#include "directory/site_time_history.hpp"
#include "directory/tombstone_table.hpp"

namespace ridgecast::directory {

/// A record is late only if it is this much younger than the site time that ended its key. Both
/// take time to spread, and nodes agree on their ages only to about this much.
inline constexpr Age kLateArrivalMargin = 3s;

/// A compact, in-memory index of verified records. No record deletes a stream's records, and the
/// status of each stream is a function of the set of records and their ages. The order of arrival
/// therefore does not matter, and a later record can reverse the effect of an earlier one.
class RecordIndex {
 public:
  struct Events {
    std::function<void(const StreamEntry&, const StreamStatus& previous)> on_status_changed;
    /// The index will never refer to this record again.
    std::function<void(Fingerprint)> on_record_dropped;
    std::function<void()> on_announcements_changed = [] {};
    std::function<void()> on_show_changed = [] {};
  };

  RecordIndex(Scheduler& scheduler, TrustStore& trust, const RecordAges& ages,
              TombstoneTable& tombstones, Events events, NodeRole role = NodeRole::relay);

  /// Returns true for a site time, an announcement or a document that another record has replaced.
  bool is_superseded(const DecodedRecord& record, Fingerprint fingerprint) const;
  /// `record` must not be superseded. Call refresh_streams() before the next query.
  void insert_record(const DecodedRecord& record, const Provenance& provenance);
  /// Evaluates the streams that inserted records or the passage of time may have changed.
  void refresh_streams();
  /// Puts in force the revocations that wait for their lists or cutoffs.
  void apply_pending_revocations();
  /// Schedules the evaluation of all streams.
  void on_ages_raised();
  /// Forgets the streams that `should_evict` selects.
  void evict_streams(const std::function<bool(const StreamEntry&)>& should_evict);
  /// Forgets records that have no effect on the catalogue, until at most `max_bytes` are in use.
  /// Returns the streams that it has replaced with tombstones.
  std::vector<Tombstone> evict_ended_records(std::size_t max_bytes);
  /// Reduces the irreversible withdrawals of forgotten names, of which earlier releases signed one
  /// for each erased version, to the identifiers of their streams.
  void compact_erasures();
  /// Forgets all withdrawals and restorations, and the other records that no stream depends on.
  void evict_withdrawals();
  /// Stops replicating a record, without undoing its effects. It may be inserted again.
  void drop_record(Fingerprint fingerprint);

  const StreamEntry* find_stream(StreamId id) const;
  /// Returns the highest version of `name` that is neither withdrawn nor void, or null. It replaces
  /// all lower ones, even if it cannot be played.
  const StreamEntry* find_head(const ndn::Name& name) const;
  /// Returns the head of `name` if it can be played, or null.
  const StreamEntry* find_latest(const ndn::Name& name) const;
  /// Returns all matches. Only those of the page are at their indices in catalogue order.
  std::vector<const StreamEntry*> list_catalog(const CatalogQuery& query) const;
  /// See Directory::list_history().
  std::vector<NameHistory> list_history(const HistoryQuery& query) const;
  /// See Directory::list_arrival_hashes().
  std::vector<std::uint64_t> list_arrival_hashes(const ArrivalCutoff& cutoff) const;
  /// See Directory::is_version_withdrawn().
  bool is_version_withdrawn(const ndn::Name& name, std::uint64_t version) const;
  /// Returns true if the retention period of `key` has ended and no active cut includes it.
  bool is_segment_expired(SegmentKey key) const;
  CustodyState get_custody_state(SegmentKey key) const;
  /// Returns true if a cut that is in custody refers to `key`, or with kAnySegment to its stream.
  bool is_kept_by_cut(SegmentKey key) const;
  /// See Directory::list_erased_ranges().
  std::vector<SegmentKeyRange> list_erased_ranges(StreamId id) const;
  /// See Directory::get_time_since_custody().
  Duration get_time_since_custody(SegmentKey key) const;
  /// Returns the withdrawal in force that covers the highest version of `name`.
  std::optional<Fingerprint> find_withdrawal(const ndn::Name& name) const;
  /// Returns the further records without which a node might misjudge `entry`.
  std::set<Fingerprint> list_corrections(const StreamEntry& entry) const;
  /// Returns the records from which a node with list_corrections() derives that a revocation voids
  /// `entry`, or shortens it if it has expired. The result is empty if none does.
  std::vector<Fingerprint> list_revoked_records(const StreamEntry& entry) const;
  /// Returns true if a withdrawal, a revocation or a retention period has ended a version.
  bool has_ended_version(const ndn::Name& name) const;
  std::size_t count_versions(const ndn::Name& name) const;
  std::uint64_t get_highest_version(const ndn::Name& name) const;
  Generations get_generations() const;
  /// See Directory::find_unfinished_feed().
  std::optional<UnfinishedFeed> find_unfinished_feed(StreamId id) const;
  std::vector<StreamId> list_unfinished_feeds() const;
  std::vector<StreamId> list_feeds() const;
  /// See Directory::get_accounted_count().
  SegmentNumber get_accounted_count(StreamId id) const;
  /// Returns true if a stream record is trusted only because of its calendar age.
  bool depends_on_calendar_age(Fingerprint fingerprint) const {
    return calendar_dependent_records_.contains(fingerprint);
  }
  /// Returns the records whose ages are compared with that of the site time `setting`.
  std::vector<Fingerprint> list_records_ended_by(Fingerprint setting) const;
  const SiteTimeHistory& get_site_times() const { return site_times_; }
  const AnnouncementTable& get_announcements() const { return announcements_; }
  const ShowTable& get_show_table() const { return show_table_; }

  const FingerprintSet& get_fingerprints() const { return fingerprints_; }
  std::size_t get_used_bytes() const { return used_bytes_ + show_table_.get_used_bytes(); }

 private:
  struct WithdrawalEntry : Withdrawal {
    Provenance provenance;
    bool is_erasure = false;
    bool is_from_site = false;
  };
  /// Selects the withdrawals that a rule counts.
  enum class Signers : std::uint8_t { all, site_key };
  /// A FeedEnd or a FeedProgress.
  struct FeedEndEntry {
    SegmentNumber segment_count = 0;
    Provenance provenance;
    /// FeedProgress::revision; absent for a FeedEnd.
    std::optional<std::uint32_t> progress_revision;
    bool is_lower_bound = false;
    bool is_from_origin = false;
    Generations generations;
    bool is_from_successor = false;
  };
  /// What the records say about the end of a feed with no final revision.
  struct FeedLength {
    SegmentNumber segment_count = kAnySegment;
    bool is_certain = false;
    /// The time since the last record that ended or lengthened the feed; absent while it runs.
    std::optional<Age> end_age;
    /// The highest FeedProgress.
    SegmentNumber reported_count = 0;
  };
  struct NameEntry {
    /// In descending order of version.
    std::vector<StreamEntry*> versions;
    std::vector<WithdrawalEntry> withdrawals;
  };

  void insert_body(const StreamDescription& description, const Provenance& provenance);
  void insert_body(const Withdrawal& withdrawal, const Provenance& provenance);
  void insert_body(const Restoration& restoration, const Provenance& provenance);
  void insert_body(const Revocation& revocation, const Provenance& provenance);
  void insert_body(const TimeSetting& setting, const Provenance& provenance);
  void insert_body(const FeedEnd& feed_end, const Provenance& provenance);
  void insert_body(const FeedProgress& progress, const Provenance& provenance);
  void insert_body(const RevocationCutoff& cutoff, const Provenance& provenance);
  void insert_body(const ErasureOrder& order, const Provenance& provenance);
  void insert_feed_end(StreamId id, const FeedEndEntry& feed_end);
  void insert_body(const Announcement& announcement, const Provenance& provenance);
  void insert_body(const AnnouncementClearance& clearance, const Provenance& provenance);
  void insert_body(const ShowPart& part, const Provenance& provenance);
  void replace_announcement(AnnouncementId id, const Provenance& provenance,
                            std::optional<Announcement> announcement);
  /// Forgets the site times and the feed ends that no stream depends on.
  void evict_unused_records();
  void drop_site_times(std::span<const Fingerprint> fingerprints);
  void erase_withdrawals(const std::function<bool(const WithdrawalEntry&)>& should_erase);
  void erase_unused_names();

  const NameEntry& get_name_entry(const ndn::Name& name) const;
  const StreamEntry* find_head(const NameEntry& name) const;
  bool is_playable(const StreamEntry* entry) const;
  /// Returns the streams of which any revision has `ancestor`.
  std::vector<const StreamEntry*> list_descendants(StreamId ancestor) const;
  /// Returns the revisions in force of the active cuts of `source`.
  std::vector<const Revision*> list_active_cuts(StreamId source) const;

  // The rules for the length of a feed, in feed_length_rules.cpp.
  std::span<const FeedEndEntry> get_feed_ends(StreamId id) const;
  /// Returns the length of `entry` by the schedule of `revision` and by the poles' reports, at the
  /// time that `get_elapsed_time` measures from the arrival of each record.
  SegmentNumber estimate_segment_count(
      const StreamEntry& entry, const Revision& revision,
      const std::function<Duration(Fingerprint)>& get_elapsed_time) const;
  /// Returns the limit with which a revocation keeps `revision`, or kAnySegment.
  SegmentNumber get_kept_limit(const StreamEntry& entry, const Revision& revision) const;
  /// Returns the limit that a revocation sets for `entry` while it waits for its lists.
  SegmentNumber get_pending_limit(const StreamEntry& entry) const;
  /// Returns true if `feed_end` ends the feed that `revision` describes.
  bool is_end_in_force(const FeedEndEntry& feed_end, const Revision& revision) const;
  /// Returns an upper bound on the segments of `entry` that any pole stored when its key expired,
  /// by the ages that `get_age` returns. `expiry_age` is the time since then.
  SegmentNumber estimate_count_at_expiry(const StreamEntry& entry, Age expiry_age,
                                         const std::function<Age(Fingerprint)>& get_age) const;
  /// Returns the highest count to which a FeedProgress can raise `entry`, whose key has expired.
  SegmentNumber get_progress_limit(const StreamEntry& entry) const;
  /// Returns true if the key of the feed `entry` has expired, and its revision has a calendar age
  /// that omits less time before the expiry than its age does.
  bool is_raised_after_outage(const StreamEntry& entry) const;
  /// Returns true if `entry` is a feed whose final revision a FeedProgress can raise.
  bool can_raise_final_revision(const StreamEntry& entry) const;
  /// Returns the FeedProgress that raises the final revision of `entry`, or null.
  const FeedEndEntry* find_excess_progress(const StreamEntry& entry) const;
  FeedLength evaluate_feed_length(const StreamEntry& entry) const;
  /// Returns the FeedEnd and FeedProgress records that decide the length of `entry`.
  std::vector<Provenance> list_length_records(const StreamEntry& entry) const;
  /// Returns the fields of the status that limit the length of `entry`.
  StreamStatus evaluate_limits(const StreamEntry& entry) const;

  // The other rules, in stream_rules.cpp.
  /// Returns the time from the arrival of `record` to `cutoff`.
  Duration get_time_to_cutoff(Fingerprint record, const RevocationTable::Cutoff& cutoff) const;
  /// As get_time_to_cutoff(), for a revocation of `key_id` that waits for its lists.
  std::optional<Duration> find_time_to_pending_cutoff(NodeId key_id, Fingerprint record) const;
  /// Returns true if the signer's clock shows that `record` followed the Unix time `time`, which
  /// was `time_age` ago.
  bool is_dated_after(const Provenance& record, std::chrono::seconds time, Age time_age) const;
  /// As RevocationTable::get_effect(), but it also applies a RevocationCutoff.
  RevocationTable::Effect get_revocation_effect(const Provenance& provenance) const;
  bool is_void(const Provenance& provenance) const;
  /// Returns true if `record` is over the margin younger than the expiry of its key.
  bool is_younger_than_expiry(const Provenance& record) const;
  /// Returns the time since site time passed `time`, or nothing if it has not.
  std::optional<Age> find_time_since(SiteTime time) const;
  /// Returns true if the key of `record` had expired when it reached the poles.
  bool is_late(const Provenance& record) const;
  bool is_trusted(const Revision& revision) const;
  /// With Signers::site_key it returns the end of custody, which no single key or clock can hasten.
  Expiry evaluate_retention(const StreamEntry& entry, Signers signers) const;
  /// Returns true if the origin of the clip `entry` had seen its retention period end before its
  /// record reached a pole.
  bool has_expired_before_arrival(const StreamEntry& entry) const;
  /// Returns true if the feed `entry` is void, and had ended a whole retention period before its
  /// revocation, by records that no report of a greater length refutes.
  bool has_expired_before_revocation(const StreamEntry& entry) const;
  /// Returns true if a revocation or the end of `source` excludes a segment of `cut`.
  bool is_cut_beyond_end(const Revision& cut, const StreamEntry& source) const;
  /// Returns the state that `cut` gets from one of its ancestors.
  VersionState evaluate_ancestor(const Revision& cut, StreamId ancestor_id, Signers signers) const;
  /// Returns the age of the site key's oldest withdrawal in force that covers `entry` itself, or 0.
  Age get_withdrawal_age(const StreamEntry& entry) const;
  bool is_in_force(const WithdrawalEntry& withdrawal) const;
  /// Returns true if `withdrawal` covers known versions, and those and all their cuts are erased.
  bool covers_only_erased_streams(const WithdrawalEntry& withdrawal) const;
  /// Returns true if `withdrawal` covers `entry`, or the feed that `entry` continues.
  static bool covers_stream(const Withdrawal& withdrawal, const StreamEntry& entry);
  std::size_t select_revision(const StreamEntry& entry) const;
  /// Returns erased, withdrawn or active, by the withdrawals that cover `entry` itself.
  VersionState evaluate_withdrawals(const StreamEntry& entry, Signers signers) const;
  /// Never returns cut_source.
  VersionState evaluate_state(const StreamEntry& entry, Signers signers = Signers::all) const;
  /// Returns the state that the site key's orders give `entry` itself, whatever its revisions say.
  VersionState evaluate_site_orders(const StreamEntry& entry) const;
  /// Returns true if the revision in force of `entry` can shorten the custody of a trusted one.
  bool has_conflicting_revision(const StreamEntry& entry) const;
  void refresh_stream(StreamEntry& entry);
  /// Marks `entry`, its descendants and their sources for refresh_streams().
  void mark_stale(const StreamEntry& entry);

  Scheduler& scheduler_;
  TrustStore& trust_;
  const RecordAges& ages_;
  TombstoneTable& tombstones_;
  Events events_;
  NodeRole role_;
  std::map<StreamId, StreamEntry> streams_;
  std::map<ndn::Name, NameEntry> names_;
  std::set<std::pair<StreamId, StreamId>> cuts_by_ancestor_;
  /// Maps each cancelled withdrawal to its restoration.
  std::map<Fingerprint, Fingerprint> restorations_;
  RevocationTable revocations_;
  AnnouncementTable announcements_;
  ShowTable show_table_;
  SiteTimeHistory site_times_;
  std::map<StreamId, std::vector<FeedEndEntry>> feed_ends_;
  /// The streams of all erasure orders.
  std::set<StreamId> erased_streams_;
  /// The streams of compacted withdrawals, which also erase their cuts.
  std::set<StreamId> erased_sources_;
  std::set<StreamId> unfinished_feeds_;
  std::set<Fingerprint> calendar_dependent_records_;
  FingerprintSet fingerprints_;
  std::size_t used_bytes_ = 0;
  std::set<StreamId> stale_streams_;
  bool are_all_streams_stale_ = false;
  std::set<std::pair<TimePoint, StreamId>> expiry_queue_;
  Timer refresh_timer_;
  Timer revocation_timer_;
};

}  // namespace ridgecast::directory
