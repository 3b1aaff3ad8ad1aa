#include "forwarder/fuller_holder_table.hpp"
#include "forwarder/segment_rate.hpp"
#include "forwarder/transport_tuning.hpp"
#include "forwarder/upstream_selector.hpp"

namespace ridgecast {
namespace {

bool is_for_viewers(const PendingEntry& entry, const RequestTerms& terms) {
  return terms.playback_layer_count > 0 || entry.segment_number == kAnySegment;
}

/// Keeps `target` for `entry` until it fails, runs out of layers, or a search finds another.
void pin_target(PendingEntry& entry, NodeId target, unsigned layer_count = kMaxLayerCount) {
  TargetSelection& selection = entry.selection;
  selection.failed_target.reset();
  if (std::exchange(selection.target, target) != target) entry.upstream.is_target_stalled = false;
  selection.search.target_layer_count = layer_count;
  selection.search.has_found_target = true;
  entry.schedule_retry();
}

HolderQuery create_holder_query(const PendingEntry& entry) {
  return {entry.get_key(), entry.get_complete_layer_count() + 1};
}

void pin_holder(PendingEntry& entry, const HolderQuery& query, const FoundHolder& holder) {
  // A holder that has refused may have lost a layer that it did not verify.
  const bool has_refused = entry.selection.failed_target == holder.id;
  pin_target(entry, holder.id, has_refused ? query.layer_count : holder.layer_count);
}

class BackboneSelector final : public UpstreamSelector {
 public:
  BackboneSelector(Environment& environment, Router& router,
                   const SegmentCounter& count_written_segments, NodeId local_id)
      : environment_(environment),
        router_(router),
        count_written_segments_(count_written_segments),
        local_id_(local_id) {}

  Choice select_upstream(PendingEntry& entry, const RequestTerms& terms) override {
    TargetSelection& selection = entry.selection;
    if (should_retry_target(entry)) {
      selection.failed_target.reset();
      selection.search.operation.reset();
      selection.search.has_found_target = false;
      selection.search.target_layer_count = kMaxLayerCount;
    }
    const bool is_target_given = terms.target != NodeId{};
    const NodeId target = is_target_given ? terms.target : choose_target(entry);
    if (std::exchange(selection.target, target) != target) entry.upstream.is_target_stalled = false;
    if (target == local_id_) entry.upstream.is_target_stalled = entry.prefetch != nullptr;
    if (blocks_better_target(entry, terms) || blocks_other_target(entry, terms))
      return tl::unexpected(ErrorCode::no_route);
    // The request stays in place meanwhile, since a slow disk may have the only copy.
    const bool needs_faster_disk = !is_target_given && entry.upstream.is_target_stalled &&
                                   std::exchange(selection.search.stalled_target, target) != target;
    if (needs_faster_disk || needs_better_target(entry, terms)) {
      start_holder_search(entry);
      pin_target(entry, selection.target);
    }
    if (selection.target != selection.failed_target && !is_target_exhausted(entry)) {
      if (selection.target == local_id_) {
        if (entry.prefetch || can_serve_locally(entry, terms)) return std::nullopt;
      } else if (const auto next_hop = select_next_hop(entry, terms)) {
        if (!selection.search.has_found_target) selection.search.operation.reset();
        if (must_wait_for_slot(entry, *next_hop)) return std::nullopt;
        return next_hop;
      } else if (should_wait_for_route(entry, terms)) {
        return std::nullopt;
      }
    }
    // The node where a request entered the backbone searches, so that each hop after it routes
    // towards one target and no request can loop.
    // No custodian holds a part.
    if (is_target_given || selection.search.has_failed || entry.is_part())
      return tl::unexpected(ErrorCode::no_route);
    if (try_advertised_holder(entry)) return std::nullopt;
    if (!selection.search.operation || selection.target != selection.failed_target)
      start_holder_search(entry);
    return std::nullopt;
  }

  void avoid_neighbor(Neighbor neighbor, Duration duration) override {
    avoided_.push_back({neighbor, environment_.now() + duration});
  }

