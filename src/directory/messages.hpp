#pragma once

#include <variant>

#include "directory/directory.hpp"
#include "directory/record_ages.hpp"

// The directory's one-hop messages. docs/reference/link-protocol.md gives their encoding.
namespace ridgecast::directory {

/// The largest record and certificate together.
inline constexpr std::size_t kMaxRecordSize = 4000;
/// The most that the records of one message take, which leaves room for its other fields.
inline constexpr std::size_t kMaxBundleSize = 8100;
/// Fits one frame, because a fragmented broadcast is seldom received whole.
inline constexpr std::size_t kMaxBroadcastBundleSize = 1360;
/// The longest content name with a version component.
inline constexpr std::size_t kMaxQueryNameSize = kMaxStreamNameSize + 10;

struct SignedRecord {
  Buffer packet;
  /// The signer's certificate; it may be empty for the site key.
  Buffer certificate;
  /// See RecordAges. It is not signed, and only a pole's report of it counts.
  Age age{};
  std::chrono::seconds calendar_age{};

  AgeReport get_age_report() const { return {age, calendar_age}; }
  void set_age_report(AgeReport report) {
    age = report.age;
    calendar_age = report.calendar_age;
  }
};

/// Records on the wire. Consecutive ones from one signer share a copy of its certificate.
using Bundle = std::vector<SignedRecord>;

bool contains_packet(const Bundle& bundle, const Buffer& packet);
/// Appends `records` unless `bundle` is not empty and would encode to more than `max_size` bytes.
bool try_append_records(Bundle& bundle, const Bundle& records,
                        std::size_t max_size = kMaxBundleSize);

struct Summary {
  static constexpr MessageType kType = MessageType::directory_summary;
  std::uint64_t root_hash = 0;
  bool is_ready = false;
  std::uint32_t record_count = 0;
  Age mean_age{};
  /// Changes when the sender has corrected an age. It is sent only if `is_ready` is true.
  std::uint8_t age_epoch = 0;
  /// How much longer the sender expects records that it has missed. It is sent, in units of
  /// kSummaryWaitUnit, only if `is_ready` is false.
  Duration remaining_wait{};
};

inline constexpr Duration kSummaryWaitUnit = 20ms;
/// Summary::age_epoch is below this.
inline constexpr unsigned kAgeEpochCount = 255;

enum class SyncSubject : std::uint8_t {
  records,
  ages,  ///< The first fingerprints in the range, with their ages.
  /// An age digest for each child of the range and the ages of the requested fingerprints, or
  /// `ages` if one reply can list them all.
  age_digests,
};

/// Asks for the records with `fingerprints` or, if there are none, for the contents of `range`.
struct SyncRequest {
  static constexpr MessageType kType = MessageType::directory_request;
  std::uint32_t nonce = 0;
  /// The requester's root hash. A neighbour that has the same one lists nothing.
  std::uint64_t root_hash = 0;
  FingerprintRange range;
  std::vector<Fingerprint> fingerprints;
  SyncSubject subject = SyncSubject::records;
};

struct SyncReply {
  static constexpr MessageType kType = MessageType::directory_records;
  std::uint32_t nonce = 0;
  Summary summary;
  /// The hashes of the children of a range that is too large to list, or their age digests.
  std::vector<std::uint64_t> child_hashes;
  /// The contents of a range, the requested records that did not fit or, beside the root's child
  /// hashes, the newest records.
  std::vector<Fingerprint> fingerprints;
  Bundle records;
  /// Empty, or the age of each of `fingerprints` in milliseconds.
  std::vector<std::int64_t> ages;
  /// The AgeReport::calendar_age in seconds for the first of `ages`; it is 0 for the rest.
  std::vector<std::uint32_t> calendar_ages;
};

/// A broadcast of new records. It is compressed, because one publisher's records differ in little
/// more than their signatures.
struct RecordPush {
  static constexpr MessageType kType = MessageType::directory_push;
  Bundle records;
};

using Query = std::variant<ndn::Name, StreamId, CatalogQuery>;

struct QueryRequest {
  static constexpr MessageType kType = MessageType::name_query;
  std::uint32_t nonce = 0;
  /// True for a broadcast that phones answer; false for a unicast to a pole.
  bool is_for_phones = false;
  Query query;
};

struct QueryReply {
  static constexpr MessageType kType = MessageType::name_reply;
  std::uint32_t nonce = 0;
  std::optional<ErrorCode> error;
  std::uint32_t total_count = 0;
  std::vector<StreamId> streams;
  /// The records of `streams` and of their sources, or the withdrawal that explains `error`.
  Bundle records;
  /// The sender's Directory::get_first_segment() of the first of `streams`. A phone lacks a feed's
  /// earlier revisions, from which that follows.
  SegmentNumber first_segment = 0;
  /// See CatalogPage::untrusted_versions.
  std::vector<std::uint64_t> untrusted_versions;
  /// For a catalogue: see CatalogPage::offline_feeds.
  std::vector<StreamId> offline_feeds;
};

/// Both functions are defined for the six messages above.
template <typename Message>
Bytes encode_message(const Message& message);
template <typename Message>
std::optional<Message> decode_message(ByteSpan body);

}  // namespace ridgecast::directory
