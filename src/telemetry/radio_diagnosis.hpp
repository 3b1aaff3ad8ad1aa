#pragma once

#include <map>
#include <set>

#include "telemetry/pole_status.hpp"

namespace ridgecast::telemetry {

/// Returns true if the pole's own frames do not explain the busy time of its access channel.
bool has_access_interference(const PoleReport& report);

/// Compares the current reports of neighbouring nodes, to locate the causes of radio faults.
class RadioDiagnosis {
 public:
  explicit RadioDiagnosis(const std::vector<PoleStatus>& nodes);

  /// Returns the report of node `id`. Its `access_transmit_percent` includes the frames of the
  /// poles that it shares its access channel with.
  const PoleReport& get_report(NodeId id) const { return reports_.at(id); }
  /// Returns true if the high loss of node `id` is that of its links to poles that have it worse,
  /// or that do not sense the transmissions around it.
  bool is_loss_caused_by_neighbor(NodeId id) const;
  /// Returns the nodes that a transmitter at node `id` can disturb.
  std::set<NodeId> list_interference_area(NodeId id) const;
  /// Returns true if a pole within two links, on the same or an unknown access channel, would
  /// explain the busy time of that of pole `id`.
  bool can_poles_explain_interference(NodeId id) const;
  /// Returns the central pole of each area whose backbone channel is busier than the mesh's own
  /// frames explain, except where a pole's access channel has already located the interference.
  std::vector<NodeId> locate_backbone_interference() const;

 private:
  /// Returns `id` and the nodes within `hop_count` links of it.
  std::set<NodeId> list_nearby_nodes(NodeId id, unsigned hop_count) const;
  bool has_backbone_interference(NodeId id) const;
  /// Returns the share of time in which pole `id` senses the access radios of other poles.
  int estimate_shared_percent(NodeId id) const;

  std::map<NodeId, PoleReport> reports_;
  std::map<NodeId, std::set<NodeId>> neighbors_;
  std::vector<NodeId> poles_;
  /// The reachable nodes that have no current report.
  std::set<NodeId> unreported_nodes_;
};

}  // namespace ridgecast::telemetry
