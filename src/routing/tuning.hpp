#pragma once

#include <cstddef>

#include "base/time.hpp"
#include "base/token_bucket.hpp"

namespace ridgecast::routing {

/// Every tuning constant of this module. The caps of its tables are beside those tables.
struct Tuning {
  // Shared timing and sizes.

  /// The period of link estimates and table scans. Decay factors apply once in each period.
  Duration maintenance_interval = 1s;
  /// The longest delay before a flood is forwarded. It separates the hidden terminals that received
  /// the same broadcast.
  Duration max_forwarding_delay = 8ms;
  /// The time between two copies of a message. It exceeds the mean duration of a fade.
  Duration repetition_delay = 28ms;
  /// Exceeds the round-trip time of an uplink, and of a request across a few radio hops.
  Duration round_trip_timeout = 250ms;
  /// With at most this many neighbours, few others repeat what a node has missed. It then doubles
  /// the copies of searches, and repairs every missed route update.
  std::size_t sparse_neighbor_count = 4;
  /// The bytes of records at which a message is closed. The rest of its frame is for tags.
  std::size_t max_records_size = 1000;

  // The control budget.

  /// The share of a loaded channel for the control traffic of all nodes in interference range. It
  /// leaves room for `control_burst` within a mean of 10%.
  double control_share = 0.032;
  /// On an idler channel, the share is this busy ratio less the measured one. Random access
  /// collides little below it.
  double idle_control_share = 0.35;
  /// The channel time that can be saved up: enough to rebuild the routes around many dead poles.
  Duration control_burst = 3s;
  /// The share of the channel that one node may take for offers and receipts, beside the budget.
  double custody_share = 0.005;
  /// Carrier sense reaches up to this many times as far as a link, with line of sight.
  double interference_range_ratio = 3;
  /// The part of `control_share` for hellos. Route updates are guaranteed half of the rest.
  double hello_budget_share = 0.6;
  /// The attempts that hidden senders add to kUnicastAttemptCount, for each unit of busy ratio.
  double busy_attempt_count = 1.5;

  // Neighbours.

  /// On each face, a pole starts handshakes with half this many hubs at once, and with the rest as
  /// the budget allows. Each costs repairs, and a tag in every broadcast.
  std::size_t preferred_neighbor_count = 12;
  /// The time in which routes spread over a few hops. Before it, a missing route means nothing.
  Duration route_settling_time = 3s;
  /// The state for a neighbour that is down or has no session is deleted after this much silence.
  Duration neighbor_timeout = 20s;
  /// The period of hellos and beacons, where the budget allows. It bounds the age of tree offers.
  Duration hello_interval = 500ms;
  /// The period of hellos on a tunnel whose peer never answers, such as a stock NDN forwarder.
  Duration unanswered_tunnel_interval = 5s;
  /// Probes and solicitations start after at least this many missed hellos or beacons.
  unsigned missed_hello_limit = 4;
  /// The probes for each hello interval that ordinary loss may cause, over all of a node's links,
  /// where the budget has doubled that interval.
  double false_probe_rate = 0.03;
  /// A neighbour's reply is due after this time plus the airtime of `reply_frame_count` frames,
  /// because slow links have long queues.
  Duration reply_timeout = 70ms;
  unsigned reply_frame_count = 400;
  /// The least wait for an acknowledgement on a congested face, whose drivers queue for that long.
  Duration min_congested_timeout = 1s;
  /// Below this idle ratio of the channel, a probe's timeout grows with the inverse of that ratio,
  /// as the wait for the channel does.
  double min_idle_ratio = 0.3;
  /// The transmissions of a probe or an acknowledged message. Together they outlast any fade.
  unsigned max_transmission_count = 7;
  /// Probes start after at most this much silence, and are spaced to end within `neighbor_timeout`
  /// of its start. If they start late, as after a pause, each still waits `min_shortened_timeout`.
  Duration max_unprobed_silence = 14s;
  Duration min_shortened_timeout = 750ms;
  /// Requests leave a neighbour after this many probes. With fewer, they would move in every jam.
  unsigned suspect_probe_count = 3;
  /// Certificate checks; they bound the CPU time that forged handshakes take.
  TokenBucket handshake_verification_limit{5ms, 512};

  // Link costs.

  /// The loss ratio at which a link has its nominal cost: the middle of the usual range.
  double nominal_loss_ratio = 0.3;
  /// The nominal loss counts as this many samples, so that one fade does not change a cost.
  double prior_sample_count = 4;
  /// The decay of loss and channel usage samples. Their window of 20 s holds about 40 hellos.
  double sample_decay = 0.95;
  /// Loss is heavy once the transmission count is this many times the nominal one (72% loss), which
  /// drift and collisions do not reach. It stays heavy down to `ordinary_loss_factor` (53%).
  double heavy_loss_factor = 2.5;
  double ordinary_loss_factor = 1.5;
  /// Multiplies the cost of heavy loss, so that it exceeds that of several links with outages.
  unsigned heavy_loss_penalty = 4;
  /// A longer run of lost broadcasts is an outage, which probes handle.
  unsigned max_missed_count = 10;
  /// With fewer unicast attempts, the retries of one frame in one fade dominate their failures.
  unsigned min_attempt_count = 64;
  /// The decay of busy ratios and load factors. It spans several segments' bursts.
  double load_decay = 0.87;
  /// One stream can fill a slow link, so there a path's worst link matters more than its total. The
  /// loaded cost has the transmission count to the power of 1 + frame airtime / this time, up to
  /// `max_loss_exponent`.
  Duration slow_frame_airtime = 500us;
  double max_loss_exponent = 3;
  /// Each second above this busy ratio counts as an outage. Many contenders reach it with base
  /// layers alone, which detours would add to, so with their number it approaches the highest.
  double saturated_busy_ratio = 0.9;
  /// Saturation does not count on a link whose ends are both busier than this.
  double interior_busy_ratio = 0.8;
  /// Saturation does not count where the base layers of a node and its neighbours take this share.
  double max_detour_base_airtime = 0.3;
  /// If enhancement layers are also paused for this share of the time, no ceiling will relieve the
  /// channel. The penalty then starts at once, while viewers still have a buffer.
  double min_pause_ratio = 0.05;
  /// Each outage adds 1 to a score that decays by `outage_decay`. From `suppress_score` (three
  /// outages in 10 s) until the score is below 1, the cost is `outage_penalty` times as high. At
  /// `max_outage_score` the factor is `max_outage_penalty`, which outweighs any detour.
  double outage_decay = 0.975;
  double suppress_score = 2.5;
  unsigned outage_penalty = 8;
  double max_outage_score = 8;
  unsigned max_outage_penalty = 32;

