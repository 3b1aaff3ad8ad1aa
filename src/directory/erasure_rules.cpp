// The part of RecordIndex that derives which stored segments the site key's orders destroy.
#include <boost/icl/interval_set.hpp>
#include <boost/icl/right_open_interval.hpp>
#include <boost/range/iterator_range.hpp>

#include "directory/record_index.hpp"

namespace ridgecast::directory {

std::vector<SegmentKeyRange> RecordIndex::list_erased_ranges(StreamId id) const {
  using Interval = boost::icl::right_open_interval<SegmentNumber>;
  using IntervalSet = boost::icl::interval_set<SegmentNumber, std::less, Interval>;
  const auto get_interval = [](const StreamEntry* cut) {
    return Interval(cut->get_revision().start_segment, cut->get_revision().get_source_end());
  };
  // The state `withdrawn` hides an expiry, which no restoration undoes.
  const auto is_expired = [](const StreamEntry* cut) {
    return cut->status.custody_state == VersionState::expired ||
           (cut->status.custody_state == VersionState::withdrawn &&
            cut->status.first_custody_segment == kAnySegment);
  };
  std::vector<const StreamEntry*> cuts = list_descendants(id);
  std::erase_if(cuts, [&](const StreamEntry* cut) {
    const auto& ancestors = cut->get_revision().ancestors;
    return ancestors.empty() || ancestors.front() != id;
  });
  const StreamEntry* source = find_stream(id);
  const StreamStatus status = source ? source->status : StreamStatus{};
  const bool is_erased = get_custody_state({id, 0}) == CustodyState::erased;
  IntervalSet erased(Interval(is_erased ? 0 : status.erasure_limit, kAnySegment));
  // Once a segment has expired, only cuts can serve it.
  for (const StreamEntry* cut : cuts) {
    if (cut->status.custody_state == VersionState::erased)
      erased += get_interval(cut) & Interval(0, status.first_custody_segment);
  }
  if (erased.empty()) return {};
  for (const StreamEntry* cut : cuts) {
    if (cut->status.custody_state != VersionState::erased && !is_expired(cut))
      erased -= get_interval(cut);
  }
  std::vector<SegmentKeyRange> ranges;
  for (const StreamEntry* cut : cuts) {
    if (!is_expired(cut) || boost::icl::is_empty(get_interval(cut))) continue;
    const SegmentNumber offset = cut->get_revision().start_segment;
    for (const Interval& interval :
         boost::make_iterator_range(erased.equal_range(get_interval(cut)))) {
      const Interval shared = interval & get_interval(cut);
      ranges.push_back({cut->id, shared.lower() - offset, shared.upper() - offset});
    }
  }
  for (const Interval& interval : erased)
    ranges.push_back({id, interval.lower(), interval.upper()});
  return ranges;
}

}  // namespace ridgecast::directory
