#pragma once

#include "device/device_kernel.hpp"
#include "testbed/radio/port.hpp"
#include "testbed/tcp/kernel_port.hpp"

namespace ridgecast::testbed {

/// A model of Linux, between a Port and the daemon's own SocketDevice. Each driver supplies the
/// path to the medium and the radio samples.
class ModelKernel : public DeviceKernel, public KernelPort {
 public:
  explicit ModelKernel(const DeviceSettings& settings) : settings_(settings) {}

  /// Drops a frame that exceeds the MTU.
  void write_frame(LinkAddress destination, Frame&& frame, AccessCategory category) final {
    const std::size_t wire_size = frame.get_wire_size();
    if (wire_size > settings_.properties.mtu) return;
    if (settings_.is_wireless)
      outstanding_bytes_[select_socket(destination, category)] += estimate_buffer_size(wire_size);
    submit_frame(to_node_index(destination), std::move(frame), category);
  }
  std::size_t read_outstanding_bytes(SocketIndex socket) override {
    return outstanding_bytes_[socket];
  }
  Duration get_dtim_period() const final { return settings_.dtim_period; }

  void send_tcp_frame(LinkAddress destination, Frame frame, AccessCategory category) final {
    ++tcp_queue_depths_[static_cast<std::size_t>(category)];
    submit_frame(to_node_index(destination), std::move(frame), category);
  }
  std::size_t get_tcp_queue_depth(AccessCategory category) const final {
    return tcp_queue_depths_[static_cast<std::size_t>(category)];
  }
  std::optional<LinkAddress> get_access_point() const final {
    const NodeIndex pole = settings_.associated_pole;
    return pole == kNoPole ? std::nullopt : std::optional(to_link_address(pole));
  }
  void set_access_point(NodeIndex pole) { settings_.associated_pole = pole; }

  /// Releases the buffers of `drained`. Returns true if the kernel reports a transmit status;
  /// otherwise only a poll can tell.
  bool release_buffers(const DrainedFrames& drained) {
    for (std::size_t category = 0; category < kAccessCategoryCount; ++category) {
      tcp_queue_depths_[category] -=
          std::min(tcp_queue_depths_[category], drained.tcp_counts[category]);
    }
    if (on_tcp_queue_drained) on_tcp_queue_drained();
    bool has_unicast = false;
    for (SocketIndex socket = 0; socket < kSocketCount; ++socket) {
      // After an immediate restart, `drained` can include the previous process's frames.
      const std::uint32_t size = std::min(outstanding_bytes_[socket], drained.buffer_bytes[socket]);
      outstanding_bytes_[socket] -= size;
      has_unicast |= size > 0 && socket != kMulticastSocket;
    }
    return has_unicast && settings_.has_transmit_status;
  }

 private:
  virtual void submit_frame(NodeIndex destination, Frame&& frame, AccessCategory category) = 0;

  DeviceSettings settings_;
  std::array<std::uint32_t, kSocketCount> outstanding_bytes_{};
  std::array<std::uint16_t, kAccessCategoryCount> tcp_queue_depths_{};
};

}  // namespace ridgecast::testbed
