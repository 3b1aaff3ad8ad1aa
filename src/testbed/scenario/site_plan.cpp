#include "testbed/scenario/site_plan.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "base/checksum.hpp"
#include "testbed/scenario/mobility.hpp"
#include "testbed/scenario/sampling.hpp"

namespace ridgecast::testbed {
namespace {

constexpr std::size_t kProbeRelayCount = 48;

SeededRandom create_random(const SitePlan& plan, std::string_view purpose,
                           std::uint64_t index = 0) {
  return SeededRandom(derive_seed(plan.settings.seed, purpose, index));
}

/// An absent `position` is off site.
NodeIndex add_fixed_node(SitePlan& plan, std::string label, DeviceRole role,
                         std::optional<Position> position, std::string group = {}) {
  plan.nodes.push_back(
      {std::move(label), role, !position, std::move(group), {{0s, position.value_or(Position{})}}});
  return plan.nodes.size() - 1;
}

void add_poles(const Scenario& scenario, SitePlan& plan) {
  for (const ListedPole& pole : scenario.poles) {
    add_fixed_node(plan, pole.label, DeviceRole::relay, pole.position);
  }
  const PoleGrid& grid = scenario.grid;
  SeededRandom random = create_random(plan, "grid");
  for (unsigned row = 0; scenario.poles.empty() && row < grid.rows; ++row) {
    for (unsigned column = 0; column < grid.columns; ++column) {
      const Position position{column * grid.spacing_m + draw_jitter(grid.jitter_m, random),
                              row * grid.spacing_m + draw_jitter(grid.jitter_m, random)};
      add_fixed_node(plan, fmt::format("pole-{}", plan.nodes.size()), DeviceRole::relay, position);
    }
  }
  plan.pole_count = plan.nodes.size();
  plan.pole_channels = scenario.pole_channels;
  std::vector<NodeIndex> poles(plan.pole_count);
  std::iota(poles.begin(), poles.end(), 0);
  plan.probe_relays = draw_sample(poles, kProbeRelayCount, random);
  std::ranges::sort(plan.probe_relays);
}

void add_uplink(const UplinkSettings& uplink, SitePlan& plan) {
  const auto nearest = std::ranges::min_element(plan.nodes, {}, [&](const PlannedNode& pole) {
    return compute_distance(pole.get_position(), uplink.position);
  });
  plan.uplink_pole = nearest - plan.nodes.begin();
  add_fixed_node(plan, "uplink", DeviceRole::uplink, std::nullopt);
}

/// Returns true if a higher version of item `index` of `clip` is published no later than it.
bool is_superseded(const Scenario& scenario, const ContentSource& clip, unsigned index) {
  return std::ranges::any_of(scenario.sources, [&](const ContentSource& other) {
    return !other.is_live && other.version > clip.version && index < other.count &&
           other.get_item_name(index) == clip.get_item_name(index) &&
           other.publish_at + index * other.interval <= clip.publish_at + index * clip.interval;
  });
}

std::optional<Position> get_source_position(const ContentSource& source, const SitePlan& plan) {
  return source.pole ? plan.nodes[*source.pole].get_position() : source.position;
}

void add_camera(const ContentSource& camera, std::size_t camera_index, SitePlan& plan) {
  const NodeIndex node =
      add_fixed_node(plan, fmt::format("camera-{}", camera_index), DeviceRole::publisher,
                     get_source_position(camera, plan), camera.name);
  const Duration phase =
      create_random(plan, "camera", camera_index).draw_duration(0s, kSegmentLength);
  plan.publications.push_back({node, camera.name, true, phase, kNever, camera.title, camera.input});
}

void add_publishers(const Scenario& scenario, SitePlan& plan) {
  std::size_t camera_count = 0;
  std::map<std::string, NodeIndex> crews;
  for (const ContentSource& source : scenario.sources) {
    if (source.is_live) {
      add_camera(source, camera_count++, plan);
      continue;
    }
    const auto [crew, is_new] = crews.emplace(source.name, plan.nodes.size());
    if (is_new) {
      add_fixed_node(plan, fmt::format("crew-{}", crews.size() - 1), DeviceRole::publisher,
                     get_source_position(source, plan), source.name);
    }
    for (unsigned index = 0; index < source.count; ++index) {
      if (is_superseded(scenario, source, index)) continue;
      plan.publications.push_back({crew->second, source.get_item_name(index), false,
                                   source.publish_at + index * source.interval, source.length,
                                   source.title, source.input});
    }
  }
}

bool has_browsers(const Scenario& scenario, const AudienceGroup& group) {
  return group.client.value_or(group.is_offsite ? ClientType::node : scenario.default_client) ==
         ClientType::browser;
}

void add_phones(const Scenario& scenario, SitePlan& plan) {
  const MobilityModel mobility(plan);
  for (const AudienceGroup& group : scenario.audience) {
    const double count = std::round(group.count * (group.watch.empty() ? 1 : plan.audience_scale));
    if (plan.nodes.size() + count > kMaxNodeCount) {
      throw_invalid_input("the {} phones of audience \"{}\" exceed the limit of {} nodes", count,
                          group.name, kMaxNodeCount);
    }
    for (std::size_t index = 0; index < static_cast<std::size_t>(count); ++index) {
      const std::string label = fmt::format("{}-{}", group.name, index);
      SeededRandom random = create_random(plan, "trajectory/" + label);
      plan.nodes.push_back(
          {label, DeviceRole::phone, group.is_offsite, group.name,
           group.is_offsite ? Trajectory(1) : mobility.draw_trajectory(group, random),
           has_browsers(scenario, group)});
    }
  }
}

bool is_candidate(const Fault& fault, const SitePlan& plan, NodeIndex index) {
  const FaultTarget& target = fault.target;
  const PlannedNode& node = plan.nodes[index];
  if (node.role != target.role || (target.is_offsite && !node.is_offsite)) return false;
  if (!target.poles.empty() && std::ranges::count(target.poles, index) == 0) return false;
  if (target.audience && node.group != *target.audience) return false;
  if (target.area &&
      (node.is_offsite || !target.area->contains(node.get_position(fault.period.start)))) {
    return false;
  }
  return !target.content || std::ranges::any_of(plan.publications, [&](const auto& publication) {
    return publication.publisher == index && matches_pattern(*target.content, publication.name);
  });
}

std::vector<NodeIndex> draw_targets(const Fault& fault, const SitePlan& plan) {
  if (!fault.custodians_of.empty()) return {};
  std::vector<NodeIndex> candidates;
  for (NodeIndex node = 0; node < plan.nodes.size(); ++node) {
    if (is_candidate(fault, plan, node)) candidates.push_back(node);
  }
  std::size_t count = fault.target.count.value_or(candidates.size());
  if (const std::optional<double> fraction = fault.target.fraction) {
    count = std::max(std::lround(*fraction * candidates.size()), *fraction > 0 ? 1L : 0L);
  }
  SeededRandom random = create_random(plan, "fault", plan.faults.size());
  std::vector<NodeIndex> targets = draw_sample(candidates, count, random);
  std::ranges::sort(targets);
  return targets;
}

void keep_faulty_phones_as_nodes(SitePlan& plan) {
  for (const PlannedFault& fault : plan.faults) {
    if (fault.action != FaultAction::flood && fault.action != FaultAction::corrupt) continue;
    for (const NodeIndex target : fault.targets) plan.nodes[target].is_browser = false;
  }
}

/// Returns the first time from `time` on at which `node` is neither killed nor paused.
Duration find_running_time(const SitePlan& plan, NodeIndex node, Duration time) {
  for (const PlannedFault& fault : plan.faults) {
    if (is_outage(fault.action) && fault.period.contains(time) && fault.has_target(node)) {
      return find_running_time(plan, node, fault.period.end);
    }
  }
  return time;
}

void defer_publications(SitePlan& plan) {
  const Duration duration = plan.settings.duration;
  std::erase_if(plan.publications, [&](const PlannedPublication& publication) {
    return publication.publish_at >= duration;
  });
  for (PlannedPublication& publication : plan.publications) {
    const Duration time = find_running_time(plan, publication.publisher, publication.publish_at);
    if (time == publication.publish_at) continue;
    publication.deferred_from =
        std::exchange(publication.publish_at, time < duration ? time : kNever);
  }
}

std::vector<WatchChoice> list_choices(const AudienceGroup& group, const SitePlan& plan) {
  std::vector<WatchChoice> choices;
  std::map<std::string_view, std::size_t> indices;
  for (const PlannedPublication& publication : plan.publications) {
    const auto is_match = [&](const auto& text) { return matches_pattern(text, publication.name); };
    if (std::ranges::none_of(group.watch, is_match)) continue;
    const Duration capture_length = publication.is_live ? kSegmentLength : 0s;
    const WatchChoice choice{publication.name, publication.publish_at - capture_length,
                             publication.length};
    const auto [entry, is_new] = indices.emplace(publication.name, choices.size());
    if (is_new) choices.push_back(choice);
    WatchChoice& earliest = choices[entry->second];
    const Duration scheduled_time =
        std::min(earliest.get_scheduled_time(), publication.get_scheduled_time() - capture_length);
    if (choice.available_at < earliest.available_at) earliest = choice;
    if (scheduled_time < earliest.available_at) earliest.deferred_from = scheduled_time;
  }
  return choices;
}

}  // namespace

std::uint64_t derive_seed(std::uint64_t seed, std::string_view purpose, std::uint64_t index) {
  return truncate_digest(compute_sha256(to_bytes(fmt::format("{}/{}/{}", seed, purpose, index))));
}

SitePlan build_site_plan(const Scenario& scenario, double audience_scale) {
  if (!(audience_scale >= 0) || std::isinf(audience_scale)) {
    throw_invalid_input("the audience scale must be 0 or more, not {}", audience_scale);
  }
  SitePlan plan{scenario.settings, audience_scale};
  if (scenario.survey) plan.projection = scenario.survey->projection;
  plan.announcements = scenario.announcements;
  add_poles(scenario, plan);
  if (plan.settings.uplink) add_uplink(*plan.settings.uplink, plan);
  add_publishers(scenario, plan);
  add_phones(scenario, plan);
  for (const Fault& fault : scenario.faults)
    plan.faults.push_back({fault, draw_targets(fault, plan)});
  keep_faulty_phones_as_nodes(plan);
  defer_publications(plan);
  for (const AudienceGroup& group : scenario.audience) {
    plan.groups.push_back({group.name, has_browsers(scenario, group), list_choices(group, plan),
                           group.zipf, group.start_range, group.watch_range});
  }
  return plan;
}

}  // namespace ridgecast::testbed
