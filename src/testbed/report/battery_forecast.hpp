#pragma once

#include "testbed/check/run_index.hpp"

namespace ridgecast::testbed {

struct BatteryForecast {
  std::string pole;
  double load_w = 0;  ///< The consumption under the scenario's load.
  double night_wh = 0;
  /// The charge at the worst dawn, as a share of the capacity; 0 if the battery runs out.
  double min_charge_ratio = 1;
  /// The first night, counted from 1, in which the battery runs out.
  std::optional<unsigned> failing_night;
  /// What sleeping has taken off `night_wh`.
  double saved_wh = 0;
};
BOOST_DESCRIBE_STRUCT(BatteryForecast, (),
                      (pole, load_w, night_wh, min_charge_ratio, failing_night, saved_wh))

/// Follows a battery that is full at the first dusk. `transmit_ratio` is the share of the time in
/// which a radio transmits under load, summed over the pole's radios.
/// The pole sleeps for `sleep_ratio` of `sleep_hours`.
BatteryForecast forecast_battery(const PowerSettings& power, double transmit_ratio,
                                 double sleep_ratio = 0);

/// Returns the forecast of each pole, the highest `night_wh` first. The load is that of the second
/// half of the run, because the audience arrives during the first.
std::vector<BatteryForecast> forecast_batteries(const RunIndex& run, const PowerSettings& power);

}  // namespace ridgecast::testbed
