#pragma once

#include "forwarder/neighbor_feedback.hpp"
#include "forwarder/pending_table.hpp"
#include "forwarder/transport_context.hpp"

namespace ridgecast {

namespace sharing {
class CopyLocator;
}

/// The forwarding strategy: which neighbour to ask for a segment.
class UpstreamSelector : public NeighborFeedback {
 public:
  /// A neighbour, nothing if the entry has to wait, or the reason to refuse its waiters.
  using Choice = tl::expected<std::optional<Neighbor>, ErrorCode>;

  /// `terms` are the merged terms of the entry's waiters. It may lower the entry's ceiling.
  virtual Choice select_upstream(PendingEntry& entry, const RequestTerms& terms) = 0;
};

/// Returns true if a transfer has all the layers that its target holds, and wants more.
bool is_target_exhausted(const PendingEntry& entry);

/// Routes towards the stream's origin or, failing that, a holder that a search finds.
/// `count_written_segments` must outlive the selector.
std::unique_ptr<UpstreamSelector> create_backbone_selector(
    Environment& environment, Router& router, const SegmentCounter& count_written_segments,
    NodeId local_id);
/// Uses a copy on a neighbouring pole or a phone where that is cheaper than the route, and
/// otherwise `fallback`.
std::unique_ptr<UpstreamSelector> create_nearby_selector(
    const Scheduler& scheduler, RouteView& router, sharing::CopyLocator& locator, NodeId local_id,
    std::unique_ptr<UpstreamSelector> fallback);
/// Asks the phone's pole or, failing that, a neighbouring phone. `shared_store` is null if this
/// phone shares nothing.
std::unique_ptr<UpstreamSelector> create_phone_selector(Environment& environment, LinkLayer& link,
                                                        Router& router,
                                                        const ContentStore* shared_store,
                                                        std::function<void()> on_peer_found);

}  // namespace ridgecast
