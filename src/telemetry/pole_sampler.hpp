#pragma once

#include "node/node.hpp"
#include "telemetry/discharge_meter.hpp"
#include "telemetry/loss_window.hpp"
#include "telemetry/neighbor_roster.hpp"
#include "telemetry/path_diagnosis.hpp"

namespace ridgecast::telemetry {

/// What the daemon knows about a pole and its Node does not.
struct PoleDetails {
  std::optional<MapPosition> position;
  std::function<ReleaseReport()> get_release_report = [] { return ReleaseReport(); };
  bool has_battery = false;
};

std::optional<MapPosition> to_map_position(const std::optional<SitePosition>& position);

/// Measures the local pole or publisher.
class PoleSampler {
 public:
  PoleSampler(Node& node, const NeighborRoster& roster, PoleDetails details);

  /// Advances the windows of recent samples. Call it once a second.
  void record_samples();
  bool needs_loss_probes() const { return loss_window_.needs_more_samples(); }
  PoleReport sample_pole(const std::vector<StreamPtr>& live_streams);
  HopReport sample_hop(const Stream& feed, std::optional<NodeId> downstream);

 private:
  void sample_night(PoleReport& report);
  void sample_custody(PoleReport& report);
  void sample_radios(PoleReport& report);
  void sample_links(PoleReport& report);
  void sample_feeds(PoleReport& report);
  void sample_publishing(PublishingReport& report);
  void sample_layers(PoleReport& report, const std::vector<StreamPtr>& live_streams);

  Node& node_;
  PoleDetails details_;
  const NeighborRoster& roster_;
  LossWindow loss_window_;
  DischargeMeter discharge_meter_;
  boost::circular_buffer<Percent> backbone_busy_percents_{3};
  boost::circular_buffer<std::uint64_t> refusal_totals_{60};
  boost::circular_buffer<CpuLimits> cpu_limits_{60};
};

}  // namespace ridgecast::telemetry
