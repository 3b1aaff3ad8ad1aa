#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "link/channel_state.hpp"

namespace ridgecast {

/// A viewer's base layer that has yet to cross one hop.
struct BaseWait {
  TimePoint start;
  TimePoint deadline;  ///< In the past if a viewer behind the next pole is waiting.
};

/// Decides until when one face, and its neighbours, send nothing but base layers. Neighbours pause
/// only for a base layer that has waited too long.
class PauseController {
 public:
  /// Waits are reported this often, so a pause lasts at least this long.
  static constexpr Duration kCheckInterval = 100ms;
  static constexpr Duration kMaxPause = 1s;
  /// Each hop passes on a pause that is longer than this, shortened by at most this time.
  static constexpr Duration kMaxHopDecrement = 400ms;

  /// Returns by how much `wait` exceeds its allowance on a channel that is `busy_ratio` busy, or 0.
  static Duration compute_lateness(const BaseWait& wait, double busy_ratio, TimePoint now);

  /// The trigger: a base layer has waited `lateness` too long. Zero has no effect.
  void record_lateness(Duration lateness, TimePoint now);
  /// Obeys the pause that a neighbour reports, and passes it on less the channel's idle share of
  /// kMaxPause. So it crosses a saturated area, where senders many hops away use up the idle slots.
  void record_neighbor_pause(Duration pause, double busy_ratio, TimePoint now);
  /// Pauses this face alone, briefly, if `channel` has too few idle slots. Enhancement layers
  /// would take them from a base layer whose backoff has grown, before any node finds it late.
  void record_channel(const ChannelState& channel, TimePoint now);
  /// Obeys a pause that is not passed on.
  void extend_pause(Duration pause, TimePoint now);

  TimePoint get_end() const { return end_; }
  /// Returns until when the neighbours must pause.
  TimePoint get_neighbor_end() const { return neighbor_end_; }
  /// Returns for how long the face has been paused without interruption at `now`.
  Duration get_elapsed_time(TimePoint now) const { return end_ > now ? now - start_ : 0s; }
  /// Returns for how long the face has been paused in all, up to `now`.
  Duration get_total_time(TimePoint now) const { return total_time_ - (std::max(end_, now) - now); }

 private:
  TimePoint start_;
  TimePoint end_;
  TimePoint neighbor_end_;
  Duration total_time_{};
};

}  // namespace ridgecast
