#pragma once

#include "directory/announcement.hpp"
#include "directory/history.hpp"
#include "directory/show_document.hpp"
#include "routing/router.hpp"

namespace ridgecast {

/// The sort key of a catalogue entry.
struct CatalogPosition {
  StreamKind kind = StreamKind::live;
  std::chrono::seconds published_at{};
  ndn::Name name;
};

struct CatalogQuery {
  ndn::Name prefix;
  std::optional<StreamKind> kind;
  std::size_t offset = 0;
  std::size_t limit = 50;
  /// Selects all playable versions of the name `prefix`, in ascending order.
  bool is_version_list = false;
  /// Only entries after this one match. Unlike `offset`, it does not shift when entries come and
  /// go.
  std::optional<CatalogPosition> after;

  /// Makes this the query for the entries that follow `page`, which is its result and not empty.
  void advance_past(std::span<const StreamPtr> page) {
    if (is_version_list) {
      offset += page.size();
    } else {
      offset = 0;
      after = {page.back()->kind, page.back()->published_at, page.back()->name};
    }
  }
};

/// The latest version of each matching name: live feeds by name, then clips, newest first.
struct CatalogPage {
  std::vector<StreamPtr> streams;
  std::size_t total_count = 0;
  /// In a phone's list of versions: the newest feed versions that its pole omits as `untrusted`.
  std::vector<std::uint64_t> untrusted_versions;
  /// The running feeds among `streams` to whose cameras this node, or a phone's pole, has no route.
  /// Such a camera is dead, or is recording out of range.
  std::vector<StreamId> offline_feeds;
};

enum class CustodyState : std::uint8_t {
  required,
  suspended,  ///< Expired or withdrawn: the bytes stay until their space is needed.
  erased,     ///< The site key has ordered the bytes erased.
};

/// The segments of `stream` from `first` up to, but not including, `end`.
struct SegmentKeyRange {
  StreamId stream{};
  SegmentNumber first = 0;
  SegmentNumber end = kAnySegment;

  bool operator==(const SegmentKeyRange&) const = default;
};

/// The highest version of a name that is neither withdrawn nor voided by a revocation.
struct HeadVersion {
  std::uint64_t version = 0;
  /// A lower bound on the time since its record was first published.
  Duration age{};
  /// It is a feed that has ended, or it cannot be played.
  bool has_ended = false;
};

/// A feed that can be served and has no final revision.
struct UnfinishedFeed {
  NodeId origin{};
  /// Void revisions count too.
  std::uint32_t highest_revision = 0;
  /// A pole that stores more segments than this must sign a FeedProgress.
  SegmentNumber accounted_count = kAnySegment;
  /// The time since its key expired, unless its origin has ended it.
  std::optional<Duration> key_expiry_age;
};

/// Which of the site's records a node is known to hold.
enum class Coverage : std::uint8_t {
  partial,
  /// As `acknowledged`, if the poles that have keys and have never been seen are spares.
  acknowledged_by_seen_poles,
  acknowledged,  ///< Those that kCustodyCopyCount poles have acknowledged.
};

/// Returns the outcome of a check that began at `since` or later. If there is none yet, it
/// requests one and returns nothing.
using CoverageSource = std::function<std::optional<Coverage>(TimePoint since)>;

/// The site's signed records: stream descriptions, withdrawals, revocations and site time. Poles
/// and publishers replicate all of them; a phone asks its pole or, with none, nearby phones.
class Directory {
 public:
  virtual ~Directory() = default;

  /// Resolves a name to its latest version, or a versioned name to that version. Once a cut
  /// resolves, find_stream() knows its source. It fails with not_found only if the poles confirm
  /// that no acknowledged record is missing, and with not_ready if they do not.
  [[nodiscard]] virtual OperationHandle resolve_name(const ndn::Name& name, Duration timeout,
                                                     Callback<StreamPtr> on_done) = 0;
  [[nodiscard]] virtual OperationHandle resolve_stream(StreamId id, Duration timeout,
                                                       Callback<StreamPtr> on_done) = 0;
  [[nodiscard]] virtual OperationHandle list_catalog(const CatalogQuery& query, Duration timeout,
                                                     Callback<CatalogPage> on_done) = 0;

