#include "link/channel_estimator.hpp"

#include <cmath>
#include <utility>

#include "link/airtime.hpp"
#include "link/tuning.hpp"

namespace ridgecast {
namespace {

/// Returns the highest busy ratio that the mesh's own senders sustain for a few samples: that of
/// full aggregates with the shortest waits between them.
double compute_max_mesh_busy_ratio(const LinkProperties& link) {
  constexpr double kMinWaitSeconds = 54e-6;
  constexpr double kMinRatio = 0.975;
  const double seconds =
      static_cast<double>(link.aggregation_frames) * compute_unicast_seconds(link);
  return std::max(seconds / (seconds + kMinWaitSeconds), kMinRatio);
}

}  // namespace

void ChannelEstimator::TcpTotals::apply_decay(double factor) {
  frame_count *= factor;
  seconds *= factor;
}

double ChannelEstimator::TcpTotals::estimate_frame_seconds(double prior_frame_seconds,
                                                           double min_seconds) const {
  const double prior_seconds = std::max(min_seconds - seconds, 0.0);
  return (seconds + prior_seconds) /
         std::max(frame_count + prior_seconds / prior_frame_seconds, 1.0);
}

void ChannelEstimator::add_statistics(const LinkStatistics& statistics) {
  if (!busy_time_.add_sample(statistics.sampled_at, statistics.busy_time)) return;
  stations_.add_sample(statistics.stations, statistics.sampled_at);
  totals_.busy_seconds = to_seconds(busy_time_.get_total_busy_time());
}

void ChannelEstimator::record_depths(const QueueDepths& depths, TimePoint now) {
  const double elapsed = to_seconds(now - std::exchange(totals_.time, now));
  const auto update_queue = [&](QueueTotals& queue, std::size_t previous, std::size_t current) {
    if (previous > 0) queue.backlog_seconds += elapsed;
    if (current > previous) queue.frame_count += static_cast<double>(current - previous);
  };
  update_queue(totals_.queues[0], depths_.unicast_count, depths.unicast_count);
  update_queue(totals_.queues[1], depths_.broadcast_count, depths.broadcast_count);
  min_broadcast_depth_ = std::min(min_broadcast_depth_, depths.broadcast_count);
  depths_ = depths;
}

void ChannelEstimator::record_use(TransmitMode mode, FrameUse use, double frame_count) {
  totals_.queues[static_cast<std::size_t>(mode)].use_counts[static_cast<std::size_t>(use)] +=
      frame_count;
}

void ChannelEstimator::record_tcp_delivery(double frame_count,
                                           std::optional<Duration> saturated_time) {
  if (saturated_time) {
    recent_tcp_totals_.apply_decay(
        std::exp(-to_seconds(*saturated_time) / to_seconds(kLinkTuning.recent_time_constant)));
    for (TcpTotals* totals : {&tcp_totals_, &recent_tcp_totals_}) {
      totals->frame_count += frame_count;
      totals->seconds += to_seconds(*saturated_time);
    }
  }
  totals_.queues[0].frame_count += frame_count;
  const double seconds =
      saturated_time ? to_seconds(*saturated_time) : frame_count * state_.tcp_frame_seconds;
  totals_.queues[0].backlog_seconds += seconds * (1 + hidden_load_);
  record_use(TransmitMode::unicast, FrameUse::allocated, frame_count);
}

void ChannelEstimator::record_starved_station(bool was_paused) {
  const auto add_step = [](double& load) {
    load = std::min(load + kLinkTuning.hidden_load_step, kLinkTuning.max_hidden_load);
  };
  add_step(hidden_load_);
  if (was_paused) add_step(base_hidden_load_);
}

bool ChannelEstimator::is_channel_shared() const {
  return has_cochannel_neighbor_ || hidden_load_ > kLinkTuning.hidden_load_step / 2;
}

double ChannelEstimator::get_starvation() const {
  return base_hidden_load_ / kLinkTuning.max_hidden_load;
}

void ChannelEstimator::add_report(LinkAddress neighbor, const AirtimeReport& report,
                                  TimePoint now) {
  reports_[neighbor] = {report, now + kLinkTuning.report_lifetime};
}

const ChannelState& ChannelEstimator::get_state(const LinkProperties& link, TimePoint now) {
  if (previous_totals_ && now < previous_totals_->time + kLinkTuning.state_lifetime) return state_;
  record_depths(depths_, now);
  const Totals totals = totals_;
  if (const std::optional<Totals> previous = std::exchange(previous_totals_, totals)) {
    const double interval = to_seconds(now - previous->time);
    const double busy_seconds = totals.busy_seconds + totals.reception_seconds -
                                previous->busy_seconds - previous->reception_seconds;
    state_.recent_busy_ratio =
        std::lerp(std::clamp(busy_seconds / interval, 0.0, 1.0), state_.recent_busy_ratio,
                  std::exp(-interval / to_seconds(kLinkTuning.recent_time_constant)));
    // The retries of a few contenders cannot fill the channel, and a lossy link needs them
    // promptly.
    const bool is_saturated = link.is_backbone_radio() && state_.contenders.can_be_many() &&
                              busy_seconds > kLinkTuning.saturated_busy_ratio * interval;
    const bool has_no_idle_time =
        is_saturated && busy_seconds > compute_max_mesh_busy_ratio(link) * interval;
    state_.jam_time = has_no_idle_time ? state_.jam_time + (now - previous->time) : 0s;
    const double saturation_step = interval / to_seconds(kLinkTuning.saturation_time);
    state_.saturation = std::clamp(
        state_.saturation + (is_saturated ? saturation_step : -saturation_step), 0.0, 1.0);
    const double decay = std::exp(-interval / kLinkTuning.tcp_decay_seconds);
    tcp_totals_.apply_decay(decay);
    recent_tcp_totals_.apply_decay(decay);
    const double hidden_decay = std::exp(-interval / kLinkTuning.hidden_decay_seconds);
    hidden_load_ *= hidden_decay;
    base_hidden_load_ *= hidden_decay;
  }
  state_.tcp_frame_seconds =
      tcp_totals_.estimate_frame_seconds(compute_tcp_seconds(link), kLinkTuning.tcp_prior_seconds);
  state_.recent_tcp_frame_seconds = recent_tcp_totals_.estimate_frame_seconds(
      state_.tcp_frame_seconds, to_seconds(kLinkTuning.recent_time_constant) / 2);
  state_.is_shared = is_channel_shared();
  sum_reports(now);
  if (!window_.empty() && now < window_.back().time + kLinkTuning.window_step) return state_;

  advance_window(totals);
  const Totals& start = window_.front();
  const double elapsed = to_seconds(std::max(now - start.time, kLinkTuning.window_time / 2));
  state_.unicast = compute_queue_state(
      TransmitMode::unicast, compute_unicast_seconds(link) / (1 - stations_.get_failure_ratio()),
      elapsed);
  state_.broadcast =
      compute_queue_state(TransmitMode::broadcast, compute_broadcast_seconds(link), elapsed);
  if (depths_.beacon_period > 0s) {
    state_.broadcast.service_seconds = std::max(
        to_seconds(depths_.beacon_period) / frames_per_beacon_, state_.broadcast.frame_seconds);
  }
  // A driver counts no backoff as busy, and broadcasts spend a third of their time in it.
  const double backoff_seconds = (totals.queues[1].frame_count - start.queues[1].frame_count) *
                                 (link.is_point_to_point ? 0 : kMeanBackoffSeconds);
  state_.busy_ratio =
      std::min((totals.busy_seconds - start.busy_seconds + backoff_seconds) / elapsed, 1.0);
  state_.transmit_ratio = (totals.transmission_seconds - start.transmission_seconds) / elapsed;
  state_.pause_ratio = (totals.pause_seconds - start.pause_seconds) / elapsed;
  return state_;
}

void ChannelEstimator::advance_window(const Totals& totals) {
  // While the backlog stands, frames enter the queue as fast as the beacons release them.
  if (std::exchange(min_broadcast_depth_, depths_.broadcast_count) > kMaxHeldFrameCount / 2 &&
      depths_.beacon_period > 0s) {
    const double beacon_count =
        to_seconds(totals.time - window_.back().time) / to_seconds(depths_.beacon_period);
    const double frame_count = totals.queues[1].frame_count - window_.back().queues[1].frame_count;
    frames_per_beacon_ =
        std::lerp(frames_per_beacon_, frame_count / beacon_count, kLinkTuning.beacon_capacity_gain);
  } else {
    frames_per_beacon_ =
        std::lerp(frames_per_beacon_, kMaxHeldFrameCount, kLinkTuning.beacon_capacity_drift);
  }
  window_.push_back(totals);
  while (window_.size() > 2 && totals.time - window_[1].time >= kLinkTuning.window_time)
    window_.pop_front();
}

QueueState ChannelEstimator::compute_queue_state(TransmitMode mode, double frame_seconds,
                                                 double elapsed) const {
  const QueueTotals& start = window_.front().queues[static_cast<std::size_t>(mode)];
  const QueueTotals& end = window_.back().queues[static_cast<std::size_t>(mode)];
  const double frame_count = end.frame_count - start.frame_count;
  const double service_seconds = (end.backlog_seconds - start.backlog_seconds +
                                  kLinkTuning.prior_frame_count * frame_seconds) /
                                 (frame_count + kLinkTuning.prior_frame_count);
  QueueState state{.frame_seconds = frame_seconds,
                   .service_seconds = service_seconds,
                   .allocated_rate = (end.use_counts[0] - start.use_counts[0]) / elapsed,
                   .transfer_rate = (end.use_counts[1] - start.use_counts[1]) / elapsed,
                   .base_rate = (end.use_counts[2] - start.use_counts[2]) / elapsed};
  state.other_rate =
      std::max(frame_count / elapsed - state.allocated_rate - state.transfer_rate, 0.0);
  return state;
}

void ChannelEstimator::sum_reports(TimePoint now) {
  const auto is_expired = [&](const auto& item) { return item.second.second <= now; };
  reports_.erase(std::remove_if(reports_.begin(), reports_.end(), is_expired), reports_.end());
  state_.neighbor_count = reports_.size();
  AirtimeReport& total = state_.neighbor_total = {};
  for (const auto& [neighbor, item] : reports_) {
    total.busy_ratio = std::max(total.busy_ratio, item.first.busy_ratio);
    total.base_airtime += item.first.base_airtime;
    total.transfer_sender_count += item.first.transfer_sender_count;
    total.price += item.first.price;
    total.viewer_count += item.first.viewer_count;
    total.airtime_change += item.first.airtime_change;
  }
}

}  // namespace ridgecast
