#pragma once

#include <boost/describe/class.hpp>
#include <boost/describe/enum.hpp>

#include "audience/counts.hpp"
#include "base/identifiers.hpp"
#include "base/time.hpp"
#include "content/feed_delay.hpp"
#include "ndn/name.hpp"

namespace ridgecast::telemetry {

// These limits, and shrink_report(), keep a signed report within one routed datagram, unless the
// site prefix is long.
inline constexpr std::size_t kMaxReportedLinks = 12;
inline constexpr std::size_t kMaxReportedLostPoles = 8;
/// Further lost poles are reported without their labels.
inline constexpr std::size_t kMaxLabeledLostPoles = 3;
inline constexpr std::size_t kMaxReportedLabelSize = 40;
inline constexpr std::size_t kMaxReportedErrorSize = 160;
inline constexpr std::size_t kMaxReportedExpiredKeys = 4;
inline constexpr std::size_t kMaxReportedFeedDelays = 16;
inline constexpr std::size_t kMaxReportedSleepingPoles = 16;
/// How long a publisher stays on the map after its key has expired.
inline constexpr Duration kExpiredCameraLifetime = 48h;

using audience::AudienceCounts;
using Percent = std::uint8_t;

/// Metres east and north of the site's origin.
struct MapPosition {
  std::int32_t x = 0;
  std::int32_t y = 0;

  bool operator==(const MapPosition&) const = default;
};
BOOST_DESCRIBE_STRUCT(MapPosition, (), (x, y))

struct LinkReport {
  NodeId neighbor{};
  Percent loss_percent = 0;

  bool operator==(const LinkReport&) const = default;
};
BOOST_DESCRIBE_STRUCT(LinkReport, (), (neighbor, loss_percent))

/// A former neighbour to which the reporting pole has no route.
struct LostPole {
  NodeId id{};
  std::string label;

  bool operator==(const LostPole&) const = default;
};
BOOST_DESCRIBE_STRUCT(LostPole, (), (id, label))

/// A publisher that had no feed, and was a neighbour of the reporting pole until its key expired.
struct ExpiredKey {
  NodeId id{};
  std::string label;
  std::int64_t not_after_seconds = 0;  ///< In site time.
  std::uint32_t age_seconds = 0;       ///< The reporting pole's running time since the expiry.

  bool operator==(const ExpiredKey&) const = default;
};
BOOST_DESCRIBE_STRUCT(ExpiredKey, (), (id, label, not_after_seconds, age_seconds))

/// How far a pole is with the newest fleet release; see docs/fleet.md.
BOOST_DEFINE_FIXED_ENUM_CLASS(ReleaseState, std::uint8_t, current, downloading, staged, refused,
                              switching, trial_passed, rolled_back)

struct ReleaseReport {
  std::string version;                ///< Of the running program.
  std::uint32_t running_release = 0;  ///< 0 is what was installed on the pole itself.
  std::uint32_t order_sequence = 0;   ///< Of the order to which the members below refer.
  ReleaseState state = ReleaseState::current;
  Percent download_percent = 100;
  std::string error;  ///< The reason for `refused` or `rolled_back`.

  bool operator==(const ReleaseReport&) const = default;
};
BOOST_DESCRIBE_STRUCT(ReleaseReport, (),
                      (version, running_release, order_sequence, state, download_percent, error))

/// The state of what a node publishes.
struct PublishingReport {
  /// The feed whose source has been lost for the longest time, and that time; 0 if there is none.
  std::string lost_feed;
  std::uint32_t lost_source_seconds = 0;
  /// The segments whose base layer, and those of which any layer, has too few custodians.
  std::uint32_t base_backlog_count = 0;
  std::uint32_t backlog_count = 0;

  bool operator==(const PublishingReport&) const = default;
};
BOOST_DESCRIBE_STRUCT(PublishingReport, (),
                      (lost_feed, lost_source_seconds, base_backlog_count, backlog_count))

/// The FeedDelay of the newest segment of a feed that the reporting node publishes.
struct FeedDelayReport {
  std::string feed;
  std::uint32_t delay_milliseconds = 0;
  DelayCause cause{};

