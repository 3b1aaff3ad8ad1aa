#include "testbed/report/battery_forecast.hpp"

#include "night/sleep_forecast.hpp"
#include "testbed/check/airtime.hpp"

namespace ridgecast::testbed {

BatteryForecast forecast_battery(const PowerSettings& power, double transmit_ratio,
                                 double sleep_ratio) {
  const double transmit_w = power.transmit_w * transmit_ratio;
  BatteryForecast forecast{.load_w = power.idle_w + transmit_w,
                           .night_wh = power.idle_w * power.night_hours +
                                       transmit_w * std::min(power.load_hours, power.night_hours)};
  const double daytime_wh = power.idle_w * 24 + transmit_w * power.load_hours - forecast.night_wh;
  forecast.saved_wh =
      (power.idle_w - power.sleep_w.value_or(0)) * power.sleep_hours.value_or(0) * sleep_ratio;
  forecast.night_wh -= forecast.saved_wh;
  double charge_wh = power.battery_wh;
  for (unsigned night = 1; night <= power.night_count && !forecast.failing_night; ++night) {
    charge_wh -= forecast.night_wh;
    forecast.min_charge_ratio =
        std::clamp(charge_wh / power.battery_wh, 0.0, forecast.min_charge_ratio);
    if (charge_wh < 0) forecast.failing_night = night;
    charge_wh =
        std::min(charge_wh + power.panel_w * power.sun_hours - daytime_wh, power.battery_wh);
  }
  return forecast;
}

std::vector<BatteryForecast> forecast_batteries(const RunIndex& run, const PowerSettings& power) {
  const Duration start = run.settings.duration / 2 / kAirtimeSamplePeriod * kAirtimeSamplePeriod;
  std::vector<Duration> transmit_times(run.plan.nodes.size());
  visit_airtime_samples(run, [&](const Event& event, const AirtimeSample& sample) {
    if (event.time > start)
      transmit_times[event.node] += sample.data + sample.request + sample.control;
  });
  std::vector<double> sleep_ratios(run.plan.pole_count);
  if (power.sleep_hours) {
    std::vector<SitePosition> positions;
    for (NodeIndex pole = 0; pole < run.plan.pole_count; ++pole) {
      const Position position = run.plan.nodes[pole].get_position();
      positions.push_back({position.x, position.y});
    }
    sleep_ratios = night::forecast_sleep_ratios(positions, run.settings.backbone.range_m,
                                                run.settings.access.range_m);
  }
  std::vector<BatteryForecast> forecasts;
  for (NodeIndex pole = 0; pole < run.plan.pole_count; ++pole) {
    const double transmit_ratio =
        to_seconds(transmit_times[pole]) / to_seconds(run.settings.duration - start);
    forecasts.push_back(forecast_battery(power, transmit_ratio, sleep_ratios[pole]));
    forecasts.back().pole = run.plan.nodes[pole].label;
  }
  std::ranges::stable_sort(forecasts, std::greater(), [](const BatteryForecast& forecast) {
    return std::pair(forecast.night_wh, forecast.load_w);
  });
  return forecasts;
}

}  // namespace ridgecast::testbed
