#pragma once

#include "link/message_link.hpp"

namespace ridgecast {

/// Takes what the replies to requests have shown about an upstream neighbour.
class NeighborFeedback {
 public:
  virtual ~NeighborFeedback() = default;
  /// Prefers other neighbours to `neighbor` for `duration`.
  virtual void avoid_neighbor(Neighbor neighbor, Duration duration) = 0;
  /// Reports that a message from `neighbor` is due, so that its silence starts probes.
  virtual void expect_reply(Neighbor /*neighbor*/) {}
  /// Reports that `neighbor` has answered a request, or has left several unanswered.
  virtual void report_liveness(Neighbor neighbor, bool has_replied) = 0;
  /// Reports that `neighbor` answers requests but does not deliver `stream`, for a reason that may
  /// last.
  virtual void report_delivery_failure(Neighbor /*neighbor*/, StreamId /*stream*/) {}
};

}  // namespace ridgecast
