#include "forwarder/pending_table.hpp"

#include <utility>

namespace ridgecast {
namespace {

constexpr std::size_t kEntryBytes = sizeof(PendingEntry) + sizeof(SegmentKey) + sizeof(void*);
constexpr Duration kMaxTimerDelay = 100ms;

}  // namespace

unsigned Demand::get_granted_layer_count() const { return entry_->get_granted_layer_count(terms); }

bool Demand::has_expired_in_suspension(TimePoint now) const {
  return now - terms.expiry > kMaxTimerDelay;
}

void Demand::detach_from_entry() {
  PendingEntry* entry = std::exchange(entry_, nullptr);
  if (entry == nullptr) return;
  entry->demands.erase(entry->demands.iterator_to(*this));
  entry->table.byte_count_ -= byte_count_;
  if (entry->demands.empty()) entry->table.schedule_service(*entry);
}

PendingEntry::PendingEntry(PendingTable& owner, StreamState& stream_state, SegmentNumber number)
    : table(owner),
      state(stream_state),
      segment_number(number),
      timer(owner.context_.environment.scheduler, [this] { table.service_(*this); }) {}

bool PendingEntry::has_partial_layer() const {
  if (segment == nullptr) return upstream.has_symbols;
  const unsigned layer = segment->get_complete_layer_count();
  for (unsigned block = segment->get_block_count(layer);
       block < segment->get_block_count(layer + 1); ++block) {
    if (segment->get_held_mask(block) != 0) return true;
  }
  return false;
}

bool PendingEntry::has_end_of_partial_layer() const {
  if (segment == nullptr || segment->get_complete_layer_count() == segment->get_layer_count())
    return false;
  const unsigned block = segment->get_block_count(segment->get_complete_layer_count() + 1) - 1;
  return (segment->get_held_mask(block) >>
          (segment->get_manifest()->blocks[block].packet_count - 1)) != 0;
}

unsigned PendingEntry::get_ceiling() const {
  return std::max<unsigned>(upstream.ceiling, get_complete_layer_count());
}

unsigned PendingEntry::get_granted_layer_count(const DemandTerms& terms) const {
  const unsigned playback_count = std::min<unsigned>(terms.playback_layer_count, get_ceiling());
  return std::min(std::max<unsigned>(playback_count, terms.transfer_layer_count),
                  segment != nullptr ? segment->get_layer_count() : kMaxLayerCount);
}

bool PendingEntry::is_satisfied(const DemandTerms& terms) const {
  return segment != nullptr &&
         segment->get_complete_layer_count() >= get_granted_layer_count(terms);
}

void PendingEntry::notify_demands() {
  for (Demand& demand : demands) demand.on_entry_updated();
}

void PendingEntry::fail_demands(ErrorCode reason,
                                const std::function<bool(const Demand&)>& is_selected) {
  for (auto next = demands.begin(); next != demands.end();) {
    Demand& demand = *next++;
    if (is_selected(demand)) demand.on_demand_failed(reason);
  }
}

PendingTable::PendingTable(ForwarderContext& context, Service service)
    : context_(context), service_(std::move(service)) {}

PendingEntry* PendingTable::find_entry(SegmentKey key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : found->second.get();
}

bool PendingTable::attach_demand(Demand& demand, const StreamPtr& stream, SegmentNumber number,
                                 std::size_t byte_count) {
  PendingEntry* entry = find_entry({stream->id, number});
  if (entry == nullptr && entries_.size() >= context_.config.pending_limit) return false;
  if (!reserve_bytes(byte_count + (entry == nullptr ? kEntryBytes : 0))) return false;
  if (entry == nullptr) entry = &create_entry(stream, number);
  demand.entry_ = entry;
  demand.attached_at = context_.now();
  demand.byte_count_ = byte_count;
  entry->demands.push_back(demand);
  schedule_service(*entry);
  return true;
}

bool PendingTable::resize_demand(Demand& demand, std::size_t byte_count) {
  if (byte_count <= demand.byte_count_) return true;
  if (!reserve_bytes(byte_count - demand.byte_count_)) return false;
  demand.byte_count_ = byte_count;
  return true;
}

void PendingTable::set_segment(PendingEntry& entry, CachedSegment& segment) {
  entry.segment = &segment;
  context_.store.pin_segment(segment);
}

void PendingTable::release_segment(PendingEntry& entry) {
  if (entry.segment != nullptr)
    context_.store.unpin_segment(*std::exchange(entry.segment, nullptr));
}

void PendingTable::erase_entry(PendingEntry& entry) {
  release_segment(entry);
  --entry.state.pending_count;
  entry.state.last_used_at = context_.now();
  byte_count_ -= kEntryBytes;
  entries_.erase(entry.get_key());
}

void PendingTable::visit_entries(const std::function<void(PendingEntry&)>& visit) const {
  for (const auto& [key, entry] : entries_) visit(*entry);
}

std::size_t PendingTable::get_free_count() const {
  const std::size_t used_count =
      std::max(entries_.size(), (byte_count_ + kBytesPerEntry - 1) / kBytesPerEntry);
  return context_.config.pending_limit - used_count;
}

void PendingTable::fill_usage(TransportUsage& usage) const {
  usage.pending_count = entries_.size();
  usage.pending_bytes = byte_count_;
  usage.pending_peak_count = peak_count_;
  usage.pending_peak_bytes = peak_byte_count_;
}

bool PendingTable::reserve_bytes(std::size_t byte_count) {
  if (byte_count_ + byte_count > kBytesPerEntry * context_.config.pending_limit) return false;
  byte_count_ += byte_count;
  peak_byte_count_ = std::max(peak_byte_count_, byte_count_);
  return true;
}

PendingEntry& PendingTable::create_entry(const StreamPtr& stream, SegmentNumber number) {
  const TimePoint now = context_.now();
  StreamState& state = context_.streams.acquire_state(stream, now);
  ++state.pending_count;
  auto& entry = entries_[{stream->id, number}] =
      std::make_unique<PendingEntry>(*this, state, number);
  peak_count_ = std::max(peak_count_, entries_.size());
  entry->upstream.waiting_since = now;
  entry->upstream.created_at = now;
  // Starting from the stream's recent ceiling saves a correction down the whole tree.
  if (!context_.is_phone()) entry->upstream.ceiling = state.get_ceiling(now);
  if (CachedSegment* segment = context_.store.find_segment(entry->get_key()))
    set_segment(*entry, *segment);
  return *entry;
}

}  // namespace ridgecast
