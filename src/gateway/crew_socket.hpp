#pragma once

#include "gateway/http/exchange.hpp"
#include "gateway/playout/playout_service.hpp"
#include "node/node.hpp"

namespace ridgecast::gateway {

/// Accepts the WebSocket on which an enrolled device makes one request. docs/crew.md defines it.
void open_crew_socket(http::Exchange& exchange, Node& node, PlayoutService& playout);

}  // namespace ridgecast::gateway
