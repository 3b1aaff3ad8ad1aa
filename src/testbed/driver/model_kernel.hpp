#pragma once

#include <boost/container/flat_set.hpp>

#include "device/device_kernel.hpp"
#include "testbed/radio/capture_command.hpp"
#include "testbed/radio/port.hpp"
#include "testbed/radio/station_command.hpp"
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
  void attach_capture_filter(const std::optional<CaptureFilter>& filter) final {
    if (!settings_.is_wireless) return;
    submit_frame(kAllNodes, encode_capture_command(filter), AccessCategory::video);
  }

  std::optional<AccessPointId> read_access_point_id() const final {
    if (!settings_.is_access_point) return std::nullopt;
    return AccessPointId{settings_.properties.local_address, settings_.properties.channel_id};
  }
  void send_transition_request(LinkAddress station,
                               std::span<const AccessPointId> candidates) final {
    submit_command(station, {StationCommand::Type::move, {candidates.begin(), candidates.end()}});
  }
  void send_beacon_request(LinkAddress station, std::span<const std::uint16_t> channel_ids) final {
    submit_command(station, {.type = StationCommand::Type::measure,
                             .channel_ids = {channel_ids.begin(), channel_ids.end()}});
  }
  void send_disassociation(LinkAddress station) final {
    submit_command(station, {StationCommand::Type::disassociate});
  }

  void send_tcp_frame(LinkAddress destination, Frame frame, AccessCategory category) final {
    ++tcp_queue_depths_[static_cast<std::size_t>(category)];
    submit_frame(to_node_index(destination), std::move(frame), category);
  }
  std::size_t get_tcp_queue_depth(AccessCategory category) const final {
    return tcp_queue_depths_[static_cast<std::size_t>(category)];
  }
  bool is_holding_frames(LinkAddress station) const final {
    return held_stations_.contains(station);
  }
  void set_holding_frames(LinkAddress station, bool is_holding) {
    if (is_holding) {
      held_stations_.insert(station);
    } else if (held_stations_.erase(station) > 0 && on_frames_released) {
      on_frames_released(station);
    }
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
  void submit_command(LinkAddress station, const StationCommand& command) {
    if (!settings_.is_access_point) return;
    submit_frame(to_node_index(station), encode_station_command(command), AccessCategory::video);
  }

  DeviceSettings settings_;
  boost::container::flat_set<LinkAddress> held_stations_;
  std::array<std::uint32_t, kSocketCount> outstanding_bytes_{};
  std::array<std::uint16_t, kAccessCategoryCount> tcp_queue_depths_{};
};

}  // namespace ridgecast::testbed
