#include "cache/content_store.hpp"

#include <cmath>
#include <utility>

namespace ridgecast {

ContentStore::ContentStore(std::size_t max_bytes, CachePolicy policy)
    : max_bytes_(max_bytes), policy_(policy) {}

CachedSegment* ContentStore::find_segment(SegmentKey key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : found->second.segment.get();
}

Buffer ContentStore::read_packet(const PacketName& name) {
  const CachedSegment* segment = find_segment(name.key);
  if (segment == nullptr) return {};
  if (name == PacketName{name.key, PacketKind::chunk}) {
    pin_segment(*segment);
    unpin_segment(*segment);
  }
  ++last_read_name_.number;
  return segment->find_packet(name, std::exchange(last_read_name_, name) == name);
}

std::vector<SegmentKey> ContentStore::list_segments(StreamId stream) const {
  std::vector<SegmentKey> keys;
  for (const auto& [key, entry] : entries_) {
    if (key.stream == stream) keys.push_back(key);
  }
  std::ranges::sort(keys);
  return keys;
}

std::set<StreamId> ContentStore::list_streams() const {
  std::set<StreamId> streams;
  for (const auto& [key, entry] : entries_) streams.insert(key.stream);
  return streams;
}

CachedSegment& ContentStore::insert_manifest(const Stream& stream, ManifestPtr manifest) {
  Entry& entry = entries_[manifest->key];
  if (!entry.segment) {
    entry.segment =
        std::make_unique<CachedSegment>(std::move(manifest), stream.kind == StreamKind::live);
    entry.usage = {1, request_count_, evicted_rank_};
    count_bytes(*entry.segment, 1);
    update_position(entry);
  }
  return *entry.segment;
}

ContentStore::Verdict ContentStore::insert_packet(CachedSegment& segment, unsigned block,
                                                  unsigned packet, const Buffer& bytes) {
  if ((segment.get_missing_mask(block) >> packet & 1) == 0) return Verdict::duplicate;
  if (packet > 0 && (segment.get_held_mask(block) & 1) == 0) return Verdict::needs_index;
  if (!std::ranges::equal(segment.get_expected_digest(block, packet), bytes.get_digest())) {
    return Verdict::corrupt;
  }
  const bool is_first_of_block = segment.get_held_mask(block) == 0;
  count_bytes(segment, -1);
  segment.insert_packet(block, packet, bytes);
  count_bytes(segment, 1);
  if (is_first_of_block) update_position(get_entry(segment));
  return Verdict::stored;
}

void ContentStore::insert_layer(CachedSegment& segment, unsigned layer,
                                const LayerPackets& packets) {
  auto next_packet = packets.begin();
  for (unsigned block = segment.get_block_count(layer); block < segment.get_block_count(layer + 1);
       ++block) {
    const unsigned packet_count = segment.get_manifest()->blocks[block].packet_count;
    for (unsigned packet = 0; packet < packet_count && next_packet != packets.end(); ++packet) {
      insert_packet(segment, block, packet, *next_packet++);
    }
  }
}

void ContentStore::evict_to_budget() {
  while (
      (unpinned_byte_count_ > max_bytes_ || byte_count_ > std::max(max_bytes_, kMaxTransitBytes)) &&
      !eviction_order_.empty()) {
    const Position victim = select_victim();
    Entry& entry = entries_.at(victim.key);
    const bool has_only_base = entry.segment->get_top_layer() == 0;
    if (!victim.is_pinned) evicted_rank_ = std::max(evicted_rank_, victim.rank);
    if (has_only_base && !victim.is_pinned) {
      erase_entry(victim.key);
      continue;
    }
    count_bytes(*entry.segment, -1);
    entry.segment->erase_top_layer();
    count_bytes(*entry.segment, 1);
    if (has_only_base) {
      eviction_order_.erase(victim);
    } else {
      update_position(entry);
    }
  }
}

void ContentStore::pin_segment(const CachedSegment& segment) {
  Entry& entry = get_entry(segment);
  entry.usage = {entry.usage.request_count + 1, ++request_count_, evicted_rank_};
  count_bytes(segment, -1);
  ++entry.segment->pin_count_;
  count_bytes(segment, 1);
  update_position(entry);
}

void ContentStore::unpin_segment(const CachedSegment& segment) {
  Entry& entry = get_entry(segment);
  entry.usage.evicted_rank = evicted_rank_;
  count_bytes(segment, -1);
  --entry.segment->pin_count_;
  count_bytes(segment, 1);
  update_position(entry);
}

void ContentStore::erase_segment(SegmentKey key) {
  const CachedSegment* segment = find_segment(key);
  if (segment != nullptr && segment->pin_count_ == 0) erase_entry(key);
}

void ContentStore::erase_stream(StreamId stream) { erase_unpinned(stream); }

void ContentStore::erase_all() { erase_unpinned(std::nullopt); }

void ContentStore::count_bytes(const CachedSegment& segment, int sign) {
  const auto update_count = [sign](std::size_t& total, std::size_t count) {
    total = sign > 0 ? total + count : total - count;
  };
  update_count(byte_count_, segment.byte_count_);
  update_count(base_byte_count_, segment.byte_count_ - segment.enhancement_byte_count_);
  if (segment.pin_count_ == 0) update_count(unpinned_byte_count_, segment.byte_count_);
}

ContentStore::Position ContentStore::select_victim() const {
  const Position& first = *eviction_order_.begin();
  const auto base = eviction_order_.lower_bound({.is_base = true, .rank = -HUGE_VAL});
  const bool are_base_layers_protected =
      static_cast<double>(base_byte_count_) <=
      get_protected_base_share(policy_) * static_cast<double>(max_bytes_);
  if (are_base_layers_protected || base == eviction_order_.end() || base->is_pinned) return first;
  return std::tie(base->rank, base->key) < std::tie(first.rank, first.key) ? *base : first;
}

void ContentStore::update_position(Entry& entry) {
  const CachedSegment& segment = *entry.segment;
  eviction_order_.erase(entry.position);
  const bool is_pinned = segment.pin_count_ > 0;
  const unsigned layer = segment.get_top_layer();
  entry.position = {is_pinned, !is_pinned && layer == 0, policy_(segment, layer, entry.usage),
                    segment.get_manifest()->key};
  eviction_order_.insert(entry.position);
}

void ContentStore::erase_entry(SegmentKey key) {
  const Entry& entry = entries_.at(key);
  count_bytes(*entry.segment, -1);
  eviction_order_.erase(entry.position);
  entries_.erase(key);
}

void ContentStore::erase_unpinned(std::optional<StreamId> stream) {
  std::vector<SegmentKey> keys;
  for (const auto& [key, entry] : entries_) {
    if (entry.segment->pin_count_ == 0 && stream.value_or(key.stream) == key.stream)
      keys.push_back(key);
  }
  for (const SegmentKey key : keys) erase_entry(key);
}

}  // namespace ridgecast
