#include "testbed/browser/page_store.hpp"

#include <map>

namespace ridgecast::testbed {
namespace {

/// Thousands of simulated pages store equal segments, which would not fit the host's memory.
std::shared_ptr<const MessageBody> intern_body(const MessageBody& body) {
  if (body.manifest.empty()) return std::make_shared<const MessageBody>(body);
  thread_local std::map<std::pair<Digest, unsigned>, std::weak_ptr<const MessageBody>> bodies;
  auto& slot = bodies[{compute_sha256(join_slices(body.manifest)), body.layer_count}];
  auto shared = slot.lock();
  if (!shared) slot = shared = std::make_shared<const MessageBody>(body);
  return shared;
}

}  // namespace

void PageStore::save_body(SegmentKey key, const MessageBody& body) {
  if (max_bytes_ == 0) return;
  if (const auto old = std::ranges::find(entries_, key, &Entry::key); old != entries_.end()) {
    if (old->body->layer_count >= body.layer_count) return;
    byte_count_ -= old->byte_count;
    entries_.erase(old);
  }
  const Entry& entry = entries_.emplace_back(Entry{key, intern_body(body), body.get_size()});
  for (byte_count_ += entry.byte_count; byte_count_ > max_bytes_; entries_.pop_front())
    byte_count_ -= entries_.front().byte_count;
}

const MessageBody* PageStore::find_body(SegmentKey key) const {
  const auto entry = std::ranges::find(entries_, key, &Entry::key);
  return entry == entries_.end() ? nullptr : entry->body.get();
}

gateway::StoredCopies PageStore::describe_copies(StreamId stream, SegmentNumber first) const {
  gateway::StoredCopies copies{stream, first};
  for (const Entry& entry : entries_) {
    const SegmentNumber index = entry.key.segment - first;
    if (entry.key.stream != stream || entry.key.segment < first || index >= gateway::kMaxCopyCount)
      continue;
    copies.layer_counts.resize(std::max<std::size_t>(copies.layer_counts.size(), index + 1), '0');
    copies.layer_counts[index] = static_cast<char>('0' + entry.body->layer_count);
  }
  return copies;
}

sharing::CopyRanges PageStore::list_copies() const {
  sharing::CopyRanges ranges;
  for (const Entry& entry : entries_)
    sharing::append_copy(ranges, entry.key, std::max<unsigned>(entry.body->layer_count, 1));
  std::ranges::reverse(ranges);
  return ranges;
}

Bytes PageStore::read_copy(SegmentKey key, unsigned /*layer_count*/) const {
  const MessageBody* body = find_body(key);
  if (body == nullptr) return {};
  if (body->build_file) return body->build_file();
  Slices slices = body->manifest;
  for (const Slices& part : body->parts) slices.insert(slices.end(), part.begin(), part.end());
  return join_slices(slices);
}

}  // namespace ridgecast::testbed
