#include "testbed/report/site_topology.hpp"

#include <boost/pending/disjoint_sets.hpp>

namespace ridgecast::testbed {

bool Components::connects(std::span<const NodeIndex> first_poles,
                          std::span<const NodeIndex> second_poles) const {
  const auto is_connected = [this](NodeIndex first, NodeIndex second) {
    return pole_components[first] != kRemoved && pole_components[first] == pole_components[second];
  };
  return std::ranges::find_first_of(first_poles, second_poles, is_connected) != first_poles.end();
}

bool Components::reaches_largest(std::span<const NodeIndex> poles) const {
  return largest != kRemoved && std::ranges::any_of(poles, [this](NodeIndex pole) {
           return pole_components[pole] == largest;
         });
}

SiteTopology::SiteTopology(const SitePlan& plan, const std::vector<Session>& sessions)
    : plan_(plan), backbone_(plan, plan.settings.backbone.range_m) {
  for (const PlannedNode& node : plan.nodes) {
    if (node.role == DeviceRole::phone) break;
    links_.push_back(node.is_offsite ? std::vector{plan.uplink_pole.value()}
                                     : backbone_.find_poles(node.get_position()));
  }
  std::map<std::string_view, NodeIndex> publishers;
  for (const PlannedPublication& publication : plan.publications) {
    publishers[publication.name] = publication.publisher;
  }
  const PoleIndex access(plan, plan.settings.access.range_m);
  for (const Session& session : sessions) {
    const PlannedNode& phone = plan.nodes[session.node];
    if (!session.is_counted || phone.is_offsite || !publishers.contains(session.name)) continue;
    const Position position = phone.get_position((session.period.start + session.period.end) / 2);
    demands_.push_back({&session, position, access.find_poles(position), publishers[session.name]});
  }
}

Components SiteTopology::find_components(std::optional<NodeIndex> removed_pole) const {
  boost::disjoint_sets_with_storage<> sets(plan_.pole_count);
  for (NodeIndex pole = 0; pole < plan_.pole_count; ++pole) {
    for (const NodeIndex other : links_[pole]) {
      if (other < pole && pole != removed_pole && other != removed_pole)
        sets.union_set(pole, other);
    }
  }
  Components components{std::vector(plan_.pole_count, Components::kRemoved)};
  std::vector<std::size_t> sizes(plan_.pole_count);
  std::size_t largest_size = 0;
  for (NodeIndex pole = 0; pole < plan_.pole_count; ++pole) {
    if (pole == removed_pole) continue;
    const int component = components.pole_components[pole] = static_cast<int>(sets.find_set(pole));
    if (++sizes[component] <= largest_size) continue;
    largest_size = sizes[component];
    components.largest = component;
  }
  return components;
}

std::size_t SiteTopology::count_paths_through(Position position,
                                              std::span<const SessionDemand* const> demands,
                                              const Components& components) const {
  const std::vector<NodeIndex> neighbors = find_backbone_poles(position);
  return std::ranges::count_if(demands, [&](const SessionDemand* demand) {
    if (compute_distance(position, demand->position) > plan_.settings.access.range_m &&
        !components.connects(demand->viewer_poles, neighbors)) {
      return false;
    }
    const PlannedNode& publisher = plan_.nodes[demand->publisher];
    return components.connects(links_[demand->publisher], neighbors) ||
           (!publisher.is_offsite &&
            compute_distance(position, publisher.get_position()) <= backbone_.get_range());
  });
}

}  // namespace ridgecast::testbed
