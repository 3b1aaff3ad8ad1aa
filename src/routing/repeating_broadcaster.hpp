#pragma once

#include <map>

#include "routing/secure_link.hpp"

namespace ridgecast::routing {

/// Broadcasts each queued record several times. Records share frames, and first copies go first
/// where the budget has no room for all.
class RepeatingBroadcaster {
 public:
  static constexpr std::size_t kMaxQueueLength = 1024;

  RepeatingBroadcaster(Environment& environment, SecureLink& link, const NeighborTable& neighbors);

  /// A node with few neighbours doubles `copy_count`, because few other nodes repeat its flood.
  void enqueue_record(Bytes record, unsigned copy_count, ControlClass first_copy_class);
  /// Returns the last time at which the queue exceeded one frame or the budget, so that
  /// copies were delayed.
  TimePoint get_backlog_time() const { return backlog_at_; }

 private:
  struct Entry {
    Bytes record;
    unsigned copy_count = 0;
    ControlClass first_copy_class{};
    TimePoint expires_at;
  };

  void broadcast_frame();

  Environment& environment_;
  SecureLink& link_;
  const NeighborTable& neighbors_;
  /// Ordered by the number of copies already sent.
  std::multimap<unsigned, Entry> queue_;
  TimePoint backlog_at_ = TimePoint::min();
  Timer timer_;
};

}  // namespace ridgecast::routing
