#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>

#include "runtime/devices.hpp"
#include "runtime/failure.hpp"
#include "runtime/stream_listener.hpp"

namespace ridgecast {
namespace {

using Tcp = boost::asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kReconnectDelay = 1s;
/// A new connection replaces the current one only after this much silence.
constexpr Duration kReplaceableSilence = 5s;

void configure_socket(StreamSocket& socket) {
  constexpr std::pair<int, int> kOptions[] = {
      {TCP_NODELAY, 1},
      // Frames wait in the node's priority queues, not in the kernel's first-in, first-out buffer.
      {TCP_NOTSENT_LOWAT, 32 << 10},
      // A dead peer is noticed within 15 s.
      {TCP_USER_TIMEOUT, 15'000},
      {TCP_KEEPIDLE, 5},
      {TCP_KEEPINTVL, 5},
  };
  for (const auto& [option, value] : kOptions) {
    setsockopt(socket.native_handle(), IPPROTO_TCP, option, &value, sizeof value);
  }
  socket.set_option(StreamSocket::keep_alive(true));
}

class TcpTunnel final : public HostDevice {
 public:
  TcpTunnel(const DeviceContext& context, const TunnelConfig& config)
      : HostDevice(context, config.properties),
        address_(config.remote ? *config.remote : *config.listen),
        resolver_(context.loop.get_io_context()),
        connecting_socket_(context.loop.get_io_context()),
        reconnect_timer_(context.loop.get_scheduler(), [this] { start_connecting(); }) {
    if (config.remote) {
      start_connecting();
    } else {
      listener_.emplace(context.loop, address_.to_endpoint<Tcp>(),
                        std::bind_front(&TcpTunnel::adopt_socket, this));
    }
  }

 private:
  void write_frame(LinkAddress /*destination*/, Frame&& frame,
                   AccessCategory /*category*/) override {
    if (!stream_) return get_context().counters.increment("drop.tunnel_down");
    encode_frame(frame, stream_->prepare_output());
  }

  bool flush_frames() override { return !stream_ || !stream_->is_blocked(); }

  void start_connecting() {
    resolver_.async_resolve(
        address_.host, std::to_string(address_.port), Tcp::resolver::numeric_service,
        [this](const error_code& error, const Tcp::resolver::results_type& endpoints) {
          // After any other error `endpoints` is empty, so connecting fails and is retried.
          if (error != boost::asio::error::operation_aborted) connect_socket(endpoints);
        });
  }

  /// Each attempt takes the next of `endpoints`.
  void connect_socket(const Tcp::resolver::results_type& endpoints) {
    const auto on_connected = [this, retry_time = EventLoop::read_clock() +
                                                  kReconnectDelay](const error_code& error) {
      if (error == boost::asio::error::operation_aborted) return;
      get_context().loop.call_node([&] {
        if (error) return reconnect_timer_.start_at(retry_time);
        adopt_socket(std::move(connecting_socket_));
      });
    };
    if (endpoints.empty()) return on_connected(boost::asio::error::host_not_found);
    const Tcp::endpoint endpoint =
        *std::next(endpoints.begin(), attempt_count_++ % endpoints.size());
    error_code error;
    connecting_socket_.close(error);
    connecting_socket_.open(endpoint.protocol(), error);
    if (error) return on_connected(error);
    // An attempt ends after 3 s. The kernel would otherwise back off to a minute between SYNs.
    const int retry_count = 1;
    setsockopt(connecting_socket_.native_handle(), IPPROTO_TCP, TCP_SYNCNT, &retry_count,
               sizeof retry_count);
    connecting_socket_.async_connect(endpoint, on_connected);
  }

  void adopt_socket(StreamSocket socket) {
    if (stream_ && get_time() - last_received_at_ < kReplaceableSilence) {
      return get_context().counters.increment("drop.tunnel_busy");
    }
    configure_socket(socket);
    last_received_at_ = {};
    stream_.emplace(get_context().loop, std::move(socket), kMaxStreamFrameSize,
                    ElementStream::Handlers{std::bind_front(&TcpTunnel::on_element, this),
                                            std::bind_front(&TcpTunnel::on_closed, this)});
    spdlog::info("TCP tunnel {} port {} is connected", address_.host, address_.port);
  }

  void on_element(ByteSpan wire) {
    last_received_at_ = get_time();
    get_context().on_frame_received(kTunnelAddress, wire);
  }

  void on_closed(bool is_malformed) {
    if (is_malformed) get_context().counters.increment("drop.oversized_packet");
    stream_.reset();
    spdlog::warn("TCP tunnel {} port {} is disconnected", address_.host, address_.port);
    if (!listener_) reconnect_timer_.start_after(kReconnectDelay);
  }

  TimePoint get_time() const { return get_context().loop.get_scheduler().now(); }

  HostPort address_;
  Tcp::resolver resolver_;
  Tcp::socket connecting_socket_;
  std::size_t attempt_count_ = 0;
  Timer reconnect_timer_;
  std::optional<StreamListener> listener_;
  std::optional<ElementStream> stream_;
  TimePoint last_received_at_;
};

}  // namespace

std::unique_ptr<LinkDevice> create_tcp_tunnel(const DeviceContext& context,
                                              const TunnelConfig& config) {
  try {
    return std::make_unique<TcpTunnel>(context, config);
  } catch (const boost::system::system_error& error) {
    throw Failure(ErrorCode::not_ready,
                  fmt::format("cannot listen on {} TCP port {}: {}", config.listen->host,
                              config.listen->port, error.code().message()));
  }
}

}  // namespace ridgecast
