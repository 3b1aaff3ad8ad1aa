#pragma once

#include "base/environment.hpp"

namespace ridgecast {

/// Sheds a pole's load while its event loop is behind, by setting Environment::cpu_limits. It drops
/// enhancement layers, then stops capturing and slows repair and downloads, then admits no
/// further browser, and last ends the newest sessions. It restores them in the reverse order.
/// journal/cpu-capacity.md has the measurements.
class CpuController {
 public:
  /// `get_browser_byte_rate` returns the bytes a second of the admitted browsers' base layers.
  CpuController(Environment& environment, std::function<double()> get_browser_byte_rate);

 private:
  void update_limits();
  /// `overload_ratio` is the share of `elapsed` for which the loop was behind.
  void update_admission(double overload_ratio, Duration elapsed);

  Environment& environment_;
  std::function<double()> get_browser_byte_rate_;
  /// The layer limit. Above the highest layer it is a reserve that absorbs a single stall, and
  /// below 1 the shortage that remains with base layers alone.
  double level_;
  /// The recent share of the time for which the loop was behind, with base layers alone.
  double base_overload_ratio_ = 0;
  std::uint64_t low_buffer_count_ = 0;
  TimePoint draining_until_;
  Duration overload_time_ = environment_.read_overload_time();
  TimePoint updated_at_ = environment_.now();
  Timer timer_{environment_.scheduler, [this] { update_limits(); }};
};

}  // namespace ridgecast
