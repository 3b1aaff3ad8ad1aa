#include "forwarder/data_pipeline.hpp"

namespace ridgecast {

Reception DataPipeline::on_manifest(Neighbor sender, StreamState& state,
                                    const ManifestHeader& header, const Buffer& packet) {
  PendingEntry* entry = table_.find_entry(header.key);
  if (!is_acceptable(sender, entry) || (entry != nullptr && entry->segment != nullptr)) return {};
  if (!has_valid_key_(*state.stream) && !is_trusted_(sender)) {
    environment_.counters.increment("drop.manifest_key_invalid");
    return {};
  }
  CachedSegment* segment = verify_and_store(state, header.key, packet);
  if (segment == nullptr) return finish_reception({entry, BlockAssembler::Outcome::corrupt});
  if (is_phone_) state.pole_path = header.path;
  if (header.age && !segment->published_at) {
    segment->published_at =
        state.advance_edge(segment->get_manifest()->key.segment, environment_.now() - *header.age);
    // A part does not advance the edge, so there may be none yet.
    if (is_trusted_(sender) && state.edge &&
        state.edge->segment == segment->get_manifest()->key.segment)
      state.path.source_delay = header.path.source_delay;
  }
  if (entry != nullptr) table_.set_segment(*entry, *segment);
  return finish_reception({.entry = entry,
                           .outcome = assembler_.verify_held_symbols(*segment),
                           .is_overheard = header.is_after_symbols});
}

Reception DataPipeline::on_symbol(Neighbor sender, const SymbolHeader& header,
                                  const Buffer& symbol) {
  PendingEntry* entry = table_.find_entry(header.key);
  if (!is_acceptable(sender, entry)) return {};
  // One polluted repair symbol spoils a whole decoding, so after the first only packets are used.
  if (entry != nullptr && entry->recovery.has_corrupt_frame() &&
      header.symbol >= header.packet_count)
    return {};
  CachedSegment* segment = entry != nullptr ? entry->segment : store_.find_segment(header.key);
  return finish_reception({entry, assembler_.add_symbol(segment, header, symbol), header.layer});
}

Reception DataPipeline::on_captured_symbol(Neighbor sender, const SymbolHeader& header,
                                           const Buffer& symbol) {
  const PendingEntry* entry = table_.find_entry(header.key);
  // After a corrupt frame, the entry gets its packets from its upstream neighbour alone.
  if (entry == nullptr || !entry->upstream.neighbor || entry->recovery.has_corrupt_frame() ||
      header.layer >= entry->count_requested_layers())
    return {};
  const unsigned layer_count = entry->get_complete_layer_count();
  Reception reception = on_symbol(sender, header, symbol);
  reception.is_overheard = true;
  reception.has_completed_layer = entry->get_complete_layer_count() > layer_count;
  return reception;
}

void DataPipeline::add_unrequested_symbols(PendingEntry& entry,
                                           std::span<const UnrequestedSymbols::Symbol> symbols) {
  if (symbols.empty() || entry.recovery.has_corrupt_frame()) return;
  environment_.counters.increment("forwarder.unrequested_symbols_used", symbols.size());
  entry.recovery.record_capture();
  for (const auto& [header, bytes] : symbols) {
    if (finish_reception({&entry, assembler_.add_symbol(entry.segment, header, bytes)}).outcome ==
        BlockAssembler::Outcome::corrupt) {
      entry.recovery.record_corrupt_frame();
      return;
    }
  }
}

bool DataPipeline::is_acceptable(Neighbor sender, const PendingEntry* entry) const {
  if (entry != nullptr && entry->upstream.neighbor == sender) return true;
  return (entry != nullptr || is_phone_) && is_trusted_(sender);
}

CachedSegment* DataPipeline::verify_and_store(const StreamState& state, SegmentKey key,
                                              const Buffer& packet) {
  if (CachedSegment* cached = store_.find_segment(key)) return cached;
  const PartId part = PartId::decode_number(key.segment);
  auto manifest = part.count > 1 ? verify_part_manifest(*state.stream, part, packet)
                                 : verify_manifest(*state.stream, packet);
  if (!manifest || (key.segment == kAnySegment ? is_part_number((*manifest)->key.segment)
                                               : (*manifest)->key != key))
    return nullptr;
  return &store_.insert_manifest(*state.stream, std::move(*manifest));
}

Reception DataPipeline::finish_reception(const Reception& reception) {
  if (reception.outcome == BlockAssembler::Outcome::corrupt)
    environment_.counters.increment("drop.verification_failed");
  if (reception.outcome >= BlockAssembler::Outcome::stored) store_.evict_to_budget();
  return reception;
}

}  // namespace ridgecast
