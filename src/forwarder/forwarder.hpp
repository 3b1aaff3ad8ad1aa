#pragma once

#include "content/segment_transport.hpp"
#include "forwarder/options.hpp"
#include "forwarder/transport_context.hpp"

namespace ridgecast {

/// Creates the block transport: the pending table, cache and pipelines of one node.
std::unique_ptr<SegmentTransport> create_forwarder(const TransportContext& context,
                                                   const ForwarderOptions& options = {});

}  // namespace ridgecast
