#include "routing/next_hop_selector.hpp"

namespace ridgecast::routing {

std::optional<Neighbor> NextHopSelector::select_next_hop(NodeId destination,
                                                         std::optional<StreamId> stream,
                                                         std::span<const Neighbor> excluded) {
  const Route* route = table_.find_route(destination);
  if (!route) return std::nullopt;
  requester_.on_route_used(*route);
  const std::vector<Candidate> successors = table_.list_successors(*route, excluded);
  if (successors.empty()) return std::nullopt;
  return stream ? trees_.select_parent(*stream, *route, successors)
                : select_cheapest(*route, successors).neighbor;
}

bool NextHopSelector::is_successor(NodeId destination, Neighbor neighbor) const {
  const Route* route = table_.find_route(destination);
  if (!route) return false;
  const std::vector<Candidate> successors = table_.list_successors(*route, {});
  const auto get_penalty = [](const Candidate& successor) {
    return successor.adjacency->estimator.get_penalty_factor();
  };
  return std::ranges::any_of(successors, [&](const Candidate& successor) {
    return successor.adjacency->neighbor == neighbor &&
           get_penalty(successor) == get_penalty(std::ranges::min(successors, {}, get_penalty));
  });
}

}  // namespace ridgecast::routing
