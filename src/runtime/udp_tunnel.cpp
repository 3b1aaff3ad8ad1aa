#include <spdlog/spdlog.h>

#include "runtime/datagram_socket.hpp"
#include "runtime/devices.hpp"
#include "runtime/failure.hpp"
#include "runtime/stream_listener.hpp"

namespace ridgecast {
namespace {

constexpr Duration kConnectRetryInterval = 1s;

Udp::socket open_socket(boost::asio::io_context& io_context, const Udp::endpoint& remote,
                        const std::optional<HostPort>& listen) {
  Udp::socket socket(io_context, remote.protocol());
  // The kernel passes each datagram on a shared port to the socket that is connected to its sender.
  socket.set_option(Udp::socket::reuse_address(listen.has_value()));
  enable_free_bind(socket.native_handle());
  socket.bind(listen ? listen->to_endpoint<Udp>() : Udp::endpoint(remote.protocol(), 0));
  return socket;
}

class UdpTunnel final : public HostDevice {
 public:
  UdpTunnel(const DeviceContext& context, const TunnelConfig& config)
      : HostDevice(context, config.properties),
        remote_(config.remote->to_endpoint<Udp>()),
        local_(config.listen ? config.listen->to_endpoint<Udp>().address()
                             : Udp::endpoint(remote_.protocol(), 0).address(),
               0),
        socket_(get_context(), open_socket(context.loop.get_io_context(), remote_, config.listen),
                std::bind_front(&UdpTunnel::on_datagram_received, this)),
        connect_timer_(context.loop.get_scheduler(), [this] { connect_socket(); }) {
    connect_socket();
  }

 private:
  /// Connecting fixes the socket's source address, so it is repeated whenever that changes. It
  /// fails while the host has no route to the peer, which must not stop the node.
  void connect_socket() {
    connect_timer_.start_after(kConnectRetryInterval);
    std::optional<boost::asio::ip::address> source = find_source_address();
    if (source && source != source_ && !socket_.connect_peer(remote_)) source.reset();
    if (!source && (source_ || !has_tried_)) {
      spdlog::warn("UDP tunnel to {} port {} has no route or no local address",
                   remote_.address().to_string(), remote_.port());
    }
    source_ = source;
    has_tried_ = true;
  }

  std::optional<boost::asio::ip::address> find_source_address() const {
    boost::system::error_code error;
    Udp::socket probe(get_context().loop.get_io_context());
    probe.open(remote_.protocol(), error);
    if (!error) probe.bind(local_, error);
    if (!error) probe.connect(remote_, error);
    if (error) return std::nullopt;
    return probe.local_endpoint(error).address();
  }

  void write_frame(LinkAddress /*destination*/, Frame&& frame,
                   AccessCategory /*category*/) override {
    socket_.write_frame(remote_, frame);
  }

  bool flush_frames() override {
    socket_.flush_frames();
    return true;
  }

  void on_datagram_received(const Udp::endpoint& sender, ByteSpan datagram) {
    if (sender != remote_) return get_context().counters.increment("drop.unknown_tunnel_peer");
    get_context().on_frame_received(kTunnelAddress, datagram);
  }

  Udp::endpoint remote_;
  /// The address of `listen`, with port 0.
  Udp::endpoint local_;
  /// The address from which the socket is connected.
  std::optional<boost::asio::ip::address> source_;
  bool has_tried_ = false;
  DatagramSocket socket_;
  Timer connect_timer_;
};

}  // namespace

std::unique_ptr<LinkDevice> create_udp_tunnel(const DeviceContext& context,
                                              const TunnelConfig& config) {
  try {
    return std::make_unique<UdpTunnel>(context, config);
  } catch (const boost::system::system_error& error) {
    throw Failure(ErrorCode::not_ready,
                  fmt::format("cannot open the UDP tunnel to {} port {}: {}", config.remote->host,
                              config.remote->port, error.code().message()));
  }
}

}  // namespace ridgecast
