#pragma once

#include "link/link_layer.hpp"

namespace ridgecast::fleet {

/// A packet that has waited this long is dropped, because its requester repeats the request.
inline constexpr Duration kRequestTimeout = 250ms;

/// Sends plain NDN packets only while a face has no video to send and no layer is paused.
class BackgroundQueue {
 public:
  explicit BackgroundQueue(Environment& environment, LinkLayer& link);
  ~BackgroundQueue();

  void send_packet(Neighbor destination, Buffer packet);

 private:
  class FaceQueue;
  std::vector<std::unique_ptr<FaceQueue>> queues_;
};

}  // namespace ridgecast::fleet
