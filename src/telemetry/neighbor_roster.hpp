#pragma once

#include "routing/router.hpp"
#include "telemetry/pole_report.hpp"

namespace ridgecast::telemetry {

/// The poles that have been neighbours of this one, kept on disk. Through it, an operator learns of
/// a pole that failed while nobody was collecting telemetry.
class NeighborRoster {
 public:
  NeighborRoster(Environment& environment, const TrustStore& trust);

  void add_neighbor(const NeighborInfo& neighbor);
  /// Returns the poles of the roster that have no route and whose key is not revoked.
  std::vector<LostPole> list_lost_poles(const RouteView& routes) const;

 private:
  Environment& environment_;
  const TrustStore& trust_;
  std::map<NodeId, std::string> labels_;
};

}  // namespace ridgecast::telemetry
