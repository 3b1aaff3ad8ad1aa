#include "custody/segment_store.hpp"

#include <fmt/format.h>

#include <bit>
#include <numeric>
#include <utility>

#include "base/storage_codec.hpp"
#include "custody/segment_keys.hpp"

namespace ridgecast {
namespace {

/// The number is the format version. Keys of other versions are neither read nor erased.
constexpr std::string_view kIndexPrefix = "segment-index/1/";
constexpr std::string_view kPartPrefix = "segment/1/";
/// A disk can fill before the store reaches its capacity, so a failed write evicts this much.
constexpr std::uint64_t kBytesEvictedOnFailure = 64 << 20;
/// One retry after evicting unpinned segments, and one after evicting retained ones.
constexpr unsigned kWriteRetryCount = 2;
constexpr Duration kRereadInterval = 1s;
constexpr Duration kErasureRetryInterval = 5s;

std::string make_index_key(SegmentKey key) {
  return make_storage_key(kIndexPrefix, key.stream, key.segment);
}

std::string make_part_key(SegmentKey key, unsigned part) {
  return make_storage_key(kPartPrefix, key.stream, key.segment, static_cast<std::uint8_t>(part));
}

std::uint32_t measure_value(const Storage::Value& value) {
  std::uint32_t size = 0;
  for (const Buffer& packet : value) size += packet.size();
  return size;
}

std::uint64_t sum_sizes(std::span<const std::uint32_t> part_sizes) {
  return std::accumulate(part_sizes.begin(), part_sizes.end(), std::uint64_t{0});
}

Storage::Value get_part(const Segment& segment, unsigned part) {
  return part == 0 ? Storage::Value{segment.manifest->packet} : segment.layers[part - 1];
}

}  // namespace

SegmentStore::SegmentStore(Environment& environment, std::uint64_t capacity_bytes,
                           std::uint64_t max_unpinned_bytes, Loading loading)
    : environment_(environment),
      capacity_bytes_(capacity_bytes),
      max_unpinned_bytes_(max_unpinned_bytes),
      eviction_timer_(environment.scheduler, [this] { reclaim_space(); }),
      retry_timer_(environment.scheduler, [this] { prefetch_unreadable_part(); }),
      erasure_timer_(environment.scheduler, [this] {
        erase_absent_parts(std::exchange(unerased_keys_, {}), /*should_overwrite=*/true);
      }) {
  if (loading == Loading::immediate) load_entries();
}

void SegmentStore::load_entries() {
  load_index();
  reconcile_index();
  is_loaded_ = true;
}

void SegmentStore::load_index() {
  std::vector<SegmentKey> corrupt_keys;
  environment_.storage.scan_prefix(kIndexPrefix, [&](std::string_view name, const auto& value) {
    ByteReader key_reader(to_bytes(name.substr(kIndexPrefix.size())));
    const SegmentKey key = custody::read_segment_key(key_reader);
    ByteReader reader = decode_checked_value(value);
    update_entry(key, [&](Entry& entry) {
      for (auto& size : entry.part_sizes) size = reader.read_integer<std::uint32_t>();
    });
    if (!reader.is_complete()) corrupt_keys.push_back(key);
  });
  for (const SegmentKey key : corrupt_keys) reindex_segment(key);
}

void SegmentStore::reconcile_index() {
  std::map<SegmentKey, std::bitset<kPartCount>> differences;
  for (const auto& [key, entry] : entries_) {
    auto& parts = differences[key];
    for (unsigned part = 0; part < kPartCount; ++part) parts[part] = entry.part_sizes[part] > 0;
  }
  environment_.storage.scan_keys(kPartPrefix, [&](std::string_view name) {
    ByteReader reader(to_bytes(name.substr(kPartPrefix.size())));
    const SegmentKey key = custody::read_segment_key(reader);
    const auto part = reader.read_integer<std::uint8_t>();
    if (reader.is_complete() && part < kPartCount) differences[key].flip(part);
  });
  for (const auto& [key, parts] : differences) {
    if (parts.any()) reindex_segment(key);
  }
}

void SegmentStore::reindex_segment(SegmentKey key) {
  PartSizes sizes{};
  for (unsigned part = 0; part < kPartCount; ++part) {
    const auto value = environment_.storage.read_value(make_part_key(key, part));
    if (value) sizes[part] = measure_value(*value);
  }
  update_entry(key, [&](Entry& entry) { entry.part_sizes = sizes; });
}

SegmentStore::PartSizes SegmentStore::get_part_sizes(SegmentKey key) const {
  const auto found = entries_.find(key);
  if (found == entries_.end()) return {};
  PartSizes sizes = found->second.part_sizes;
  for (unsigned part = 0; part < kPartCount; ++part) {
    if (found->second.unreadable_parts[part]) sizes[part] = 0;
  }
  return sizes;
}

std::set<SegmentKey> SegmentStore::list_segments() const {
  std::set<SegmentKey> keys;
  for (const auto& [key, entry] : entries_) {
    if (sum_sizes(entry.part_sizes) > 0) keys.insert(keys.end(), key);
  }
  return keys;
}

std::vector<StreamId> SegmentStore::list_streams() const {
  std::vector<StreamId> streams;
  for (auto next = entries_.begin(); next != entries_.end();
       next = entries_.upper_bound({streams.back(), kAnySegment})) {
    streams.push_back(next->first.stream);
  }
  return streams;
}

bool SegmentStore::is_pinned(SegmentKey key) const {
  const auto found = entries_.find(key);
  return found != entries_.end() && found->second.pin_count > 0;
}

std::uint64_t SegmentStore::get_segment_bytes(SegmentKey key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? 0 : sum_sizes(found->second.part_sizes);
}

unsigned SegmentStore::get_layer_count(SegmentKey key) const {
  const PartSizes sizes = get_part_sizes(key);
  const unsigned present_count = std::ranges::find(sizes, 0) - sizes.begin();
  return std::max(present_count, 1U) - 1;
}

std::optional<SegmentNumber> SegmentStore::find_last_segment(StreamId stream) const {
  for (const auto& item : custody::get_reversed_stream_range(entries_, stream)) {
    if (get_layer_count(item.first) > 0) return item.first.segment;
  }
  return std::nullopt;
}

std::optional<SegmentNumber> SegmentStore::find_last_unreadable_segment(StreamId stream) const {
  if (unreadable_parts_.empty()) return std::nullopt;
  for (const auto& [key, entry] : custody::get_reversed_stream_range(entries_, stream)) {
    if (entry.unreadable_parts.any()) return key.segment;
  }
  return std::nullopt;
}

std::optional<SegmentNumber> SegmentStore::find_next_segment(SegmentKey key) const {
  for (auto next = entries_.lower_bound(key);
       next != entries_.end() && next->first < SegmentKey{key.stream, kAnySegment}; ++next) {
    if (get_layer_count(next->first) > 0) return next->first.segment;
  }
  return std::nullopt;
}

OperationHandle SegmentStore::prefetch_segment(SegmentKey key, unsigned layer_count,
                                               const std::function<void()>& on_ready) {
  if (get_layer_count(key) == 0) return nullptr;
  std::vector<std::string> part_keys;
  for (unsigned part = 0; part <= std::min(layer_count, kMaxLayerCount); ++part)
    part_keys.push_back(make_part_key(key, part));
  return environment_.storage.prefetch_values(part_keys, on_ready);
}

ManifestPtr SegmentStore::load_manifest(const Stream& stream, SegmentNumber number) {
  const SegmentKey key{stream.id, number};
  const auto value = read_part(key, 0);
  if (!value) return nullptr;
  if (value->size() == 1) {
    const auto manifest = verify_manifest(stream, value->front());
    if (manifest && (*manifest)->key == key) return *manifest;
  }
  mark_corrupt(key, 0);
  return nullptr;
}

std::optional<LayerPackets> SegmentStore::load_layer(const Manifest& manifest, unsigned layer) {
  const unsigned part = layer + 1;
  if (layer >= kMaxLayerCount) return std::nullopt;
  auto packets = read_part(manifest.key, part);
  if (!packets || verify_layer(manifest, layer, *packets)) return packets;
  mark_corrupt(manifest.key, part);
  return std::nullopt;
}

bool SegmentStore::verify_segment(const Stream& stream, SegmentNumber number,
                                  unsigned layer_count) {
  const ManifestPtr manifest = load_manifest(stream, number);
  for (unsigned layer = 0; layer < layer_count; ++layer) {
    if (!manifest || !load_layer(*manifest, layer)) return false;
  }
  return true;
}

Result<> SegmentStore::store_segment(const Segment& segment, Callback<unsigned> on_synced) {
  return write_segment(segment, std::move(on_synced), kWriteRetryCount);
}

Result<> SegmentStore::write_segment(const Segment& segment, Callback<unsigned> on_synced,
                                     unsigned retry_count) {
  const SegmentKey key = segment.manifest->key;
  PartSizes new_sizes{};
  for (unsigned part = 0; part <= segment.layers.size(); ++part) {
    if (get_part_sizes(key)[part] == 0) new_sizes[part] = measure_value(get_part(segment, part));
  }
  pin_segment(key);
  if (pinned_bytes_ + sum_sizes(new_sizes) > capacity_bytes_) {
    unpin_segment(key);
    environment_.counters.increment("drop.segment_store_full");
    return make_error(ErrorCode::storage_failure,
                      fmt::format("the segment store is full: {} of {} bytes are in use",
                                  pinned_bytes_, capacity_bytes_));
  }
  evict_segments(sum_sizes(new_sizes));
  write_parts(segment, new_sizes);
  environment_.storage.sync_writes([this, segment, key, new_sizes, retry_count,
                                    written_count = get_layer_count(key),
                                    eviction_count = failure_eviction_count_,
                                    on_synced = std::move(on_synced)](const Result<>& result) {
    for (unsigned part = 0; part < kPartCount; ++part) {
      if (new_sizes[part] > 0) entries_.at(key).unsynced_parts.reset(part);
    }
    if (!result) undo_parts(key, new_sizes);
    // The writes that were in progress together share one eviction.
    if (!result && retry_count > 0 &&
        (failure_eviction_count_ != eviction_count || evict_after_failure(unpinned_) ||
         evict_after_failure(retained_)) &&
        write_segment(segment, on_synced, retry_count - 1)) {
      return unpin_segment(key);
    }
    // The retry of an earlier write, with lower layers of this segment, may still be pending.
    on_synced(result.map([&] { return std::min(written_count, count_durable_layers(key)); }));
    unpin_segment(key);
  });
  return {};
}

void SegmentStore::write_parts(const Segment& segment, const PartSizes& new_sizes) {
  const SegmentKey key = segment.manifest->key;
  Bytes index_value;
  for (unsigned part = 0; part < kPartCount; ++part) {
    if (new_sizes[part] > 0) {
      environment_.storage.write_value(make_part_key(key, part), get_part(segment, part));
      set_part_size(key, part, new_sizes[part]);
      entries_.at(key).unsynced_parts.set(part);
    }
    ByteWriter(index_value).write_integer(get_part_sizes(key)[part]);
  }
  environment_.storage.write_value(make_index_key(key),
                                   encode_checked_value(std::move(index_value)));
}

void SegmentStore::undo_parts(SegmentKey key, const PartSizes& new_sizes) {
  environment_.counters.increment("drop.segment_write_failed");
  for (unsigned part = 0; part < kPartCount; ++part) {
    if (new_sizes[part] > 0) set_part_size(key, part, 0);
  }
}

unsigned SegmentStore::count_durable_layers(SegmentKey key) const {
  const auto synced_count =
      static_cast<unsigned>(std::countr_zero(entries_.at(key).unsynced_parts.to_ulong()));
  return std::min(get_layer_count(key), std::max(synced_count, 1U) - 1);
}

bool SegmentStore::evict_unpinned_segments() { return evict_after_failure(unpinned_); }

bool SegmentStore::evict_after_failure(const EvictionQueue& queue) {
  if (queue.bytes == 0) return false;
  ++failure_eviction_count_;
  trim_queue(queue, queue.bytes - std::min(queue.bytes, kBytesEvictedOnFailure));
  if (failure_eviction_listener_) failure_eviction_listener_();
  return true;
}

void SegmentStore::pin_segment(SegmentKey key) {
  update_entry(key, [](Entry& entry) {
    ++entry.pin_count;
    entry.is_protected = false;
  });
}

void SegmentStore::unpin_segment(SegmentKey key) {
  update_entry(key, [&](Entry& entry) {
    if (--entry.pin_count == 0 && entry.is_discarded) keys_to_discard_.push_back(key);
  });
  eviction_timer_.start_after(0s);
}

void SegmentStore::retain_segment(SegmentKey key, TimePoint custody_ended_at) {
  update_entry(key, [&](Entry& entry) {
    entry.custody_ended_at = entry.retain_count++ == 0
                                 ? custody_ended_at
                                 : std::max(entry.custody_ended_at, custody_ended_at);
  });
}

void SegmentStore::set_custody_end(SegmentKey key, TimePoint custody_ended_at) {
  update_entry(key, [&](Entry& entry) { entry.custody_ended_at = custody_ended_at; });
}

void SegmentStore::protect_unpinned_segments(
    const std::function<bool(SegmentKey)>& should_protect) {
  for (const auto& [time, key] : std::set(unpinned_.keys)) {
    if (!should_protect(key)) continue;
    update_entry(key, [](Entry& entry) {
      entry.is_protected = true;
      entry.custody_ended_at = TimePoint::max();
    });
  }
}

void SegmentStore::release_segment(SegmentKey key) {
  // The pin applies a pending discard_stream() when it ends.
  pin_segment(key);
  --entries_[key].retain_count;
  unpin_segment(key);
}

void SegmentStore::discard_stream(StreamId stream, SegmentNumber first, SegmentNumber end) {
  std::vector<SegmentKey> unpinned_keys;
  for (auto& [key, entry] : boost::make_iterator_range(entries_.lower_bound({stream, first}),
                                                       entries_.lower_bound({stream, end}))) {
    entry.is_discarded = true;
    if (entry.pin_count + entry.retain_count == 0) unpinned_keys.push_back(key);
  }
  // Evicted segments have no entry, but the disk may still have their bytes.
  if (unpinned_keys.empty()) environment_.storage.overwrite_free_space();
  erase_segments(unpinned_keys, /*should_overwrite=*/true);
}

void SegmentStore::discard_segments(std::vector<SegmentKey> keys) {
  std::erase_if(keys, [&](SegmentKey key) {
    const auto found = entries_.find(key);
    return found == entries_.end() || found->second.pin_count + found->second.retain_count > 0;
  });
  erase_segments(keys, /*should_overwrite=*/true);
}

void SegmentStore::set_corruption_listener(std::function<void(SegmentKey)> listener) {
  corruption_listener_ = std::move(listener);
}

void SegmentStore::set_failure_eviction_listener(std::function<void()> listener) {
  failure_eviction_listener_ = std::move(listener);
}

void SegmentStore::update_entry(SegmentKey key, const std::function<void(Entry&)>& modify) {
  Entry& entry = entries_[key];
  const auto get_queue = [&]() -> EvictionQueue& {
    return entry.retain_count > 0 || entry.is_protected ? retained_ : unpinned_;
  };
  (entry.pin_count > 0 ? pinned_bytes_ : get_queue().bytes) -= sum_sizes(entry.part_sizes);
  get_queue().keys.erase({entry.queued_at, key});
  modify(entry);
  const std::uint64_t size = sum_sizes(entry.part_sizes);
  if (entry.pin_count > 0) {
    pinned_bytes_ += size;
  } else if (size > 0) {
    get_queue().bytes += size;
    entry.queued_at = &get_queue() == &retained_ ? entry.custody_ended_at : environment_.now();
    get_queue().keys.emplace(entry.queued_at, key);
  } else if (entry.retain_count == 0) {
    // An evicted entry keeps its count, which release_segment() will lower.
    entries_.erase(key);
  }
}

void SegmentStore::set_part_size(SegmentKey key, unsigned part, std::uint32_t size) {
  update_entry(key, [&](Entry& entry) {
    entry.part_sizes[part] = size;
    entry.unreadable_parts.reset(part);
  });
}

std::optional<Storage::Value> SegmentStore::read_part(SegmentKey key, unsigned part) {
  if (get_part_sizes(key)[part] == 0) return std::nullopt;
  auto value = environment_.storage.read_value(make_part_key(key, part));
  if (value) return value;
  environment_.counters.increment("drop.segment_corrupt_on_disk");
  entries_.at(key).unreadable_parts.set(part);
  if (unreadable_parts_.empty()) retry_timer_.start_after(kRereadInterval);
  unreadable_parts_.emplace_back(key, part);
  if (corruption_listener_) corruption_listener_(key);
  return std::nullopt;
}

void SegmentStore::prefetch_unreadable_part() {
  const auto [key, part] = unreadable_parts_.front();
  retry_prefetch_ = environment_.storage.prefetch_values({make_part_key(key, part)},
                                                         [this] { retry_unreadable_part(); });
  if (!retry_prefetch_) retry_unreadable_part();
}

void SegmentStore::retry_unreadable_part() {
  retry_prefetch_.reset();
  const auto [key, part] = unreadable_parts_.front();
  unreadable_parts_.pop_front();
  Duration delay = 0s;
  if (const auto found = entries_.find(key);
      found != entries_.end() && found->second.unreadable_parts[part]) {
    if (environment_.storage.read_value(make_part_key(key, part))) {
      found->second.unreadable_parts.reset(part);
    } else {
      unreadable_parts_.emplace_back(key, part);
      delay = kRereadInterval;
    }
  }
  if (!unreadable_parts_.empty()) retry_timer_.start_after(delay);
}

void SegmentStore::mark_corrupt(SegmentKey key, unsigned part) {
  environment_.counters.increment("drop.segment_corrupt_on_disk");
  set_part_size(key, part, 0);
  if (corruption_listener_) corruption_listener_(key);
}

void SegmentStore::reclaim_space() {
  discard_segments(std::exchange(keys_to_discard_, {}));
  evict_segments(0);
}

void SegmentStore::evict_segments(std::uint64_t required_bytes) {
  const std::uint64_t spare_bytes =
      capacity_bytes_ - std::min(pinned_bytes_ + required_bytes, capacity_bytes_);
  trim_queue(unpinned_,
             std::min(max_unpinned_bytes_, spare_bytes - std::min(spare_bytes, retained_.bytes)));
  trim_queue(retained_, spare_bytes);
}

void SegmentStore::free_disk_space(std::uint64_t write_bytes) {
  std::uint64_t missing_bytes = environment_.storage.get_missing_bytes(write_bytes);
  for (const EvictionQueue* queue : {&unpinned_, &retained_}) {
    const std::uint64_t evicted_bytes = std::min(missing_bytes, queue->bytes);
    trim_queue(*queue, queue->bytes - evicted_bytes);
    missing_bytes -= evicted_bytes;
  }
}

void SegmentStore::trim_queue(const EvictionQueue& queue, std::uint64_t max_bytes) {
  std::vector<SegmentKey> victims;
  std::uint64_t remaining_bytes = queue.bytes;
  for (auto oldest = queue.keys.begin(); remaining_bytes > max_bytes; ++oldest) {
    victims.push_back(oldest->second);
    remaining_bytes -= get_segment_bytes(oldest->second);
  }
  erase_segments(victims, /*should_overwrite=*/false);
}

void SegmentStore::erase_segments(std::span<const SegmentKey> keys, bool should_overwrite) {
  if (keys.empty()) return;
  for (const SegmentKey key : keys) {
    update_entry(key, [](Entry& entry) {
      entry.part_sizes = {};
      entry.unreadable_parts.reset();
    });
  }
  erase_absent_parts({keys.begin(), keys.end()}, should_overwrite);
}

void SegmentStore::erase_absent_parts(std::set<SegmentKey> keys, bool should_overwrite) {
  for (const SegmentKey key : keys) {
    // A segment may have been stored again since its erasure failed.
    const auto found = entries_.find(key);
    for (unsigned part = 0; part < kPartCount; ++part) {
      if (found != entries_.end() && found->second.part_sizes[part] > 0) continue;
      should_overwrite ? environment_.storage.destroy_value(make_part_key(key, part))
                       : environment_.storage.erase_value(make_part_key(key, part));
    }
    if (get_segment_bytes(key) == 0) environment_.storage.erase_value(make_index_key(key));
  }
  environment_.storage.sync_writes([this, keys = std::move(keys)](const Result<>& result) {
    if (result) return;
    unerased_keys_.insert(keys.begin(), keys.end());
    erasure_timer_.start_no_later_than(environment_.now() + kErasureRetryInterval);
  });
}

}  // namespace ridgecast
