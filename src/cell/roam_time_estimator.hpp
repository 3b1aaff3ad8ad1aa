#pragma once

#include <vector>

#include "cell/cell_report.hpp"
#include "content/roam_time.hpp"

namespace ridgecast::cell {

/// Estimates how much buffer a change of pole takes, from the arrivals at one pole and at its
/// neighbours. A phone's gap is at least its retune time, so a low quantile of the gaps measures
/// that. Each phone has one sample, and neither the lowest nor the highest decides, so no single
/// phone moves the estimate beyond another's gap.
class RoamTimeEstimator {
 public:
  /// `station` associated with this pole `gap` after it last heard its previous one.
  void record_arrival(LinkAddress station, Duration gap);
  /// Adds the samples of a neighbour, which this pole does not report again.
  void record_report(const CellReport& report);
  /// Returns a few of this pole's own samples that it has not reported yet.
  std::vector<CellReport::RoamGap> take_report_entries();
  /// Returns a time from kMinRoamTime to kMaxRoamTime.
  Duration get_roam_time() const { return roam_time_; }

 private:
  struct Sample : CellReport::RoamGap {
    bool is_reported = false;
  };

  void record_sample(const Sample& sample);

  /// The oldest first.
  std::vector<Sample> samples_;
  Duration roam_time_ = kMinRoamTime;
};

}  // namespace ridgecast::cell
