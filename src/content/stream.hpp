#pragma once

#include "security/trust_store.hpp"

namespace ridgecast {

inline constexpr unsigned kMaxLayerCount = 4;
inline constexpr Duration kSegmentDuration = 2s;
/// The largest encoded size of a content name: its text plus two bytes for each component.
inline constexpr std::size_t kMaxStreamNameSize = 240;
inline constexpr std::size_t kMaxTitleSize = 240;
inline constexpr std::size_t kMaxMediaParametersSize = 128;
inline constexpr std::size_t kMaxCutParentCount = 32;
inline constexpr std::chrono::seconds kMaxRetention = std::chrono::years(100);

enum class StreamKind : std::uint8_t {
  live,
  clip,
  prefix,  ///< No video: a stock NDN producer answers Interests under the name.
};

/// What a publisher signs about one version of a name. It is also the catalogue entry.
struct StreamDescription {
  ndn::Name name;  ///< Without the version component.
  std::uint64_t version = 0;
  /// Orders the descriptions of one version, such as a live feed's before and after it ends.
  std::uint32_t revision = 0;
  StreamKind kind = StreamKind::clip;
  std::string title;
  /// The node that introduced the stream; requests are routed towards it.
  NodeId origin{};
  /// The nominal rate of each layer by itself; its size is the layer count.
  std::vector<std::uint32_t> layer_kbps;
  /// Absent while a live feed runs.
  std::optional<SegmentNumber> segment_count;
  Duration duration{};
  /// The publisher's wall clock. It sorts the catalogue and decides nothing else.
  std::chrono::seconds published_at{};
  /// With `retention`, the publisher's estimate of when segment 0 expires, which decides nothing.
  /// Without it, the whole stream expires when site time passes this value.
  std::optional<SiteTime> retain_until;
  /// Codec parameters, opaque to the network.
  Bytes media_parameters;

  struct Cut {
    StreamId source{};
    SegmentNumber first_segment = 0;
    /// The cuts through which this one was made. The withdrawal of any of them ends it.
    std::vector<StreamId> parents;

    bool operator==(const Cut&) const = default;
  };
  /// If present, segment n is segment `first_segment + n` of `source`, which is not itself a cut.
  std::optional<Cut> cut;
  /// Each segment expires this long after its publication.
  std::optional<std::chrono::seconds> retention;
  /// The segment that a running feed was about to publish when it signed this revision. Later ones
  /// follow at intervals of kSegmentDuration, within get_schedule_tolerance().
  SegmentNumber next_segment = 0;
  /// For a feed that continues as a new version: the version with which it began.
  std::optional<std::uint64_t> first_version;
  /// The revision that this one follows, if the numbers between them were skipped.
  std::optional<std::uint32_t> previous_revision;

  bool is_running_feed() const { return !segment_count; }
  /// Returns true if `segment` exists or, in a running feed, may come to exist.
  bool can_have_segment(SegmentNumber segment) const {
    return segment < segment_count.value_or(kAnySegment);
  }
  bool operator==(const StreamDescription&) const = default;
};

/// A description whose signature and prefix authorisation have been verified.
struct Stream : StreamDescription {
  StreamId id{};
  ndn::Name versioned_name;
  Buffer packet;  ///< The signed record, which is also the RDR metadata packet of the name.
  CertificatePtr publisher;
  /// This feed has no final revision, and `segment_count` is not certain: it is an upper bound from
  /// the schedule, or a lower bound from the poles that could be reached.
  bool is_length_estimated = false;
  /// Where the last active cut ends that reaches into the erased end of this feed, or 0.
  SegmentNumber cut_end_segment = 0;

  /// As can_have_segment(), but it includes the segments after the end that only cuts refer to.
  bool can_serve_segment(SegmentNumber segment) const {
    return can_have_segment(segment) || segment < cut_end_segment;
  }
};
using StreamPtr = std::shared_ptr<const Stream>;

/// A feed that is further off the schedule of `revision` signs another. The tolerance grows, so
/// that an encoder that is always too slow signs few.
constexpr Duration get_schedule_tolerance(std::uint32_t revision) {
  return 2 * kSegmentDuration * (std::int64_t{revision} + 1);
}

StreamId compute_stream_id(const ndn::Name& name, std::uint64_t version);
/// Checks the name, the title and the other limits that sign_stream() enforces.
Result<> validate_description(const StreamDescription& description);
Result<StreamPtr> sign_stream(const StreamDescription& description, const Identity& publisher);
/// Fails with ErrorCode::unauthorized unless `trust` holds a certificate that covers the name.
Result<StreamPtr> verify_stream(const Buffer& packet, const TrustStore& trust);
/// As above, for a `signer` whose issuer the caller has verified. It may have expired.
Result<StreamPtr> verify_stream(const Buffer& packet, const CertificatePtr& signer);

}  // namespace ridgecast
