#pragma once

#include <boost/range/adaptor/reversed.hpp>
#include <limits>

#include "base/wire.hpp"
#include "content/stream.hpp"
#include "directory/directory.hpp"

namespace ridgecast::custody {

/// Returns the elements of `stream` in a set or map that is ordered by SegmentKey.
template <typename Container>
auto get_stream_range(Container& container, StreamId stream) {
  return boost::make_iterator_range(
      container.lower_bound({stream, 0}),
      container.upper_bound({stream, std::numeric_limits<SegmentNumber>::max()}));
}

template <typename Container>
auto get_reversed_stream_range(Container& container, StreamId stream) {
  return boost::adaptors::reverse(get_stream_range(container, stream));
}

/// Returns the key under which a segment of `stream` is stored: for a cut, its source's.
inline SegmentKey get_stored_key(const Stream& stream, SegmentNumber segment) {
  if (!stream.cut) return {stream.id, segment};
  return {stream.cut->source, stream.cut->first_segment + segment};
}

/// Returns the stream of a segment whose copies custodians restore. That includes what a revoked or
/// expired key has taken out of service, which stays in custody.
inline Result<StreamPtr> find_repairable_stream(const Directory& directory, SegmentKey key) {
  Result<StreamPtr> served = directory.find_stream(key.stream);
  if (served ? (*served)->can_have_segment(key.segment)
             : served.error().code != ErrorCode::withdrawn)
    return served;
  return directory.find_stored_stream(key.stream);
}

/// Calls `visit` with each version in `directory`, in any state.
inline void for_each_version(const Directory& directory,
                             const std::function<void(StreamId, const VersionHistory&)>& visit) {
  for (HistoryQuery query;;) {
    const std::vector<NameHistory> page = directory.list_history(query);
    if (page.empty()) return;
    for (const NameHistory& history : page) {
      for (const VersionHistory& version : history.versions)
        visit(compute_stream_id(history.name, version.version), version);
    }
    query.after = page.back().name;
  }
}

inline SegmentKey read_segment_key(ByteReader& reader) {
  return {reader.read_integer<StreamId>(), reader.read_integer<SegmentNumber>()};
}

}  // namespace ridgecast::custody
