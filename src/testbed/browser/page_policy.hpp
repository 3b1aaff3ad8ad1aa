#pragma once

#include "consumer/layer_policy.hpp"

namespace ridgecast::testbed {

/// Chooses layers as web/src/playback/link_estimator.ts does.
std::unique_ptr<LayerPolicy> create_page_policy(const StreamPtr& stream);

}  // namespace ridgecast::testbed
