#pragma once

#include <variant>

#include "testbed/scenario/site_plan.hpp"

/// The records of a history. docs/reference/history.md describes each field.
namespace ridgecast::testbed {

/// One segment of one version of one name.
struct SegmentReference {
  std::uint64_t stream = 0;
  std::uint32_t segment = 0;

  auto operator<=>(const SegmentReference&) const = default;
};
BOOST_DESCRIBE_STRUCT(SegmentReference, (), (stream, segment))

/// For each layer from the base up, the first 8 bytes of its payload's SHA-256; 0 if it is absent.
using LayerDigests = std::vector<std::uint64_t>;

// Recorded by a node's workload.

struct NodeStarted {
  std::uint64_t key_id = 0;
};
BOOST_DESCRIBE_STRUCT(NodeStarted, (), (key_id))

struct StreamPublished {
  std::uint64_t stream = 0;
  std::string name;
  std::uint64_t version = 0;
  bool is_live = false;
  Duration submitted_at{};
  /// The "layers" of its segments are independent renditions, so a client gets just one.
  bool has_renditions = false;
};
BOOST_DESCRIBE_STRUCT(StreamPublished, (),
                      (stream, name, version, is_live, submitted_at, has_renditions))

struct SegmentPublished : SegmentReference {
  Duration submitted_at{};
  Duration length{};
  LayerDigests digests;
  std::vector<std::uint32_t> sizes;
  /// The digest of the thinned base layer, if the publisher has signed one.
  std::optional<std::uint64_t> thinned_digest{};
};
BOOST_DESCRIBE_STRUCT(SegmentPublished, (SegmentReference),
                      (submitted_at, length, digests, sizes, thinned_digest))

/// Part `index` of the `count` equal parts of a live segment, which may never be completed.
struct PartReference : SegmentReference {
  unsigned index = 0;
  unsigned count = 0;

