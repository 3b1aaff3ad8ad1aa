#pragma once

#include <optional>

#include "content/stream.hpp"
#include "link/messages.hpp"

namespace ridgecast {

/// The backbone selector's search for a holder of one pending entry.
struct HolderSearchState {
  /// Set while the search runs or waits for a token.
  OperationHandle operation;
  /// The target to which this node last searched for an alternative, because its disk was slow.
  NodeId stalled_target{};
  /// How many layers the target is known to hold; a transfer asks it for no more.
  std::uint8_t target_layer_count = kMaxLayerCount;
  /// How many of the poles that advertise the segment have been tried in place of a search.
  std::uint8_t advertised_attempt_count = 0;
  /// The target is the result of a search for this entry.
  bool has_found_target = false;
  bool has_failed = false;
  /// The search has yet to get a token. If `had_no_route`, the failed target was unreachable.
  bool is_delayed = false;
  bool had_no_route = false;
  /// The search has yet to return its token to the MissLimiter.
  bool has_token = false;
};

/// The nearby selector's use of a neighbouring pole's cache. While it is in use, the upstream
/// neighbour is `holder`, and is asked for at most `layer_count` layers in place of the target.
struct NearbyCopyState {
  bool is_in_use() const { return layer_count > 0; }

  NodeId holder{};
  std::uint8_t layer_count = 0;
  std::uint8_t request_count = 0;
};

/// The node from which an UpstreamSelector gets the segment of one pending entry.
struct TargetSelection {
  /// Addresses `request` to the target or the copy, for no more layers than that holds.
  void limit_request(BlockRequest& request) const {
    request.target = copy.is_in_use() ? copy.holder : target;
    // The copy can have more layers than the target that was found before it.
    request.transfer_layer_count =
        std::min(request.transfer_layer_count,
                 copy.is_in_use() ? copy.layer_count : search.target_layer_count);
    if (copy.is_in_use())
      request.playback_layer_count = std::min(request.playback_layer_count, copy.layer_count);
  }

  NodeId target{};
  /// The target that last could not be reached or did not have the segment.
  std::optional<NodeId> failed_target;
  HolderSearchState search;
  NearbyCopyState copy;
};

}  // namespace ridgecast
