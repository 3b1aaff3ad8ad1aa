#pragma once

#include <vector>

#include "survey/projection.hpp"

namespace ridgecast::planner {

struct AccessChannel {
  /// The base-layer viewers that fill the channel.
  double viewer_count = 0;
  /// It has twice AccessLimits::interference_range_m.
  bool is_2ghz = false;

  /// Bluetooth and hotspots also use 2.4 GHz, so a pole moves there only to avoid more load.
  double get_foreign_utilization() const { return is_2ghz ? 0.1 : 0; }
};

struct AccessLimits {
  std::vector<AccessChannel> channels;
  double range_m = 0;
  double interference_range_m = 0;
};

struct ViewerCluster {
  SurveyPoint position;
  double viewer_count = 0;
};

/// A fluid model of the access radios, fast enough to search with. It rates plans, and the
/// simulator judges the best of them. See journal/crowd-planner.md.
///
/// A pole's *utilization* is its own viewers plus those of the poles that share its channel,
/// weighted by distance, over the channel's `viewer_count`. Viewers prefer near and idle poles.
class AccessModel {
 public:
  AccessModel(std::vector<ViewerCluster> clusters, AccessLimits limits);

  /// These three leave the loads as they are, until balance_viewers().
  void add_pole(SurveyPoint position, std::size_t channel);
  void move_pole(std::size_t pole, SurveyPoint position);
  void set_channel(std::size_t pole, std::size_t channel) { channels_[pole] = channel; }

  /// Takes `step_count` steps from the present loads towards the equilibrium of steering.
  void balance_viewers(int step_count);
  /// The viewers of each pole. Setting earlier ones undoes balance_viewers().
  const std::vector<double>& get_loads() const { return loads_; }
  void set_loads(const std::vector<double>& loads) { loads_ = loads; }

  /// Multiplies the `viewer_count` of every channel by `factor`.
  void scale_capacity(double factor);

  const AccessLimits& get_limits() const { return limits_; }
  const std::vector<SurveyPoint>& get_poles() const { return poles_; }
  const std::vector<std::size_t>& get_channels() const { return channels_; }
  double compute_utilization(std::size_t pole) const;
  /// Returns, for each channel, the viewers of the other poles that `pole` would share it with.
  std::vector<double> sum_channel_loads(std::size_t pole) const;
  /// The cost that the searches minimize: the viewers near or above the capacity of their channel.
  double estimate_bad_count(std::size_t pole) const;
  double estimate_bad_count() const;
  /// Returns the share of the viewers in range of a pole whose base layers do not fit.
  double estimate_overload_ratio() const;

 private:
  struct Coupling {
    std::size_t pole = 0;
    /// The share of that pole's airtime that this one cannot use, if they share a channel.
    double weight_5ghz = 0;
    double weight_2ghz = 0;
  };
  struct Preference {
    std::size_t pole = 0;
    /// Falls with the distance from the cluster.
    double weight = 0;
  };

  double compute_coupled_load(const Coupling& coupling) const;
  /// Enters `pole` into `couplings_` and `preferences_`.
  void link_pole(std::size_t pole);

  std::vector<ViewerCluster> clusters_;
  AccessLimits limits_;
  std::vector<SurveyPoint> poles_;
  std::vector<std::size_t> channels_;
  std::vector<double> loads_;
  std::vector<std::vector<Coupling>> couplings_;      ///< By pole.
  std::vector<std::vector<Preference>> preferences_;  ///< By cluster: the poles in range.
};

}  // namespace ridgecast::planner