  /// A pole or publisher needs `source` to confirm that a name does not exist.
  virtual void set_coverage_source(const CoverageSource& /*source*/) {}
  /// Returns the error of a lookup of `name` that has just failed, for a client that cannot declare
  /// spare poles: not_found becomes not_ready if an unseen pole may hold `name`.
  virtual Error qualify_lookup_error(const ndn::Name& /*name*/, Error error) const { return error; }
  /// `is_reachable` returns true for this node, and for one to which it has a route.
  virtual void set_route_check(std::function<bool(NodeId)> is_reachable) = 0;

  /// Returns a stream that this node may serve, from local state. Fails with not_found, withdrawn
  /// (also for a revoked publisher), or not_ready while a restarted node catches up.
  virtual Result<StreamPtr> find_stream(StreamId id) const = 0;
  /// Returns the record of `id` as its publisher signed it, unless it is withdrawn and no cut of it
  /// is in custody. It may be untrusted, stale or longer than what is served, so it is only for
  /// keeping stored video intact.
  virtual Result<StreamPtr> find_stored_stream(StreamId id) const = 0;
  /// Returns true on a phone that has not asked about `id` lately, and may have missed its
  /// withdrawal. A caller that serves it without a session must then resolve it again.
  virtual bool needs_revalidation(StreamId /*id*/) const { return false; }
  /// Returns false if the key of `stream` is revoked or has expired. Its signature on a manifest
  /// then proves nothing, so only a pole or a publisher may supply one.
  virtual bool has_valid_key(const Stream& stream) const = 0;
  /// Returns the latest version of the longest known name that is a prefix of `name`.
  virtual Result<StreamPtr> find_longest_prefix(const ndn::Name& name) const = 0;
  /// Returns the highest version of `name` ever seen, withdrawn ones included; 0 if none.
  virtual std::uint64_t get_highest_version(const ndn::Name& name) const = 0;
  virtual std::optional<HeadVersion> find_head(const ndn::Name& name) const = 0;
  /// Returns a page of names with all their versions, ended ones included; empty after the last.
  virtual std::vector<NameHistory> list_history(const HistoryQuery& query) const = 0;
  /// Returns true if this node holds a withdrawal in force that covers `version` of `name`.
  virtual bool is_version_withdrawn(const ndn::Name& name, std::uint64_t version) const = 0;
  virtual Generations get_generations() const = 0;
  /// Returns the record of the first TimeSetting whose time is at least `min_time`.
  virtual std::optional<directory::Fingerprint> find_time_setting(SiteTime min_time) const = 0;
  virtual std::optional<UnfinishedFeed> find_unfinished_feed(StreamId id) const = 0;
  virtual std::vector<StreamId> list_unfinished_feeds() const = 0;
  /// Returns all live feeds, in any state.
  virtual std::vector<StreamId> list_feeds() const = 0;
  /// A pole that stores more segments of the feed `id` than this must sign a FeedProgress.
  virtual SegmentNumber get_accounted_count(StreamId id) const = 0;
  /// Returns the packet of the first revision of `id`, which no later record changes.
  virtual Result<Buffer> load_first_revision(StreamId id) const = 0;
  /// Returns the first segment of `id` whose retention period has not ended.
  virtual SegmentNumber get_first_segment(StreamId id) const = 0;
  /// Returns the earliest segment at which a player can start. A feed expires as fast as it plays,
  /// so this is a few segments after get_first_segment(), unless that is 0.
  SegmentNumber get_playback_start(const Stream& stream) const;
  /// Returns true if the retention period of `key` has ended and no active cut includes it.
  virtual bool is_segment_expired(SegmentKey key) const = 0;
  /// Returns true once this node has caught up with a neighbour, or has found that it has none.
  virtual bool is_ready() const = 0;
  /// Returns true if this node holds a record that no phone offered.
  virtual bool has_site_records() const = 0;
  /// Returns a hash of the set of records that this node holds.
  virtual std::uint64_t get_record_set_hash() const = 0;
  /// Returns true if this node is known to hold every record of another node's set with `hash`.
  virtual bool includes_record_set(std::uint64_t hash) const = 0;
  /// Orders the records that `cutoff` selects by calendar age, oldest first, and returns a hash of
  /// each prefix, from the empty one on. It omits expired and erased versions.
  virtual std::vector<std::uint64_t> list_arrival_hashes(const ArrivalCutoff& cutoff) const = 0;

