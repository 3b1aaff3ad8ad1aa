#pragma once

#include <functional>
#include <map>

#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace ridgecast {

/// A pole is overdue this long after the end of its sleep. It covers a radar check and its routes.
inline constexpr Duration kWakeGracePeriod = 3min;

/// The sleeps that poles have announced to this node; see docs/night.md.
class SleepRoster {
 public:
  /// `pole` is certified, so the site key bounds the table.
  void record_sleep(NodeId pole, TimePoint wakes_at) {
    wake_times_[pole] = wakes_at;
    for (const auto& listener : listeners_) listener(pole);
  }
  void record_local_sleep(TimePoint wakes_at) { local_wakes_at_ = wakes_at; }
  /// The owner of `listener` lives as long as the node gets events.
  void add_listener(std::function<void(NodeId)> listener) {
    listeners_.push_back(std::move(listener));
  }

  /// Returns TimePoint::min() if `pole` has announced no sleep.
  TimePoint get_wake_time(NodeId pole) const {
    const auto found = wake_times_.find(pole);
    return found == wake_times_.end() ? TimePoint::min() : found->second;
  }
  /// Returns true while the sleep of `pole`, or that of this node, explains the silence of `pole`.
  bool is_silence_expected(NodeId pole, TimePoint now) const {
    return now < std::max(get_wake_time(pole), local_wakes_at_) + kWakeGracePeriod;
  }

 private:
  std::map<NodeId, TimePoint> wake_times_;
  TimePoint local_wakes_at_ = TimePoint::min();
  std::vector<std::function<void(NodeId)>> listeners_;
};

}  // namespace ridgecast
