#pragma once

#include <boost/icl/interval_set.hpp>
#include <boost/icl/right_open_interval.hpp>
#include <map>
#include <set>

#include "base/environment.hpp"
#include "base/identifiers.hpp"

namespace ridgecast::custody {

using SegmentInterval = boost::icl::right_open_interval<SegmentNumber>;
using SegmentSet = boost::icl::interval_set<SegmentNumber, std::less, SegmentInterval>;

/// A durable set of segment numbers for each stream, stored under `key_prefix`.
class SegmentSetTable {
 public:
  SegmentSetTable(Environment& environment, std::string_view key_prefix);

  /// Returns the streams that have a record, even an empty one.
  std::set<StreamId> list_streams() const;
  const SegmentSet& get_segments(StreamId stream) const;
  /// These changes become durable after a delay.
  void add_segments(StreamId stream, SegmentNumber first, SegmentNumber end);
  void remove_segments(StreamId stream, SegmentNumber first, SegmentNumber end);
  void set_segments(StreamId stream, SegmentSet segments);
  void erase_stream(StreamId stream);
  /// Writes the record of `stream`, which it creates if need be. The caller syncs it.
  void write_stream(StreamId stream);
  /// Writes and syncs the changes now.
  void commit_changes();

 private:
  void mark_changed(StreamId stream);

  Environment& environment_;
  std::string_view key_prefix_;
  std::map<StreamId, SegmentSet> segments_;
  std::set<StreamId> changed_streams_;
  Timer commit_timer_;
};

}  // namespace ridgecast::custody
