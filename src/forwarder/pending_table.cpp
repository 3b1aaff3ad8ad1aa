#include "forwarder/pending_table.hpp"

#include <utility>

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {
namespace {

constexpr std::size_t kEntryBytes = sizeof(PendingEntry) + sizeof(SegmentKey) + sizeof(void*);

}  // namespace

void Waiter::detach_from_entry() {
  PendingEntry* entry = std::exchange(entry_, nullptr);
  if (entry == nullptr) return;
  entry->waiters.erase(entry->waiters.iterator_to(*this));
  entry->table.usage_.pending_bytes -= byte_count_;
  if (entry->waiters.empty()) entry->table.schedule_service(*entry);
}

void PendingEntry::schedule_retry(TimePoint time) {
  upstream.retry_at = std::min(upstream.retry_at, time);
  table.schedule_service(*this, upstream.retry_at);
}

PendingEntry* PendingTable::find_entry(SegmentKey key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : found->second.get();
}

bool PendingTable::attach_waiter(Waiter& waiter, const StreamPtr& stream, SegmentNumber number,
                                 std::size_t byte_count) {
  PendingEntry* entry = find_entry({stream->id, number});
  if (entry == nullptr && entries_.size() >= entry_limit_) return false;
  if (!reserve_bytes(byte_count + (entry == nullptr ? kEntryBytes : 0))) return false;
  if (entry == nullptr) entry = &create_entry(stream, number);
  waiter.entry_ = entry;
  waiter.byte_count_ = byte_count;
  entry->waiters.push_back(waiter);
  schedule_service(*entry);
  return true;
}

bool PendingTable::resize_waiter(Waiter& waiter, std::size_t byte_count) {
  if (byte_count <= waiter.byte_count_) return true;
  if (!reserve_bytes(byte_count - waiter.byte_count_)) return false;
  waiter.byte_count_ = byte_count;
  return true;
}

void PendingTable::schedule_service(PendingEntry& entry, TimePoint time) {
  time = std::max(time, scheduler_.now());
  if (entry.is_linked() && entry.service_at <= time) return;
  entry.unlink();
  entry.service_at = time;
  schedule_.insert(entry);
  service_timer_.start_no_later_than(time);
}

PendingEntry* PendingTable::take_due_entry() {
  if (schedule_.empty()) return nullptr;
  PendingEntry& entry = *schedule_.begin();
  if (entry.service_at > scheduler_.now()) {
    service_timer_.start_no_later_than(entry.service_at);
    return nullptr;
  }
  entry.unlink();
  return &entry;
}

void PendingTable::set_segment(PendingEntry& entry, CachedSegment& segment) {
  entry.segment = &segment;
  store_.pin_segment(segment);
  entry.state.highest_found_segment =
      std::max(entry.state.highest_found_segment,
               PartId::decode_number(segment.get_manifest()->key.segment).segment);
}

void PendingTable::release_segment(PendingEntry& entry) {
  if (entry.segment != nullptr) store_.unpin_segment(*std::exchange(entry.segment, nullptr));
}

void PendingTable::erase_entry(PendingEntry& entry) {
  release_segment(entry);
  --entry.state.pending_count;
  entry.state.last_used_at = scheduler_.now();
  usage_.pending_bytes -= kEntryBytes;
  --usage_.pending_count;
  entries_.erase(entry.get_key());
  store_.evict_to_budget();
}

std::size_t PendingTable::get_free_count() const {
  return entry_limit_ -
         std::max(entries_.size(), (usage_.pending_bytes + kBytesPerEntry - 1) / kBytesPerEntry);
}

bool PendingTable::has_room_for_transfer() const {
  return get_free_count() > entry_limit_ / kTransportTuning.playback_reserve_divisor;
}

bool PendingTable::is_within_share(SegmentKey key, bool is_download) const {
  const StreamState* state = streams_.find_state(key.stream);
  if (state == nullptr || state->pending_count < kTransportTuning.guaranteed_entry_count ||
      entries_.contains(key))
    return true;
  const std::size_t used_count = entry_limit_ - get_free_count();
  if (state->is_speculative(key.segment))
    return used_count < entry_limit_ / kTransportTuning.speculation_share_divisor;
  return !is_download || used_count < entry_limit_ / kTransportTuning.download_share_divisor;
}

bool PendingTable::reserve_bytes(std::size_t byte_count) {
  if (usage_.pending_bytes + byte_count > kBytesPerEntry * entry_limit_) return false;
  usage_.pending_bytes += byte_count;
  usage_.pending_peak_bytes = std::max(usage_.pending_peak_bytes, usage_.pending_bytes);
  return true;
}

PendingEntry& PendingTable::create_entry(const StreamPtr& stream, SegmentNumber number) {
  const TimePoint now = scheduler_.now();
  StreamState& state = streams_.acquire_state(stream, now);
  ++state.pending_count;
  auto& entry = entries_[{stream->id, number}] =
      std::make_unique<PendingEntry>(*this, state, number);
  usage_.pending_peak_count = std::max(usage_.pending_peak_count, ++usage_.pending_count);
  entry->created_at = now;
  entry->recovery.restart(now);
  // Starting from the stream's recent ceiling saves a correction down the whole tree.
  entry->upstream.ceiling = state.get_ceiling(now);
  if (CachedSegment* segment = store_.find_segment(entry->get_key())) set_segment(*entry, *segment);
  return *entry;
}

}  // namespace ridgecast
