#pragma once

#include <boost/asio/ip/udp.hpp>

#include "runtime/host_device.hpp"

namespace ridgecast {

using Udp = boost::asio::ip::udp;

/// The size of the IPv6 and UDP headers.
inline constexpr std::size_t kUdpOverhead = 48;

/// Sends and receives frames on a bound UDP socket, many for each system call (sendmmsg, recvmmsg)
/// and for each pass through the kernel's network stack (segmentation and receive offload).
class DatagramSocket {
 public:
  using ReceiveHandler = std::function<void(const Udp::endpoint& sender, ByteSpan datagram)>;

  /// `on_received` runs inside EventLoop::call_node(). It is empty for a socket that only sends.
  /// `context` outlives this object.
  DatagramSocket(const DeviceContext& context, Udp::socket socket, ReceiveHandler on_received);

  /// Receives from `peer` alone, and selects a source address. Returns false if the host has no
  /// route to it.
  bool connect_peer(const Udp::endpoint& peer);
  /// `traffic_class` applies to IPv6 only.
  void write_frame(const Udp::endpoint& destination, const Frame& frame, int traffic_class = 0);
  /// Sends the frames written so far. Those that the kernel refuses are dropped and counted.
  void flush_frames();
  /// Returns SIOCOUTQ.
  std::size_t read_outstanding_bytes();
  /// Turns SO_WIFI_STATUS on. `on_status` runs after each batch of reports, which are counted.
  void enable_transmit_status(std::function<void()> on_status);

 private:
  /// Consecutive datagrams in `output_` for one destination. All but the last have one size.
  struct Run {
    Udp::endpoint destination;
    std::size_t offset = 0;
    std::size_t size = 0;
    std::size_t datagram_size = 0;
    int traffic_class = 0;
  };

  bool can_extend_run(const Udp::endpoint& destination, std::size_t datagram_size) const;
  /// Returns how many of `runs` were sent, or -1 with errno set if the first one failed.
  int send_runs(std::span<Run> runs);
  void send_or_drop_runs(std::span<Run> runs);
  void send_without_offload(const Run& run);
  void wait_for_input();
  /// Empties the socket, or stops after about a thousand datagrams.
  void receive_backlog();
  /// Returns true if the socket may have more.
  bool receive_batch();
  void wait_for_transmit_status();
  /// Empties the error queue. Returns true if it held a report.
  bool read_transmit_status();

  const DeviceContext& context_;
  Udp::socket socket_;
  ReceiveHandler on_received_;
  std::function<void()> on_status_;
  /// Uninitialised, so only the pages that datagrams have filled take memory.
  std::unique_ptr<std::uint8_t[]> input_;
  Bytes output_;
  std::vector<Run> runs_;
  bool has_segmentation_offload_ = true;
  Lifetime lifetime_;
};

}  // namespace ridgecast
