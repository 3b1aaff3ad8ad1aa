#pragma once

#include "directory/record_archive.hpp"
#include "directory/record_index.hpp"

namespace ridgecast::directory {

/// About 90,000 records.
inline constexpr std::size_t kMaxIndexBytes = 48 << 20;

/// One node's records: it verifies, indexes and archives them, and answers queries from them. A
/// signature is verified once, on arrival; a checksum protects the record on the disk.
class RecordStore {
 public:
  struct Listeners {
    std::vector<std::function<void(const StreamPtr&)>> on_stream;
    std::vector<std::function<void(const StreamDescription&)>> on_description;
    std::vector<std::function<void(StreamId)>> on_removal;
    std::vector<std::function<void(StreamId)>> on_custody_change;
    std::function<void()> on_announcements_changed = [] {};
    std::function<void()> on_show_changed = [] {};
    std::vector<std::function<void()>> on_age_corrected;
    /// A record was found corrupt on the disk and has been forgotten.
    std::function<void()> on_record_lost = [] {};
  };

  /// A phone keeps a few recent records, in memory only. `node_not_after` is the end of the node's
  /// own certificate.
  RecordStore(Environment& environment, TrustStore& trust, NodeRole role,
              SiteTime node_not_after = SiteTime::max(),
              std::size_t max_index_bytes = kMaxIndexBytes);

  /// Adds the record of a local client, whose key must be valid now. Returns true if it is new.
  Result<bool> add_record(const SignedRecord& record);
  /// As add_record(), for the record of a clip that a phone holds.
  Result<bool> add_offered_record(const SignedRecord& record);
  /// Adds records from a neighbour and returns the new ones. It counts the rejected ones.
  /// `sender_role` is absent for a phone, which counts as a local client. The records of revoked
  /// keys are accepted from publishers and poles, and those of expired keys from poles. The index
  /// decides their effect.
  Bundle add_records(const Bundle& records, std::optional<KeyRole> sender_role);
  /// Applies a pole's report of the age of a record, if this node has it.
  void raise_age(Fingerprint fingerprint, AgeReport report);
  /// Lowers the ages of a record to a pole's `report`. A node that is no pole also counts time
  /// during which no pole had the record or was running, and would judge the record differently.
  void lower_age(Fingerprint fingerprint, AgeReport report);
  /// Called on a publisher with a pole's `report`. The first one for a record that came from no
  /// pole replaces both of its ages, which include the time before the hand-over.
  void confirm_arrival(Fingerprint fingerprint, AgeReport report);
  /// Evaluates the effect of raise_age() and lower_age() now, instead of after a short delay.
  void apply_raised_ages() { index_.refresh_streams(); }
  /// See Summary::age_epoch.
  std::uint8_t get_age_epoch() const { return age_correction_count_ % kAgeEpochCount; }
  /// Returns true if this node, or another that holds the same records, may have evicted streams.
  bool may_have_evicted_streams() const;
  /// Returns false if the store holds no records but those that phones have offered.
  bool has_site_records() const;

  /// Returns a record that this node replicates.
  std::optional<SignedRecord> load_record(Fingerprint fingerprint);
  /// Returns the lowest revision of `id` that the key of its revision in force has signed.
  std::optional<SignedRecord> load_first_revision(StreamId id);
  Result<StreamPtr> find_stream(StreamId id);
  /// The answer to a name or a stream identifier is a page of one stream.
  Result<CatalogPage> answer_query(const Query& query);
  /// Returns the withdrawal, if any, that has ended what `query` asks for.
  std::optional<SignedRecord> find_withdrawal(const Query& query);

  /// A stream that only another site's records describe is suspended.
  CustodyState get_custody_state(SegmentKey key) const;

  NodeRole get_role() const { return role_; }
  const RecordIndex& get_index() const { return index_; }
  const RecordAges& get_ages() const { return ages_; }
  RecordArchive& get_archive() { return archive_; }
  Listeners& get_listeners() { return listeners_; }

 private:
  void load_index();
  void index_record(const DecodedRecord& decoded, const ArchivedRecord& record);
  /// Keeps the ages of the site times in force, which the next one may supersede.
  void remember_setting_ages();
  /// See RecordAges::bridge_downtime().
  void bridge_downtime(Fingerprint fingerprint, const TimeSetting& setting);
  Result<bool> verify_and_add(const SignedRecord& record, std::optional<KeyRole> sender_role);
  void replace_unreadable_record(const SignedRecord& record);
  Result<> check_limits(const DecodedRecord& decoded, const Certificate& signer,
                        std::optional<KeyRole> sender_role) const;
  /// Returns the last state of the stream of `decoded`, if that was evicted.
  std::optional<VersionState> find_evicted_state(const DecodedRecord& decoded) const;
  std::size_t get_eviction_threshold() const;
  /// The result may be revoked or expired.
  Result<CertificatePtr> find_signer(const DecodedRecord& decoded, const Buffer& certificate);
  void evict_records();
  void cache_stream(const StreamPtr& stream);
  void on_status_changed(const StreamEntry& entry, const StreamStatus& previous);
  void on_record_dropped(Fingerprint fingerprint);

  Result<CatalogPage> find_matches(const ndn::Name& name);
  Result<CatalogPage> find_matches(StreamId id);
  Result<CatalogPage> find_matches(const CatalogQuery& query);

  Environment& environment_;
  TrustStore& trust_;
  NodeRole role_;
  bool is_replica_;
  SiteTime node_not_after_;
  std::size_t max_index_bytes_;
  unsigned age_correction_count_ = 0;
  std::size_t offered_record_count_ = 0;
  Listeners listeners_;
  RecordArchive archive_;
  /// Their latest read failed. They stay in force, and a neighbour's copy replaces them on the
  /// disk.
  std::set<Fingerprint> unreadable_records_;
  std::set<StreamId> other_site_streams_;
  RecordAges ages_;
  /// The ages of present and superseded site times, each with the time at which it was read.
  std::map<Fingerprint, std::pair<AgeReport, TimePoint>> setting_ages_;
  TombstoneTable tombstones_;
  RecordIndex index_;
  std::map<StreamId, StreamPtr> verified_streams_;
  /// How many of them were in use at the last sweep.
  std::size_t used_stream_count_ = 0;
};

/// Returns the error that ends `query` for the reason `code`.
tl::unexpected<Error> make_query_error(ErrorCode code, const Query& query);

}  // namespace ridgecast::directory
