#pragma once

#include "custody/inventory.hpp"
#include "producer/handover.hpp"

namespace ridgecast::producer {

/// A feed ends this long after its client has gone. Players follow a restart within that time.
inline constexpr Duration kAbandonedFeedTimeout = 30s;

/// Ends the feeds of this node that have no writer and no final revision: after a restart, a
/// failure of the writer or a stalled disk. It asks the poles for their length, because the node's
/// disk may lack segments that they have acknowledged. It signs a FeedEnd, which can be raised.
class FeedRecovery {
 public:
  /// `is_feed_open` returns true for a feed to which a writer can still append.
  FeedRecovery(const CustodyContext& context, Handover& handover,
               InventoryService& inventory_service, std::function<bool(StreamId)> is_feed_open);

  /// Returns true if this node has saved the publication `id`, perhaps under an earlier key.
  bool is_saved(StreamId id) const;

 private:
  /// Signs an end for each clip of this node that has expired before its hand-over. Poles that get
  /// its record only now would otherwise list it for one more period.
  void end_expired_clips();
  /// Returns false if the directory refuses it, for example because this node's key may not sign
  /// it.
  bool publish_end(const FeedEnd& feed_end);
  /// Ends `feed` with the lower bound of 0 that its key signed when it began, which this pole
  /// raises to `segment_count`.
  void publish_presigned_end(const Stream& feed, SegmentNumber segment_count);
  void start_review();
  void review_next_feed();
  void on_inventory(const StreamPtr& feed, const Result<Inventory>& inventory);
  /// Returns true if another node with the same key may be writing `feed`.
  bool may_be_growing(const Stream& feed, SegmentNumber segment_count);

  const CustodyContext& context_;
  Handover& handover_;
  InventoryService& inventory_service_;
  std::function<bool(StreamId)> is_feed_open_;
  /// The feeds that the current review has yet to measure.
  std::vector<StreamPtr> feeds_;
  /// The last measured length of each running feed that this node has not saved.
  std::map<StreamId, SegmentNumber> unsaved_feed_lengths_;
  /// When the feeds whose ends are only lower bounds are measured again.
  TimePoint next_remeasurement_at_;
  OperationHandle operation_;
  Timer review_timer_;
  Timer next_feed_timer_;
  std::set<StreamId> removed_streams_;
  Timer expiry_timer_;
};

}  // namespace ridgecast::producer
