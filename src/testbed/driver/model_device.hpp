#pragma once

#include "node/node.hpp"
#include "testbed/radio/port.hpp"

namespace ridgecast::testbed {

/// A node's side of a Port. Each driver supplies the path to the medium and the statistics.
class ModelDevice : public LinkDevice {
 public:
  explicit ModelDevice(const DeviceSettings& settings) : settings_(settings) {}

  const LinkProperties& get_properties() const final { return settings_.properties; }
  std::size_t get_queue_depth() const final { return queue_depth_; }
  /// Drops a frame that exceeds the MTU. The medium reports a frame that its full queue drops as
  /// drained.
  void send_frame(LinkAddress destination, Frame frame) final {
    if (frame.get_wire_size() > settings_.properties.mtu) return;
    if (destination != kBroadcastAddress || !settings_.are_broadcasts_held) ++queue_depth_;
    submit_frame(to_node_index(destination), std::move(frame));
  }

  /// Reports a retune or a drained queue to `node`. Each driver delivers frames in its own form.
  void report_device_event(const Notification& notification, Node& node) {
    if (notification.type == Notification::Type::retuned) {
      node.on_retune(notification.face);
    } else if (notification.type == Notification::Type::queue_drained) {
      if (settings_.are_broadcasts_held && notification.drained.buffer_bytes[kMulticastSocket] > 0)
        return;
      // After an immediate restart, the count can include the previous device's frames.
      queue_depth_ -= std::min<std::size_t>(queue_depth_, notification.drained.count);
      node.on_queue_drained(notification.face);
    }
  }

 private:
  virtual void submit_frame(NodeIndex destination, Frame&& frame) = 0;

  DeviceSettings settings_;
  std::size_t queue_depth_ = 0;
};

}  // namespace ridgecast::testbed
