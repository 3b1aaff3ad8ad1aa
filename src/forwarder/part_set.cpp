#include "forwarder/part_set.hpp"

namespace ridgecast {

PartSet::PartSet(PendingEntry& whole_entry, const ContentStore& store, unsigned part_count,
                 const RequestTerms& terms)
    : whole_entry_(whole_entry), store_(store), terms_(terms) {
  whole_entry.parts = this;
  for (unsigned index = 0; index < part_count; ++index) waiters_.emplace_back(*this).terms = terms;
  for (unsigned index = 0; index < part_count; ++index) {
    whole_entry.table.attach_waiter(waiters_[index], whole_entry.state.stream,
                                    get_part_key(index).segment, sizeof(PartWaiter));
  }
}

SegmentKey PartSet::get_part_key(unsigned index) const {
  const PartId part{whole_entry_.segment_number, static_cast<std::uint8_t>(index),
                    static_cast<std::uint8_t>(get_part_count())};
  return {whole_entry_.state.stream->id, part.encode_number()};
}

bool PartSet::is_finished() const { return std::ranges::all_of(waiters_, &PartWaiter::is_final); }

bool PartSet::is_intact() const { return std::ranges::all_of(waiters_, &PartWaiter::is_linked); }

unsigned PartSet::count_common_layers() const {
  unsigned layer_count = kMaxLayerCount;
  for (unsigned index = 0; index < get_part_count(); ++index) {
    const CachedSegment* part = store_.find_segment(get_part_key(index));
    layer_count = std::min(layer_count, part != nullptr ? part->get_complete_layer_count() : 0);
  }
  return layer_count;
}

std::vector<ReceivedPart> PartSet::list_parts() const {
  std::vector<ReceivedPart> parts(get_part_count());
  for (unsigned index = 0; index < get_part_count(); ++index) {
    const CachedSegment* part = store_.find_segment(get_part_key(index));
    if (part != nullptr && part->get_complete_layer_count() > 0)
      parts[index].segment = part->to_segment(kMaxLayerCount);
    parts[index].is_final = waiters_[index].is_final();
  }
  return parts;
}

void PartSet::record_progress() {
  ++revision_;
  whole_entry_.table.schedule_service(whole_entry_);
}

void PartSet::PartWaiter::on_entry_updated() {
  const unsigned layer_count = get_entry().get_complete_layer_count();
  if (layer_count == reported_layer_count_ && is_final() == was_final_) return;
  reported_layer_count_ = layer_count;
  was_final_ = is_final();
  owner_.record_progress();
}

void PartSet::PartWaiter::on_request_failed(ErrorCode /*reason*/) {
  detach_from_entry();
  owner_.record_progress();
}

}  // namespace ridgecast
