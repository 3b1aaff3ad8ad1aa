#pragma once

#include <boost/circular_buffer.hpp>

#include "routing/router.hpp"

namespace ridgecast::telemetry {

/// Above this busy ratio, a burst of collisions can destroy as many broadcasts as a bad antenna.
inline constexpr double kAmbiguousBusyRatio = 0.5;

/// The drivers' cumulative counters for the backbone.
struct UnicastTotals {
  double attempt_count = 0;
  double failure_count = 0;
};

/// The share of the neighbours' broadcasts that was lost in the last few seconds. The router's own
/// estimate takes 20 s to follow a change, because routes must be stable.
class LossWindow {
 public:
  /// Call it once a second. `busy_ratio` is that of the backbone channel.
  void add_sample(const std::vector<NeighborInfo>& neighbors, double busy_ratio,
                  UnicastTotals unicast_totals);

  double get_loss_ratio() const { return loss_ratio_; }
  double get_link_loss_ratio(Neighbor neighbor) const;
  bool has_high_loss() const { return has_high_loss_; }
  /// Returns true if the newest samples suggest high loss, but are too few to show it.
  bool needs_more_samples() const;

 private:
  static constexpr std::size_t kMinWindowSeconds = 4;
  static constexpr std::size_t kMaxWindowSeconds = 15;

  struct Counts {
    double sent_count = 0;
    double missed_count = 0;
    /// An estimate from the busy ratio at the time of each broadcast.
    double collision_count = 0;

    double get_loss_ratio() const { return sent_count > 0 ? missed_count / sent_count : 0; }
  };
  /// Cumulative counts, newest first.
  using History = boost::circular_buffer<Counts>;

  static Counts count_recent(const History& history, std::size_t window_seconds);
  Counts count_all_links(std::size_t window_seconds) const;
  bool are_unicasts_succeeding() const;

  std::map<Neighbor, History> histories_;
  boost::circular_buffer<UnicastTotals> unicast_totals_{kMinWindowSeconds + 1};
  std::size_t window_seconds_ = 0;
  double loss_ratio_ = 0;
  bool has_high_loss_ = false;
};

}  // namespace ridgecast::telemetry
