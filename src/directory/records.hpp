#pragma once

#include <variant>

#include "content/stream.hpp"
#include "directory/announcement.hpp"
#include "directory/fingerprint_set.hpp"
#include "directory/show_document.hpp"

// The directory's signed records, each an NDN Data packet. docs/reference/records.md gives their
// encoding.
namespace ridgecast {

/// Only a faulty or stolen key signs a version from here up.
inline constexpr std::uint64_t kMinImplausibleVersion = std::uint64_t{1} << 52;

/// Ends versions of `name`, and the cuts made from them.
struct Withdrawal {
  ndn::Name name;
  /// The highest version that it covers.
  std::uint64_t version = 0;
  /// The other versions that it covers. Absent: all lower ones.
  std::optional<std::vector<std::uint64_t>> other_versions;
  /// If false in a record of the site key, custodians erase the video at once.
  bool is_reversible = false;
  /// Distinguishes it from an equal withdrawal that has been cancelled.
  std::uint64_t nonce = 0;
  /// It also covers the later versions as which the feeds that it covers continue.
  bool covers_continuations = false;

  bool covers_version(std::uint64_t candidate) const;
};

/// Cancels a withdrawal of `name`.
struct Restoration {
  ndn::Name name;
  directory::Fingerprint withdrawal = 0;
};

/// A record that stays valid although its signer is revoked.
struct KeptRecord {
  directory::Fingerprint fingerprint = 0;
  /// For the record of a running feed: the feed ends after this many segments.
  SegmentNumber segment_limit = kAnySegment;

  bool operator==(const KeptRecord&) const = default;
};

/// Voids everything that a key has signed, except `kept_records`.
struct Revocation {
  NodeId key_id{};
  /// Only a key's revocations of the highest generation count. Their lists are united, and the
  /// lowest limit of a record holds.
  std::uint32_t generation = 0;
  std::vector<KeptRecord> kept_records;
  /// Orders the segments beyond each `segment_limit` of this record erased.
  bool is_erasure = false;
  /// It has no effect until another revocation of its generation exists. A long list is signed in
  /// such records first, so that an interruption voids nothing.
  bool is_preliminary = false;
  /// The number of preliminary revocations and cutoffs of its generation. A replica that lacks some
  /// waits for them before it voids anything from before the cutoff.
  std::uint32_t prerequisite_count = 0;
  /// With prerequisites: the time from the cutoff to the signing of this record, rounded down.
  std::optional<std::chrono::seconds> cutoff_delay;
};

/// Accompanies a revocation whose signer could not list all records. Those that had reached a pole
/// by the cutoff are kept too.
struct RevocationCutoff {
  NodeId key_id{};
  /// That of the revocation.
  std::uint32_t generation = 0;
  /// The cutoff as a Unix time.
  std::chrono::seconds time{};
  /// The time from the cutoff to the signing of this record.
  std::chrono::milliseconds delay{};
};

/// Erases streams and the cuts whose source they are, in far less space than a Withdrawal of each.
struct ErasureOrder {
  /// Not empty.
  std::vector<StreamId> streams;
};

/// The generations of the site key's current records.
struct Generations {
  std::uint32_t site_time = 0;
  /// The highest of any key's revocation.
  std::uint32_t revocation = 0;

  bool operator==(const Generations&) const = default;
};

/// Sets site time. The greatest value wins, so a correction backwards needs a higher `generation`.
struct TimeSetting {
  std::uint32_t generation = 0;
  SiteTime time{};
  /// For a correction backwards: the first setting that it undoes, whose age it takes.
  std::optional<directory::Fingerprint> replaced_setting;

  auto operator<=>(const TimeSetting&) const = default;
};

/// States the length of a feed whose writer has signed no final revision. The highest count holds.
/// It applies if the feed's origin signed it, if the feed's key has expired, or if that key or the
/// origin is revoked.
struct FeedEnd {
  ndn::Name name;
  std::uint64_t version = 0;
  /// For a clip that has expired at its origin: the highest revision that this record ends.
  SegmentNumber segment_count = 0;
  /// A pole that its signer could not reach may store further segments.
  bool is_lower_bound = false;
  /// The signer's prefix need not cover `name`, but the record applies only if that is the origin.
  bool is_from_origin = false;
  /// What the site key had signed before it. It does not end a feed at a later expiry or
  /// revocation.
  Generations generations;
  /// The origin signed it with a later key, whose prefix must cover `name`. It excludes
  /// `is_from_origin`, and applies as the origin's does: that key could withdraw the feed anyway.
  bool is_from_successor = false;
};

/// A pole's statement that it stores segment `segment_count - 1` of a feed. It ends no feed, but no
/// FeedEnd or estimate can make the feed shorter.
struct FeedProgress {
  ndn::Name name;
  std::uint64_t version = 0;
  SegmentNumber segment_count = 0;
  /// The pole stored the segment before it learned of any higher revision.
  std::uint32_t revision = 0;
};

struct DecodedRecord {
  using Body = std::variant<StreamDescription, Withdrawal, Restoration, Revocation, TimeSetting,
                            FeedEnd, FeedProgress, RevocationCutoff, ErasureOrder, Announcement,
                            AnnouncementClearance, ShowPart>;
  Body body;
  NodeId signer{};

  /// Returns the content name that the record concerns, or null if it concerns the whole site.
  const ndn::Name* find_name() const;
};

/// `signer` is the site key, or a publisher's key whose prefix covers `withdrawal.name`.
Result<Buffer> sign_withdrawal(const Withdrawal& withdrawal, const Identity& signer);
/// Signs reversible withdrawals of `versions`, which is in ascending order, to publish in turn.
Result<std::vector<Buffer>> sign_withdrawals(const ndn::Name& name,
                                             std::span<const std::uint64_t> versions,
                                             bool covers_continuations, const Identity& signer,
                                             Random& random);
Result<Buffer> sign_restoration(const Restoration& restoration, const Identity& site);
Result<Buffer> sign_revocation(const Revocation& revocation, const Identity& site);
Result<Buffer> sign_revocation_cutoff(const RevocationCutoff& cutoff, const Identity& site);
Result<Buffer> sign_erasure_order(const ErasureOrder& order, const Identity& site);
Result<Buffer> sign_site_time(const TimeSetting& setting, const Identity& site);
/// Unless `feed_end.is_from_origin` is true, the prefix of `signer` must cover `feed_end.name`.
Result<Buffer> sign_feed_end(const FeedEnd& feed_end, const Identity& signer);
Result<Buffer> sign_feed_progress(const FeedProgress& progress, const Identity& pole);
/// For these two, `signer` is the site key or has CrewScope::safety.
Result<Buffer> sign_announcement(const Announcement& announcement, const Identity& signer);
Result<Buffer> sign_clearance(const AnnouncementClearance& clearance, const Identity& signer);
/// Returns one record for each part of `content`.
Result<std::vector<Buffer>> sign_show_document(ShowKind kind, const ndn::Name& subject,
                                               std::uint64_t sequence, ByteSpan content,
                                               const Identity& signer);
/// Returns the subject of the ShowKind::screen documents of the screen whose key is `screen`.
ndn::Name make_screen_subject(ndn::Name site_prefix, NodeId screen);

/// Decodes a record of any kind without checking its signature.
std::optional<DecodedRecord> decode_record(const Buffer& packet);

/// Checks that the owner of `signer` may sign `record`.
Result<> check_authority(const DecodedRecord& record, const Certificate& signer);

}  // namespace ridgecast
