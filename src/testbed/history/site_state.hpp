#pragma once

#include "testbed/history/event.hpp"
#include "testbed/scenario/pole_index.hpp"

namespace ridgecast::testbed {

/// Answers which nodes ran and which could reach each other, from the plan and its faults.
class SiteState {
 public:
  /// `plan` outlives this object.
  explicit SiteState(const SitePlan& plan);

  /// Adds a fault, or replaces one whose targets were selected during the run.
  void set_fault(std::size_t index, PlannedFault fault);
  /// Records a PoleSelected event. `time` must not decrease between calls for one `phone`.
  void set_pole(NodeIndex phone, Duration time, std::optional<NodeIndex> pole) {
    pole_changes_[phone].push_back({time, pole});
  }
  const std::vector<PlannedFault>& get_faults() const { return faults_; }

  /// Returns true if a fault that satisfies `predicate` targets `node` at some time in `period`.
  bool has_fault(NodeIndex node, Interval period,
                 std::predicate<PlannedFault> auto predicate) const {
    return std::ranges::any_of(faults_, [&](const PlannedFault& fault) {
      return fault.period.overlaps(period) && predicate(fault) && fault.has_target(node);
    });
  }
  bool has_fault(NodeIndex node, Interval period, FaultAction action) const;
  /// Returns true if `node` is not killed, wiped or paused at any time in `period`.
  bool is_running(NodeIndex node, Interval period) const;

  /// Returns the pole that `phone` had selected, if it is running and not partitioned from it. With
  /// no recorded selection (a site with one channel), returns the nearest such pole in range.
  std::optional<NodeIndex> find_serving_pole(NodeIndex phone, Duration time) const;
  /// Returns true if any pole in range of `phone` is running and not partitioned from it.
  bool has_pole_in_range(NodeIndex phone, Duration time) const;
  /// Returns the relays, ascending, that the relay or publisher `origin` can reach throughout
  /// `period` over links whose loss is at most `max_loss`. A running relay reaches itself.
  std::vector<NodeIndex> list_reachable_relays(NodeIndex origin, Interval period,
                                               double max_loss) const;

 private:
  struct PoleChange {
    Duration time{};
    std::optional<NodeIndex> pole;
  };

  bool is_partitioned(NodeIndex first, NodeIndex second, Interval period) const;
  bool is_usable(NodeIndex pole, NodeIndex phone, Duration time) const;
  std::optional<NodeIndex> find_nearest_usable_pole(NodeIndex phone, Duration time) const;
  /// Returns the highest mean loss that the link can have during `period`.
  double get_worst_loss(NodeIndex first, NodeIndex second, Interval period) const;
  std::vector<NodeIndex> list_adjacent_relays(NodeIndex node) const;

  const SitePlan& plan_;
  std::vector<PlannedFault> faults_;
  std::vector<std::vector<PoleChange>> pole_changes_;  ///< By node.
  PoleIndex backbone_index_;
  PoleIndex access_index_;
};

}  // namespace ridgecast::testbed
