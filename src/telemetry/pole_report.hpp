#pragma once

#include <boost/describe/class.hpp>
#include <boost/describe/enum.hpp>

#include "base/identifiers.hpp"
#include "ndn/name.hpp"

namespace ridgecast::telemetry {

// These limits keep a signed report within one routed datagram.
inline constexpr std::size_t kMaxReportedLinks = 12;
inline constexpr std::size_t kMaxReportedLostPoles = 4;
inline constexpr std::size_t kMaxReportedLabelSize = 40;
inline constexpr std::size_t kMaxReportedErrorSize = 160;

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

/// One pole's measurements. The order of the described members is the wire format.
struct PoleReport {
  std::optional<MapPosition> position;
  std::optional<Percent> battery_percent;  ///< Absent on mains power.
  Percent backbone_busy_percent = 0;
  Percent access_busy_percent = 0;
  Percent loss_percent = 0;  ///< The mean over all backbone neighbours.
  std::uint32_t viewer_count = 0;
  /// The lowest and highest layer ceiling of the live feeds; 0 if there is no live feed.
  std::uint8_t min_layer_count = 0;
  std::uint8_t max_layer_count = 0;
  std::uint64_t cache_used_bytes = 0;
  std::uint64_t cache_limit_bytes = 0;
  std::uint64_t custody_used_bytes = 0;
  std::uint64_t custody_limit_bytes = 0;
  std::uint32_t lost_segment_count = 0;  ///< Since the pole started.
  std::vector<LinkReport> links;
  std::vector<LostPole> lost_poles;
  ReleaseReport release;

  bool operator==(const PoleReport&) const = default;
};
BOOST_DESCRIBE_STRUCT(PoleReport, (),
                      (position, battery_percent, backbone_busy_percent, access_busy_percent,
                       loss_percent, viewer_count, min_layer_count, max_layer_count,
                       cache_used_bytes, cache_limit_bytes, custody_used_bytes, custody_limit_bytes,
                       lost_segment_count, links, lost_poles, release))

/// The content of a report's Data packet. Carrying the signer's certificate costs less airtime than
/// fetching it would.
struct ReportContent {
  PoleReport report;
  Buffer certificate;
};

Bytes encode_report(const ReportContent& content);
std::optional<ReportContent> decode_report(ByteSpan bytes);

/// Returns `<site>/32=telemetry/<pole>`. An Interest appends one random component, so that an old
/// report cannot answer it.
ndn::Name make_report_prefix(ndn::Name site_prefix, NodeId pole);

}  // namespace ridgecast::telemetry