  auto operator<=>(const PartReference&) const = default;
};
BOOST_DESCRIBE_STRUCT(PartReference, (SegmentReference), (index, count))

struct PartPublished : PartReference {
  Duration submitted_at{};
  LayerDigests digests;
};
BOOST_DESCRIBE_STRUCT(PartPublished, (PartReference), (submitted_at, digests))

struct CustodyAcknowledged : SegmentReference {
  unsigned layer = 0;
  std::uint64_t custodian_key_id = 0;
};
BOOST_DESCRIBE_STRUCT(CustodyAcknowledged, (SegmentReference), (layer, custodian_key_id))

struct StreamAvailable {
  std::uint64_t stream = 0;
};
BOOST_DESCRIBE_STRUCT(StreamAvailable, (), (stream))

struct SessionStarted {
  std::string name;
  Duration scheduled_at{};
};
BOOST_DESCRIBE_STRUCT(SessionStarted, (), (name, scheduled_at))

struct SegmentRequested : SegmentReference {
  unsigned layer_count = 0;
};
BOOST_DESCRIBE_STRUCT(SegmentRequested, (SegmentReference), (layer_count))

struct SegmentReceived : SegmentReference {
  LayerDigests digests;
};
BOOST_DESCRIBE_STRUCT(SegmentReceived, (SegmentReference), (digests))

struct PartReceived : PartReference {
  LayerDigests digests;
};
BOOST_DESCRIBE_STRUCT(PartReceived, (PartReference), (digests))

/// A span of one segment that plays at one rate; by default, all of it in real time.
struct SegmentPlayed : SegmentReference {
  unsigned layer_count = 0;
  Duration started_at{};
  /// In the segment's own time.
  std::optional<Duration> start_offset{};
  std::optional<Duration> end_offset{};
  std::optional<double> playback_rate{};
};
BOOST_DESCRIBE_STRUCT(SegmentPlayed, (SegmentReference),
                      (layer_count, started_at, start_offset, end_offset, playback_rate))

/// Returns how long `media_length` plays at `rate`. A player that starts its next span exactly this
/// much later has neither a stall nor an overlap.
inline Duration compute_play_time(Duration media_length, double rate) {
  return std::chrono::round<Duration>(media_length / rate);
}

struct SessionFailed {
  std::string error;
};
BOOST_DESCRIBE_STRUCT(SessionFailed, (), (error))

struct SessionEnded {
  Duration scheduled_at{};
};
BOOST_DESCRIBE_STRUCT(SessionEnded, (), (scheduled_at))

struct RequestStarted {
  std::uint64_t request = 0;
  Duration deadline{};
};
BOOST_DESCRIBE_STRUCT(RequestStarted, (), (request, deadline))

BOOST_DEFINE_ENUM_CLASS(RequestResult, data, refusal, timeout, cancelled)
struct RequestEnded {
  std::uint64_t request = 0;
  RequestResult result = RequestResult::data;
};
BOOST_DESCRIBE_STRUCT(RequestEnded, (), (request, result))

struct BaseLayerDropped : SegmentReference {
  unsigned face = 0;
  std::optional<NodeIndex> receiver{};
  Duration wait{};
};
BOOST_DESCRIBE_STRUCT(BaseLayerDropped, (SegmentReference), (face, receiver, wait))

/// The peaks are since the node started; the byte counts are since its previous sample.
struct UsageSample {
  std::uint64_t pending_peak_count = 0;
  std::uint64_t pending_peak_bytes = 0;
  std::uint64_t requested_bytes = 0;
  std::uint64_t hit_bytes = 0;
  /// Absent if it is 0.
  std::optional<std::uint64_t> phone_hit_bytes;
};
BOOST_DESCRIBE_STRUCT(UsageSample, (),
                      (pending_peak_count, pending_peak_bytes, requested_bytes, hit_bytes,
                       phone_hit_bytes))

struct AuditFetchEnded : SegmentReference {
  LayerDigests digests;
  std::string error;
};
BOOST_DESCRIBE_STRUCT(AuditFetchEnded, (SegmentReference), (digests, error))

struct AnnouncementSigned {
  std::string id;
};
BOOST_DESCRIBE_STRUCT(AnnouncementSigned, (), (id))

/// A page has got its pole's whole list. Recorded only in a scenario that has announcements.
struct AnnouncementsReceived {
  std::vector<std::string> ids;
};
BOOST_DESCRIBE_STRUCT(AnnouncementsReceived, (), (ids))

// Recorded by the RunDirector.

struct FaultStarted : PlannedFault {
  /// An index into SitePlan::faults, or past its end for a fault that was added during the run.
  std::size_t index = 0;
};
BOOST_DESCRIBE_STRUCT(FaultStarted, (PlannedFault), (index))

struct AuditFetchStarted : SegmentReference {
  unsigned layer_count = 0;
};
BOOST_DESCRIBE_STRUCT(AuditFetchStarted, (SegmentReference), (layer_count))

// Recorded by the TrafficAuditor.

struct AlteredDataSent {
  std::string name;
};
BOOST_DESCRIBE_STRUCT(AlteredDataSent, (), (name))

/// The packets that a receiver rebuilds together: a coded block, or one plain Data packet.
struct BlockReference : SegmentReference {
  unsigned layer = 0;
  std::uint32_t block = 0;

