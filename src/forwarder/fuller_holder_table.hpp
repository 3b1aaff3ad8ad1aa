#pragma once

#include "forwarder/miss_limiter.hpp"

namespace ridgecast {

/// For each stream whose nearest holder has only the lower layers, finds and remembers one that has
/// more. The search runs in the background, so playback never waits for it.
class FullerHolderTable {
 public:
  FullerHolderTable(Scheduler& scheduler, HolderLocator& locator, MissLimiter& limiter)
      : scheduler_(scheduler), locator_(locator), limiter_(limiter) {}

  /// Searches for a holder of `query`, and then of more layers, up to `max_layer_count`. It does
  /// nothing soon after the stream's previous search.
  /// `on_found` runs for each holder that it finds.
  void start_search(const HolderQuery& query, unsigned max_layer_count,
                    std::function<void()> on_found);
  std::optional<NodeId> find_holder(StreamId stream);
  /// Forgets `holder` if it is the one that is known for `stream`.
  void erase_holder(StreamId stream, NodeId holder);

 private:
  struct Entry {
    std::optional<NodeId> holder;
    TimePoint searched_at;
    TimePoint used_at;
    std::function<void()> on_found;
    OperationHandle search;
  };

  void run_search(Entry& entry, const HolderQuery& query, unsigned max_layer_count);

  Scheduler& scheduler_;
  HolderLocator& locator_;
  MissLimiter& limiter_;
  std::map<StreamId, Entry> entries_;
};

}  // namespace ridgecast