  /// Verifies a signed record of any kind, stores it and spreads it. `certificate` is the signer's
  /// certificate packet, or empty for the site key.
  virtual Result<> publish_record(const Buffer& record, const Buffer& certificate) = 0;
  /// As publish_record(), for the record of a clip that a phone holds.
  virtual Result<> publish_offered_record(const Buffer& record, const Buffer& certificate) {
    return publish_record(record, certificate);
  }
  /// Returns false if the directory may have evicted ended streams. A record that a phone offers
  /// may then be one of those, and must not be published.
  virtual bool can_accept_phone_records() const = 0;
  /// Returns true while a published `record` waits here to be spread together with later ones.
  virtual bool is_record_held(const Buffer& /*record*/) const { return false; }
  /// Succeeds once all records that this node has accepted would survive a power loss.
  [[nodiscard]] virtual OperationHandle sync_records(Callback<> on_synced) = 0;
  /// `listener` runs for each stream that a withdrawal, a revocation or its retention period ends.
  virtual void add_removal_listener(std::function<void(StreamId)> listener) = 0;
  /// `listener` runs once for each stream record that this node learns, even a void one.
  virtual void add_description_listener(std::function<void(const StreamDescription&)> listener) = 0;
  /// `listener` runs for each new stream or revision that this node learns.
  virtual void add_stream_listener(std::function<void(const StreamPtr&)> listener) = 0;

  /// Returns the safety announcements of all areas that are not cleared, newest first.
  virtual std::vector<Announcement> list_announcements() const = 0;
  /// `listener` runs when that list may have changed, and must not call into the directory.
  virtual void set_announcement_listener(std::function<void()> listener) = 0;
  /// Returns the document in force for each subject of `kind`, by subject. A phone has none.
  virtual std::vector<ShowDocument> list_show_documents(ShowKind kind) const = 0;
  /// As set_announcement_listener(), for the documents of all kinds.
  virtual void set_show_listener(std::function<void()> listener) = 0;

  virtual CustodyState get_custody_state(SegmentKey key) const = 0;
  /// Returns true if `key` is ordered erased, and no cut that is in custody refers to it.
  virtual bool is_segment_erased(SegmentKey key) const = 0;
  /// Returns the segments of `id` to destroy: those that are ordered erased, and the expired ones
  /// of its erased cuts, unless a cut that can still be served refers to them. The result also has
  /// the same segments under the keys of its expired cuts.
  virtual std::vector<SegmentKeyRange> list_erased_ranges(StreamId id) const = 0;
  /// Returns the stream under which the segments of the cut `id`, in any state, are stored.
  virtual std::optional<StreamId> find_cut_source(StreamId id) const = 0;
  /// For a segment whose custody is suspended: returns the time since it expired or was withdrawn.
  virtual Duration get_time_since_custody(SegmentKey key) const = 0;
  /// `listener` runs when get_time_since_custody() may have been corrected for any segment.
  virtual void add_age_listener(std::function<void()> listener) = 0;
  /// Returns true if this node holds a record of `id`, in any state.
  virtual bool is_stream_known(StreamId id) const = 0;
  /// Returns true if no segment of `id` requires custody.
  bool is_custody_ended(StreamId id) const {
    return get_custody_state({id, kAnySegment - 1}) != CustodyState::required;
  }
  /// `listener` runs when get_custody_state() may have changed for segments of a stream.
  virtual void add_custody_listener(std::function<void(StreamId)> listener) = 0;
};

/// Returns the document of `kind` whose subject is the site. Its content is empty if there is none.
ShowDocument find_site_document(const Directory& directory, ShowKind kind);

/// A phone answers the queries of other phones only if `is_sharing` is true. `node_not_after` is
/// the end of the node's own certificate.
std::unique_ptr<Directory> create_directory(Environment& environment, MessageLink& link,
                                            Router& router, TrustStore& trust, NodeRole role,
                                            bool is_sharing, SiteTime node_not_after);

}  // namespace ridgecast
