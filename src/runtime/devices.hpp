#pragma once

#include "runtime/config.hpp"
#include "runtime/host_device.hpp"

/// The link devices of a real node. A tunnel throws Failure if it cannot open its socket.
namespace ridgecast {

/// UDP over IPv6 link-local addresses, with multicast for broadcast. A device's LinkAddress is the
/// interface identifier of its address, so the device keeps no table of neighbours. The interface
/// may be absent, or be replaced, at any time: one failed radio must not stop a pole.
std::unique_ptr<LinkDevice> create_interface_device(const DeviceContext& context,
                                                    const InterfaceConfig& config);

/// Exchanges datagrams with `config.remote` alone. Tunnels may share one `listen` address.
std::unique_ptr<LinkDevice> create_udp_tunnel(const DeviceContext& context,
                                              const TunnelConfig& config);

/// Keeps reconnecting to `config.remote`, or accepts one peer at a time on `config.listen`.
std::unique_ptr<LinkDevice> create_tcp_tunnel(const DeviceContext& context,
                                              const TunnelConfig& config);

}  // namespace ridgecast
