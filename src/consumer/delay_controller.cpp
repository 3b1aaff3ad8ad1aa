#include "consumer/delay_controller.hpp"

#include <algorithm>

#include "base/live_path.hpp"

#include <fmt/format.h>  // EXP
#define KNOB(name, value) ([] { static const double v = std::getenv(#name) ? std::atof(std::getenv(#name)) : (value); return v; }())  // EXP
namespace ridgecast {
thread_local std::string g_terms;  // EXP
namespace {

/// A peak falls by 1 s in about a minute.
constexpr double kPeakDecayRate = 0.015;

/// These apply to a feed that has not been measured.
constexpr Duration kInitialPeakTransitTime = 400ms;
constexpr Duration kInitialLayerTransitTime = 1100ms;
/// The most samples that the average of the layers' transit time spans.
constexpr int kLayerSampleCount = 8;
constexpr double kLayerDeviationFactor = 3;
/// The deviation after the first sample, relative to that sample.
constexpr double kInitialDeviationShare = 0.2;

/// A base layer may be this much later than usual, plus a multiple of its peak transit time: a path
/// that has been late once is likely to be later still.
constexpr Duration kMinOutageTime = 950ms;
constexpr double kOutagePerTransitTime = 2;

/// Each link is exposed to jams, and no measurement foretells a detour. From the first of these
/// path lengths to the second, the least delay rises to the longest.
constexpr double kShortPathLinkCount = 9;
constexpr double kLongPathLinkCount = 11;
/// A viewer with that delay may start this much below it.
constexpr Duration kMaxExposedStartDeficit = 1s;

/// The wait for a beacon, one transfer, and the time in which a page decodes it.
constexpr Duration kMinReserve = 550ms;
/// Above this load, responses queue for each other, and stations are moved.
constexpr double kIdleLoad = 0.15;
/// Above this load, a page gets whole segments: each part costs a wake-up and a short aggregate.
constexpr double kMaxPartLoad = 0.3;
/// For each unit of load above kIdleLoad: the growth of the reserve, and of the whole delay.
constexpr Duration kReservePerLoad = 1330ms;
constexpr Duration kDelayPerLoad = 3900ms;
/// The burst time comes from the mean goodput. In a fade, the burst's last viewers would get only
/// their fallbacks. Only the delay gets this factor, not the time by which the burst starts early.
constexpr double kBurstMargin = 1.5;
/// A radio that needs longer for one feed's layers is saturated, whatever the delay.
constexpr Duration kMaxBurstTime = 1500ms;
/// The mesh's and the last hop's measured peaks each get this much in addition.
constexpr Duration kPeakMargin = 300ms;
/// Layers that take longer are not worth the delay.
constexpr Duration kMaxLayerTransitTime = 2400ms;
/// A viewer may start with this much less buffer than a change of pole takes.
constexpr Duration kMaxStartDeficit = 200ms;
/// What a stall, and a change of pole with no stall, add to the delay.
constexpr Duration kStallPenalty = 1s;
constexpr Duration kRoamPenalty = 200ms;
/// The reserve's share of the delay that neither the mesh nor the burst needs.
constexpr double kSpareTimeShare = 0.4;
/// A first segment plays for at least this long, so that the second can follow in time.
constexpr Duration kMinFirstPlayTime = 600ms;

Duration multiply_time(Duration time, double factor) {
  return std::chrono::round<Duration>(time * factor);
}

/// Returns how far the delay must go towards the longest, from 0 to 1, because an outage that only
/// the longest covers is likely.
double compute_exposure(const DeliveryConditions& conditions) {
  if (conditions.roam_time >= kMaxRoamTime || KNOB(EXPOSED, 0) != 0) return 1;
  if (KNOB(LONG, 0) == 0) return 0;
  return std::clamp(
      (conditions.link_count - kShortPathLinkCount) / (kLongPathLinkCount - kShortPathLinkCount),
      0.0, 1.0);
}

}  // namespace

void DecayingPeak::record_sample(Duration sample, TimePoint now) {
  peak_ = std::max(get_peak(now), sample);
  recorded_at_ = now;
}

Duration DecayingPeak::get_peak(TimePoint now) const {
  return std::max(peak_ - multiply_time(now - recorded_at_, KNOB(DECAY, 0.015)), 0us);
}

TransitEstimator::TransitEstimator(TimePoint now) : layer_mean_(from_seconds(KNOB(INIT, 1.1))) {
  base_peak_.record_sample(kInitialPeakTransitTime, now);
}

void TransitEstimator::record_base_transit_time(Duration elapsed, TimePoint now) {
  base_peak_.record_sample(std::min(elapsed, LivePath::kMaxTransitTime), now);
}

void TransitEstimator::record_layer_transit_time(Duration elapsed) {
  const Duration error = std::min(elapsed, LivePath::kMaxTransitTime) - layer_mean_;
  layer_sample_count_ = std::min(layer_sample_count_ + 1, int(KNOB(SAMPLES, 8)));
  layer_mean_ += error / layer_sample_count_;
  layer_deviation_ += layer_sample_count_ == 1
                          ? multiply_time(layer_mean_, kInitialDeviationShare)
                          : (std::chrono::abs(error) - layer_deviation_) / int(KNOB(SAMPLES, 8));
}

Duration TransitEstimator::estimate_layer_transit_time() const {
  return layer_mean_ + multiply_time(layer_deviation_, KNOB(DEV, 3)) + from_seconds(KNOB(ADD, 0));
}

void DelayController::record_transfer(Duration elapsed, TimePoint now) {
  transfer_time_.record_sample(std::min(elapsed, PlayoutTarget::kMaxReserve), now);
}

void DelayController::record_interruption(Duration delay, bool has_stalled, TimePoint now) {
  interrupted_delay_.record_sample(
      std::min(delay + (has_stalled ? kStallPenalty : from_seconds(KNOB(ROAMP, 0.2))), PlayoutTarget::kMaxDelay),
      now);
}

void DelayController::record_late_layers(Duration delay, TimePoint now) {
  interrupted_delay_.record_sample(std::min(delay + from_seconds(KNOB(LATE, 0.3)), PlayoutTarget::kMaxDelay), now);
}

PlayoutTarget DelayController::compute_target(const DeliveryConditions& conditions,
                                              std::optional<Duration> current_delay,
                                              TimePoint now) const {
  const double excess_load = std::max(conditions.load - kIdleLoad, 0.0);
  const Duration queue_time = multiply_time(kReservePerLoad, excess_load * KNOB(RESV, 1));
  const double exposure = compute_exposure(conditions);
  const unsigned part_count = fixed_delay_ || conditions.load > KNOB(PARTLOAD, 0.3) || exposure == 1
                                  ? 1
                                  : conditions.max_part_count;
  const Duration burst_time =
      std::clamp(conditions.burst_time / part_count - queue_time, 0us, kMaxBurstTime);
  const Duration mesh_time =
      std::max(conditions.transit_time + kPeakMargin,
               std::min(conditions.layer_transit_time, from_seconds(KNOB(CAP, 2.4) - KNOB(CAPLOAD, 0) * excess_load)));
  const Duration last_hop_time =
      std::max(kMinReserve + queue_time + multiply_time(burst_time, KNOB(BURSTM, 1.5)),
               transfer_time_.get_peak(now) + kPeakMargin);
  // A busy radio carries few enhancement layers, so its allowance counts from the base layer.
  const Duration busy_time = conditions.transit_time + kPeakMargin + kMinReserve +
                             multiply_time(kDelayPerLoad, excess_load * KNOB(LOAD, 1));
  const Duration capture_time = kSegmentDuration / part_count;
  const Duration roam_reserve =
      conditions.has_fallback ? 0s : std::max(conditions.roam_time - kMinRoamTime, 0us);
  const Duration outage_time =
      std::max(conditions.transit_time + conditions.roam_time + from_seconds(KNOB(OUT, 0)),
               kMinOutageTime + multiply_time(conditions.peak_transit_time, kOutagePerTransitTime));
  const Duration path_delay =
      capture_time +
      std::max(std::max(mesh_time + last_hop_time, busy_time) + roam_reserve, outage_time);
  const Duration exposure_delay =
      exposure > 0 ? path_delay + multiply_time(PlayoutTarget::kMaxDelay - path_delay, exposure)
                   : 0s;
  const Duration delay = fixed_delay_.value_or(
      std::min(std::max({path_delay, exposure_delay, interrupted_delay_.get_peak(now)}),
               PlayoutTarget::kMaxDelay));

  const Duration spare_time =
      std::min(delay, current_delay.value_or(delay)) - capture_time - mesh_time - burst_time;
  const Duration reserve = std::min(
      std::max(kMinReserve + queue_time + roam_reserve, multiply_time(spare_time, kSpareTimeShare)),
      PlayoutTarget::kMaxReserve);
  const Duration start_delay =
      capture_time + conditions.transit_time +
      std::max(reserve, std::max(conditions.roam_time, kMinRoamTime) - from_seconds(KNOB(DEFICIT, 0.2)));
  if (KNOB(TRACE, 0) != 0) g_terms = fmt::format("{:.2f} {:.2f} {:.2f} {:.2f} {:.1f} {:.2f} {:.2f} {:.2f} {:.2f} {:.2f} {:.2f} {:.2f} {:.2f} {:.2f} {}", to_seconds(delay), to_seconds(conditions.transit_time), to_seconds(conditions.peak_transit_time), to_seconds(conditions.layer_transit_time), conditions.link_count, to_seconds(burst_time), conditions.load, to_seconds(conditions.roam_time), to_seconds(mesh_time), to_seconds(last_hop_time), to_seconds(busy_time), to_seconds(outage_time), to_seconds(interrupted_delay_.get_peak(now)), to_seconds(reserve), part_count);  // EXP
  return {.delay = delay,
          .reserve = reserve,
          .burst_time = burst_time,
          .start_wait = std::max(kMinFirstPlayTime, reserve * 3 / 4),
          .min_delay = fixed_delay_.value_or(
              std::min(delay, std::max({start_delay, std::min<Duration>(delay - from_seconds(KNOB(HOLD, 9)), 4550ms), exposure_delay - from_seconds(KNOB(EXDEF, 1))}))),
          .part_count = part_count,
          .roam_time = conditions.roam_time};
}

}  // namespace ridgecast
