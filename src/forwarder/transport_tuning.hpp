#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.hpp"
#include "base/token_bucket.hpp"
#include "content/stream.hpp"

namespace ridgecast {

/// The constants of requests and deliveries. Those of airtime allocation are in `Tuning`, which is
/// an argument of the controller, and the caps of tables are beside those tables.
struct TransportTuning {
  // Request timeouts.

  /// The round-trip time before the first sample, and the least margin above it (RFC 6298).
  Duration initial_round_trip = 20ms;
  Duration min_timeout_margin = 2ms;
  /// A timeout backs off to at most twice its initial value plus this time.
  Duration max_backoff_time = 500ms;
  /// How long after its usual arrival a live segment is overdue.
  Duration transit_allowance = 450ms;
  /// With short bursts, a longer transit time came from losses, and must not delay the next repair.
  Duration max_usual_transit_time = 700ms;
  /// On a saturated channel, the wait for a reply or for the rest of a burst, and the frames ahead.
  Duration reply_timeout = 120ms;
  double reply_frame_count = 20;
  /// Backbone timeouts grow, by at most `max_contention_factor`, on a channel that has both a lower
  /// idle ratio and distant contenders. Retries at a fixed rate would keep it full.
  double uncontended_idle_ratio = 0.6;
  double max_contention_factor = 4;
  /// At `max_contention_factor`, a frame waits about this long in a driver, or between its retries.
  Duration max_contention_delay = 350ms;
  /// The least queueing delay that is assumed for a layer that has not begun on a congested face,
  /// and for the reply to a query of the live edge on a contended one. Both cross several hops.
  Duration min_congested_delay = 600ms;
  Duration min_edge_query_delay = 400ms;
  /// A repeated request always asks for a status if its neighbour has been silent for longer.
  Duration max_unconfirmed_silence = 2s;
  /// A neighbour that reports a higher busy ratio is holding back its enhancement layers.
  double saturated_neighbor_busy_ratio = 0.92;
  /// How many times longer a layer can be queued upstream before it begins.
  unsigned base_queue_factor = 3;
  unsigned enhancement_queue_factor = 8;
  /// The frames that can be queued ahead of a transfer, which has the lowest priority.
  double transfer_frame_count = 4000;
  /// A paced broadcast that has been quiet for this long has ended; above one DTIM period.
  Duration broadcast_quiet_time = 230ms;
  /// A phone that lacks a base layer repeats its request three times in this period before it is
  /// due.
  Duration final_repair_time = 500ms;
  /// A neighbour is silent after this long with no reply, and this much longer on a saturated
  /// channel.
  Duration silence_timeout = 200ms;
  Duration saturated_silence_timeout = 1s;
  /// It must also have left this many requests unanswered, since any one can be lost.
  unsigned silent_request_count = 3;
  /// A neighbour that answers has failed to deliver once it has sent no data for this long. On a
  /// channel that is busier than `max_delivery_busy_ratio`, the data may merely be queued.
  Duration delivery_timeout = 1500ms;
  double max_delivery_busy_ratio = 0.5;

  // Upstream requests.

  /// An entry with no usable neighbour asks its selector again after this long.
  Duration selection_interval = 50ms;
  /// The radio's retries let later frames overtake earlier ones by up to this time.
  Duration reorder_time = 25ms;
  /// A request that a later waiter outlives is renewed this long before it expires.
  Duration renewal_lead = 500ms;
  /// A base layer that takes this long on one hop makes neighbouring hops take turns.
  Duration min_long_burst_time = 50ms;
  /// This many earlier segments show which layers a stream has been getting.
  unsigned max_segments_in_flight = 3;
  /// Another neighbour may be able to answer, so a request fails only after this many refusals.
  unsigned max_refusal_count = 6;
  /// After this many corrupt frames of one segment from a peer, or manifests from a pole, the node
  /// prefers another neighbour.
  unsigned max_corrupt_count = 4;
  /// How long a neighbour is avoided after corrupt frames, and after a refusal or a silence.
  Duration polluter_penalty = 20s;
  Duration failure_penalty = 500ms;
  /// The same after it has failed to deliver. The next attempt can cost `delivery_timeout` again.
  Duration delivery_failure_penalty = 40s;
  /// A refused phone waits one to two times this long, since each refusal costs a full pole
  /// airtime.
  Duration admission_retry_delay = 1s;

  // Admission to the backbone; see BranchAdmission.

