#include <ifaddrs.h>
#include <net/if.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/multicast.hpp>
#include <boost/asio/ip/v6_only.hpp>

#include "runtime/capture_socket.hpp"
#include "runtime/datagram_socket.hpp"
#include "runtime/devices.hpp"
#include "runtime/hostapd_client.hpp"
#include "runtime/monitor_frame.hpp"
#include "runtime/wireless_monitor.hpp"
#include "runtime/wireless_statistics.hpp"

namespace ridgecast {
namespace {

namespace ip = boost::asio::ip;

constexpr Duration kInterfacePollInterval = 2s;

ip::address_v6 make_address(std::uint64_t prefix, std::uint64_t identifier,
                            unsigned interface_index) {
  ip::address_v6::bytes_type bytes;
  boost::endian::store_big_u64(&bytes[0], prefix);
  boost::endian::store_big_u64(&bytes[8], identifier);
  return ip::address_v6(bytes, interface_index);
}

ip::address_v6 to_ip_address(LinkAddress address, unsigned interface_index) {
  // ff02::1234 is the group of NDN's multicast faces.
  if (address == kBroadcastAddress) return make_address(0xff02ULL << 48, 0x1234, interface_index);
  return make_address(kLinkLocalPrefix, static_cast<std::uint64_t>(address), interface_index);
}

std::optional<LinkAddress> to_link_address(const sockaddr* socket_address) {
  if (socket_address == nullptr || socket_address->sa_family != AF_INET6) return std::nullopt;
  ByteReader reader(reinterpret_cast<const sockaddr_in6*>(socket_address)->sin6_addr.s6_addr);
  if (reader.read_integer<std::uint64_t>() != kLinkLocalPrefix) return std::nullopt;
  const auto address = reader.read_integer<LinkAddress>();
  if (address == kBroadcastAddress) return std::nullopt;
  return address;
}

LinkAddress find_local_address(const std::string& interface_name) {
  ifaddrs* entry = nullptr;
  if (getifaddrs(&entry) != 0)
    throw std::system_error(errno, std::generic_category(), "getifaddrs");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> entries(entry, &freeifaddrs);
  for (; entry != nullptr; entry = entry->ifa_next) {
    const auto address = to_link_address(entry->ifa_addr);
    if (address && entry->ifa_name == interface_name) return *address;
  }
  throw std::runtime_error("it has no IPv6 link-local address: it is down, or IPv6 is off");
}

/// What a socket on an interface depends on.
struct InterfaceState {
  unsigned index = 0;
  LinkAddress address{};
  std::size_t mtu = 0;

  bool operator==(const InterfaceState&) const = default;
};

InterfaceState read_interface_state(boost::asio::io_context& io_context, const std::string& name) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(Udp::socket(io_context, Udp::v6()).native_handle(), SIOCGIFMTU, &request) != 0) {
    throw std::system_error(errno, std::generic_category());
  }
  return {if_nametoindex(name.c_str()), find_local_address(name),
          static_cast<std::size_t>(request.ifr_mtu)};
}

Udp::socket open_unicast_socket(boost::asio::io_context& io_context, unsigned interface_index) {
  Udp::socket socket(io_context, Udp::v6());
  if (setsockopt(socket.native_handle(), SOL_SOCKET, SO_BINDTOIFINDEX, &interface_index,
                 sizeof interface_index) != 0) {
    throw std::system_error(errno, std::generic_category(), "SO_BINDTOIFINDEX");
  }
  socket.set_option(ip::v6_only(true));
  return socket;
}

/// This socket also receives every frame.
Udp::socket open_multicast_socket(boost::asio::io_context& io_context, unsigned interface_index,
                                  std::uint16_t port) {
  Udp::socket socket = open_unicast_socket(io_context, interface_index);
  socket.set_option(ip::multicast::enable_loopback(false));
  socket.set_option(ip::multicast::join_group(to_ip_address(kBroadcastAddress, interface_index),
                                              interface_index));
  socket.bind({Udp::v6(), port});
  return socket;
}

class InterfaceDevice final : public HostDevice {
 public:
  InterfaceDevice(const DeviceContext& context, const InterfaceConfig& config)
      : HostDevice(context, config.properties),
        config_(config),
        monitor_(context.loop, {std::bind_front(&InterfaceDevice::on_sample, this),
                                std::bind_front(&InterfaceDevice::on_association_changed, this)}),
        capture_socket_(get_context(), config.name,
                        std::bind_front(&InterfaceDevice::on_frame_captured, this)),
        interface_timer_(context.loop.get_scheduler(), [this] { poll_interface(); }) {
    poll_interface();
  }

 private:
  void poll_interface() {
    interface_timer_.start_after(kInterfacePollInterval);
    try {
      const auto state = read_interface_state(get_context().loop.get_io_context(), config_.name);
      if (state != state_) open_interface(state);
    } catch (const std::runtime_error& error) {
      if (state_ != InterfaceState{}) {
        spdlog::warn("waiting for interface {}: {}", config_.name, error.what());
      }
      state_.emplace();
      sockets_.clear();
    }
  }