  // The distance vector.

  /// A path through a pole with a low battery costs this many more links.
  unsigned low_battery_link_count = 3;
  /// The longest that changes wait to share a frame, while the budget has room.
  Duration max_update_interval = 150ms;
  /// The broadcasts of each change, with up to twice `sparse_neighbor_count` neighbours. One more
  /// would cost more than the repairs that it saves.
  unsigned update_copy_count = 4;

  // Stream trees.

  /// A pole stays on a tree for this long after a request: more than one segment.
  Duration mark_lifetime = 3s;
  /// A saving must last for a random time of up to this long before the parent changes. Shorter
  /// ones come from offers that are still propagating, or vanish when a neighbour changes first.
  Duration max_confirmation_time = 6s;
  /// In links: the saving for which a parent is replaced, and the worth of each unit of
  /// PathEstimate::shared_rate, since few viewers get top layers only beside a trunk.
  double min_saved_link_count = 0.5;
  double shared_rate_value = 0.5;
  /// A node that captures pays a share of a link that falls, with the square of the parent's
  /// listeners, to this one. It also replaces its parent for a saving of this many links.
  double min_listener_share = 0.2;
  /// With overhearing, a tree costs one transmission for each parent. So among many contenders, a
  /// neighbour that N other nodes have chosen, or would choose, is preferred by N / (N +
  /// `half_value_candidate_count`) times this many links, and by half as many once the node has a
  /// parent.
  double candidate_value = 4;
  double half_value_candidate_count = 4;
  /// A node counts as this much of a candidate of its own choice, which keeps that stable.
  double own_candidate_weight = 0.3;
  /// A link's rate grows with this power of its viewers, so one trunk costs less than two.
  double rate_exponent = 0.25;
  /// Each hop also counts this share of an unshared link. It limits a path's length, and with it
  /// the delay and the charges that the viewers must pay.
  double path_cost_share = 0.1;
  /// The layers that a hop lacks count this many times, because they may not be admitted.
  double missing_layer_weight = 4;
  /// A sender's load factor is `idle_load_factor` x (1 + price / `price_floor`)^`price_exponent` x
  /// exp(`busy_gain` x busy ratio) x (1 + `utilization_weight` x queue utilization²), which is
  /// about 1 under ordinary load. The price is in viewers; below the floor, one viewer pays for all
  /// layers of a hop. The last term is there because one radio gets only one share of the channel.
  double idle_load_factor = 0.25;
  double price_floor = 15;
  double price_exponent = 0.3;
  double busy_gain = 2;
  /// Backoffs advance only in idle time, so with many contenders and below this idle ratio, the
  /// factor also grows with the inverse of that ratio.
  double min_relay_idle_ratio = 0.25;
  double utilization_weight = 1.5;

  // The holder search.

  /// The copies of a query or answer that have not been sent within this time are dropped.
  Duration flood_lifetime = 600ms;
  /// An answer serves later searchers for this long: one segment.
  Duration answer_lifetime = 2s;
  /// A pole whose disk takes longer to check its copy passes the query on meanwhile.
  Duration holder_check_timeout = 200ms;
  /// In hops. It keeps a search within kMaxRequestLifetime.
  unsigned max_search_radius = 64;

  // Phones.

  /// A phone verifies and solicits beacons for this long after a request: three segments.
  Duration phone_active_time = 6s;
  /// A phone detaches after this long without a beacon or reply.
  Duration pole_timeout = 3s;
  /// A phone compares its poles this often, so that viewer counts settle in between.
  Duration reselection_interval = 4s;
  /// For this long after a silence report, a pole is chosen only if there is no other.
  Duration silence_penalty = 10s;
  /// The same after a pole has failed to deliver. It also bounds how often a phone changes its pole
  /// for a segment that none can get.
  Duration delivery_failure_penalty = 10s;
  /// A crowd that retunes together spreads its solicitations over this time. Their backoff doubles
  /// from it, up to `hello_interval`.
  Duration solicitation_window = 18ms;
  /// A pole's replies to solicitations. They bound the airtime and the signatures that phones
  /// cause.
  TokenBucket beacon_unicast_limit{10ms, 16};
  TokenBucket beacon_broadcast_limit{100ms, 10};
  TokenBucket beacon_challenge_limit{50ms, 8};
  /// A phone's checks of beacons and a pole's key agreements. They bound the CPU time of forgeries.
  TokenBucket beacon_verification_limit{2ms, 64};
  TokenBucket key_agreement_limit{2ms, 512};
  /// A phone's challenges to a pole whose beacons may be replayed. Each costs the pole a signature.
  TokenBucket phone_challenge_limit{2s, 1};
};

inline constexpr Tuning kTuning;

}  // namespace ridgecast::routing
