#pragma once

#include <variant>

#include "content/stream.hpp"
#include "directory/announcement.hpp"
#include "directory/fingerprint_set.hpp"

// The directory's signed records, each an NDN Data packet. docs/directory.md gives their encoding.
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
  /// Orders the segments beyond each `segment_limit` of its generation erased.
  bool is_erasure = false;
};

/// Sets site time. The greatest value wins, so a correction backwards needs a higher `generation`.
struct TimeSetting {
  std::uint32_t generation = 0;
  SiteTime time{};

  auto operator<=>(const TimeSetting&) const = default;
};

/// States the length of a feed whose key has expired, and so cannot sign the final revision. It has
/// no effect on any other stream, and the highest `segment_count` holds.
struct FeedEnd {
  ndn::Name name;
  std::uint64_t version = 0;
  SegmentNumber segment_count = 0;
};

struct DecodedRecord {
  using Body = std::variant<StreamDescription, Withdrawal, Restoration, Revocation, TimeSetting,
                            FeedEnd, Announcement, AnnouncementClearance>;
  Body body;
  NodeId signer{};

  /// Returns the content name that the record concerns, or null if it concerns the whole site.
  const ndn::Name* find_name() const;
};

/// `signer` is the site key, or a publisher's key whose prefix covers `withdrawal.name`.
Result<Buffer> sign_withdrawal(const Withdrawal& withdrawal, const Identity& signer);
Result<Buffer> sign_restoration(const Restoration& restoration, const Identity& site);
Result<Buffer> sign_revocation(const Revocation& revocation, const Identity& site);
Result<Buffer> sign_site_time(const TimeSetting& setting, const Identity& site);
/// `signer` is the site key, or a publisher's key whose prefix covers `feed_end.name`.
Result<Buffer> sign_feed_end(const FeedEnd& feed_end, const Identity& signer);
Result<Buffer> sign_announcement(const Announcement& announcement, const Identity& site);
Result<Buffer> sign_clearance(const AnnouncementClearance& clearance, const Identity& site);

/// Decodes a record of any kind without checking its signature.
std::optional<DecodedRecord> decode_record(const Buffer& packet);

/// Checks that the owner of `signer` may sign `record`.
Result<> check_authority(const DecodedRecord& record, const Certificate& signer);

}  // namespace ridgecast
