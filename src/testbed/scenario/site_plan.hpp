#pragma once

#include <algorithm>
#include <map>

#include "base/buffer.hpp"
#include "testbed/scenario/scenario.hpp"

namespace ridgecast::testbed {

/// An index into SitePlan::nodes.
using NodeIndex = std::uint32_t;

inline constexpr std::size_t kMaxNodeCount = 250'000;

struct PlannedNode {
  /// Unique, such as "pole-17", "camera-0", "crew-1", "uplink" or "main-stage-42".
  std::string label;
  DeviceRole role = DeviceRole::relay;
  /// The node has no radio and its position is meaningless. It is the off-site relay, or a
  /// publisher or phone with a lossless wired link to that relay.
  bool is_offsite = false;
  /// A phone's audience group, or a publisher's content name.
  std::string group;
  Trajectory trajectory;
  /// The phone runs a browser and no node.
  bool is_browser = false;

  bool is_relay() const { return role == DeviceRole::relay || role == DeviceRole::uplink; }
  Position get_position(Duration time = {}) const { return interpolate_position(trajectory, time); }
};
BOOST_DESCRIBE_STRUCT(PlannedNode, (), (label, role, is_offsite, group, trajectory, is_browser))

/// A live feed, or one version of one clip.
struct PlannedPublication {
  NodeIndex publisher = 0;
  std::string name;
  bool is_live = false;
  /// When the clip or the first live segment is published. An outage of the publisher defers it,
  /// to kNever if it lasts to the end of the run.
  Duration publish_at{};
  Duration length{};  ///< kNever for a live feed.
  std::string title;
  std::optional<VideoInput> input;
  /// What `publish_at` was before an outage deferred it.
  std::optional<Duration> deferred_from;

  Duration get_scheduled_time() const { return deferred_from.value_or(publish_at); }
};
BOOST_DESCRIBE_STRUCT(PlannedPublication, (),
                      (publisher, name, is_live, publish_at, length, title, input, deferred_from))

/// Encoded video that a publisher loops.
struct Footage {
  Bytes media_parameters;
  std::vector<std::vector<Bytes>> segments;  ///< Each has one payload for each layer.
};
BOOST_DESCRIBE_STRUCT(Footage, (), (media_parameters, segments))

struct WatchChoice {
  std::string name;
  Duration available_at{};
  Duration length{};  ///< Of the first version; kNever for a live feed.
  /// What `available_at` would be with no outage of the publisher, if that is earlier.
  std::optional<Duration> deferred_from;

  Duration get_scheduled_time() const { return deferred_from.value_or(available_at); }
};
BOOST_DESCRIBE_STRUCT(WatchChoice, (), (name, available_at, length, deferred_from))

/// How the phones of one audience group behave.
struct PlannedGroup {
  std::string name;
  /// PlannedNode::is_browser can differ for the target of a `flood` or `corrupt` fault.
  bool is_browser = false;
  std::vector<WatchChoice> choices;  ///< Most popular first; empty for idle phones.
  double zipf = 1;
  Interval start_range;
  std::optional<Interval> watch_range;
};
BOOST_DESCRIBE_STRUCT(PlannedGroup, (), (name, is_browser, choices, zipf, start_range, watch_range))

struct PlannedFault : FaultSettings {
  std::vector<NodeIndex> targets;  ///< Ascending.

  bool has_target(NodeIndex node) const { return std::ranges::binary_search(targets, node); }
};
BOOST_DESCRIBE_STRUCT(PlannedFault, (FaultSettings), (targets))

/// The seeded expansion of a scenario.
struct SitePlan {
  SiteSettings settings;
  double audience_scale = 1;
  /// The poles (indices below `pole_count`), the off-site relay, the publishers, then the phones.
  std::vector<PlannedNode> nodes;
  NodeIndex pole_count = 0;
  /// Each pole's access channel, from 1; empty if they are assigned greedily.
  std::vector<std::uint16_t> pole_channels;
  /// The pole that has the uplink. The off-site relay is node `pole_count`.
  std::optional<NodeIndex> uplink_pole;
  std::vector<PlannedPublication> publications;
  std::vector<PlannedGroup> groups;
  std::vector<PlannedFault> faults;
  /// The relays at which `clip_available_s` is measured, ascending.
  std::vector<NodeIndex> probe_relays;
  /// Absent unless the poles were surveyed in degrees.
  std::optional<SiteProjection> projection;
  /// Filled by encode_footage(), and not part of a history.
  std::map<VideoInput, Footage> footage;
  /// They are not part of a history's plan, because its events have them.
  std::vector<ScheduledAnnouncement> announcements;
  /// The Unix time at which the run starts. It is not part of a history.
  Duration wall_clock_start = std::chrono::seconds(1'800'000'000);

  const PlannedGroup& get_group(const PlannedNode& phone) const {
    return *std::ranges::find(groups, phone.group, &PlannedGroup::name);
  }
  /// Returns true for a phone that runs neither a node nor the page, and so is only a station.
  bool is_idle_browser(NodeIndex node) const {
    return nodes[node].is_browser && get_group(nodes[node]).choices.empty();
  }
};
BOOST_DESCRIBE_STRUCT(SitePlan, (),
                      (settings, audience_scale, nodes, pole_count, pole_channels, uplink_pole,
                       publications, groups, faults, probe_relays, projection))

/// Set `scenario.settings.seed` first to override the seed. Throws Failure.
SitePlan build_site_plan(const Scenario& scenario, double audience_scale = 1);

/// Returns the seed of an independent random stream, such as ("node", node index).
std::uint64_t derive_seed(std::uint64_t seed, std::string_view purpose, std::uint64_t index = 0);

}  // namespace ridgecast::testbed
