#include "forwarder/upstream_selector.hpp"

namespace ridgecast {
namespace {

/// Routing usually finds another path within this time after a pole fails.
constexpr Duration kRouteTimeout = 800ms;
constexpr Duration kHolderLifetime = 10s;

bool is_for_viewers(const PendingEntry& entry, const DemandTerms& terms) {
  return terms.playback_layer_count > 0 || entry.segment_number == kAnySegment;
}

/// Keeps `target` for `entry` until it fails, runs out of layers, or a search finds another.
void pin_target(PendingEntry& entry, NodeId target, unsigned layer_count = kMaxLayerCount) {
  UpstreamRequest& upstream = entry.upstream;
  upstream.failed_target.reset();
  upstream.target = target;
  upstream.target_layer_count = layer_count;
  upstream.is_target_found = true;
  upstream.next_poll_at = {};
  entry.table.schedule_service(entry);
}

void pin_holder(PendingEntry& entry, const HolderQuery& query, const FoundHolder& holder) {
  // A holder that has refused may have lost a layer that it did not verify.
  const bool has_refused = entry.upstream.failed_target == holder.id;
  pin_target(entry, holder.id, has_refused ? query.layer_count : holder.layer_count);
}

class BackboneSelector final : public UpstreamSelector {
 public:
  explicit BackboneSelector(ForwarderContext& context) : context_(context) {}

  Choice select_upstream(PendingEntry& entry, const DemandTerms& terms) override {
    if (blocks_better_target(entry, terms)) return tl::unexpected(ErrorCode::no_route);
    UpstreamRequest& upstream = entry.upstream;
    const bool is_target_given = terms.target != NodeId{};
    upstream.target = is_target_given ? terms.target : choose_target(entry);
    if (needs_better_target(entry, terms)) {
      start_holder_search(entry);
      pin_target(entry, upstream.target);
    }
    if (upstream.target != upstream.failed_target && !is_target_exhausted(entry)) {
      if (context_.is_local_node(upstream.target)) {
        if (can_serve_locally(entry, terms)) return std::nullopt;
      } else if (const auto next_hop = select_next_hop(entry, terms)) {
        if (!upstream.is_target_found) upstream.holder_search.reset();
        return next_hop;
      } else if (should_wait_for_route(entry, terms)) {
        return std::nullopt;
      }
    }
    // The node where a request entered the backbone searches, so that each hop after it routes
    // towards one target and no request can loop.
    if (is_target_given || upstream.has_search_failed) {
      return tl::unexpected(context_.is_local_node(upstream.target) ? ErrorCode::not_found
                                                                    : ErrorCode::no_route);
    }
    if (!upstream.holder_search || upstream.target != upstream.failed_target)
      start_holder_search(entry);
    return std::nullopt;
  }

  void avoid_neighbor(Neighbor neighbor, Duration duration) override {
    avoided_.push_back({neighbor, context_.now() + duration});
  }

 private:
  struct AvoidedNeighbor {
    Neighbor neighbor;
    TimePoint expiry;
  };

  NodeId choose_target(const PendingEntry& entry) const {
    if (entry.upstream.is_target_found) return entry.upstream.target;
    const StreamState& state = entry.state;
    // Only its origin has the next segments of a running feed, so that is always tried first.
    const bool may_use_holder = !state.stream->is_running_feed() || entry.upstream.failed_target;
    const bool has_holder = context_.now() < state.holder_expiry;
    return may_use_holder && has_holder ? state.holder : state.stream->origin;
  }

  /// Returns true if this node, the target, will publish the segment or holds enough of it.
  bool can_serve_locally(PendingEntry& entry, const DemandTerms& terms) const {
    const StreamState& state = entry.state;
    if (entry.segment == nullptr) {
      return state.stream->is_running_feed() && context_.is_local_node(state.stream->origin) &&
             context_.archive.find_last_segment(state.stream->id) < entry.segment_number;
    }
    entry.upstream.ceiling = std::max(1U, entry.segment->get_complete_layer_count());
    entry.notify_demands();
    return entry.is_satisfied(terms);
  }

