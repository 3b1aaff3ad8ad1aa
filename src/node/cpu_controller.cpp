#include "node/cpu_controller.hpp"

#include <utility>

#include "cell/tuning.hpp"
#include "content/stream.hpp"

#include <cstdlib>
#define ENVD(n,d) ([]{static const double v=getenv(n)?atof(getenv(n)):(d);return v;}())
namespace ridgecast {
namespace {

constexpr Duration kUpdateInterval = 250ms;
/// The level settles where the loop is behind for this share of the time.
constexpr double kTargetOverloadRatio = 0.025;
/// The layers that the level loses for each second that the loop is behind.
constexpr double kLayerGain = 4;
/// The reserve exceeds what the longest stall that BacklogMeter counts can take.
constexpr double kMaxLevel = kMaxLayerCount + kLayerGain;
/// Below 1, capturing stops. Admission is limited only at this level.
constexpr double kMinLevel = 0.5;
/// The time constant of the overload with base layers alone. It outlasts the layers that were
/// requested before the level fell.
constexpr Duration kAveragingTime = 3s;
/// No browser is admitted above the first share of the time behind, and more are below the second.
/// The viewers of one feed get their segments in one burst, so a loop that keeps up can reach that.
constexpr double kFullOverloadRatio = 0.75;
constexpr double kSpareOverloadRatio = 0.7;
/// Above this share the loop has not caught up for seconds. Ending sessions helps only if their
/// buffers are draining too: polls and arrivals can fill a loop whose segments are all on time.
constexpr double kLateOverloadRatio = 0.98;
/// A segment with all its layers costs as much as ten base layers. Repair never stops completely.
constexpr Duration kTransferInterval = 5s;
/// The relative changes of the browsers' capacity in a second.
constexpr double kCapacityDecrease = 0.05;
constexpr double kCapacityIncrease = 0.1;
/// The overload may have another cause than the sessions, so the capacity stays above this share of
/// their rate. It falls further only as the cell ends some.
constexpr double kMinCapacityRatio = 0.9;

}  // namespace

CpuController::CpuController(Environment& environment,
                             std::function<double()> get_browser_byte_rate)
    : environment_(environment),
      get_browser_byte_rate_(std::move(get_browser_byte_rate)),
      level_(kMaxLevel) {
  timer_.start_after(kUpdateInterval);
}

void CpuController::update_limits() {
  timer_.start_after(kUpdateInterval);
  const TimePoint now = environment_.now();
  // After a pause, one update must not undo all the earlier ones.
  const Duration elapsed = std::min<Duration>(now - std::exchange(updated_at_, now), 1s);
  const Duration previous_time = std::exchange(overload_time_, environment_.read_overload_time());
  const double overload_ratio =
      std::min(to_seconds(overload_time_ - previous_time) / to_seconds(elapsed), 1.0);

  CpuLimits& limits = environment_.cpu_limits;
  if (std::isinf(limits.browser_byte_rate) || level_ > kMinLevel) {
    level_ += kLayerGain * (kTargetOverloadRatio - overload_ratio) * to_seconds(elapsed);
    level_ = std::clamp(level_, kMinLevel, kMaxLevel);
  }
  limits.layer_limit = level_ < kMaxLayerCount ? std::max(level_, 1.0) : HUGE_VAL;
  limits.is_capture_allowed = level_ >= 1;
  // With no browser to serve, transfers yield only enough for the loop to catch up at times.
  const bool should_yield =
      level_ < 1 && (ENVD("Y",0) > 0 || get_browser_byte_rate_() > 0 || base_overload_ratio_ > kSpareOverloadRatio);
  limits.transfer_interval = should_yield ? kTransferInterval : 0s;
  if (level_ < kMaxLayerCount) environment_.counters.increment("cpu.limited_ms", elapsed / 1ms);
  base_overload_ratio_ = std::lerp(base_overload_ratio_, level_ == kMinLevel ? overload_ratio : 0,
                                   to_seconds(elapsed) / to_seconds(kAveragingTime));
  update_admission(overload_ratio, elapsed);
}

void CpuController::update_admission(double overload_ratio, Duration elapsed) {
  CpuLimits& limits = environment_.cpu_limits;
  double& capacity = limits.browser_byte_rate;
  const bool is_full = base_overload_ratio_ > ENVD("F",0.75);
  const std::uint64_t low_buffer_count = environment_.counters.get_value(kLowBufferCounter);
  if (std::exchange(low_buffer_count_, low_buffer_count) != low_buffer_count)
    draining_until_ = updated_at_ + kSegmentDuration;
  limits.is_late = base_overload_ratio_ > kLateOverloadRatio && updated_at_ < draining_until_;
  const bool pace = level_ < ENVD("L",0) && overload_ratio > ENVD("R",0.75);
  if (!is_full && !pace && std::isinf(capacity)) return;
  environment_.counters.increment("cpu.full_ms", elapsed / 1ms);
  const double viewer_rate = cell::kTuning.expected_byte_rate;
  const double used_rate = std::max(get_browser_byte_rate_(), viewer_rate);
  if (is_full) {
    capacity =
        std::max(std::min(capacity, used_rate) * (1 - kCapacityDecrease * to_seconds(elapsed)),
                 kMinCapacityRatio * used_rate);
  } else if (pace && std::isinf(capacity)) {
    capacity = used_rate;
  } else if (base_overload_ratio_ < ENVD("F",0.75)-0.05) {
    const double increase = ENVD("G",1) * (kCapacityIncrease * capacity + 2 * viewer_rate);
    if (ENVD("Q",0) == 0 || (overload_ratio < ENVD("Q",0) && updated_at_ >= draining_until_)) capacity += increase * to_seconds(elapsed) * (1 - overload_ratio);
    // Refused pages retry twice a second, so spare capacity means that none is waiting.
    if (capacity > used_rate + 2 * increase) capacity = HUGE_VAL;
  }
}

}  // namespace ridgecast
