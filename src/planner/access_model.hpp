#pragma once

#include <vector>

#include "survey/projection.hpp"

namespace ridgecast::planner {

struct AccessLimits {
  std::size_t channel_count = 1;
  /// The base-layer viewers that fill one channel.
  double channel_viewer_count = 0;
  double range_m = 0;
  double interference_range_m = 0;
  /// The last this many channels are at 2.4 GHz, and have twice `interference_range_m`.
  std::size_t channel_count_2ghz = 0;
};

struct ViewerCluster {
  SurveyPoint position;
  double viewer_count = 0;
};

/// A fluid model of the access radios, fast enough to search with. It proposes plans, and the
/// simulator judges them. See journal/crowd-planner.md.
///
/// A pole's *utilization* is its own viewers plus those of the poles that share its channel,
/// weighted by distance, over `channel_viewer_count`. Viewers spread over the poles in their range.
class AccessModel {
 public:
  /// Chooses the channels.
  AccessModel(const std::vector<SurveyPoint>& poles, std::vector<ViewerCluster> clusters,
              AccessLimits limits);

  const std::vector<SurveyPoint>& get_poles() const { return poles_; }
  const std::vector<std::size_t>& get_channels() const { return channels_; }
  /// Returns the share of the viewers in range of a pole whose base layers fit.
  double estimate_served_ratio() const;
  /// Returns the mean over all viewers.
  double compute_mean_utilization() const;
  /// Lowers `channel_viewer_count` until estimate_served_ratio() is at most `served_ratio`, or by
  /// half at most.
  void calibrate_capacity(double served_ratio);
  /// Appends the pole that serves the most additional viewers, and retunes the others around it.
  /// Returns false, and changes nothing, if no position is worth a pole.
  bool add_best_pole();

 private:
  struct Coupling {
    std::size_t pole = 0;
    /// The share of that pole's airtime that this one cannot use, if they share a channel.
    double weight_5ghz = 0;
    double weight_2ghz = 0;
  };
  struct Share {
    std::size_t pole = 0;
    double viewer_count = 0;
  };
  struct PoleCandidate {
    double score = 0;
    SurveyPoint position;
    std::size_t channel = 0;
  };

  bool is_2ghz(std::size_t channel) const {
    return channel + limits_.channel_count_2ghz >= limits_.channel_count;
  }
  double get_weight(const Coupling& coupling) const {
    return is_2ghz(channels_[coupling.pole]) ? coupling.weight_2ghz : coupling.weight_5ghz;
  }
  void add_pole(SurveyPoint position, std::size_t channel);
  std::vector<Coupling> list_couplings(SurveyPoint position) const;
  /// Returns the weighted viewers of `couplings` on each channel.
  std::vector<double> sum_channel_loads(const std::vector<Coupling>& couplings) const;
  double compute_utilization(std::size_t pole) const;
  /// Moves viewers towards the least utilized pole in their range.
  void balance_viewers();
  /// Simulated annealing of the sum of all viewers' utilizations, from `start_temperature`.
  void anneal_channels(double start_temperature, int sweep_count);
  std::vector<PoleCandidate> list_pole_candidates() const;

  std::vector<SurveyPoint> poles_;
  std::vector<ViewerCluster> clusters_;
  AccessLimits limits_;
  std::vector<std::size_t> channels_;
  std::vector<double> loads_;                     ///< Viewers, by pole.
  std::vector<std::vector<Coupling>> couplings_;  ///< By pole.
  std::vector<std::vector<Share>> shares_;        ///< By cluster, nearest pole first.
};

}  // namespace ridgecast::planner
