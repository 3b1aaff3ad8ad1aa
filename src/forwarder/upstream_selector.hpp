#pragma once

#include "forwarder/pending_table.hpp"

namespace ridgecast {

/// The forwarding strategy: which neighbour to ask for a segment.
class UpstreamSelector {
 public:
  /// A neighbour, nothing if the entry has to wait, or the reason to refuse its demands.
  using Choice = tl::expected<std::optional<Neighbor>, ErrorCode>;

  virtual ~UpstreamSelector() = default;
  /// `terms` are the merged terms of the entry's demands. It may lower the entry's ceiling.
  virtual Choice select_upstream(PendingEntry& entry, const DemandTerms& terms) = 0;
  /// Prefers other neighbours to `neighbor` for `duration`.
  virtual void avoid_neighbor(Neighbor neighbor, Duration duration) = 0;
};

/// Returns true if a transfer has all the layers that its target holds, and wants more.
bool is_target_exhausted(const PendingEntry& entry);

/// Routes towards the stream's origin or, failing that, a holder that a search finds.
std::unique_ptr<UpstreamSelector> create_backbone_selector(ForwarderContext& context);
/// Asks the phone's pole or, failing that, a neighbouring phone.
std::unique_ptr<UpstreamSelector> create_phone_selector(ForwarderContext& context,
                                                        std::function<void()> on_peer_found);

}  // namespace ridgecast