  auto operator<=>(const BlockReference&) const = default;
};
BOOST_DESCRIBE_STRUCT(BlockReference, (SegmentReference), (layer, block))

struct RepliesSent : BlockReference {
  std::optional<NodeIndex> destination;
  std::vector<Duration> times;
};
BOOST_DESCRIBE_STRUCT(RepliesSent, (BlockReference), (destination, times))

struct BlockReceived : BlockReference {};
BOOST_DESCRIBE_STRUCT(BlockReceived, (BlockReference), ())

struct UplinkUsage {
  std::uint64_t data_bytes = 0;
  std::uint64_t duplicate_bytes = 0;
};
BOOST_DESCRIBE_STRUCT(UplinkUsage, (), (data_bytes, duplicate_bytes))

// Recorded by the driver.

inline constexpr Duration kAirtimeSamplePeriod = 1s;

/// What one radio transmitted in the kAirtimeSamplePeriod that ends at the event's time, which is
/// a multiple of that period. Omitted for a radio that transmitted nothing, and for wired links.
struct AirtimeSample {
  unsigned face = 0;
  unsigned channel = 0;  ///< See SiteSettings::is_backbone_channel().
  Duration data{};
  Duration request{};
  Duration control{};
  Duration enhancement{};        ///< The part of `data` that carried layers above the base.
  Duration busy{};               ///< Carrier sense, own transmissions included.
  std::uint64_t byte_count = 0;  ///< Frame payloads, retries included.
  std::uint32_t unicast_attempt_count = 0;
  std::uint32_t unicast_collision_count = 0;
};
BOOST_DESCRIBE_STRUCT(AirtimeSample, (),
                      (face, channel, data, request, control, enhancement, busy, byte_count,
                       unicast_attempt_count, unicast_collision_count))

/// The airtime of one kind of traffic. The members from `delivered` to `failed_handshakes` add up
/// to `total`.
struct AirtimeCosts {
  Duration total{};
  Duration delivered{};  ///< Unicast frames that arrived.
  Duration broadcast{};  ///< Whole broadcast transmissions, whatever their outcomes.
  Duration overhead{};   ///< Unicast preambles, acknowledgements and successful handshakes.
  Duration lost{};       ///< Unicast frames lost by rule 6.
  Duration collided{};
  Duration unreachable{};
  Duration failed_handshakes{};
  Duration retries{};  ///< The part of `total` in which frames were sent again.
};
BOOST_DESCRIBE_STRUCT(AirtimeCosts, (),
                      (total, delivered, broadcast, overhead, lost, collided, unreachable,
                       failed_handshakes, retries))

/// What one radio transmitted during `duration_s`. A pole's access radio includes its stations.
struct AirtimeAccount {
  static constexpr std::size_t kRequestUse = kMaxMediaLayerCount;
  static constexpr std::size_t kControlUse = kRequestUse + 1;
  static constexpr std::size_t kUseCount = kControlUse + 1;

  unsigned channel = 0;
  /// The data of each layer, then requests, then control traffic.
  std::vector<AirtimeCosts> uses;
};
BOOST_DESCRIBE_STRUCT(AirtimeAccount, (), (channel, uses))

/// What the jammer on one channel of a target transmitted in the `period` that ends now.
struct JamSample {
  std::size_t fault_index = 0;
  unsigned channel = 0;
  Duration period{};
  Duration airtime{};
};
BOOST_DESCRIBE_STRUCT(JamSample, (), (fault_index, channel, period, airtime))

/// A phone's pole at time 0, and each later change, when its retune starts.
struct PoleSelected {
  std::optional<NodeIndex> pole;
};
BOOST_DESCRIBE_STRUCT(PoleSelected, (), (pole))

/// A pole has refused or disassociated the phone. Further refusals are omitted until RefusalEnded.
struct AssociationRefused {
  NodeIndex pole = 0;
};
BOOST_DESCRIBE_STRUCT(AssociationRefused, (), (pole))

/// The phone has been admitted, or has no pole in range.
struct RefusalEnded {};
BOOST_DESCRIBE_STRUCT(RefusalEnded, (), ())

/// Emulator only: a relay's process, about once a second.
struct ProcessSample {
  std::uint64_t rss_peak_bytes = 0;
  Duration cpu_time{};  ///< Since the process started.
};
BOOST_DESCRIBE_STRUCT(ProcessSample, (), (rss_peak_bytes, cpu_time))

using EventData =
    std::variant<NodeStarted, StreamPublished, SegmentPublished, CustodyAcknowledged,
                 StreamAvailable, SessionStarted, SegmentRequested, SegmentReceived, SegmentPlayed,
                 SessionFailed, SessionEnded, RequestStarted, RequestEnded, BaseLayerDropped,
                 UsageSample, AuditFetchEnded, FaultStarted, AuditFetchStarted, AlteredDataSent,
                 RepliesSent, BlockReceived, UplinkUsage, AirtimeSample, AirtimeAccount, JamSample,
                 PoleSelected, AssociationRefused, RefusalEnded, ProcessSample, AnnouncementSigned,
                 AnnouncementsReceived, PartPublished, PartReceived>;

struct Event {
  Duration time{};
  NodeIndex node = 0;
  EventData data;
};

class EventSink {
 public:
  virtual ~EventSink() = default;
  virtual void record_event(Event event) = 0;
};

struct EventBuffer final : EventSink {
  void record_event(Event event) override { events.push_back(std::move(event)); }

  std::vector<Event> events;
};

/// Returns one line of JSON, without the line terminator.
std::string encode_event(const Event& event);
/// Throws std::exception if `line` is malformed.
Event decode_event(std::string_view line);

}  // namespace ridgecast::testbed
