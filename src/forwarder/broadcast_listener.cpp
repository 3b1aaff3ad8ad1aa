#include "forwarder/broadcast_listener.hpp"

#include <bit>

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {

void record_notice(StreamState& state, const BlockStatus& status, TimePoint now) {
  state.record_ceiling(status.key.segment, status.ceiling, now);
  if (StreamState::BroadcastNotice* known = state.find_notice(status.key.segment)) {
    known->ceiling = status.ceiling;
  } else {
    state.notices.push_back({status.key.segment, status.ceiling});
  }
}

bool is_unrelated_notice(const PendingEntry& entry, const BlockStatus& status) {
  const UpstreamRequest& upstream = entry.upstream;
  if (!status.is_broadcast) return false;
  if (upstream.corrupt_count > 0) return true;
  if (upstream.unanswered_count > 0 || (!upstream.has_status && !upstream.is_broadcast))
    return false;
  const bool lacks_base = entry.segment != nullptr && entry.get_complete_layer_count() == 0;
  return status.is_repeat ||
         (upstream.is_broadcast && lacks_base && status.ceiling == upstream.ceiling);
}

bool join_broadcast(PendingEntry& entry, RequestTerms& terms, double crowd_size, Random& random) {
  const StreamState::BroadcastNotice* notice = entry.state.find_notice(entry.segment_number);
  if (notice == nullptr || terms.is_urgent || terms.transfer_layer_count > 0) return false;
  const unsigned sample_interval = std::bit_ceil(static_cast<unsigned>(std::clamp<double>(
      crowd_size / kTransportTuning.sampled_viewer_count, 4, kMaxPhoneViewerCount)));
  // A fixed period makes the pole's count exact over that many segments.
  std::optional<std::uint8_t>& phase = entry.state.sample_phase;
  if (!phase) phase = random.draw_index(kMaxPhoneViewerCount);
  if ((entry.segment_number + *phase) % sample_interval == 0) {
    terms.viewer_count *= sample_interval;
    return false;
  }
  entry.upstream.is_broadcast = true;
  entry.upstream.ceiling = notice->ceiling;
  return true;
}

unsigned count_repairable_layers(const PendingEntry& entry,
                                 std::span<const BlockRequest::MissingPackets> missing) {
  if (entry.segment == nullptr) return kMaxLayerCount;
  const std::vector<Manifest::Block>& blocks = entry.segment->get_manifest()->blocks;
  std::array<int, kMaxLayerCount> spare_counts{};
  for (const Manifest::Block& block : blocks) spare_counts[block.layer] += block.packet_count;
  for (const auto& [block, mask] : missing) {
    if (block < blocks.size())
      spare_counts[blocks[block].layer] -=
          kTransportTuning.repairable_loss_divisor * std::popcount(mask);
  }
  return std::find_if(spare_counts.begin() + 1, spare_counts.end(),
                      [](int count) { return count < 0; }) -
         spare_counts.begin();
}

bool is_layer_unheard(const PendingEntry& entry, const RequestTerms& terms,
                      const BlockAssembler& assembler) {
  const unsigned layer_count = entry.get_complete_layer_count();
  if (!entry.upstream.is_broadcast || entry.upstream.corrupt_count > 0 || layer_count == 0 ||
      terms.transfer_layer_count > 0)
    return false;
  std::size_t missing_count = 0;
  for (const auto& [block, mask] : assembler.list_missing_packets(*entry.segment, layer_count + 1))
    missing_count += std::popcount(mask);
  return layer_count < entry.segment->get_layer_count() &&
         missing_count == entry.segment->get_manifest()->get_packet_count(layer_count);
}

}  // namespace ridgecast
