#pragma once

#include "consumer/consumer_context.hpp"

namespace ridgecast {

/// See Consumer::measure_replaced_feed().
class ReplacedFeedLookup final : public Operation {
 public:
  ReplacedFeedLookup(const ConsumerContext& context, StreamPtr stream,
                     std::function<void(const StreamPtr&)> on_done);

 private:
  void poll_length();
  void finish_lookup(const StreamPtr& stream) { std::exchange(on_done_, {})(StreamPtr(stream)); }

  const ConsumerContext& context_;
  StreamPtr stream_;
  std::function<void(const StreamPtr&)> on_done_;
  TimePoint deadline_;
  OperationHandle head_query_;
  Timer timer_;
};

}  // namespace ridgecast
