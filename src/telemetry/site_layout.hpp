#pragma once

#include "base/environment.hpp"
#include "telemetry/pole_report.hpp"

namespace ridgecast::telemetry {

inline constexpr std::string_view kLayoutKeyPrefix = "telemetry/layout/";

/// The names and positions of the nodes that a collector has seen. They are kept on disk, so that
/// the map is complete, and shows which poles are missing, as soon as its own pole has restarted.
class SiteLayout {
 public:
  struct Placement {
    std::string label;
    bool is_pole = true;
    std::optional<MapPosition> position;
    /// The poles from which `position` was estimated; empty if the node has reported it.
    std::vector<NodeId> reference_poles;

    bool operator==(const Placement&) const = default;
    BOOST_DESCRIBE_CLASS(Placement, (), (label, is_pole, position, reference_poles), (), ())
  };

  explicit SiteLayout(Environment& environment);

  const std::map<NodeId, Placement>& get_placements() const { return placements_; }
  /// Returns an empty placement for an unknown node.
  Placement get_placement(NodeId id) const;
  void set_placement(NodeId id, const Placement& placement);
  /// Puts a publisher in the middle of the poles that it has `links` to. It then stays there for as
  /// long as it has a link to any of them, because links come and go while a camera stands still.
  void estimate_placement(NodeId id, const std::string& label,
                          const std::vector<LinkReport>& links);
  void erase_placement(NodeId id);

 private:
  Storage& storage_;
  std::map<NodeId, Placement> placements_;
  Timer sync_timer_;
};

}  // namespace ridgecast::telemetry
