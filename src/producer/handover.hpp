#pragma once

#include "custody/copy_finder.hpp"
#include "custody/copy_monitor.hpp"
#include "custody/replicator.hpp"
#include "producer/producer.hpp"
#include "producer/revision_tracker.hpp"

namespace ridgecast::producer {

using custody::SegmentInterval;
using custody::SegmentSet;

/// A node's durable list of its publications, and of the segments that poles have yet to
/// acknowledge. It resumes their hand-over after a restart.
class Handover {
 public:
  explicit Handover(const CustodyContext& context);

  /// Keeps `count` segments of `stream`, from `first`, until enough poles have acknowledged them.
  void add_segments(const Stream& stream, SegmentNumber first, SegmentNumber count);
  /// Counts the first `count` segments of `stream` as handed over, but for those in the ledger. It
  /// is for a feed of which this node has lost what its client saw.
  void add_acknowledged_segments(StreamId stream, SegmentNumber count);
  /// Makes `stream` durable. A restart republishes its record. If the write of a feed fails, it is
  /// repeated, and `on_saved` runs again each time.
  void save_publication(const StreamPtr& stream, std::function<void(const Result<>&)> on_saved);
  /// Keeps the FeedEnd `record` for as long as the publication `id`. The next save_publication()
  /// makes it durable.
  void save_presigned_end(StreamId id, const Buffer& record);
  std::optional<Buffer> load_presigned_end(StreamId id) const;
  /// See Producer::confirm_publication().
  bool confirm_publication(StreamId id, const Certificate& publisher);
  /// Erases a clip that was not published, and its segments.
  void discard_segments(StreamId stream);

  /// `is_finished` tells whether all the segments of `stream`, `segment_count`, have been added.
  PublicationStatus get_status(const StreamPtr& stream, SegmentNumber segment_count,
                               bool is_finished) const;
  /// Returns true if poles are known to have the saved revision of `id`.
  bool is_record_handed_over(StreamId id) const {
    return !released_.get_segments(id).empty() && !revisions_.is_pending(id);
  }
  /// Returns the saved publications as if they were finished.
  std::vector<PublicationStatus> list_saved_publications() const;

 private:
  void load_publications();
  /// Returns true if the saved record is all that is left of a clip that was never published.
  bool is_discarded_clip(const Stream& stream) const;
  /// Fills `unlisted_streams_`, if a publication may have lost all its keys.
  void find_unlisted_streams(const std::map<StreamId, StreamPtr>& listed_streams);
  /// Marks the obligations of `id` that were handed over before this node started.
  void load_released_segments(StreamId id, const StreamPtr& stream, bool has_released_record);
  /// Follows a change of the CustodyState of `id`, or the arrival of its record.
  void review_stream(StreamId id);
  /// Adds the obligations that `stream` lacks for segments that need a hand-over.
  void add_missing_obligations(const Stream& stream);
  void add_obligation(const Stream& stream, SegmentNumber segment);
  void erase_obligations(StreamId stream);
  void repeat_failed_saves();
  StreamPtr find_saved_stream(StreamId id) const;
  /// Returns the length of `stream`; for an interrupted feed, as far as this node knows it.
  SegmentNumber count_segments(const Stream& stream) const;
  /// Returns those of the first `count` segments of `stream` that are neither released nor expired.
  SegmentSet list_pending_segments(StreamId stream, SegmentNumber count) const;
  /// Returns true if a key has expired, so that poles cannot take the backlog of `stream`.
  bool is_blocked_by_expiry(const Stream& stream) const;
  void add_pending_segment(PublicationStatus& status, SegmentKey key,
                           const custody::Obligation& obligation) const;
  /// Adds what CopyMonitor has found about the released segments.
  void add_degraded_segments(PublicationStatus& status) const;
  /// Returns true if this node stores segments of `stream` that have lost copies since hand-over.
  bool has_retained_segments(StreamId stream) const;
  bool has_backlog(StreamId stream) const;
  bool is_playable(StreamId stream) const;
  void write_publication(const StreamPtr& stream);

  const CustodyContext& context_;
  custody::Ledger ledger_;
  custody::Replicator replicator_;
  custody::CopyFinder copy_finder_{context_, ledger_, replicator_};
  /// The segments whose hand-over is complete. Only these count as acknowledged: a ledger entry may
  /// be absent because it was lost, and stored receipts may be from poles that never coexisted.
  custody::SegmentSetTable released_;
  custody::CopyMonitor copy_monitor_{context_, ledger_, replicator_, released_};
  RevisionTracker revisions_{context_};
  /// Oldest first.
  std::vector<StreamPtr> saved_streams_;
  /// The publications whose saved records were lost, until the directory has them.
  std::set<StreamId> recordless_streams_;
  /// The streams that this node may have published, until the directory tells their origin.
  std::set<StreamId> unlisted_streams_;
  /// The feeds whose latest save_publication() has failed, each with its callback.
  std::map<StreamId, std::function<void(const Result<>&)>> failed_saves_;
  Timer save_timer_;
};

}  // namespace ridgecast::producer
