#include "custody/segment_set_table.hpp"

#include <utility>

#include "base/storage_codec.hpp"

namespace ridgecast::custody {
namespace {

/// Changes are written in batches.
constexpr Duration kSetCommitDelay = 2s;

}  // namespace

SegmentSetTable::SegmentSetTable(Environment& environment, std::string_view key_prefix)
    : environment_(environment),
      key_prefix_(key_prefix),
      commit_timer_(environment.scheduler, [this] { commit_changes(); }) {
  environment.storage.scan_prefix(key_prefix_, [&](std::string_view key, const auto& value) {
    ByteReader key_reader(to_bytes(key.substr(key_prefix_.size())));
    SegmentSet& segments = segments_[key_reader.read_integer<StreamId>()];
    for (ByteReader reader = decode_checked_value(value); reader.has_more();) {
      const auto first = reader.read_integer<SegmentNumber>();
      segments += SegmentInterval(first, reader.read_integer<SegmentNumber>());
    }
  });
}

std::set<StreamId> SegmentSetTable::list_streams() const {
  std::set<StreamId> streams;
  for (const auto& item : segments_) streams.insert(item.first);
  return streams;
}

const SegmentSet& SegmentSetTable::get_segments(StreamId stream) const {
  static const SegmentSet kNoSegments;
  const auto found = segments_.find(stream);
  return found == segments_.end() ? kNoSegments : found->second;
}

void SegmentSetTable::add_segments(StreamId stream, SegmentNumber first, SegmentNumber end) {
  if (boost::icl::contains(get_segments(stream), SegmentInterval(first, end))) return;
  segments_[stream] += SegmentInterval(first, end);
  mark_changed(stream);
}

void SegmentSetTable::remove_segments(StreamId stream, SegmentNumber first, SegmentNumber end) {
  if (!boost::icl::intersects(get_segments(stream), SegmentInterval(first, end))) return;
  segments_[stream] -= SegmentInterval(first, end);
  mark_changed(stream);
}

void SegmentSetTable::set_segments(StreamId stream, SegmentSet segments) {
  if (segments == get_segments(stream)) return;
  segments_[stream] = std::move(segments);
  mark_changed(stream);
}

void SegmentSetTable::erase_stream(StreamId stream) {
  if (segments_.erase(stream) > 0) mark_changed(stream);
}

void SegmentSetTable::write_stream(StreamId stream) {
  Bytes body;
  for (const auto& range : segments_[stream]) {
    ByteWriter(body).write_integer(range.lower());
    ByteWriter(body).write_integer(range.upper());
  }
  environment_.storage.write_value(make_storage_key(key_prefix_, stream),
                                   encode_checked_value(std::move(body)));
}

void SegmentSetTable::mark_changed(StreamId stream) {
  changed_streams_.insert(stream);
  commit_timer_.start_no_later_than(environment_.now() + kSetCommitDelay);
}

void SegmentSetTable::commit_changes() {
  for (const StreamId stream : changed_streams_) {
    segments_.contains(stream)
        ? write_stream(stream)
        : environment_.storage.erase_value(make_storage_key(key_prefix_, stream));
  }
  environment_.storage.sync_writes(
      [this, streams = std::exchange(changed_streams_, {})](const Result<>& result) {
        if (result) return;
        for (const StreamId stream : streams) mark_changed(stream);
      });
}

}  // namespace ridgecast::custody