  bool operator==(const FeedDelayReport&) const = default;
};
BOOST_DESCRIBE_STRUCT(FeedDelayReport, (), (feed, delay_milliseconds, cause))

/// A feed of the reporting node whose source is black or silent.
struct SignalLossReport {
  std::string feed;
  bool is_black = false;
  bool is_silent = false;

  bool operator==(const SignalLossReport&) const = default;
};
BOOST_DESCRIBE_STRUCT(SignalLossReport, (), (feed, is_black, is_silent))

/// A pole that the reporting one stands in for.
struct SleepingPole {
  NodeId id{};
  /// Until it wakes; negative afterwards.
  std::int16_t remaining_seconds = 0;

  bool operator==(const SleepingPole&) const = default;
};
BOOST_DESCRIBE_STRUCT(SleepingPole, (), (id, remaining_seconds))

/// For how many of the last 60 seconds a pole's CPU has limited its layers, and its admission.
struct CpuReport {
  std::uint8_t limited_seconds = 0;
  std::uint8_t full_seconds = 0;

  bool operator==(const CpuReport&) const = default;
};
BOOST_DESCRIBE_STRUCT(CpuReport, (), (limited_seconds, full_seconds))

/// The measurements of one pole or publisher. The order of the described members is the wire
/// format.
struct PoleReport {
  std::optional<MapPosition> position;
  std::optional<Percent> battery_percent;  ///< Absent on mains power, or if unreadable.
  bool is_battery_unreadable = false;
  Percent backbone_busy_percent = 0;
  Percent access_busy_percent = 0;
  /// The lowest `backbone_busy_percent` of the last few seconds.
  Percent backbone_sustained_percent = 0;
  /// The parts of the busy times that this node's own frames explain.
  Percent backbone_transmit_percent = 0;
  Percent access_transmit_percent = 0;
  Percent loss_percent = 0;  ///< Over the recent broadcasts of all backbone neighbours.
  bool has_high_loss = false;
  std::uint32_t viewer_count = 0;
  std::uint32_t refusal_count = 0;  ///< Requests refused for lack of capacity in the last minute.
  /// The lowest and highest layer ceiling of the live feeds; 0 if there is no live feed.
  std::uint8_t min_layer_count = 0;
  std::uint8_t max_layer_count = 0;
  std::uint64_t cache_used_bytes = 0;
  std::uint64_t cache_limit_bytes = 0;
  std::uint64_t custody_used_bytes = 0;
  std::uint64_t custody_limit_bytes = 0;  ///< The configured one, or less if the disk fills first.
  std::uint32_t lost_segment_count = 0;   ///< Since the pole started.
  std::vector<LinkReport> links;
  std::vector<LostPole> lost_poles;
  PublishingReport publishing;
  ReleaseReport release;
  // ReportFormat::basic ends here.
  std::vector<audience::StageAudience> audience;
  /// The positions of `lost_poles`, or of the first ones.
  std::vector<std::optional<MapPosition>> lost_positions;
  // ReportFormat::extended ends here.
  /// The LinkProperties::channel_id that goes with `access_busy_percent`; 0 if it is unknown.
  std::uint16_t access_channel_id = 0;
  std::vector<ExpiredKey> expired_keys;
  std::vector<FeedDelayReport> feed_delays;  ///< The longest first.
  // ReportFormat::fragmented ends here.
  CpuReport cpu;
  // ReportFormat::with_cpu ends here.
  std::vector<SignalLossReport> signal_losses;
  /// At the recent rate of discharge; absent unless the battery is discharging.
  std::optional<std::uint16_t> battery_minutes_left;
  std::vector<SleepingPole> sleeping_poles;

