#include "telemetry/discharge_meter.hpp"

namespace ridgecast::telemetry {
namespace {

/// Charge controllers report whole percents, which can flicker by one.
constexpr double kMinLevelChange = 0.0195;
constexpr Duration kMinDischargeTime = 10min;

}  // namespace

void DischargeMeter::add_sample(TimePoint now, std::optional<double> level) {
  if (!level) return samples_.clear();
  if (!samples_.empty() && now < samples_.back().time + 1min) return;
  // The battery is being charged, or has been swapped.
  if (std::ranges::any_of(
          samples_, [&](const Sample& sample) { return *level >= sample.level + kMinLevelChange; }))
    samples_.clear();
  // A full battery has not begun to discharge.
  if (*level >= 1) samples_.clear();
  samples_.push_back({now, *level});
}

std::optional<Duration> DischargeMeter::estimate_time_left() const {
  if (samples_.empty()) return std::nullopt;
  const double drop = samples_.front().level - samples_.back().level;
  const Duration elapsed = samples_.back().time - samples_.front().time;
  if (drop < kMinLevelChange || elapsed < kMinDischargeTime) return std::nullopt;
  return from_seconds(to_seconds(elapsed) * samples_.back().level / drop);
}

}  // namespace ridgecast::telemetry
