#include "forwarder/broadcast_listener.hpp"

#include <bit>

namespace ridgecast {
namespace {

/// One suppressed request in this many is sent all the same.
constexpr std::uint16_t kCensusInterval = 16;
/// An enhancement layer that lacks more than one packet in this many is not repaired.
constexpr int kRepairableLossDivisor = 3;

}  // namespace

void record_announcement(ForwarderContext& context, Neighbor sender, const BlockStatus& status) {
  if (!status.is_broadcast || status.is_repeat || status.refusal) return;
  StreamState* state = context.streams.find_state(status.key.stream);
  if (state == nullptr || !context.is_phone() || !context.options.use_suppression ||
      context.router.get_neighbor_role(sender) != KeyRole::pole) {
    return;
  }
  state->record_ceiling(status.key.segment, status.ceiling, context.now());
  if (StreamState::Announcement* known = state->find_announcement(status.key.segment)) {
    known->ceiling = status.ceiling;
  } else {
    state->announcements.push_back({status.key.segment, status.ceiling});
  }
}

bool is_unrelated_announcement(const PendingEntry& entry, const BlockStatus& status) {
  const UpstreamRequest& upstream = entry.upstream;
  if (!status.is_broadcast) return false;
  if (upstream.corrupt_count > 0) return true;
  if (upstream.unanswered_count > 0) return false;
  const bool lacks_base = entry.segment != nullptr && entry.get_complete_layer_count() == 0;
  return status.is_repeat ||
         (upstream.is_broadcast && lacks_base && status.ceiling == upstream.ceiling);
}

bool join_announced_broadcast(PendingEntry& entry, DemandTerms& terms, Random& random) {
  const StreamState::Announcement* announcement =
      entry.state.find_announcement(entry.segment_number);
  if (announcement == nullptr || terms.is_urgent || terms.transfer_layer_count > 0) return false;
  if (random.draw_index(kCensusInterval) == 0) {
    terms.viewer_count *= kCensusInterval;
    return false;
  }
  entry.upstream.is_broadcast = true;
  entry.upstream.ceiling = announcement->ceiling;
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
      spare_counts[blocks[block].layer] -= kRepairableLossDivisor * std::popcount(mask);
  }
  return std::find_if(spare_counts.begin() + 1, spare_counts.end(),
                      [](int count) { return count < 0; }) -
         spare_counts.begin();
}

bool is_repair_futile(const PendingEntry& entry, const DemandTerms& terms,
                      const BlockAssembler& assembler) {
  const unsigned layer_count = entry.get_complete_layer_count();
  if (!entry.upstream.is_broadcast || entry.upstream.corrupt_count > 0 || layer_count == 0 ||
      terms.transfer_layer_count > 0)
    return false;
  return count_repairable_layers(
             entry, assembler.list_missing_packets(*entry.segment, layer_count + 1)) <= layer_count;
}

}  // namespace ridgecast
