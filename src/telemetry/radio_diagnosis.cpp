#include "telemetry/radio_diagnosis.hpp"

#include <algorithm>
#include <array>

namespace ridgecast::telemetry {
namespace {

constexpr int kLossyLinkPercent = 55;
/// Transmit times assume full aggregates, and leave out the receivers' requests and TCP
/// acknowledgements.
constexpr double kBusyTimePerTransmitTime = 1.5;
/// Heavy loss adds failed handshakes and shortens the aggregates.
constexpr int kHighLossTransmitFactor = 2;
constexpr int kInterferencePercent = 25;

/// The nodes within `hop_count` links, and how much busy time their frames can cause at its centre.
struct SensedArea {
  unsigned hop_count;
  double busy_time_per_transmit_time;
};
/// Farther nodes are sensed less often, and transmit at the same time as each other. The factors
/// are fitted to simulations; see journal/bug-false-and-missing-radio-alerts.md.
constexpr std::array<SensedArea, 3> kSensedAreas{
    {{1, kBusyTimePerTransmitTime}, {2, 0.7}, {6, 0.3}}};

bool is_unexplained(int busy_percent, int transmit_percent) {
  return busy_percent - kBusyTimePerTransmitTime * transmit_percent >= kInterferencePercent;
}

bool may_share_access_channel(const PoleReport& left, const PoleReport& right) {
  return left.access_channel_id == right.access_channel_id || left.access_channel_id == 0 ||
         right.access_channel_id == 0;
}

/// Orders nodes by the evidence that their own radio is at fault.
std::pair<int, NodeId> rank_loss(NodeId id, const PoleReport& report) {
  const auto lossy_count = std::ranges::count_if(
      report.links, [](const LinkReport& link) { return link.loss_percent >= kLossyLinkPercent; });
  return {static_cast<int>(lossy_count) * 100 + report.loss_percent, id};
}

}  // namespace

bool has_access_interference(const PoleReport& report) {
  const int factor = report.has_high_loss ? kHighLossTransmitFactor : 1;
  return is_unexplained(report.access_busy_percent, factor * report.access_transmit_percent);
}

RadioDiagnosis::RadioDiagnosis(const std::vector<PoleStatus>& nodes) {
  for (const PoleStatus& node : nodes) {
    if (!node.has_current_report()) {
      if (!node.is_silent) unreported_nodes_.insert(node.id);
      continue;
    }
    reports_[node.id] = *node.report;
    if (node.is_pole) poles_.push_back(node.id);
    std::set<NodeId>& neighbors = neighbors_[node.id];
    for (const LinkReport& link : node.report->links) {
      neighbors.insert(link.neighbor);
      neighbors_[link.neighbor].insert(node.id);
    }
  }
  std::map<NodeId, int> shared_percents;
  for (const NodeId pole : poles_) {
    if (has_access_interference(reports_.at(pole)))
      shared_percents[pole] = estimate_shared_percent(pole);
  }
  for (const auto& [pole, shared_percent] : shared_percents) {
    Percent& transmit_percent = reports_.at(pole).access_transmit_percent;
    transmit_percent = std::min(100, transmit_percent + shared_percent);
  }
}

int RadioDiagnosis::estimate_shared_percent(NodeId id) const {
  const std::uint16_t channel_id = reports_.at(id).access_channel_id;
  double shared_percent = 0;
  for (const NodeId neighbor : neighbors_.at(id)) {
    const auto found = reports_.find(neighbor);
    if (channel_id == 0 || found == reports_.end() || found->second.access_channel_id != channel_id)
      continue;
    const PoleReport& other = found->second;
    shared_percent += std::min<double>(other.access_transmit_percent,
                                       other.access_busy_percent / kBusyTimePerTransmitTime);
  }
  return static_cast<int>(shared_percent);
}

bool RadioDiagnosis::is_loss_caused_by_neighbor(NodeId id) const {
  const PoleReport& report = reports_.at(id);
  const bool has_nearby_interference =
      std::ranges::any_of(list_interference_area(id), [this](NodeId node) {
        return reports_.contains(node) && has_access_interference(reports_.at(node));
      });
  const auto is_explained = [&](const LinkReport& link) {
    if (!reports_.contains(link.neighbor))
      return report.backbone_busy_percent >= kInterferencePercent && has_nearby_interference;
    const PoleReport& other = reports_.at(link.neighbor);
    // The frames of a neighbour collide with the transmissions that only this node senses.
    return report.backbone_busy_percent - other.backbone_busy_percent >= kInterferencePercent ||
           (other.has_high_loss && rank_loss(link.neighbor, other) > rank_loss(id, report));
  };
  int excess_percent = 0;
  for (const LinkReport& link : report.links) {
    if (!is_explained(link)) excess_percent += link.loss_percent - kLossyLinkPercent;
  }
  return excess_percent <= 0 && std::ranges::any_of(report.links, is_explained);
}

std::vector<NodeId> RadioDiagnosis::locate_backbone_interference() const {
  std::set<NodeId> affected;
  std::ranges::copy_if(poles_, std::inserter(affected, affected.end()),
                       std::bind_front(&RadioDiagnosis::has_backbone_interference, this));
  const auto erase_area = [&](NodeId center) {
    for (const NodeId id : list_interference_area(center)) affected.erase(id);
  };
  for (const NodeId pole : poles_) {
    if (has_access_interference(reports_.at(pole))) erase_area(pole);
  }
  std::map<NodeId, int> centralities;
  for (const NodeId pole : affected) {
    for (const unsigned hop_count : {1U, 2U}) {
      for (const NodeId id : list_nearby_nodes(pole, hop_count)) {
        centralities[pole] += affected.contains(id) ? 1 : 0;
      }
    }
  }
  std::vector<NodeId> centers;
  while (!affected.empty()) {
    centers.push_back(std::ranges::max(affected, {}, [&](NodeId id) { return centralities[id]; }));
    erase_area(centers.back());
  }
  return centers;
}

std::set<NodeId> RadioDiagnosis::list_interference_area(NodeId id) const {
  // A radio is sensed over two hops, or three where the poles are close together.
  return list_nearby_nodes(id, 3);
}

bool RadioDiagnosis::can_poles_explain_interference(NodeId id) const {
  int transmit_percent = 0;
  for (const NodeId node : list_nearby_nodes(id, 2)) {
    if (node != id && reports_.contains(node) &&
        may_share_access_channel(reports_.at(node), reports_.at(id))) {
      transmit_percent = std::max<int>(transmit_percent, reports_.at(node).access_transmit_percent);
    }
  }
  const PoleReport& report = reports_.at(id);
  return !is_unexplained(report.access_busy_percent,
                         report.access_transmit_percent + transmit_percent);
}

std::set<NodeId> RadioDiagnosis::list_nearby_nodes(NodeId id, unsigned hop_count) const {
  std::set<NodeId> nearby{id};
  for (unsigned hop = 0; hop < hop_count; ++hop) {
    for (const NodeId node : std::vector(nearby.begin(), nearby.end())) {
      nearby.insert(neighbors_.at(node).begin(), neighbors_.at(node).end());
    }
  }
  return nearby;
}

bool RadioDiagnosis::has_backbone_interference(NodeId id) const {
  const int busy_percent = reports_.at(id).backbone_sustained_percent;
  if (!is_unexplained(busy_percent, 0)) return false;
  // A neighbour whose channel was idle may have begun to transmit since its report.
  for (const NodeId neighbor : neighbors_.at(id)) {
    const auto found = reports_.find(neighbor);
    if (found != reports_.end() && !is_unexplained(found->second.backbone_busy_percent, 0))
      return false;
  }
  if (std::ranges::any_of(list_nearby_nodes(id, 2),
                          [this](NodeId node) { return unreported_nodes_.contains(node); }))
    return false;
  return std::ranges::all_of(kSensedAreas, [&](const SensedArea& area) {
    int transmit_percent = 0;
    for (const NodeId node : list_nearby_nodes(id, area.hop_count)) {
      if (reports_.contains(node)) transmit_percent += reports_.at(node).backbone_transmit_percent;
    }
    return busy_percent - area.busy_time_per_transmit_time * transmit_percent >=
           kInterferencePercent;
  });
}

}  // namespace ridgecast::telemetry
