#pragma once

#include <map>

#include "base/scheduler.hpp"
#include "content/stream.hpp"

namespace ridgecast::gateway {

/// Limits the layers that browsers get, so that their unicast copies fit the access radio.
class AccessBudget {
 public:
  explicit AccessBudget(const Scheduler& scheduler) : scheduler_(scheduler) {}

  /// Counts `id` as a viewer of `stream` for a few seconds, and returns its layer ceiling.
  unsigned admit_viewer(ViewerId id, const StreamPtr& stream, unsigned max_layer_count,
                        double byte_capacity);

 private:
  struct Viewer {
    StreamPtr stream;
    unsigned max_layer_count = 0;
    unsigned ceiling = 1;
    TimePoint expiry;
  };

  const Scheduler& scheduler_;
  std::map<ViewerId, Viewer> viewers_;
};

}  // namespace ridgecast::gateway
