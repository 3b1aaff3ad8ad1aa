#pragma once

#include "device/socket_device.hpp"
#include "node/node.hpp"
#include "testbed/driver/model_kernel.hpp"

namespace ridgecast::testbed {

/// A SocketDevice on its own ModelKernel.
class ModelDevice : protected ModelKernel, public SocketDevice {
 public:
  ModelDevice(const DeviceSettings& settings, Scheduler& scheduler, Counters& counters,
              std::function<void()> on_queue_drained)
      : ModelKernel(settings),
        SocketDevice(*this, settings.properties, scheduler, counters, std::move(on_queue_drained)) {
  }

  KernelPort& get_kernel_port() { return *this; }

  void deliver_tcp_frame(LinkAddress sender, const Frame& frame) {
    if (on_tcp_frame_received) on_tcp_frame_received(sender, frame);
  }

  void deliver_beacon_report(LinkAddress station, const Frame& frame) {
    on_beacon_report(station, decode_beacon_report(frame));
  }

  /// Handles every notification but those with frames, which each driver delivers in its own form.
  void report_device_event(const Notification& notification, Node& node) {
    using enum Notification::Type;
    const Notification::Type type = notification.type;
    const LinkAddress sender = to_link_address(notification.sender);
    if (type == retuned) {
      set_access_point(notification.sender);
      node.on_retune(notification.face);
    } else if (type == station_associated || type == station_disassociated) {
      on_station_event({sender, type == station_associated});
    } else if (type == frames_held || type == frames_released) {
      set_holding_frames(sender, type == frames_held);
    } else if (release_buffers(notification.drained)) {
      on_transmit_status();
    }
  }
};

/// `devices` holds pointers to ModelDevices.
std::vector<KernelPort*> list_kernel_ports(const auto& devices) {
  std::vector<KernelPort*> ports;
  ports.reserve(devices.size());
  for (const auto& device : devices) ports.push_back(&device->get_kernel_port());
  return ports;
}

}  // namespace ridgecast::testbed