  void open_interface(const InterfaceState& state) {
    sockets_.clear();
    boost::asio::io_context& io_context = get_context().loop.get_io_context();
    while (sockets_.size() < kAccessCategoryCount) {
      sockets_.push_back(std::make_unique<DatagramSocket>(
          get_context(), open_unicast_socket(io_context, state.index), nullptr));
    }
    sockets_.push_back(std::make_unique<DatagramSocket>(
        get_context(), open_multicast_socket(io_context, state.index, config_.port),
        std::bind_front(&InterfaceDevice::on_datagram_received, this)));
    monitor_.watch_interface(state.index);
    LinkProperties properties = config_.properties;
    properties.local_address = state.address;
    properties.mtu = std::min(state.mtu - kUdpOverhead, properties.mtu);
    set_properties(properties);
    state_ = state;
    update_capture_rules();
    spdlog::info("interface {} is up", config_.name);
  }

  void on_sample(WirelessSample sample) {
    LinkProperties properties = get_properties();
    properties.has_access_categories = sample.is_wireless;
    properties.channel_id = sample.frequency_mhz;
    properties.channel_width_mhz = sample.width_mhz;
    properties.rts_threshold = sample.rts_threshold.value_or(properties.rts_threshold);
    set_properties(properties);
    if (sample.is_wireless && !sockets_.empty()) {
      for (const auto& socket : std::span(sockets_).first(kAccessCategoryCount))
        socket->enable_transmit_status([this] { on_transmit_status(); });
    }
    if (sample.is_access_point && !hostapd_) {
      hostapd_.emplace(get_context().loop, get_context().counters, "/run/hostapd/" + config_.name,
                       std::bind_front(&InterfaceDevice::on_station_event, this));
    }
    statistics_.add_sample(std::move(sample));
  }

  void on_association_changed() {
    get_context().counters.increment("device.association_changes");
    get_context().on_association_changed();
  }

  void write_frame(LinkAddress destination, Frame&& frame, AccessCategory category) override {
    if (sockets_.empty()) return get_context().counters.increment("drop.interface_down");
    sockets_[select_socket(destination, category)]->write_frame(
        {to_ip_address(destination, state_->index), config_.port}, frame,
        get_traffic_class(category));
  }

  bool flush_frames() override {
    for (const auto& socket : sockets_) socket->flush_frames();
    return true;
  }

  /// Ethernet may lead to a slower link, so there the configured rate applies and not the backlog.
  std::size_t read_outstanding_bytes(SocketIndex socket) override {
    if (sockets_.empty() || !statistics_.get_last_sample().is_wireless) return 0;
    return sockets_[socket]->read_outstanding_bytes();
  }

  const LinkStatistics& get_radio_sample() const override { return statistics_.get_statistics(); }

  Duration get_dtim_period() const override {
    const WirelessSample& sample = statistics_.get_last_sample();
    return sample.is_access_point ? sample.dtim_period : 0s;
  }

  double get_slowdown(bool is_broadcast) const override {
    return statistics_.get_slowdown(is_broadcast);
  }

  void attach_capture_filter(const std::optional<CaptureFilter>& filter) override {
    if (std::exchange(capture_filter_, filter) != filter) update_capture_rules();
  }

  void update_capture_rules() {
    if (!capture_filter_) return capture_socket_.set_rules(std::nullopt);
    capture_socket_.set_rules({{*capture_filter_, get_properties().local_address, config_.port}});
  }

  std::optional<AccessPointId> read_access_point_id() const override {
    return hostapd_ ? hostapd_->get_access_point_id() : std::nullopt;
  }

  void send_transition_request(LinkAddress station,
                               std::span<const AccessPointId> candidates) override {
    if (hostapd_) hostapd_->request_station_move(station, candidates);
  }

  void send_disassociation(LinkAddress station) override {
    if (hostapd_) hostapd_->disassociate_station(station);
  }

  void on_datagram_received(const Udp::endpoint& sender, ByteSpan datagram) {
    const auto address = to_link_address(sender.data());
    if (!address) return get_context().counters.increment("drop.sender_not_link_local");
    get_context().on_frame_received(*address, datagram);
  }

  InterfaceConfig config_;
  /// Absent before the first poll, and zero while the interface is unusable.
  std::optional<InterfaceState> state_;
  /// By SocketIndex; empty while the interface is unusable.
  std::vector<std::unique_ptr<DatagramSocket>> sockets_;
  WirelessStatistics statistics_;
  WirelessMonitor monitor_;
  /// Absent until the interface is first seen to be an access point.
  std::optional<HostapdClient> hostapd_;
  std::optional<CaptureFilter> capture_filter_;
  CaptureSocket capture_socket_;
  Timer interface_timer_;
};

}  // namespace

std::unique_ptr<LinkDevice> create_interface_device(const DeviceContext& context,
                                                    const InterfaceConfig& config) {
  return std::make_unique<InterfaceDevice>(context, config);
}

}  // namespace ridgecast