  std::optional<Neighbor> select_next_hop(const PendingEntry& entry, const DemandTerms& terms) {
    const Stream& stream = *entry.state.stream;
    const NodeId target = entry.upstream.target;
    std::optional<StreamId> tree;
    if (target == stream.origin && is_for_viewers(entry, terms)) tree = stream.id;

    std::vector<Neighbor> excluded;
    for (const auto& [neighbor, expiry] : avoided_) {
      if (context_.now() < expiry) excluded.push_back(neighbor);
    }
    auto next_hop = context_.router.select_next_hop(target, tree, excluded);
    if (!next_hop && !excluded.empty())
      next_hop = context_.router.select_next_hop(target, tree, {});
    const bool has_own_viewer = std::ranges::any_of(
        entry.demands, [](const Demand& demand) { return demand.terms.target == NodeId{}; });
    if (tree)
      context_.router.set_stream_viewer_count(stream.id, stream.origin,
                                              entry.state.bids.sum_bids(context_.now())[0]);
    if (tree && has_own_viewer) context_.router.mark_stream_watched(stream.id, stream.origin);
    // Moving a request that a neighbour has accepted would fetch its segment along two paths.
    const std::optional<Neighbor>& current = entry.upstream.neighbor;
    const bool can_stay = current && current != next_hop &&
                          std::ranges::count(excluded, *current) == 0 &&
                          context_.router.is_successor(target, *current);
    return can_stay ? current : next_hop;
  }

  /// Returns true if a transfer's first target lies behind a lossy link, where a custodian may not.
  bool needs_better_target(const PendingEntry& entry, const DemandTerms& terms) const {
    const UpstreamRequest& upstream = entry.upstream;
    return terms.target == NodeId{} && !is_for_viewers(entry, terms) && !upstream.is_target_found &&
           !upstream.failed_target && context_.router.is_route_lossy(upstream.target);
  }

  /// Returns true if a transfer from a custodian behind a lossy link would hold up a merged one
  /// that has no need of that link.
  bool blocks_better_target(const PendingEntry& entry, const DemandTerms& terms) const {
    return terms.target != entry.state.stream->origin && !is_for_viewers(entry, terms) &&
           context_.router.is_route_lossy(terms.target) &&
           std::ranges::any_of(entry.demands, [&](const Demand& demand) {
             return !entry.is_satisfied(demand.terms) &&
                    !context_.router.is_route_lossy(demand.terms.target);
           });
  }

  bool should_wait_for_route(const PendingEntry& entry, const DemandTerms& terms) const {
    const bool had_route = terms.target != NodeId{} || entry.state.stream->is_running_feed();
    return had_route && (entry.upstream.neighbor ||
                         context_.now() - entry.upstream.waiting_since < kRouteTimeout);
  }

  void start_holder_search(PendingEntry& entry) {
    entry.upstream.failed_target = entry.upstream.target;
    const HolderQuery query{entry.get_key(), entry.get_complete_layer_count() + 1};
    const auto on_done = [this, &entry, query](const Result<FoundHolder>& holder) {
      holder ? pin_holder(entry, query, *holder) : pin_target(entry, entry.state.stream->origin);
      entry.upstream.has_search_failed = !holder;
      if (holder && !holder->is_degraded) {
        entry.state.holder = holder->id;
        entry.state.holder_expiry = context_.now() + kHolderLifetime;
      }
      entry.upstream.holder_search.reset();
    };
    entry.upstream.holder_search = context_.router.find_holder(
        query, on_done, std::bind_front(pin_holder, std::ref(entry), query));
  }

  ForwarderContext& context_;
  boost::circular_buffer<AvoidedNeighbor> avoided_{16};
};

}  // namespace

bool is_target_exhausted(const PendingEntry& entry) {
  return entry.upstream.transfer_layer_count > entry.upstream.target_layer_count &&
         entry.get_complete_layer_count() >= entry.upstream.target_layer_count;
}

std::unique_ptr<UpstreamSelector> create_backbone_selector(ForwarderContext& context) {
  return std::make_unique<BackboneSelector>(context);
}

}  // namespace ridgecast
