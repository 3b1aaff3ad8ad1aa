#include "device/socket_device.hpp"

#include <cmath>
#include <utility>

#include "link/airtime.hpp"

namespace ridgecast {
namespace {

/// The capture rate is that of the last complete period, which holds two segments of each feed.
constexpr Duration kCaptureRatePeriod = 4s;
/// An idle link may send this much transmission time at once. It also absorbs late timers.
constexpr Duration kBurstAllowance = 1ms;
constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 5ms;

/// A socket is stalled after this much idle channel time, plus kStallAttemptCount transmissions of
/// its frames. Phones often sleep; on a backbone only neighbour discovery holds frames back.
constexpr Duration kAccessStallTimeout = 20ms;
constexpr Duration kBackboneStallTimeout = 150ms;
constexpr int kStallAttemptCount = 4;
/// The timeout doubles this many times as parked frames fill half of the queue, so that the queue
/// of a blocked radio grows slowly.
constexpr unsigned kMaxStallExponent = 4;
/// Frames stay parked for this many times as long as their stall took to detect.
constexpr int kParkingTimeFactor = 8;
/// Contention gives each radio a share of even a saturated channel.
constexpr double kMinIdleRatio = 0.1;

}  // namespace

SocketDevice::SocketDevice(DeviceKernel& kernel, const LinkProperties& properties,
                           Scheduler& scheduler, Counters& counters,
                           std::function<void()> on_queue_drained)
    : kernel_(kernel),
      properties_(properties),
      scheduler_(scheduler),
      counters_(counters),
      on_queue_drained_(std::move(on_queue_drained)),
      poll_timer_(scheduler, [this] { poll_kernel(); }) {}

void SocketDevice::send_frame(LinkAddress destination, Frame frame, AccessCategory category) {
  const SocketIndex socket = select_socket(destination, category);
  const std::size_t depth =
      socket == kMulticastSocket ? get_broadcast_queue_depth() : get_unicast_queue_depth();
  if (depth >= properties_.queue_frames) return counters_.increment("drop.device_queue_full");
  SocketBacklog& backlog = backlogs_[socket];
  if (backlog.get_frame_count() == 0 && backlog.get_parked_bytes() > 0) {
    // Nothing polls parked frames, so they may have left.
    std::vector<SocketBacklog::WireSize> no_sizes;
    backlog.record_reading(kernel_.read_outstanding_bytes(socket), scheduler_.now(), 0, no_sizes);
  }
  backlog.add_frame(frame.get_wire_size(), scheduler_.now());
  kernel_.write_frame(destination, std::move(frame), category);
  poll_timer_.start_no_later_than(scheduler_.now());
}

void SocketDevice::on_transmit_status() {
  has_transmit_status_ = true;
  poll_timer_.start_no_later_than(scheduler_.now());
}

void SocketDevice::set_capture_filter(const std::optional<CaptureFilter>& filter) {
  std::optional<CaptureFilter> widened = filter;
  if (widened) widened->widen_to_limits();
  kernel_.attach_capture_filter(widened);
}

double SocketDevice::get_capture_rate() const {
  const std::int64_t age =
      scheduler_.now().time_since_epoch() / kCaptureRatePeriod - capture_period_index_;
  return age > 1 ? 0 : capture_counts_[1 - age] / to_seconds(kCaptureRatePeriod);
}

void SocketDevice::on_frame_captured(LinkAddress sender, LinkAddress addressee,
                                     const Frame& frame) {
  const std::int64_t index = scheduler_.now().time_since_epoch() / kCaptureRatePeriod;
  if (const std::int64_t age = index - std::exchange(capture_period_index_, index); age > 0)
    capture_counts_ = {0, age == 1 ? capture_counts_[0] : 0};
  ++capture_counts_[0];
  if (capture_handler_) capture_handler_(sender, addressee, frame);
}

void SocketDevice::on_bytes_captured(LinkAddress sender, LinkAddress addressee, ByteSpan wire) {
  const std::optional<Frame> frame = decode_frame(wire);
  frame ? on_frame_captured(sender, addressee, *frame)
        : counters_.increment("drop.malformed_capture");
}

void SocketDevice::on_station_event(const StationEvent& event) {
  if (event.is_associated) {
    stations_.insert(event.station);
  } else if (stations_.erase(event.station) == 0) {
    return;
  }
  if (station_event_handler_) station_event_handler_(event);
}

void SocketDevice::poll_kernel() {
  if (!kernel_.flush_frames()) return poll_timer_.start_after(kMaxPollInterval);
  const double idle_ratio = measure_idle_ratio();
  bool has_drained = backlogs_[kMulticastSocket].get_frame_count() > 0 &&
                     poll_socket(kMulticastSocket, idle_ratio);
  // Waiting for this radio's own DTIM burst or higher categories is no stall.
  bool is_preempted = has_drained;
  for (SocketIndex socket = 0; socket < kAccessCategoryCount; ++socket) {
    if (backlogs_[socket].get_frame_count() == 0) continue;
    has_drained |=
        poll_socket(socket, std::exchange(is_preempted, true) ? kMinIdleRatio : idle_ratio);
  }
  is_multicast_draining_ &= backlogs_[kMulticastSocket].get_frame_count() > 0;
  if (release_paced_frames() || has_drained) on_queue_drained_();
}

double SocketDevice::measure_idle_ratio() {
  const LinkStatistics& sample = kernel_.get_radio_sample();
  busy_time_.add_sample(sample.sampled_at, sample.busy_time);
  return std::max(1 - busy_time_.get_last_ratio(), kMinIdleRatio);
}

bool SocketDevice::poll_socket(SocketIndex socket, double idle_ratio) {
  SocketBacklog& backlog = backlogs_[socket];
  const std::size_t previous_depth = get_socket_depth(socket);
  const TimePoint wait_start = backlog.get_wait_start();
  std::vector<SocketBacklog::WireSize> unobserved_sizes;
  if (backlog.record_reading(kernel_.read_outstanding_bytes(socket), scheduler_.now(), idle_ratio,
                             unobserved_sizes)) {
    for (const std::size_t wire_size : unobserved_sizes) pace_frame(socket, wire_size);
    if (socket == kMulticastSocket) record_multicast_wait(wait_start);
  } else {
    park_stalled_frames(socket);
  }
  if (backlog.get_frame_count() > 0)
    poll_timer_.start_no_later_than(scheduler_.now() + get_poll_interval(socket));
  return get_socket_depth(socket) < previous_depth;
}

void SocketDevice::record_multicast_wait(TimePoint start) {
  const Duration period = kernel_.get_dtim_period();
  // A short gap within a burst is contention. A long one precedes the next beacon's burst.
  const bool is_within_burst =
      std::exchange(is_multicast_draining_, true) && scheduler_.now() - start < period / 4;
  if (period == 0s) {
    beacon_detector_ = {};
  } else if (!is_within_burst) {
    beacon_detector_.record_wait(start, scheduler_.now(), period);
  }
}

void SocketDevice::park_stalled_frames(SocketIndex socket) {
  SocketBacklog& backlog = backlogs_[socket];
  Duration timeout = properties_.is_backbone ? kBackboneStallTimeout : kAccessStallTimeout;
  if (socket == kMulticastSocket) timeout = kBackboneStallTimeout + 2 * kernel_.get_dtim_period();
  if (backlog.get_stall_time() < timeout) return;
  timeout += kStallAttemptCount * estimate_backlog_time(socket);
  const std::size_t queue_bytes = properties_.queue_frames * estimate_buffer_size(properties_.mtu);
  timeout *= 1 << (kMaxStallExponent * std::min(backlog.get_parked_bytes(), queue_bytes / 2) /
                   (queue_bytes / 2));
  if (backlog.get_stall_time() < timeout) return;
  counters_.increment("device.parked_frames", backlog.get_frame_count());
  const TimePoint now = scheduler_.now();
  backlog.park_frames(now + kParkingTimeFactor *
                                from_seconds(to_seconds(timeout) / measure_idle_ratio()));
}

Duration SocketDevice::get_poll_interval(SocketIndex socket) const {
  // A driver queues a frame's report just before it releases the buffer, or drops it unreported.
  if (socket != kMulticastSocket && has_transmit_status_) return kMaxPollInterval;
  if (socket == kMulticastSocket && kernel_.get_dtim_period() > 0s) {
    const std::optional<BeaconSchedule> schedule = get_beacon_schedule();
    return schedule ? get_power_save_poll_interval(*schedule) : kMinPollInterval;
  }
  const Duration wait = scheduler_.now() - backlogs_[socket].get_wait_start();
  return std::clamp(wait / 4, kMinPollInterval, kMaxPollInterval);
}

Duration SocketDevice::get_power_save_poll_interval(const BeaconSchedule& schedule) const {
  const TimePoint now = scheduler_.now();
  const TimePoint wait_start = backlogs_[kMulticastSocket].get_wait_start();
  // A reading just before the beacon shows whether the phase has moved.
  Duration interval = schedule.last_beacon + schedule.period - kMinPollInterval - now;
  if (is_multicast_draining_ && wait_start == now) {
    interval = std::min(interval, estimate_backlog_time(kMulticastSocket));
  } else if (is_multicast_draining_ || wait_start <= schedule.last_beacon) {
    interval = std::min(interval, (now - std::max(wait_start, schedule.last_beacon)) / 2);
  } else if (wait_start == now) {
    // A frame that leaves at once shows the end of power save, even shortly before a beacon.
    interval = std::min(interval, 2 * kMinPollInterval);
  }
  // After a longer gap, a frame that left early would seem to have waited for the beacon.
  return std::max(std::min(interval, schedule.period / 8), kMinPollInterval);
}

Duration SocketDevice::estimate_backlog_time(SocketIndex socket) const {
  double seconds = 0;
  for (const std::size_t wire_size : backlogs_[socket].get_wire_sizes())
    seconds += estimate_frame_seconds(socket, wire_size);
  return from_seconds(seconds);
}

double SocketDevice::estimate_frame_seconds(SocketIndex socket, std::size_t wire_size) const {
  return socket == kMulticastSocket ? compute_broadcast_seconds(properties_, wire_size)
                                    : compute_unicast_seconds(properties_, wire_size);
}

void SocketDevice::pace_frame(SocketIndex socket, std::size_t wire_size) {
  const double seconds =
      estimate_frame_seconds(socket, wire_size) * kernel_.get_slowdown(socket == kMulticastSocket);
  last_departure_ =
      std::max<decltype(last_departure_)>(last_departure_, scheduler_.now() - kBurstAllowance) +
      std::chrono::nanoseconds(std::llrint(seconds * 1e9));
  paced_frames_.push_back({last_departure_, socket});
  ++paced_counts_[socket];
}

bool SocketDevice::release_paced_frames() {
  const decltype(last_departure_) now = scheduler_.now();
  auto next = paced_frames_.begin();
  for (; next != paced_frames_.end() && next->departure <= now; ++next)
    --paced_counts_[next->socket];
  const bool has_released = next != paced_frames_.begin();
  paced_frames_.erase(paced_frames_.begin(), next);
  if (!paced_frames_.empty()) {
    // One wake-up for each refill of the queue, shortly before the link would go idle.
    poll_timer_.start_no_later_than(std::chrono::ceil<Duration>(
        std::max({last_departure_ - kBurstAllowance, now + kBurstAllowance,
                  paced_frames_.front().departure})));
  }
  return has_released;
}

}  // namespace ridgecast
