#include "forwarder/channel_load.hpp"

#include <cmath>

#include "content/stream.hpp"

namespace ridgecast {
namespace {

/// A saturated access channel is busy for about this share of the time, and backs off for the rest.
constexpr double kAccessEfficiency = 0.76;
/// On a device's only radio, one sender's backoff overlaps another's frame.
constexpr double kSingleRadioEfficiency = 0.9;
constexpr double kOtherAirtimeGain = 0.04;
constexpr double kCertainErrorGain = 0.5;

constexpr double kAccessReserveIncrease = 0.12;
constexpr double kBackboneReserveIncrease = 0.03;
constexpr double kMaxHiddenPoleIncrease = 0.3;
constexpr double kReserveDecay = 0.985;
constexpr double kReserveDecrease = 0.003;
constexpr double kMaxReserve = 0.7;
/// The time until a lower ceiling shows in the queues.
constexpr Duration kIncreaseInterval = 2 * kSegmentDuration;

}  // namespace

double ChannelLoad::update_load(double admitted_airtime, Lateness lateness, double max_load,
                                TimePoint now) {
  update_other_airtime(admitted_airtime);
  // Neighbours on opposite sides can send at once, so their sum may exceed the busy time.
  const bool can_overlap =
      face_.get_properties().is_backbone_radio() && face_.has_radio_statistics();
  const double load =
      admitted_airtime + (can_overlap ? other_airtime_ : std::max(other_airtime_, 0.0));
  update_reserve(max_load - load - reserve_, lateness, now);
  return load + reserve_;
}

void ChannelLoad::update_other_airtime(double admitted_airtime) {
  // A new ceiling shows in the busy time only seconds later, so any recent value may explain it.
  admitted_samples_.push_back(admitted_airtime);
  const auto [least, most] = std::ranges::minmax(admitted_samples_);
  const double occupied_ratio = measure_occupied_ratio();
  const double nearest = std::clamp(other_airtime_, occupied_ratio - most, occupied_ratio - least);
  other_airtime_ = std::lerp(other_airtime_, nearest, kCertainErrorGain);
  other_airtime_ =
      most > 0 ? std::lerp(other_airtime_, occupied_ratio - admitted_airtime, kOtherAirtimeGain)
               : 0;
}

double ChannelLoad::measure_occupied_ratio() {
  const LinkStatistics& statistics = face_.get_statistics();
  busy_samples_.push_back({statistics.sampled_at, statistics.busy_time});
  const auto [start, start_busy_time] = busy_samples_.front();
  const double busy_ratio =
      std::clamp(to_seconds(statistics.busy_time - start_busy_time) /
                     to_seconds(std::max(statistics.sampled_at - start, kSegmentDuration)),
                 0.0, 1.0);
  const LinkProperties& link = face_.get_properties();
  if (!link.is_access) return busy_ratio;
  return busy_ratio / (link.is_backbone ? kSingleRadioEfficiency : kAccessEfficiency);
}

void ChannelLoad::update_reserve(double free_airtime, Lateness lateness, TimePoint now) {
  reserve_ = std::max(reserve_ * kReserveDecay - kReserveDecrease, 0.0);
  // Lateness under a load that is known to be too high is no evidence against the estimate,
  // unless it lasts: the busy time of a saturated channel does not show how much is too much.
  const bool was_overloaded = std::exchange(is_overloaded_, free_airtime < 0);
  if (is_overloaded_ && !was_overloaded)
    next_increase_at_ = std::max(next_increase_at_, now + kSegmentDuration);
  if (!(lateness.is_base_late || lateness.is_enhancement_late) || now < next_increase_at_) return;
  // On an access channel the cause may be a hidden pole, which leaves the load far below its limit.
  const bool is_backbone = face_.get_properties().is_backbone;
  if (lateness.is_base_lost && !is_backbone)
    reserve_ += std::clamp(free_airtime, 0.0, kMaxHiddenPoleIncrease * (1 - reserve_));
  reserve_ = std::min(
      reserve_ + (is_backbone ? kBackboneReserveIncrease : kAccessReserveIncrease) * (1 - reserve_),
      kMaxReserve);
  next_increase_at_ = now + kIncreaseInterval;
}

}  // namespace ridgecast