  bool operator==(const PoleReport&) const = default;
};
BOOST_DESCRIBE_STRUCT(PoleReport, (),
                      (position, battery_percent, is_battery_unreadable, backbone_busy_percent,
                       access_busy_percent, backbone_sustained_percent, backbone_transmit_percent,
                       access_transmit_percent, loss_percent, has_high_loss, viewer_count,
                       refusal_count, min_layer_count, max_layer_count, cache_used_bytes,
                       cache_limit_bytes, custody_used_bytes, custody_limit_bytes,
                       lost_segment_count, links, lost_poles, publishing, release, audience,
                       lost_positions, access_channel_id, expired_keys, feed_delays, cpu,
                       signal_losses, battery_minutes_left, sleeping_poles))

/// The content of a report's Data packet. Carrying the signer's certificate costs less airtime than
/// fetching it would.
struct ReportContent {
  PoleReport report;
  Buffer certificate;
};

/// A report's first byte. Poles of different releases must read each other's reports during a
/// rollout, so an Interest asks for `extended` by ending in a component of kExtendedNonceType. A
/// pole that does not know that format ignores the type. With CanBePrefix as well, it asks for
/// `fragmented`, and accepts ReportFragments. With MustBeFresh too, it asks for `with_cpu`, and
/// with a HopLimit also for `full`.
enum class ReportFormat : std::uint8_t {
  basic = 2,
  extended = 3,
  fragmented = 4,
  with_cpu = 5,
  full = 6
};
inline constexpr std::uint16_t kExtendedNonceType = ndn::component_type::kSequenceNumber;

Bytes encode_report(const ReportContent& content, ReportFormat format = ReportFormat::full);
std::optional<ReportContent> decode_report(ByteSpan bytes);
/// Removes the least useful detail. Returns false if none is left.
bool shrink_report(PoleReport& report);

/// The first byte of a datagram. Those of an Interest and a Data packet are 5 and 6.
enum class MessageType : std::uint8_t {
  subscription = 1,
  notice = 2,
  position = 4,
  fragment = 7,
  hop_query = 8,
  hop_reply = 9,
  sleeping_poles = 10
};

/// One part of a signed report that exceeds a datagram.
struct ReportFragment {
  std::uint32_t checksum = 0;  ///< Of the whole report. It tells the parts of two reports apart.
  std::uint8_t index = 0;
  std::uint8_t count = 0;
  Bytes payload;
};
inline constexpr std::size_t kFragmentHeaderSize = 7;
inline constexpr std::size_t kMaxFragmentCount = 16;

/// Returns `packet` itself if it fits in `max_size`, and otherwise its encoded fragments.
std::vector<Bytes> split_report(ByteSpan packet, std::size_t max_size);
std::optional<ReportFragment> decode_fragment(ByteSpan bytes);

/// Joins the fragments of one node's latest report, which may arrive in any order.
class ReportAssembler {
 public:
  /// Returns the report's packet once it is complete.
  std::optional<Bytes> add_fragment(ReportFragment fragment);

 private:
  std::uint32_t checksum_ = 0;
  std::vector<Bytes> payloads_;
};

/// Asks every node to send ChangeNotices to `collector`. Poles pass it on to their neighbours.
struct Subscription {
  NodeId collector{};
  std::uint32_t nonce = 0;
  std::uint16_t lifetime_seconds = 0;
};
BOOST_DESCRIBE_STRUCT(Subscription, (), (collector, nonce, lifetime_seconds))

/// Why a node's report should be fetched ahead of its turn, in ascending order of urgency.
enum class ReportChange : std::uint8_t { none, load, alerts };

/// Tells a collector that the sender's last report is out of date.
struct ChangeNotice {
  ReportChange change = ReportChange::none;
  std::vector<NodeId> lost_poles;
};
BOOST_DESCRIBE_STRUCT(ChangeNotice, (), (change, lost_poles))

/// Tells a neighbouring pole where the sender stands.
struct PositionMessage {
  std::optional<MapPosition> position;
  bool needs_reply = false;
};
BOOST_DESCRIBE_STRUCT(PositionMessage, (), (position, needs_reply))

/// The whole datagram that asks a neighbour for one second of Router::broadcast_loss_probe().
inline constexpr std::array<std::uint8_t, 1> kLossProbeRequest{3};

Bytes encode_subscription(const Subscription& subscription);
std::optional<Subscription> decode_subscription(ByteSpan bytes);
Bytes encode_notice(const ChangeNotice& notice);
std::optional<ChangeNotice> decode_notice(ByteSpan bytes);
Bytes encode_position(const PositionMessage& message);
std::optional<PositionMessage> decode_position(ByteSpan bytes);

std::vector<NodeId> list_lost_pole_ids(const PoleReport& report);

/// Returns `<site>/32=telemetry/<pole>`. An Interest appends one random component, so that an old
/// report cannot answer it.
ndn::Name make_report_prefix(ndn::Name site_prefix, NodeId pole);

}  // namespace ridgecast::telemetry
