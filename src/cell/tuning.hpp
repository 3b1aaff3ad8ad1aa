#pragma once

#include "base/time.hpp"

namespace ridgecast::cell {

inline constexpr double kBytesPerKilobit = 125;

/// The constants of the last hop, the same on every site. A load is the share of an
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
  /// The number of playing viewers on a pole is a random walk, so it rises by about the square root
  /// of the number that roam in during `roaming_window`. New viewers leave room for this many times
  /// that (journal/roaming-reserve.md).
  double roaming_reserve_factor = 4;
  Duration roaming_window = 25s;
  /// That room is at most this many times the load by which the demand exceeds the capacity.
  double max_roaming_reserve_ratio = 1.5;
  /// A wave of arrivals has ended after this long without a starting viewer.
  Duration arrival_gap = 200ms;
  /// Above this load, late base layers end the newest sessions, and a phone that associates is
  /// turned away. It exceeds the estimate's noise.
  double shedding_load = 1.06;
  /// A burst of arrivals makes base layers late for less time. After it, every limit falls by
  /// `load_margin`.
  Duration max_late_time = 8s;
  /// There is such a burst only if this share of the viewers has just started.
  double burst_start_ratio = 0.1;
  /// A viewer who arrives playing stays up to this load, since buffers absorb the excess until the
  /// balancer has moved others on.
  double roaming_load = 1.25;
  /// A neighbour must be emptier by this much for a phone to be disassociated, or phones would move
  /// back and forth.
  double load_margin = 0.08;
  /// The same for a request to move: this share of the neighbour's load, and this constant.
  double request_margin_ratio = 0.05;
  double request_margin = 0.02;
  /// Above this load, the radio cannot send every viewer all layers, and phones are asked to move
  /// to emptier neighbours.
  double spreading_load = 0.12;
  /// Above this load, base layers alone keep the radio busy, and its steered phones must stay away.
  double steering_load = 0.5;
  /// A neighbour counts as at least this full if another busy neighbour has its channel. A phone
  /// that moves there can land between the two, where it starves.
  double exposed_load = 0.85;
  /// Each request that a phone ignores makes the interval to the next one longer by this much.
  Duration request_backoff = 1500ms;
  /// Above this load, a phone that ignores such a request for `move_timeout` is disassociated.
  double disassociation_load = 0.8;
  Duration move_timeout = 200ms;
  /// A pole disassociates a phone only once in this time for a balanced load, and twice for a
  /// failing link. It does so more often only while it cannot serve all its viewers.
  Duration disassociation_interval = 5min;
  /// A link has failed once this share of the attempts fails in so many of the driver's samples in
  /// a row. A fade fails one or two samples.
  double link_failure_ratio = 0.7;
  unsigned link_failure_sample_count = 4;
  /// A playing phone is disassociated only if it is at most this likely to choose a full pole.
  double max_full_pole_probability = 0.2;
  /// The probability of a move at each opportunity, for each unit of relative excess. Most requests
  /// fail, and every disassociation succeeds (journal/crowd-spreading.md). Few phones have a known
  /// way back, so those are disassociated with `return_gain`.
  double request_gain = 10;
  double return_gain = 4;
  double disassociation_gain = 0.75;
  /// A phone follows a request for about a minute, and a crowd that was moved together would return
  /// together. So at each opportunity, a phone from a fuller neighbour is asked to stay with this
  /// probability (journal/adaptive-delay.md).
  double renewal_probability = 0.25;
  /// Live delays allow for this much more load, if the open pages could add it.
  double max_forecast_growth = 0.3;
  /// A transfer is slow once it has taken this long, and this many times as long as the usual one.
  /// TCP's timeouts after a few fades can too, so with no neighbour on the channel the time
  /// doubles.
  Duration slow_transfer_time = 1500ms;
  double slow_transfer_factor = 3;
  /// Nodes' base layers take this many times their nominal airtime, with requests and repair.
  double node_airtime_factor = 1.5;
  /// The base layer that an open page is expected to ask for, in bytes a second.
  double expected_byte_rate = 37'500;

  /// The newest viewers get thinned base layers as far as whole ones would exceed this load. The
  /// admission limits above apply to the load with all of them thinned (journal/thinned-base.md).
  double thinning_load = 0.98;
  /// With less slack, thinning leaves `load_margin` more of the capacity for buffers to refill.
  Duration thinning_slack = 2200ms;
  /// The encoder's nominal thinned rate, relative to its base rate.
  double min_thinned_share = 2.0 / 3;
  /// The part of a base layer's airtime that thinning does not lower: waking the phone, and the
  /// short aggregates at both ends of a transfer.
  double fixed_airtime_share = 0.25;

  /// A playing page gets a segment every 2 s, and an idle one sends a message every 4 s.
  Duration viewer_timeout = 4500ms;
  /// How long a pole remembers an admission or a disassociation. A phone avoids a pole that has
  /// disassociated it for a little longer, so one that returns sooner has no other.
  Duration memory_time = 50s;
  /// A neighbour's load is unknown after this much silence.
  Duration report_timeout = 7s;

  // Browsers' requests.

  /// Opus at 48 kbit/s, whose short responses take twice the airtime that their size suggests.
  double sound_byte_rate = 12'000;
  /// What a layer's nominal rate leaves out: MP4 boxes, the signed manifest and message headers.
  double overhead_byte_rate = 1000;
  /// Only a stock player repeats a refused request, after one to two times this long.
  Duration refusal_delay = 2s;
  /// A third faster than real time, so that a player can refill its buffer.
  Duration request_interval = 1500ms;
  /// Three starts or seeks in a row.
  unsigned start_request_count = 6;
  unsigned burst_request_count = 3 * start_request_count;
  /// Further requests are refused, so that one client cannot fill the pole's tables.
  std::size_t max_unanswered_count = 3;

  // Sending. journal/page-channel.md has the measurements.

  /// The kernel gets responses for this much of the radio's time. A dozing phone's response waits
  /// up to 102 ms for a beacon, so less would leave the radio idle, and more would delay urgent
  /// ones.
  Duration window_time = 130ms;
  /// A phone's backoff hardly advances while the pole saturates the channel. So responses use only
  /// this part of the window, unless the traffic needs more or their deadlines are near.
  double min_window_share = 0.5;
  /// A response leaves the window once it has made no progress for three windows, or has been in it
  /// for this long. Its client has then left or reads slowly.
  Duration max_window_stay = 1s;
  /// The short transmissions of a session's start: its messages, and the rounds of TCP's slow
  /// start. They do not recur, so the measured capacity excludes them.
  Duration start_airtime = 3ms;
  /// The same for a page's subscription and its refusal.
  Duration refusal_airtime = 1400us;
  /// Linux reports no event when a socket's bytes are acknowledged.
  Duration socket_poll_period = 20ms;
  /// A page whose phone acknowledges nothing for this long has opened another connection or left.
  Duration acknowledgement_timeout = 5s;
  /// A file yields to late segments until this long after its deadline. Without a limit, phones
  /// that arrive at a full pole would never get the page.
  Duration max_file_lateness = 4s;

  // A page's own link.

  /// The weight of earlier transfers in the estimate of a phone's own link.
  double transfer_memory = 0.7;
  /// The share of that link's rate that the layers may take.
  double max_link_utilization = 0.8;
};

inline constexpr Tuning kTuning;

}  // namespace ridgecast::cell
