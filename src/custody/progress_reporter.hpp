#pragma once

#include <map>

#include "custody/custody_context.hpp"

namespace ridgecast::custody {

/// Signs a FeedProgress when this pole stores more of an unfinished feed than the directory
/// accounts for. No end, key expiry or revocation then hides what the pole has acknowledged.
class ProgressReporter {
 public:
  explicit ProgressReporter(const CustodyContext& context);

  /// Call it after storing a segment of `id`.
  void schedule_review(StreamId id);

 private:
  /// What the pole stored when it learned of a revision that claims less.
  struct Contradiction {
    SegmentNumber segment_count = 0;
    std::uint32_t previous_revision = 0;
  };

  void on_description(const StreamDescription& description);
  void review_feeds();
  /// Returns false if the review must be repeated.
  bool review_feed(StreamId id, const std::optional<Contradiction>& contradiction);
  SegmentNumber count_stored_segments(StreamId id) const;
  bool publish_progress(const FeedProgress& progress);

  const CustodyContext& context_;
  std::map<StreamId, std::optional<Contradiction>> pending_feeds_;
  Timer timer_;
};

}  // namespace ridgecast::custody
