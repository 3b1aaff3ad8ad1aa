#pragma once

#include <boost/container/flat_map.hpp>

#include "link/message_link.hpp"
#include "link/messages.hpp"

namespace ridgecast {

/// What the receivers of one stream bid for its layers, less what this node's hops charge them.
class BidTable {
 public:
  /// Replaces the bids of `receiver`, which last until its next request is overdue.
  void set_bids(Neighbor receiver, const LayerBids& bids, TimePoint now);
  LayerBids sum_bids(TimePoint now) const;

 private:
  struct Item {
    LayerBids bids{};
    TimePoint expiry;
  };

  boost::container::flat_map<Neighbor, Item> items_;
};

}  // namespace ridgecast