  void report_delivery_failure(Neighbor neighbor, StreamId stream) override {
    avoid_neighbor(neighbor, kTransportTuning.delivery_failure_penalty);
    router_.report_delivery_failure(neighbor, stream);
  }

  void expect_reply(Neighbor neighbor) override { router_.expect_reply(neighbor); }

  void report_liveness(Neighbor neighbor, bool has_replied) override {
    has_replied ? router_.report_reply(neighbor) : router_.report_silence(neighbor);
  }

 private:
  struct AvoidedNeighbor {
    Neighbor neighbor;
    TimePoint expiry;
  };

  bool must_wait_for_slot(PendingEntry& entry, Neighbor next_hop) const {
    return router_.get_neighbor_role(next_hop) == KeyRole::publisher &&
           !entry.table.get_ingress_schedule().try_acquire_slot(entry, environment_.now());
  }

  NodeId choose_target(const PendingEntry& entry) {
    if (entry.selection.search.has_found_target) return entry.selection.target;
    const StreamState& state = entry.state;
    // Only its origin has the next segments of a running feed, so that is always tried first.
    const bool may_use_holder = !state.stream->is_running_feed() || entry.selection.failed_target;
    const bool has_holder = environment_.now() < state.holder_expiry;
    return may_use_holder && has_holder ? find_fuller_holder(entry).value_or(state.holder)
                                        : state.stream->origin;
  }

  /// A transfer needs none, since it searches again for each layer that its holder lacks.
  std::optional<NodeId> find_fuller_holder(const PendingEntry& entry) {
    if (entry.upstream.playback_layer_count == 0) return std::nullopt;
    const auto holder = fuller_holders_.find_holder(entry.get_key().stream);
    return holder && router_.find_route(*holder) && !router_.is_route_lossy(*holder) ? holder
                                                                                     : std::nullopt;
  }

  /// Replaces `holder`, which a search has found, for playback if it lacks layers.
  void prefer_fuller_holder(PendingEntry& entry, const FoundHolder& holder) {
    // A player asks for only the base layer of its first segment.
    const unsigned layer_count = entry.state.stream->layer_kbps.size();
    if (entry.upstream.playback_layer_count == 0 || holder.layer_count >= layer_count) return;
    const auto fuller_holder = find_fuller_holder(entry);
    if (fuller_holder && fuller_holder != holder.id) return pin_target(entry, *fuller_holder);
    const auto on_found = [this, &table = entry.table, stream = entry.get_key().stream] {
      if (StreamState* state = table.find_stream_state(stream))
        state->record_fuller_holder(environment_.now());
    };
    fuller_holders_.start_search({entry.get_key(), holder.layer_count + 1U}, layer_count, on_found);
  }

  /// Returns true if this node, the target, will publish the segment or holds enough of it.
  bool can_serve_locally(PendingEntry& entry, const RequestTerms& terms) const {
    if (entry.segment == nullptr) {
      const Stream& stream = *entry.state.stream;
      const std::optional<SegmentNumber> written_count = count_written_segments_(stream.id);
      return stream.is_running_feed() && written_count && *written_count <= entry.segment_number;
    }
    entry.upstream.ceiling = std::max(1U, entry.segment->get_complete_layer_count());
    return entry.is_satisfied(terms);
  }

