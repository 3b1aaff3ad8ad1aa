#pragma once

#include "forwarder/block_assembler.hpp"
#include "forwarder/pending_table.hpp"

namespace ridgecast {

// What a requester does about the broadcasts that its pole announces.

/// Remembers `status` if it announces a broadcast of a stream that this node plays.
void record_announcement(ForwarderContext& context, Neighbor sender, const BlockStatus& status);

/// Returns true if `status` announces a broadcast for other phones, which must not postpone the
/// request of `entry`.
bool is_unrelated_announcement(const PendingEntry& entry, const BlockStatus& status);

/// Makes `entry` wait for the announced broadcast of its segment, if there is one, and returns true
/// if no request is needed. A few requests are still sent, so that the pole can count its viewers;
/// their `terms` stand for the suppressed ones too.
bool join_announced_broadcast(PendingEntry& entry, DemandTerms& terms, Random& random);

/// Returns how many layers lie below the first enhancement layer of which a third is `missing`. A
/// phone that lacks so much did not hear the layer's broadcast, and would need a whole copy.
unsigned count_repairable_layers(const PendingEntry& entry,
                                 std::span<const BlockRequest::MissingPackets> missing);

/// Returns true if the pole would not repair the next layer of `entry`, so that it can only wait
/// for the broadcast. When a layer is held up, this keeps a whole crowd from asking for it.
bool is_repair_futile(const PendingEntry& entry, const DemandTerms& terms,
                      const BlockAssembler& assembler);

}  // namespace ridgecast
