#pragma once

#include "node/node.hpp"
#include "testbed/history/event.hpp"

namespace ridgecast::testbed {

struct PublicationSpec : PlannedPublication {
  Footage footage;  ///< With no segments, the payloads are seeded bytes.
};
BOOST_DESCRIBE_STRUCT(PublicationSpec, (PlannedPublication), (footage))

struct AnnouncementSpec {
  Duration signed_at{};
  std::string id;
  Bytes record;
};
BOOST_DESCRIBE_STRUCT(AnnouncementSpec, (), (signed_at, id, record))

/// The part of a SitePlan that one node's workload needs. The Node itself never sees it.
struct WorkloadSpec {
  NodeIndex node = 0;
  std::uint64_t seed = 0;
  Duration duration{};
  std::vector<std::uint32_t> layer_kbps;
  double size_jitter = 0;
  std::vector<PublicationSpec> publications;
  /// When the node loses power, ascending. A restarted node skips what it did earlier.
  std::vector<Duration> power_loss_times;
  std::optional<PlannedGroup> viewer;
  bool is_clip_probe = false;
  Duration wall_clock_start{};
  bool is_http_server = false;
  /// Not empty if the strategy is `cdn`.
  std::vector<std::uint32_t> rendition_kbps;
  /// The smallest MTU of the site's links.
  std::size_t path_mtu = 0;
  /// Those that the operator hands to this node.
  std::vector<AnnouncementSpec> announcements;
  bool should_record_announcements = false;
  /// Seeded base layers can be thinned to this rate. 0 or the base rate means that they cannot.
  std::uint32_t thinned_kbps = 0;
  unsigned part_count = 1;

  bool is_cdn() const { return !rendition_kbps.empty(); }
  /// Returns the latest of `power_loss_times` before `time`.
  std::optional<Duration> find_last_power_loss(Duration time) const;
};
BOOST_DESCRIBE_STRUCT(WorkloadSpec, (),
                      (node, seed, duration, layer_kbps, size_jitter, publications,
                       power_loss_times, viewer, is_clip_probe, is_http_server, rendition_kbps,
                       path_mtu, announcements, should_record_announcements, wall_clock_start,
                       thinned_kbps, part_count))

/// An instruction from the RunDirector to one node's workload. Absent members change nothing.
struct WorkloadCommand {
  std::optional<Duration> clock_offset;
  std::optional<double> flood_rate;
  bool should_clear_cache = false;
  std::optional<AuditFetchStarted> audit_fetch;
};
BOOST_DESCRIBE_STRUCT(WorkloadCommand, (),
                      (clock_offset, flood_rate, should_clear_cache, audit_fetch))

/// Throws Failure if `uri` is not an NDN name.
ndn::Name parse_content_name(const std::string& uri);
WorkloadSpec create_workload_spec(const SitePlan& plan, NodeIndex node,
                                  std::string_view strategy = "ridgecast");
/// Returns the configuration of each node of `plan`, with keys derived from the seed. Copies the
/// site key to `site_output`, if given.
std::vector<NodeConfig> create_node_configs(const SitePlan& plan, Identity* site_output = nullptr);

// One line of JSON each. The decoders throw std::exception for malformed input.
std::string encode_workload_spec(const WorkloadSpec& spec);
WorkloadSpec decode_workload_spec(std::string_view text);
std::string encode_workload_command(const WorkloadCommand& command);
WorkloadCommand decode_workload_command(std::string_view text);

}  // namespace ridgecast::testbed
