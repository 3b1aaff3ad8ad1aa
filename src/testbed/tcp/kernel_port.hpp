#pragma once

#include <functional>

#include "link/access_category.hpp"
#include "link/link_device.hpp"

namespace ridgecast::testbed {

/// A network interface as the kernel's TCP sees it. Its frames share the radio's queue with the
/// daemon's, but pass through none of the daemon's sockets.
class KernelPort {
 public:
  virtual ~KernelPort() = default;
  virtual void send_tcp_frame(LinkAddress destination, Frame frame, AccessCategory category) = 0;
  /// Returns how many frames of send_tcp_frame() are in the radio's queue and were never held.
  virtual std::size_t get_tcp_queue_depth(AccessCategory category) const = 0;
  /// Returns true while the radio holds frames for `station` because it dozes (rule 13).
  virtual bool is_holding_frames(LinkAddress station) const = 0;

  /// On a phone with an access radio, returns the pole with which it is associated.
  virtual std::optional<LinkAddress> get_access_point() const = 0;

  std::function<void(LinkAddress sender, const Frame&)> on_tcp_frame_received;
  /// The driver calls it each time get_tcp_queue_depth() falls.
  std::function<void()> on_tcp_queue_drained;
  /// The driver calls it when is_holding_frames(`station`) becomes false.
  std::function<void(LinkAddress station)> on_frames_released;
};

}  // namespace ridgecast::testbed
