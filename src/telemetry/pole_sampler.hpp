#pragma once

#include "node/node.hpp"
#include "telemetry/neighbor_roster.hpp"

namespace ridgecast::telemetry {

/// What the daemon knows about a pole and its Node does not.
struct PoleDetails {
  std::optional<MapPosition> position;
  std::function<std::size_t()> count_browser_viewers = [] { return 0; };
  std::function<ReleaseReport()> get_release_report = [] { return ReleaseReport(); };
};

/// Measures the local pole.
class PoleSampler {
 public:
  PoleSampler(Node& node, PoleDetails details);

  PoleReport sample_pole(const std::vector<StreamPtr>& live_streams);

 private:
  void sample_radios(PoleReport& report);
  void sample_links(PoleReport& report);
  void sample_layers(PoleReport& report, const std::vector<StreamPtr>& live_streams);

  Node& node_;
  PoleDetails details_;
  NeighborRoster roster_;
};

}  // namespace ridgecast::telemetry
