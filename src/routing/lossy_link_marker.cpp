#include "routing/lossy_link_marker.hpp"

namespace ridgecast::routing {
namespace {

constexpr Duration kMarkingInterval = 1s;
constexpr double kMaxRecoveringLossRatio = 0.5;

}  // namespace

LossyLinkMarker::LossyLinkMarker(Environment& environment, MessageLink& link,
                                 NeighborTable& neighbors)
    : environment_(environment),
      link_(link),
      neighbors_(neighbors),
      timer_(environment.scheduler, [this] { mark_links(); }) {
  neighbors.add_observer([this](AdjacencyEvent event, const Adjacency& adjacency) {
    link_.set_link_lossy(adjacency.neighbor,
                         event != AdjacencyEvent::removed && is_lossy(adjacency));
  });
  timer_.start_after(kMarkingInterval);
}

bool LossyLinkMarker::is_lossy(const Adjacency& adjacency) const {
  if (adjacency.is_reachable()) return adjacency.estimator.has_heavy_send_loss();
  // On a busy face, a good neighbour would stay down if its probes went after all other traffic.
  return environment_.now() > adjacency.last_heard_at + kMarkingInterval ||
         adjacency.estimator.get_loss_ratio() > kMaxRecoveringLossRatio;
}

void LossyLinkMarker::mark_links() {
  for (const auto& [neighbor, adjacency] : neighbors_.get_adjacencies()) {
    link_.set_link_lossy(neighbor, is_lossy(adjacency));
  }
  timer_.start_after(kMarkingInterval);
}

}  // namespace ridgecast::routing
