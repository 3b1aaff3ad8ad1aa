#pragma once

#include "custody/replicator.hpp"
#include "producer/producer.hpp"

namespace ridgecast::producer {

/// A node's durable list of its publications, and of the segments that poles have yet to
/// acknowledge. It resumes their hand-over after a restart.
class Handover {
 public:
  explicit Handover(const CustodyContext& context);

  /// Keeps `count` segments of `stream`, from `first`, until enough poles have acknowledged them.
  void add_segments(const Stream& stream, SegmentNumber first, SegmentNumber count);
  /// Makes `stream` and the segments added so far durable. A restart republishes its record.
  void save_publication(const StreamPtr& stream, std::function<void(const Result<>&)> on_saved);
  /// See Producer::confirm_publication().
  bool confirm_publication(StreamId id, const Certificate& publisher);
  void discard_segments(StreamId stream) { ledger_.release_stream(stream); }

  /// `is_finished` tells whether all the segments of `stream`, `segment_count`, have been added.
  PublicationStatus get_status(const StreamPtr& stream, SegmentNumber segment_count,
                               bool is_finished) const;
  /// Returns the saved publications as if they were finished.
  std::vector<PublicationStatus> list_saved_publications() const;

 private:
  void load_publications();
  /// Returns true if a key has expired, so that poles cannot take the backlog of `stream`.
  bool is_blocked_by_expiry(const Stream& stream) const;
  bool has_backlog(StreamId stream) const;
  bool is_playable(StreamId stream) const;
  void write_publication(const StreamPtr& stream);

  const CustodyContext& context_;
  custody::Ledger ledger_;
  custody::Replicator replicator_;
  /// Oldest first.
  std::vector<StreamPtr> saved_streams_;
};

}  // namespace ridgecast::producer
