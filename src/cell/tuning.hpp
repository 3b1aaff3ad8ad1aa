#pragma once

#include "base/time.hpp"

namespace ridgecast::cell {

/// The constants of admission and steering, the same on every site. A load is the share of an
/// access radio's measured capacity that base layers take. journal/cell-balancing.md has the
/// measurements.
struct Tuning {
  /// No session starts above this load. The rest is for first segments, moves and fades.
  double start_load = 1;
  /// A refused viewer needs a lower load, so that it does not take the airtime that a roaming one
  /// has just freed.
  double retry_load = 0.98;
  /// With less slack, the admitted viewers' buffers are short, and only spare airtime refills them.
  /// A first segment alone leaves a little more than this.
  Duration min_slack = 750ms;
  /// New viewers then leave this much of the capacity spare
  /// (journal/bug-overfull-pole-freezes-viewers.md).
  double max_refill_reserve = 0.13;
  /// On a pole with no overlapping neighbour, the reserve starts at this slack, and is complete
  /// `reserve_ramp_time` below it.
  Duration reserve_start_slack = 200ms;
  Duration reserve_ramp_time = 300ms;
  /// A starting viewer leaves that reserve only if the load of all open pages is higher. A crowd
  /// that fits has a short slack too while it arrives.
  double overfull_load = 1.1;
  /// A wave of arrivals has ended after this long without a starting viewer.
  Duration arrival_gap = 200ms;
  /// Above this load, late base layers end the newest sessions, and a phone that associates is
  /// turned away. It exceeds the estimate's noise.
  double shedding_load = 1.06;
  /// A burst of arrivals makes base layers late for less time. After it, every limit falls by
  /// `load_margin`.
  Duration max_late_time = 8s;
  /// A viewer who arrives playing stays up to this load, since buffers absorb the excess until the
  /// balancer has moved others on.
  double roaming_load = 1.25;
  /// A neighbour must be emptier by this much to be named in a move, or phones would move back and
  /// forth.
  double load_margin = 0.08;
  /// Above this load, phones are asked to move to emptier neighbours.
  double steering_load = 0.5;
  /// The same for a playing phone, which freezes if a hidden pole starves it at the farther one.
  double playing_steering_load = 0.7;
  /// Above this load, a phone that ignores such a request for `move_timeout` is disassociated.
  double disassociation_load = 0.8;
  Duration move_timeout = 200ms;
  /// A playing phone is disassociated only if it is at most this likely to choose a full pole.
  double max_full_pole_probability = 0.2;
  /// The probability of a move at each opportunity, for each unit of relative excess. About one
  /// request in four succeeds, and every disassociation does, so the loop gain stays below 1. Few
  /// phones have a known way back, so those are disassociated with the higher gain.
  double request_gain = 3;
  double disassociation_gain = 0.75;
  /// A transfer is slow once it has taken this long, and this many times as long as the usual one.
  /// TCP's timeouts after a few fades can too, so with no neighbour on the channel the time
  /// doubles.
  Duration slow_transfer_time = 1500ms;
  double slow_transfer_factor = 3;
  /// Nodes' base layers take this many times their nominal airtime, with requests and repair.
  double node_airtime_factor = 1.5;
  /// The base layer that an open page is expected to ask for, in bytes a second.
  double expected_byte_rate = 37'500;

  /// A playing page gets a segment every 2 s, and an idle one sends a message every 4 s.
  Duration viewer_timeout = 4500ms;
  /// How long a pole remembers an admission or a disassociation. A phone avoids a pole that has
  /// disassociated it for a little longer, so one that returns sooner has no other.
  Duration memory_time = 50s;
  /// A neighbour's load is unknown after this much silence.
  Duration report_timeout = 7s;
};

inline constexpr Tuning kTuning;

}  // namespace ridgecast::cell
