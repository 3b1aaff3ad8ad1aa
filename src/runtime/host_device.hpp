#pragma once

#include "device/socket_device.hpp"
#include "runtime/event_loop.hpp"

namespace ridgecast {

/// Where a device reports its events. It does so inside EventLoop::call_node().
struct DeviceContext {
  EventLoop& loop;
  Counters& counters;
  std::function<void(LinkAddress sender, ByteSpan wire)> on_frame_received;
  std::function<void()> on_queue_drained;
  std::function<void()> on_association_changed;
};

/// Both ends of a tunnel use this address: behind NAT they could agree on no other.
inline constexpr LinkAddress kTunnelAddress{1};

/// A SocketDevice on this host's sockets. A subclass implements its DeviceKernel.
class HostDevice : protected DeviceKernel, public SocketDevice {
 protected:
  HostDevice(const DeviceContext& context, const LinkProperties& properties)
      : SocketDevice(*this, properties, context.loop.get_scheduler(), context.counters,
                     context.on_queue_drained),
        context_(context) {}

  const DeviceContext& get_context() const { return context_; }

 private:
  DeviceContext context_;
};

}  // namespace ridgecast
