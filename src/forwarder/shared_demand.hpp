#pragma once

#include "forwarder/airtime_controller.hpp"
#include "forwarder/listener_state.hpp"

namespace ridgecast {

/// The demand of one neighbour for a live feed, and how well it captures.
struct SharedDemand {
  Demand* demand = nullptr;
  const ListenerState* listener = nullptr;
};

/// Sets Demand::copy_shares for `siblings`, the flows of one feed on one face, so that each layer's
/// shared transmission is charged once. A listener pays for its own repairs, and the rest is
/// divided by the bids of those who get the layer or, if nobody does, of those who ask for it.
void share_transmissions(std::span<const SharedDemand> siblings);

}  // namespace ridgecast
