#pragma once

#include "routing/neighbor_table.hpp"

namespace ridgecast::routing {

/// Tells the link layer which neighbours would hold up the driver's queue with retries.
class LossyLinkMarker {
 public:
  LossyLinkMarker(Environment& environment, MessageLink& link, NeighborTable& neighbors);

 private:
  bool is_lossy(const Adjacency& adjacency) const;
  void mark_links();

  Environment& environment_;
  MessageLink& link_;
  const NeighborTable& neighbors_;
  Timer timer_;
};

}  // namespace ridgecast::routing
