#pragma once

#include <boost/asio/local/datagram_protocol.hpp>

#include "runtime/config.hpp"
#include "runtime/host_device.hpp"

namespace ridgecast {

/// Returns hostapd's command for an 802.11v request that prefers `candidates` in their order.
/// `station` is the modified EUI-64 form of a MAC address.
std::string format_transition_request(LinkAddress station, std::span<const AccessPoint> candidates);

/// Sends commands to the control socket of the hostapd that runs one interface, without blocking.
/// Each command's outcome is counted.
class HostapdClient {
 public:
  /// `context` outlives this object.
  HostapdClient(const DeviceContext& context, const std::string& interface_name);

  void send_command(std::string_view command);

 private:
  using Protocol = boost::asio::local::datagram_protocol;

  void receive_reply();
  void record_failure(std::string_view reason);

  const DeviceContext& context_;
  Protocol::endpoint endpoint_;
  Protocol::socket socket_;
  std::array<char, 32> reply_{};
  Lifetime lifetime_;
};

}  // namespace ridgecast
