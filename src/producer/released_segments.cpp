#include "producer/released_segments.hpp"

#include <utility>

#include "base/storage_codec.hpp"

namespace ridgecast::producer {
namespace {

/// The number is the format version.
constexpr std::string_view kReleasedPrefix = "released/1/";
/// Poles can confirm a hand-over again, so changes are written in batches.
constexpr Duration kReleaseCommitDelay = 2s;

}  // namespace

ReleasedSegments::ReleasedSegments(Environment& environment)
    : environment_(environment),
      commit_timer_(environment.scheduler, [this] { commit_changes(); }) {
  environment.storage.scan_prefix(kReleasedPrefix, [&](std::string_view key, const auto& value) {
    ByteReader key_reader(to_bytes(key.substr(kReleasedPrefix.size())));
    SegmentSet& segments = segments_[key_reader.read_integer<StreamId>()];
    for (ByteReader reader = decode_checked_value(value); reader.has_more();) {
      const auto first = reader.read_integer<SegmentNumber>();
      segments += SegmentInterval(first, reader.read_integer<SegmentNumber>());
    }
  });
}

std::set<StreamId> ReleasedSegments::list_streams() const {
  std::set<StreamId> streams;
  for (const auto& item : segments_) streams.insert(item.first);
  return streams;
}

const SegmentSet& ReleasedSegments::get_segments(StreamId stream) const {
  static const SegmentSet kNoSegments;
  const auto found = segments_.find(stream);
  return found == segments_.end() ? kNoSegments : found->second;
}

void ReleasedSegments::add_segments(StreamId stream, SegmentNumber first, SegmentNumber end) {
  if (boost::icl::contains(get_segments(stream), SegmentInterval(first, end))) return;
  segments_[stream] += SegmentInterval(first, end);
  mark_changed(stream);
}

void ReleasedSegments::remove_segments(StreamId stream, SegmentNumber first, SegmentNumber end) {
  if (!boost::icl::intersects(get_segments(stream), SegmentInterval(first, end))) return;
  segments_[stream] -= SegmentInterval(first, end);
  mark_changed(stream);
}

void ReleasedSegments::erase_stream(StreamId stream) {
  if (segments_.erase(stream) > 0) mark_changed(stream);
}

void ReleasedSegments::write_stream(StreamId stream) {
  Bytes body;
  for (const auto& range : segments_[stream]) {
    ByteWriter(body).write_integer(range.lower());
    ByteWriter(body).write_integer(range.upper());
  }
  environment_.storage.write_value(make_storage_key(kReleasedPrefix, stream),
                                   encode_checked_value(std::move(body)));
}

void ReleasedSegments::mark_changed(StreamId stream) {
  changed_streams_.insert(stream);
  commit_timer_.start_no_later_than(environment_.now() + kReleaseCommitDelay);
}

void ReleasedSegments::commit_changes() {
  for (const StreamId stream : changed_streams_) {
    segments_.contains(stream)
        ? write_stream(stream)
        : environment_.storage.erase_value(make_storage_key(kReleasedPrefix, stream));
  }
  environment_.storage.sync_writes(
      [this, streams = std::exchange(changed_streams_, {})](const Result<>& result) {
        if (result) return;
        for (const StreamId stream : streams) mark_changed(stream);
      });
}

}  // namespace ridgecast::producer
