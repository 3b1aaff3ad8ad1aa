#include "testbed/workload/workload_spec.hpp"

#include "baselines/baselines.hpp"
#include "directory/records.hpp"
#include "testbed/history/json.hpp"
#include "testbed/workload/node_recorder.hpp"

namespace ridgecast::testbed {
namespace {

/// Returns the first component that all content names share, or the root name if they share none.
ndn::Name choose_site_prefix(const SitePlan& plan) {
  std::optional<ndn::Name> prefix;
  for (const PlannedNode& node : plan.nodes) {
    if (node.role != DeviceRole::publisher) continue;
    const ndn::Name first_component = parse_content_name(node.group).get_prefix(1);
    if (prefix && prefix != first_component) return {};
    prefix = first_component;
  }
  return prefix.value_or(parse_content_name("/site"));
}

Identity derive_site_identity(const SitePlan& plan) {
  SeededRandom random(derive_seed(plan.settings.seed, "site key"));
  return create_site_identity(choose_site_prefix(plan),
                              std::chrono::floor<SiteTime>(plan.wall_clock_start), random);
}

std::vector<AnnouncementSpec> sign_announcements(const SitePlan& plan, NodeIndex node) {
  std::vector<AnnouncementSpec> specs;
  for (std::uint32_t number = 0; const ScheduledAnnouncement& scheduled : plan.announcements) {
    const AnnouncementId id{++number};
    if (scheduled.pole != node) continue;
    const auto issued_at =
        std::chrono::floor<SiteTime>(plan.wall_clock_start + scheduled.signed_at);
    const Result<Buffer> record =
        sign_announcement({id, issued_at, scheduled.text}, derive_site_identity(plan));
    if (!record) throw_invalid_input("announcement {}: {}", number, record.error().message);
    specs.push_back({scheduled.signed_at, format_id(id), Bytes(record->begin(), record->end())});
  }
  return specs;
}

NodeConfig create_node_config(const SitePlan& plan, NodeIndex index, const Identity& site) {
  const PlannedNode& node = plan.nodes[index];
  NodeConfig config;
  config.site_certificate = site.certificate;
  config.pending_limit = plan.settings.pending_limit;
  config.has_adaptive_delay = plan.settings.has_adaptive_delay;
  if (node.role == DeviceRole::phone) {
    config.cache_bytes = plan.settings.phone_cache_bytes;
    return config;
  }
  IdentityRequest request{.role = KeyRole::pole, .label = node.label};
  if (node.role == DeviceRole::publisher) {
    config.role = NodeRole::publisher;
    request.role = KeyRole::publisher;
    request.prefix = parse_content_name(node.group);
  } else {
    config.role = NodeRole::relay;
    config.cache_bytes = plan.settings.relay_cache_bytes;
    config.custody_bytes = plan.settings.relay_custody_bytes;
    config.position = {node.get_position().x, node.get_position().y};
  }
  SeededRandom random(derive_seed(plan.settings.seed, "key", index));
  config.identity = issue_identity(site, request, random);
  return config;
}

}  // namespace

ndn::Name parse_content_name(const std::string& uri) {
  Result<ndn::Name> name = ndn::Name::parse_uri(uri);
  if (!name) throw_invalid_input("content name {} is invalid: {}", uri, name.error().message);
  return std::move(*name);
}

WorkloadSpec create_workload_spec(const SitePlan& plan, NodeIndex node, std::string_view strategy) {
  const SiteSettings& settings = plan.settings;
  const PlannedNode& planned = plan.nodes[node];
  WorkloadSpec spec{node, derive_seed(settings.seed, "workload/" + planned.label),
                    settings.duration, settings.layer_kbps, settings.size_jitter};
  if (strategy == kCdnStrategy) spec.rendition_kbps = settings.rendition_kbps;
  spec.thinned_kbps = settings.thinned_kbps;
  if (!spec.is_cdn()) spec.part_count = settings.part_count;
  spec.path_mtu = std::min({settings.backbone.mtu, settings.access.mtu, LinkProperties().mtu});
  if (planned.role == DeviceRole::phone) {
    if (!plan.get_group(planned).choices.empty()) spec.viewer = plan.get_group(planned);
    if (spec.viewer) spec.viewer->is_browser = planned.is_browser;
  } else if (planned.role == DeviceRole::publisher) {
    spec.is_http_server = spec.is_cdn();
    for (const PlannedPublication& publication : plan.publications) {
      if (publication.publisher != node || publication.publish_at == kNever) continue;
      spec.publications.push_back(
          {publication, publication.input ? plan.footage.at(*publication.input) : Footage()});
    }
  } else {
    spec.is_clip_probe = std::ranges::binary_search(plan.probe_relays, node);
    spec.is_http_server =
        spec.is_cdn() || std::ranges::any_of(plan.groups, &PlannedGroup::is_browser);
  }
  for (const PlannedFault& fault : plan.faults) {
    if (is_power_loss(fault.action) && fault.has_target(node)) {
      spec.power_loss_times.push_back(fault.period.start);
    }
  }
  spec.announcements = sign_announcements(plan, node);
  spec.should_record_announcements = !plan.announcements.empty();
  spec.wall_clock_start = plan.wall_clock_start;
  std::ranges::sort(spec.power_loss_times);
  return spec;
}

std::optional<Duration> WorkloadSpec::find_last_power_loss(Duration time) const {
  const auto next = std::ranges::lower_bound(power_loss_times, time);
  return next == power_loss_times.begin() ? std::nullopt : std::optional(*std::prev(next));
}

std::vector<NodeConfig> create_node_configs(const SitePlan& plan, Identity* site_output) {
  const Identity site = derive_site_identity(plan);
  if (site_output != nullptr) *site_output = site;
  std::vector<NodeConfig> configs;
  configs.reserve(plan.nodes.size());
  for (NodeIndex node = 0; node < plan.nodes.size(); ++node) {
    configs.push_back(create_node_config(plan, node, site));
  }
  return configs;
}

std::string encode_workload_spec(const WorkloadSpec& spec) { return encode_json(spec); }

WorkloadSpec decode_workload_spec(std::string_view text) { return decode_json<WorkloadSpec>(text); }

std::string encode_workload_command(const WorkloadCommand& command) { return encode_json(command); }

WorkloadCommand decode_workload_command(std::string_view text) {
  return decode_json<WorkloadCommand>(text);
}

}  // namespace ridgecast::testbed
