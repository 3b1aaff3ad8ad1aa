#pragma once

#include <boost/circular_buffer.hpp>
#include <list>
#include <map>

#include "base/scheduler.hpp"
#include "base/token_bucket.hpp"
#include "forwarder/transport_tuning.hpp"
#include "routing/router.hpp"

namespace ridgecast {

/// Limits the rate of lookups that find nothing, for each stream and for the whole node. A lookup
/// takes a token and returns it if it succeeds, so only misses delay later lookups.
class MissLimiter {
 public:
  explicit MissLimiter(Scheduler& scheduler)
      : scheduler_(scheduler), timer_(scheduler, [this] { grant_tokens(); }) {}

  /// Returns false if the stream of `query` has no token left, or other lookups wait for it.
  bool try_acquire_token(const HolderQuery& query);
  /// Runs `on_granted`, which may destroy the handle, once the lookup for `query` has a token. A
  /// stream's tokens go in turn to the lookup for the fewest layers of the lowest segment, and to
  /// the one farthest from its recent misses, since segments are held and lost in runs. The limiter
  /// must outlive the handle.
  [[nodiscard]] OperationHandle wait_for_token(const HolderQuery& query,
                                               std::function<void()> on_granted);
  void return_token(const HolderQuery& query);

 private:
  static constexpr std::size_t kMissHistorySize = 64;
  /// Greater distances are equal, or scattered requests beyond a stream's end would always win.
  static constexpr SegmentNumber kMaxMissDistance = 128;

  class Lookup;
  struct StreamQueue {
    TokenBucket tokens = kTransportTuning.stream_miss_limit;
    TimePoint granted_at = TimePoint::min();
    bool should_grant_farthest = false;
    /// The latest lookups that have not returned their tokens, oldest first.
    boost::circular_buffer<HolderQuery> misses{kMissHistorySize};
    /// Oldest first.
    std::list<Lookup*> lookups;
  };

  bool has_token(const TokenBucket& tokens) const;
  void consume_token(StreamQueue& queue, const HolderQuery& query);
  /// Returns the stream with a token and a lookup whose last grant is the oldest, or null.
  StreamQueue* select_queue();
  void grant_tokens();

  Scheduler& scheduler_;
  TokenBucket node_tokens_ = kTransportTuning.node_miss_limit;
  /// The streams that have waiting lookups or lack tokens.
  std::map<StreamId, StreamQueue> queues_;
  Timer timer_;
};

}  // namespace ridgecast