  std::optional<Neighbor> select_next_hop(const PendingEntry& entry, const RequestTerms& terms) {
    const Stream& stream = *entry.state.stream;
    const NodeId target = entry.selection.target;
    std::optional<StreamId> tree;
    if ((target == stream.origin || !stream.is_running_feed()) && is_for_viewers(entry, terms))
      tree = stream.id;

    std::vector<Neighbor> excluded;
    for (const auto& [neighbor, expiry] : avoided_) {
      if (environment_.now() < expiry) excluded.push_back(neighbor);
    }
    auto next_hop = router_.select_next_hop(target, tree, excluded);
    if (!next_hop && !excluded.empty()) next_hop = router_.select_next_hop(target, tree, {});
    const bool has_own_viewer = std::ranges::any_of(
        entry.waiters, [](const Waiter& waiter) { return waiter.terms.target == NodeId{}; });
    const unsigned ceiling =
        environment_.now() < entry.state.ceiling_expiry ? entry.state.ceiling : 0;
    if (tree) router_.set_stream_demand(stream.id, target, entry.state.bids[0], ceiling);
    if (tree && has_own_viewer) router_.mark_stream_watched(stream.id, target);
    // Each hop passes on a whole base layer, so the route shows a slow path before it is used.
    if (stream.is_running_feed()) {
      const double frame_seconds = to_seconds(router_.estimate_path_airtime(stream.origin));
      entry.state.record_request(
          entry.segment_number, compute_base_burst_time(stream, frame_seconds), environment_.now());
    }
    // Moving a request that a neighbour has accepted would fetch its segment along two paths.
    const std::optional<Neighbor>& current = entry.upstream.neighbor;
    const bool can_stay = current && current != next_hop &&
                          std::ranges::count(excluded, *current) == 0 &&
                          router_.is_successor(target, *current);
    return can_stay ? current : next_hop;
  }

  /// Returns true if a transfer's first target lies behind a lossy link, where a custodian may not.
  bool needs_better_target(const PendingEntry& entry, const RequestTerms& terms) const {
    const TargetSelection& selection = entry.selection;
    return terms.target == NodeId{} && !is_for_viewers(entry, terms) &&
           !selection.search.has_found_target && !selection.failed_target &&
           router_.is_route_lossy(selection.target);
  }

  /// Returns true if a transfer from a custodian behind a lossy link would hold up a merged one
  /// that has no need of that link.
  bool blocks_better_target(const PendingEntry& entry, const RequestTerms& terms) const {
    return terms.target != entry.state.stream->origin && !is_for_viewers(entry, terms) &&
           router_.is_route_lossy(terms.target) &&
           std::ranges::any_of(entry.waiters, [&](const Waiter& waiter) {
             return !entry.is_satisfied(waiter.terms) &&
                    !router_.is_route_lossy(waiter.terms.target);
           });
  }

  /// Returns true if a request for a target with a stalled disk would hold up a merged one that can
  /// use another target.
  static bool blocks_other_target(const PendingEntry& entry, const RequestTerms& terms) {
    return terms.target != NodeId{} && entry.upstream.is_target_stalled &&
           std::ranges::any_of(entry.waiters, [&](const Waiter& waiter) {
             return !entry.is_satisfied(waiter.terms) && waiter.terms.target != terms.target;
           });
  }

  /// Returns true if a delayed search would keep `entry` from a target that may have returned.
  bool should_retry_target(const PendingEntry& entry) const {
    const TargetSelection& selection = entry.selection;
    if (!selection.search.operation || !selection.search.is_delayed) return false;
    if (selection.search.had_no_route && router_.find_route(selection.target)) return true;
    // A pole on the way may have had no route, and only the origin has a feed's next segments.
    const Stream& stream = *entry.state.stream;
    return stream.is_running_feed() && router_.find_route(stream.origin) &&
           environment_.now() - entry.recovery.get_wait_start() > kSegmentDuration;
  }

  bool should_wait_for_route(const PendingEntry& entry, const RequestTerms& terms) const {
    const bool had_route = terms.target != NodeId{} || entry.state.stream->is_running_feed();
    return had_route &&
           (entry.upstream.neighbor ||
            environment_.now() - entry.recovery.get_wait_start() < kTransportTuning.route_timeout);
  }

  /// Of the poles that advertise the segment and are about as near as the nearest, every pole
  /// chooses the same for one stream, so that their requests merge on one tree.
  std::optional<NodeId> choose_advertised_holder(const PendingEntry& entry) const {
    const Stream& stream = *entry.state.stream;
    std::vector<RouteInfo> routes;
    for (const NodeId pole :
         router_.list_advertised_holders({stream.origin, stream.version, entry.segment_number})) {
      const auto route = router_.find_route(pole);
      if (route && pole != entry.selection.target && !router_.is_route_lossy(pole))
        routes.push_back(*route);
    }
    if (routes.empty()) return std::nullopt;
    const std::uint64_t min_cost = std::ranges::min(routes, {}, &RouteInfo::cost).cost;
    return std::ranges::min(routes, {},
                            [&](const RouteInfo& route) {
                              return std::pair(route.cost > min_cost * 3 / 2,
                                               static_cast<std::uint64_t>(route.destination) ^
                                                   static_cast<std::uint64_t>(stream.id));
                            })
        .destination;
  }

