#pragma once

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

}  // namespace ridgecast
