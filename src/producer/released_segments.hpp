#pragma once

#include <boost/icl/interval_set.hpp>
#include <boost/icl/right_open_interval.hpp>
#include <map>
#include <set>

#include "base/environment.hpp"
#include "base/identifiers.hpp"

namespace ridgecast::producer {

using SegmentInterval = boost::icl::right_open_interval<SegmentNumber>;
using SegmentSet = boost::icl::interval_set<SegmentNumber, std::less, SegmentInterval>;

/// A publisher's durable record of the segments whose hand-over it has completed. Only these count
/// as acknowledged: a ledger entry may be absent because it was lost, and stored receipts may be
/// from poles that never existed at the same time.
class ReleasedSegments {
 public:
  explicit ReleasedSegments(Environment& environment);

  /// Returns the streams that have a record, even an empty one.
  std::set<StreamId> list_streams() const;
  const SegmentSet& get_segments(StreamId stream) const;
  /// These changes become durable after a delay.
  void add_segments(StreamId stream, SegmentNumber first, SegmentNumber end);
  void remove_segments(StreamId stream, SegmentNumber first, SegmentNumber end);
  void erase_stream(StreamId stream);
  /// Writes the record of `stream`, which it creates if need be. The caller syncs it.
  void write_stream(StreamId stream);

 private:
  void mark_changed(StreamId stream);
  void commit_changes();

  Environment& environment_;
  std::map<StreamId, SegmentSet> segments_;
  std::set<StreamId> changed_streams_;
  Timer commit_timer_;
};

}  // namespace ridgecast::producer