  /// Makes a pole that advertises the segment the target of `entry`, in place of one that
  /// has failed. Returns false if there is none, or if two have failed.
  bool try_advertised_holder(PendingEntry& entry) {
    constexpr unsigned kMaxAttemptCount = 2;
    TargetSelection& selection = entry.selection;
    if (selection.search.operation || selection.search.advertised_attempt_count == kMaxAttemptCount)
      return false;
    const auto holder = choose_advertised_holder(entry);
    if (!holder) return false;
    environment_.counters.increment("forwarder.advertised_holders");
    ++selection.search.advertised_attempt_count;
    // The search that may follow gets as many refusals as it would have had.
    entry.upstream.refusal_count = 0;
    pin_target(entry, *holder);
    entry.state.holder = *holder;
    entry.state.holder_expiry = environment_.now() + kTransportTuning.holder_lifetime;
    return true;
  }

  void start_holder_search(PendingEntry& entry) {
    entry.selection.failed_target = entry.selection.target;
    fuller_holders_.erase_holder(entry.get_key().stream, entry.selection.target);
    if (search_limiter_.try_acquire_token(create_holder_query(entry)))
      return run_holder_search(entry);
    environment_.counters.increment("forwarder.search_delayed");
    entry.selection.search.is_delayed = true;
    entry.selection.search.had_no_route = !router_.find_route(entry.selection.target);
    entry.selection.search.operation = search_limiter_.wait_for_token(
        create_holder_query(entry), [this, &entry] { run_holder_search(entry); });
  }

  void run_holder_search(PendingEntry& entry) {
    const HolderQuery query = create_holder_query(entry);
    entry.selection.search.has_token = true;
    entry.selection.search.is_delayed = false;
    const auto on_holder_found = [this, &entry, query](const FoundHolder& holder) {
      if (std::exchange(entry.selection.search.has_token, false))
        search_limiter_.return_token(query);
      pin_holder(entry, query, holder);
    };
    const auto on_done = [this, &entry, on_holder_found](const Result<FoundHolder>& holder) {
      // A full search table says nothing about holders, so the next selection searches again.
      if (!holder && holder.error().code == ErrorCode::congestion)
        return entry.selection.search.operation.reset();
      if (holder) {
        on_holder_found(*holder);
      } else if (!entry.upstream.is_target_stalled) {
        pin_target(entry, entry.state.stream->origin);
      }
      entry.selection.search.has_failed = !holder;
      if (holder && !holder->is_degraded) {
        entry.state.holder = holder->id;
        entry.state.holder_expiry = environment_.now() + kTransportTuning.holder_lifetime;
        prefer_fuller_holder(entry, *holder);
      }
      entry.selection.search.operation.reset();
    };
    entry.selection.search.operation = router_.find_holder(query, on_done, on_holder_found);
  }

  Environment& environment_;
  Router& router_;
  const SegmentCounter& count_written_segments_;
  NodeId local_id_;
  MissLimiter search_limiter_{environment_.scheduler};
  FullerHolderTable fuller_holders_{environment_.scheduler, router_, search_limiter_};
  boost::circular_buffer<AvoidedNeighbor> avoided_{16};
};

}  // namespace

bool is_target_exhausted(const PendingEntry& entry) {
  if (entry.selection.copy.is_in_use())
    return entry.get_complete_layer_count() >= entry.selection.copy.layer_count;
  return entry.upstream.transfer_layer_count > entry.selection.search.target_layer_count &&
         entry.get_complete_layer_count() >= entry.selection.search.target_layer_count;
}

std::unique_ptr<UpstreamSelector> create_backbone_selector(
    Environment& environment, Router& router, const SegmentCounter& count_written_segments,
    NodeId local_id) {
  return std::make_unique<BackboneSelector>(environment, router, count_written_segments, local_id);
}

}  // namespace ridgecast
