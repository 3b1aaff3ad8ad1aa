#include "base/knob.hpp"
#include "routing/control_budget.hpp"

#include <cmath>
#include <utility>

#include "link/airtime.hpp"
#include "routing/tuning.hpp"

namespace ridgecast::routing {
namespace {

/// Returns the class of another module's message, or nothing if it is not backbone control traffic.
/// The router charges its own messages.
std::optional<ControlClass> classify_message(MessageType type, bool is_broadcast, bool is_pole) {
  // No other node has a publisher's new record, and could pass it on.
  if (!is_pole && (type == MessageType::directory_push || type == MessageType::directory_summary ||
                   type == MessageType::directory_records))
    return ControlClass::periodic;
  switch (type) {
    case MessageType::directory_push:
      return is_broadcast ? ControlClass::record : ControlClass::background;
    case MessageType::directory_summary:
      return ControlClass::discovery;
    case MessageType::directory_request:
      return ControlClass::query;
    case MessageType::directory_records:
    case MessageType::copy_discovery:
    case MessageType::inventory:
      return ControlClass::exchange;
    default:
      return std::nullopt;
  }
}

bool is_sent_along_one_path(ControlClass control_class) {
  return control_class == ControlClass::reply || control_class == ControlClass::urgent ||
         control_class == ControlClass::exchange || control_class == ControlClass::query ||
         control_class == ControlClass::coverage;
}

/// These classes can wait, so they spend savings no faster than the channel has idle time.
bool is_paced(ControlClass control_class, bool is_congested) {
  if (is_congested && (control_class == ControlClass::pole_route || (KNOB(PACE, 1) > 1 && control_class == ControlClass::flood))) return true;
  return control_class == ControlClass::query || control_class == ControlClass::discovery ||
         control_class == ControlClass::background;
}

/// Returns the share of the bucket that `control_class` leaves unspent. It grows in equal steps to
/// half for `background`.
double get_reserve_share(ControlClass control_class) {
  const auto get_rank = [](ControlClass ranked) {
    return static_cast<double>(ranked) - static_cast<double>(ControlClass::periodic);
  };
  return get_rank(control_class) / get_rank(ControlClass::background) / 2;
}

}  // namespace

Duration compute_control_airtime(LinkProperties link, bool is_broadcast, std::size_t payload_size) {
  link.aggregation_frames = 1;
  if (payload_size <= link.rts_threshold) link.rts_threshold = 0;
  const double seconds = is_broadcast ? compute_broadcast_seconds(link, payload_size)
                                      : compute_unicast_seconds(link, payload_size);
  return from_seconds(seconds - (link.is_point_to_point ? 0 : kMeanBackoffSeconds));
}

ControlBudget::ControlBudget(Environment& environment, MessageLink& link, bool is_pole)
    : environment_(environment),
      link_(link),
      buckets_(link.get_face_count(),
               {.refilled_at = environment.now(), .paced_until = environment.now()}) {
  link.set_message_filter(
      [this, is_pole](Neighbor destination, MessageType type, std::size_t size) {
        const auto control_class =
            classify_message(type, destination.address == kBroadcastAddress, is_pole);
        return !control_class || !link_.get_properties(destination.face).is_backbone ||
               try_charge(destination, size, *control_class);
      });
}

bool ControlBudget::has_room(FaceId face, ControlClass control_class) {
  return estimate_wait(face, control_class) == 0s;
}

bool ControlBudget::try_charge(Neighbor destination, std::size_t size, ControlClass control_class,
                               unsigned message_count) {
  const FaceId face = destination.face;
  const TimePoint now = environment_.now();
  Bucket& bucket = buckets_[face];
  if (control_class == ControlClass::custody && bucket.custody_spent_until > now)
    control_class = ControlClass::urgent;
  if (control_class != ControlClass::custody && !has_room(face, control_class)) {
    environment_.counters.increment("drop.control_budget");
    return false;
  }
  const LinkProperties& link = link_.get_properties(face);
  const bool is_broadcast = destination.address == kBroadcastAddress;
  double seconds = to_seconds(compute_control_airtime(link, is_broadcast, size + kMessageOverhead));
  if (!is_broadcast && !link.is_point_to_point) {
    const std::pair unicast(destination.address, now);
    if (std::exchange(bucket.last_unicast, unicast) == unicast)
      seconds = compute_unicast_seconds(link, size + kMessageOverhead);
    seconds *= kUnicastAttemptCount + kTuning.busy_attempt_count * get_busy_ratio(face);
  }
  if (control_class == ControlClass::custody) {
    bucket.custody_spent_until = std::max(bucket.custody_spent_until, now - kTuning.control_burst) +
                                 from_seconds(message_count * seconds / kTuning.custody_share);
    return true;
  }
  seconds *= message_count * estimate_sender_count(face, control_class);
  if (control_class >= ControlClass::urgent && compute_deficit(bucket, control_class) > 0) {
    const double quota_share =
        kTuning.control_share / static_cast<double>(ControlClass::background);
    TimePoint& spent_until =
        bucket.quota_spent_until.try_emplace(control_class, TimePoint::min()).first->second;
    spent_until = std::max(spent_until, now - 2 * kTuning.neighbor_timeout) +
                  from_seconds(seconds / quota_share);
  }
  bucket.spent_seconds =
      std::min(bucket.spent_seconds + seconds, to_seconds(kTuning.control_burst));
  const bool is_congested = KNOB(PACE, 1) && link_.get_channel(face).is_congested;
  if (is_paced(control_class, is_congested) || control_class == ControlClass::periodic) {
    const double idle_ratio = std::max(is_congested ? 0 : 1 - get_busy_ratio(face), kTuning.control_share);
    bucket.paced_until = std::max(bucket.paced_until, now - kTuning.max_update_interval) +
                         from_seconds(seconds / idle_ratio);
  }
  return true;
}

double ControlBudget::compute_deficit(const Bucket& bucket, ControlClass control_class) {
  return bucket.spent_seconds -
         to_seconds(kTuning.control_burst) * (1 - get_reserve_share(control_class));
}

double ControlBudget::estimate_sender_count(FaceId face, ControlClass control_class) const {
  const double contender_count = buckets_[face].contender_count;
  if (!is_sent_along_one_path(control_class)) return contender_count;
  // A path takes the longest links, so it crosses the interference range in that many hops.
  const double hop_count = std::min(kTuning.interference_range_ratio, contender_count);
  // Near saturation, every node may be retrying.
  const double congestion =
      std::clamp((get_busy_ratio(face) - kTuning.idle_control_share) /
                     (kTuning.saturated_busy_ratio - kTuning.idle_control_share),
                 0.0, 1.0);
  return hop_count * std::pow(contender_count / hop_count, congestion * congestion);
}

Duration ControlBudget::compute_period(FaceId face, std::size_t size, double channel_share) const {
  const Duration airtime =
      compute_control_airtime(link_.get_properties(face), true, size + kMessageOverhead);
  return from_seconds(to_seconds(airtime) * buckets_[face].contender_count / channel_share);
}

Duration ControlBudget::estimate_wait(FaceId face, ControlClass control_class) {
  Bucket& bucket = buckets_[face];
  const TimePoint now = environment_.now();
  const double share = get_channel_share(face);
  const double elapsed = to_seconds(now - std::exchange(bucket.refilled_at, now));
  bucket.spent_seconds = std::max(bucket.spent_seconds - elapsed * share, 0.0);
  if (control_class < ControlClass::urgent) return 0s;
  const auto quota = bucket.quota_spent_until.find(control_class);
  const bool has_quota = control_class != ControlClass::pause &&
                         control_class < ControlClass::background &&
                         (quota == bucket.quota_spent_until.end() || quota->second <= now);
  const double deficit = has_quota ? 0 : compute_deficit(bucket, control_class);
  return std::max({from_seconds(deficit / share), Duration{},
                   is_paced(control_class, KNOB(PACE, 1) && link_.get_channel(face).is_congested) ? bucket.paced_until - now : Duration{}});
}

double ControlBudget::get_channel_share(FaceId face) const {
  return std::max(kTuning.idle_control_share - get_busy_ratio(face), kTuning.control_share);
}

}  // namespace ridgecast::routing