  /// A backbone is overloaded if it stays this busy through a pause of one segment duration, or
  /// while pauses take `overload_pause_ratio` of the time. Only for `overload_memory` after that is
  /// anything refused.
  double overload_busy_ratio = 0.8;
  double overload_pause_ratio = 0.7;
  Duration overload_memory = 20s;
  /// Nothing is refused for this long after a start, since the viewers who return were admitted.
  Duration restart_grace_time = 14s;
  /// One contention domain saturates at a lower busy ratio than overlapping ones. So each second by
  /// which the feeds' mean transit time exceeds `max_loaded_transit_time` adds this to the load.
  double load_per_transit_second = 0.15;
  Duration max_loaded_transit_time = 600ms;
  /// The weight of one segment in that mean.
  double transit_time_gain = 0.15;
  /// The edge of a site refuses nothing, but its feeds cross the centre. So a pole also counts as
  /// overloaded for `warning_time` if its feeds are that late, while pauses take
  /// `warning_pause_ratio` of the time on a channel that is busier than `min_warning_busy_ratio`.
  Duration warning_time = 10s;
  double warning_pause_ratio = 0.5;
  double min_warning_busy_ratio = 0.3;
  /// Above this busy ratio, the poles with the most contenders get almost no turns.
  double max_base_busy_ratio = 0.85;
  /// Each doubling of the links that a branch adds lowers that limit by this much.
  double branch_busy_margin = 0.05;
  /// Busy time counts as base layers' while pauses take at least this share of the time.
  double min_pause_ratio = 0.2;
  /// A channel whose recent busy ratio is lower refuses no branch, and spaces none.
  double min_loaded_busy_ratio = 0.5;
  /// A late flow with a higher bid, which is that of about two viewers, is never ended.
  double max_ended_bid = 2.5;
  /// After a backbone has been full, a pole waits up to this long between two branches.
  Duration max_branch_delay = 4s;

  // The choice of a neighbour.

  /// Routing usually finds another path within this time after a pole fails.
  Duration route_timeout = 800ms;
  /// After this long, a read from the disk goes on, but other holders are asked too.
  Duration prefetch_timeout = 500ms;
  /// A holder that a search has found is asked for the stream's next segments for this long.
  Duration holder_lifetime = 10s;
  /// With no route, an entry asks this many neighbours in turn; with a route, one.
  unsigned max_copy_request_count = 3;
  /// A pole answers a solicitation within this time, so a handover causes no peer query.
  Duration pole_timeout = 150ms;
  /// How long a phone looks for a peer once its pole has refused.
  Duration peer_timeout = 700ms;
  /// A phone with no pole queries its peers every one to two times this long.
  Duration peer_query_interval = 120ms;
  /// A peer offers after a random delay, so that the first offer suppresses the rest. Those that
  /// hold the segment offer before those that would forward the request.
  Duration holder_offer_delay = 40ms;
  Duration forwarder_offer_delay = 100ms;

  // Quotas.

  /// A neighbour may hold this fraction of the free pending entries, so quotas shrink as the table
  /// fills and some room always remains for a newcomer.
  std::size_t phone_quota_divisor = 16;
  std::size_t pole_quota_divisor = 2;
  /// The most requests of one phone, however empty the table.
  std::size_t max_phone_quota = 24;
  /// A phone's requests for its peers count against its own quota, of which it must keep a part.
  std::size_t max_shared_entry_count = 16;
  /// The last part of the pending table is reserved for playback.
  std::size_t playback_reserve_divisor = 8;
  /// Once this fraction of the table is in use, a stream with `guaranteed_entry_count` entries gets
  /// no more for local downloads, or for speculative requests.
  std::size_t download_share_divisor = 4;
  std::size_t speculation_share_divisor = 8;
  unsigned guaranteed_entry_count = 16;
  /// The holder searches, and apart from them the speculative requests, that may find nothing.
  TokenBucket stream_miss_limit{1s, 8};
  TokenBucket node_miss_limit{125ms, 32};
  /// A request for one of this many segments after the newest known one is not speculative.
  SegmentNumber expected_segment_count = 30;
  /// While speculative entries wait, how often each checks whether it still is one, and how often
  /// the newest segment of their feed is looked up.
  Duration speculation_check_interval = 250ms;
  Duration edge_lookup_interval = 2 * kSegmentDuration;
  /// An honest phone averages one viewer in each segment duration, but claims many in a sample.
  Duration viewer_token_interval = kSegmentDuration / 2;

  // The scheduler of a face.

  /// Each urgent report can destroy a hidden sender's frame, so at least this many lie between two.
  double min_frames_per_report = 100;
  /// A pending table with fewer free entries has no room for the requests of one more viewer.
  std::size_t min_free_entry_count = 4;
  /// Enhancement layers pause once admission has less room than this share of the time, so that
  /// they have stopped before the first refusal.
  double admission_reserve_airtime = 0.13;
  /// About the time that the broadcast of a base layer takes.
  Duration request_count_window = 500ms;

  // Unicasts.

