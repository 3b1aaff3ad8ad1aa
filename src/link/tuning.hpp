#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.hpp"

namespace ridgecast {

/// The constants of a face. The caps of its queues are beside those queues.
struct LinkTuning {
  // The channel estimator.

  /// A ChannelState is reused for this long, since queues and timers read it for each decision.
  Duration state_lifetime = 100ms;
  /// Video arrives in bursts with a period of 2 s, so the window is a multiple of that.
  Duration window_time = 4s;
  Duration window_step = window_time / 8;
  /// The smoothing of the recent busy ratio, which must show the burst of one segment.
  Duration recent_time_constant = 400ms;
  /// ChannelState::saturation rises to 1 within `saturation_time` above this busy ratio.
  double saturated_busy_ratio = 0.9;
  Duration saturation_time = 1s;
  /// A neighbour's airtime report outlasts several lost hellos.
  Duration report_lifetime = 10s;
  /// A service time starts from this many frames at the nominal rate, so that one small frame in a
  /// fade does not decide it.
  double prior_frame_count = 200;
  /// The weight of one window step in the estimate of the broadcasts that a beacon releases.
  double beacon_capacity_gain = 0.3;
  /// An estimate that is too low causes no backlog that could correct it, so it drifts upwards.
  double beacon_capacity_drift = 0.003;
  /// Until TCP has been measured for this long, its usual rate stands in for the rest.
  double tcp_prior_seconds = 2;
  /// The time constant of that measurement. It spans more than two segments' bursts.
  double tcp_decay_seconds = 5;
  /// Each starved phone risks a freeze, so the room for hidden poles grows fast and shrinks slowly.
  double hidden_load_step = 0.5;
  double max_hidden_load = 3;
  double hidden_decay_seconds = 60;
  /// The smoothing of the ratio of failed attempts. It spans many fades.
  Duration failure_time_constant = 8s;
  /// Three samples span at least 100 ms, which few fades outlast.
  unsigned unreachable_sample_count = 3;
  std::uint64_t unreachable_attempt_count = 32;
  /// Three hello intervals. One is enough if the attempts to that pole have failed too.
  Duration max_silence = 1500ms;

  // The driver's queue.

  /// Enough queued channel time to keep the radio busy until the node hears that the queue drained.
  double queue_target_seconds = 3.5e-3;
  double queue_target_aggregate_count = 1.1;

  // Control frames.

  /// A backlog is mostly retries and replies to retries, of which the newest are enough.
  std::size_t max_pole_backlog = 64;
  /// Replies take turns with aggregates of base layers, and this many take about as long as one.
  std::size_t replies_per_turn = 4;
  /// Every sender has retransmitted by then, and an old backlog makes healthy neighbours seem
  /// silent.
  Duration control_frame_lifetime = 200ms;
  /// A request that has waited longer at the gate probably asks for what has since arrived, and the
  /// phone that a reply is for has asked again or left.
  Duration access_frame_lifetime = 600ms;
  /// The rate and burst of an access radio's unicast replies. Further ones share a broadcast.
  Duration unicast_reply_interval = 14ms;
  unsigned unicast_reply_burst = 20;
  /// A frame for a lossy neighbour waits at most this long for an empty driver queue.
  Duration deferred_frame_lifetime = 300ms;
  /// A neighbour counts as lossy for this long after the radio has given up on a frame for it.
  Duration failure_lifetime = 1s;

  // A phone's feedback gate.

  /// With their retries, this many control frames a second take about a seventh of the channel.
  double cell_frame_rate = 600;
  /// Enough for a name lookup, the live edge, a first segment and their retries.
  int burst_frame_count = 6;
  /// An overloaded pole misses requests and counts too few viewers, so a lower count applies
  /// slowly.
  double crowd_decay = 0.97;
  /// Both apply to a saturated channel, and shrink with the square of the busy ratio.
  Duration min_gate_backoff = 80ms;
  Duration max_gate_backoff = 8s;

  // Pauses.

  /// A base layer may wait at one hop for the channel's idle share of the time that it has left,
  /// within these bounds, because a hidden sender gets only the idle time.
  double min_slack_share = 0.05;
  double max_slack_share = 0.3;
  /// The bounds of the time that a base layer counts as having left.
  Duration min_slack = 400ms;
  Duration max_slack = 3s;
  /// Between poles, enhancement layers wait while the recent busy ratio is higher. The limit rises
  /// towards 1 with fewer contenders, whose own backoffs leave idle slots.
  double max_enhancement_busy_ratio = 0.82;
};

inline constexpr LinkTuning kLinkTuning;

}  // namespace ridgecast
