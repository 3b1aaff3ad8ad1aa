#pragma once

#include "consumer/consumer.hpp"
#include "consumer/layer_policy.hpp"
#include "content/feed_end_state.hpp"
#include "directory/directory.hpp"

namespace ridgecast {

using LayerPolicyFactory =
    std::function<std::unique_ptr<LayerPolicy>(Environment&, const StreamPtr&)>;

/// The parts of a node on which its consumer is built.
struct ConsumerContext {
  Environment& environment;
  Directory& directory;
  SegmentTransport& transport;
  LayerPolicyFactory create_layer_policy;
  /// See InventoryService::poll_feed_end().
  std::function<FeedEndState(const Stream&)> poll_feed_end;
  /// See InventoryService::poll_stored_length().
  std::function<StoredFeedLength(const Stream&)> poll_stored_length;
};

std::unique_ptr<Consumer> create_consumer(ConsumerContext context);

/// Ridgecast's receiver policy. It requests every layer that the airtime controllers on its path
/// admit, since a second control loop in each receiver would make a crowd oscillate.
std::unique_ptr<LayerPolicy> create_ceiling_policy(Environment& environment,
                                                   const StreamPtr& stream);

}  // namespace ridgecast
