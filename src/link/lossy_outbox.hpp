#pragma once

#include <set>

#include "base/environment.hpp"
#include "base/token_bucket.hpp"
#include "link/frame_queue.hpp"
#include "link/traffic_source.hpp"

namespace ridgecast {

class Face;

/// The control frames for backbone neighbours that lose most frames. Each such frame takes
/// several milliseconds of retries and backoffs, during which the driver sends nothing else. So
/// beyond a small rate they go out only when the face has nothing else to send.
class LossyOutbox final : public TrafficSource {
 public:
  LossyOutbox(Face& face, Environment& environment) : face_(face), environment_(environment) {}

  void set_lossy(LinkAddress neighbor, bool is_lossy);
  bool is_lossy(LinkAddress neighbor) const { return lossy_neighbors_.contains(neighbor); }
  /// Returns false, and leaves `frame` alone, if it may go ahead of other traffic.
  bool try_defer_frame(LinkAddress destination, Frame& frame);

  std::optional<Priority> select_batch() override;
  void send_batch(std::size_t max_frame_count) override;

 private:
  /// Returns true if `neighbor` is lossy, or if the driver reports only failures for it. The driver
  /// does so long before routing finds a neighbour dead.
  bool needs_retries(LinkAddress neighbor) const;

  Face& face_;
  Environment& environment_;
  std::set<LinkAddress> lossy_neighbors_;
  std::map<LinkAddress, FrameQueue> queues_;
  FrameQueue* selected_queue_ = nullptr;
  TokenBucket priority_limit_{200ms, 3};
};

}  // namespace ridgecast