  /// On a channel that is less busy than this, packets are passed on as they arrive. Otherwise a
  /// layer waits until it is complete, which fills aggregates and keeps successive hops apart.
  double cut_through_busy_ratio = 0.02;
  /// A base layer that expires after a shorter wait came too late, whatever the capacity.
  Duration min_capacity_wait = 100ms;
  /// A paced sender may run this far ahead of its average rate.
  Duration pacing_burst = 200ms;
  /// Transfers save their share for this long, so that a clip reaches custody quickly.
  Duration transfer_burst = 10s;
  /// A phone that takes more segments than this many viewers would is served after all others.
  unsigned max_playback_speed = 3;
  /// See PhoneFetchLimiter.
  TokenBucket phone_fetch_limit{kSegmentDuration / max_playback_speed, 4 * max_playback_speed};
  /// A hidden sender's long burst may have ended by then. Beside short ones, a pause only loses
  /// turns.
  Duration unreachable_pause = 80ms;
  /// A hop cannot send while either of the next two does.
  unsigned blocking_hop_count = 2;
  /// Below a segment's duration, so that a path with fewer hops can catch up too.
  Duration max_burst_interval = kSegmentDuration - 20ms;
  /// A pole schedules its cameras' base layers once they take this share of one hop's time. A chain
  /// carries at most a third, or a quarter if its poles are close together.
  double min_scheduled_airtime = 0.2;
  /// Each scheduled feed has one slot in this period, which is short enough to drain a backlog.
  Duration ingress_period = kSegmentDuration - 80ms;

  // Overhearing on the backbone.

  /// A listener that captures nothing of its parents' shared transmissions for this long ceases
  /// to be one.
  Duration capture_timeout = 5s;
  /// The repair that a new listener is assumed to need, and the weight of each segment's sample.
  double initial_repair_ratio = 0.3;
  double repair_ratio_gain = 0.25;
  /// A sender assumes that a relay captures this share of the symbols, and repairs the rest
  /// unasked.
  double relay_capture_share = 0.7;
  /// How long after its parent's last symbol of a layer a listener asks for what it has missed; for
  /// a base layer, half as long. Meanwhile other senders and its siblings' repairs supply some.
  Duration relay_capture_wait = 40ms;
  Duration leaf_capture_wait = 120ms;
  /// Further overheard symbols postpone a repair for at most this long, since they can be forged.
  Duration max_overhearing_time = 400ms;

  // Broadcasts.

  /// A notice of a broadcast is itself a broadcast, which the radio does not retry.
  std::uint8_t notice_copy_count = 3;
  /// Longer than a fade.
  Duration notice_interval = 50ms;
  /// Frames that fall due within this time share one wake-up.
  Duration pacing_quantum = 5ms;
  /// Each unicast burst costs a status, and now and then the wait for a fade to end.
  double burst_overhead_seconds = 1.5e-3;
  /// A frame of a unicast repair costs this many times one in a full aggregate.
  double repair_cost_factor = 1.5;
  /// The change of the redundancy for each broadcast after which no phone lacked a block.
  double redundancy_step = 0.016;
  double min_redundancy = 1.15;
  double max_redundancy = 1.9;
  /// Whatever destroyed a broadcast may destroy its repair too. So up to this much more channel
  /// time is spent on unicasts, which the radio itself retries and which wait for no beacon.
  double repair_penalty_seconds = 0.03;
  /// A layer is spread over this time, which is many fades long and leaves time for its repair.
  Duration layer_span = 1200ms;
  /// Where poles share the radio, they wait to relay a layer, so it is spread over no longer a
  /// time.
  Duration relayed_layer_span = 100ms;
  /// Time that a receiver needs before its deadline to ask for what it lost.
  Duration repair_allowance = 800ms;
  /// The code does not protect the manifest, and a phone without it needs two round trips.
  unsigned manifest_copy_count = 8;
  /// The repair symbols that one pass over a block computes.
  unsigned encoding_batch_size = 6;
  /// At most this many viewers of a cell send a request for each segment although it is broadcast.
  double sampled_viewer_count = 80;
  /// An enhancement layer that lacks more than one packet in this many needs a copy, not a repair.
  int repairable_loss_divisor = 2;
  /// A live session starts with a segment of at most this age.
  Duration overheard_lifetime = 5s;
  /// One copy of a repeated manifest or notice is retained in each such interval.
  Duration overheard_copy_interval = 500ms;

  // The state of a stream.

  /// A node with a low battery sends at most this many layers.
  unsigned low_battery_layer_count = 2;
  /// A playing session makes a request at least this often.
  Duration stream_idle_time = kSegmentDuration + 500ms;
  /// Beyond this age a newer segment probably exists. Replies carry the age, so that a viewer can
  /// allow for a segment that is still in transit.
  Duration max_edge_age = kSegmentDuration + 1s;
  /// A pole is not carrying a feed while the newest segment that it has requested is older than
  /// this.
  Duration max_request_age = 6s;
};

inline constexpr TransportTuning kTransportTuning;

}  // namespace ridgecast
