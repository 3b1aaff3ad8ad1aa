#pragma once

#include "base/random.hpp"
#include "forwarder/block_assembler.hpp"
#include "forwarder/pending_entry.hpp"

namespace ridgecast {

// What a phone does about a broadcast notice: a status that says that a segment will be broadcast.

void record_notice(StreamState& state, const BlockStatus& status, TimePoint now);

/// Returns true if `status` is a notice for other phones, which must not postpone the request of
/// `entry`.
bool is_unrelated_notice(const PendingEntry& entry, const BlockStatus& status);

/// Makes `entry` wait for the broadcast of its segment, if it has had a notice, and returns true if
/// no request is needed. A sample of the `crowd_size` viewers in the cell still send theirs, so
/// that the pole can count them; their `terms` stand for the suppressed requests too.
bool join_broadcast(PendingEntry& entry, RequestTerms& terms, double crowd_size, Random& random);

/// Returns how many layers lie below the first enhancement layer of which half is `missing`. A
/// phone that lacks so much did not hear the layer's broadcast, and would need a whole copy.
unsigned count_repairable_layers(const PendingEntry& entry,
                                 std::span<const BlockRequest::MissingPackets> missing);

/// Returns true if nothing of the next enhancement layer of `entry` has arrived, so that its
/// broadcast has probably not begun. When a layer is held up, this keeps a whole crowd from asking.
bool is_layer_unheard(const PendingEntry& entry, const RequestTerms& terms,
                      const BlockAssembler& assembler);

}  // namespace ridgecast
