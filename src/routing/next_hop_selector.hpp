#pragma once

#include "routing/seqno_requester.hpp"
#include "routing/stream_trees.hpp"

namespace ridgecast::routing {

/// Answers the data plane's next-hop queries, and starts recovery for a starved route at once.
class NextHopSelector {
 public:
  NextHopSelector(const RouteTable& table, SeqnoRequester& requester, StreamTrees& trees)
      : table_(table), requester_(requester), trees_(trees) {}

  std::optional<Neighbor> select_next_hop(NodeId destination, std::optional<StreamId> stream,
                                          std::span<const Neighbor> excluded);

  bool is_successor(NodeId destination, Neighbor neighbor) const;

 private:
  const RouteTable& table_;
  SeqnoRequester& requester_;
  StreamTrees& trees_;
};

}  // namespace ridgecast::routing
