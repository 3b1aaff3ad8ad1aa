#pragma once

#include <map>

#include "base/token_bucket.hpp"
#include "routing/router.hpp"
#include "sharing/messages.hpp"

namespace ridgecast::sharing {

struct NeighborCopy {
  NeighborInfo pole;
  unsigned layer_count = 0;
  /// The pole has to read it from a phone first.
  bool is_on_phone = false;
};

/// Learns what the neighbouring poles hold of the streams that this node fetches, and tells them
/// the same. A query is one broadcast, and only holders reply.
class NeighborCopies {
 public:
  static constexpr std::size_t kMaxStreamCount = 256;
  using LayerCounter = std::function<unsigned(SegmentKey)>;

  NeighborCopies(Environment& environment, MessageLink& link, NeighborView& router,
                 LayerCounter count_pole_layers, LayerCounter count_phone_layers);

  /// Does nothing if the stream was queried recently.
  void query_neighbors(const NeighborQuery& query);
  std::vector<NeighborCopy> list_copies(SegmentKey key) const;
  /// Forgets the summary of `pole`, which has proved wrong.
  void erase_summary(StreamId stream, NodeId pole);

 private:
  struct ReceivedSummary : NeighborSummary {
    TimePoint expires_at;
  };
  struct QueriedStream {
    TimePoint queried_at;
    std::map<Neighbor, ReceivedSummary> summaries;
  };

  void on_message(Neighbor sender, ByteSpan bytes);
  void answer_query(Neighbor sender, const NeighborQuery& query);

  Environment& environment_;
  MessageLink& link_;
  NeighborView& router_;
  LayerCounter count_pole_layers_;
  LayerCounter count_phone_layers_;
  std::map<StreamId, QueriedStream> streams_;
  /// Bounds the airtime of queries and summaries, whatever phones request.
  TokenBucket message_budget_{50ms, 20};
};

}  // namespace ridgecast::sharing
