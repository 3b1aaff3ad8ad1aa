#pragma once

#include "content/segment_archive.hpp"
#include "forwarder/pending_table.hpp"

namespace ridgecast {

/// Answers pending entries from what this node has, without asking a neighbour.
class LocalContent {
 public:
  LocalContent(const Scheduler& scheduler, ContentStore& store, SegmentArchive& archive,
               std::optional<NodeId> local_id)
      : scheduler_(scheduler), store_(store), archive_(archive), local_id_(local_id) {}

  /// Gives `entry` a recent live edge, or the layers on disk that `terms` ask for. It sets
  /// `entry.prefetch` if they are not yet in memory.
  void load_segment(PendingEntry& entry, const RequestTerms& terms);

 private:
  std::optional<SegmentNumber> find_live_edge(const PendingEntry& entry, const RequestTerms& terms);
  CachedSegment* load_manifest(const Stream& stream, SegmentNumber number);
  void start_prefetch(PendingEntry& entry, SegmentKey key, unsigned layer_count);

  const Scheduler& scheduler_;
  ContentStore& store_;
  SegmentArchive& archive_;
  std::optional<NodeId> local_id_;
};

}  // namespace ridgecast
