#pragma once

#include "forwarder/pending_table.hpp"

namespace ridgecast {

/// Gives `entry` what this node has of it without asking a neighbour: a recent live edge, or the
/// layers on its disk that `terms` ask for. It sets `entry.prefetch` if they are not yet in memory.
void load_local_content(ForwarderContext& context, PendingEntry& entry, const DemandTerms& terms);

}  // namespace ridgecast
