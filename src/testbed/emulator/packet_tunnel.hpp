#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <thread>

#include "runtime/element_stream.hpp"
#include "testbed/emulator/host_sockets.hpp"
#include "testbed/emulator/site_hosts.hpp"

namespace ridgecast::testbed {

/// Joins the network namespaces of a run's hosts, so that a page keeps its process when its phone
/// walks to a pole of another host. A packet for another host's node leaves the loopback interface,
/// after its access link's queue, through a TUN device.
class PacketTunnel {
 public:
  /// Call in the site's namespace. `script_path` is a file for `tc`.
  PacketTunnel(const EmulatorContext& context, const HostSockets& sockets, std::size_t own_host,
               const std::filesystem::path& script_path);
  ~PacketTunnel() { loop_.get_io_context().stop(); }

 private:
  void read_packets();
  void forward_packet(ByteSpan packet);

  const std::vector<ProcessSpec>& processes_;
  EventLoop loop_;
  boost::asio::posix::stream_descriptor device_;
  Bytes packet_;
  std::map<std::size_t, ElementStream> streams_;
  std::jthread thread_;
};

}  // namespace ridgecast::testbed
