#include "testbed/emulator/packet_tunnel.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "testbed/emulated_node/site_addresses.hpp"
#include "testbed/emulator/access_links.hpp"
#include "testbed/history/text_file.hpp"

namespace ridgecast::testbed {
namespace {

constexpr std::string_view kTunnelDevice = "hosts";
/// A virtio_net_hdr precedes each packet, so that one can stand for a whole aggregate.
constexpr std::size_t kOffloadHeaderSize = 10;
constexpr std::size_t kDestinationOffset = kOffloadHeaderSize + 16;
constexpr std::size_t kMaxTunnelPacketSize = kOffloadHeaderSize + (64 << 10);
constexpr std::size_t kMaxTunnelBacklog = 16 << 20;

int open_tunnel_device() {
  const int descriptor = open("/dev/net/tun", O_RDWR | O_CLOEXEC | O_NONBLOCK);
  ifreq request{};
  kTunnelDevice.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  if (descriptor < 0 || ioctl(descriptor, TUNSETIFF, &request) != 0 ||
      ioctl(descriptor, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create a TUN device");
  }
  return descriptor;
}

/// Lets the packets for this host's nodes pass, and redirects those for other nodes.
std::string format_redirection(const EmulatorContext& context, std::size_t own_host) {
  const std::string filter = "filter add dev lo ingress protocol ip";
  std::string script = fmt::format(
      "{0} prio 1 handle 2: u32 divisor 256\n"
      "{0} prio 1 u32 match ip dst {1} hashkey mask 0xff at 16 link 2:\n"
      "{0} prio 2 u32 match ip dst {1} action mirred egress redirect dev {2}\n",
      filter, kNodeSubnet, kTunnelDevice);
  for (NodeIndex node = 0; node < context.plan.nodes.size(); ++node) {
    if (context.processes[node].host != own_host || context.plan.is_idle_browser(node)) continue;
    const boost::asio::ip::address_v4 address = to_ip_address(node);
    script += fmt::format("{} prio 1 u32 ht 2:{:x}: match ip dst {}/32 flowid :1\n", filter,
                          address.to_bytes().back(), address.to_string());
  }
  return script;
}

}  // namespace

PacketTunnel::PacketTunnel(const EmulatorContext& context, const HostSockets& sockets,
                           std::size_t own_host, const std::filesystem::path& script_path)
    : processes_(context.processes),
      device_(loop_.get_io_context(), open_tunnel_device()),
      packet_(kMaxTunnelPacketSize) {
  // Every node's address is local to each namespace.
  write_text_file(fmt::format("/proc/sys/net/ipv4/conf/{}/accept_local", kTunnelDevice), "1");
  for (const std::string_view name : {kTunnelDevice, std::string_view("all")})
    write_text_file(fmt::format("/proc/sys/net/ipv4/conf/{}/rp_filter", name), "0");
  run_network_tool({"ip", "link", "set", std::string(kTunnelDevice), "up", "txqueuelen", "10000"});
  write_text_file(script_path, format_redirection(context, own_host));
  run_network_tool({"tc", "-batch", script_path});

  const auto deliver_packet = [this](ByteSpan element) {
    const ByteSpan packet = ByteReader(element).read_element().value;
    boost::system::error_code error;  // TCP repairs a loss.
    device_.write_some(boost::asio::buffer(packet.data(), packet.size()), error);
  };
  for (std::size_t host = 1; host < sockets.descriptors.size(); ++host) {
    if (host == own_host) continue;
    streams_.try_emplace(host, loop_,
                         StreamSocket(loop_.get_io_context(), {AF_INET, IPPROTO_TCP},
                                      sockets.descriptors[host][HostSockets::pages]),
                         2 * kMaxTunnelPacketSize,
                         ElementStream::Handlers{deliver_packet, [](bool) {}});
  }
  read_packets();
  thread_ = std::jthread([this, &output = context.output] {
    pthread_setname_np(pthread_self(), "tunnel");
    output.capture_error([this] { loop_.run_until_stopped(/*wakeup_interval=*/1ms); });
  });
}

void PacketTunnel::read_packets() {
  device_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                     [this](const boost::system::error_code& error) {
                       if (error) return;
                       loop_.call_node([this] {
                         for (ssize_t size = 0; (size = read(device_.native_handle(),
                                                             packet_.data(), packet_.size())) > 0;)
                           forward_packet(ByteSpan(packet_).first(size));
                       });
                       read_packets();
                     });
}

void PacketTunnel::forward_packet(ByteSpan packet) {
  // The kernel sends IPv6 router solicitations on any new interface.
  if (packet.size() < kDestinationOffset + 4 || packet[kOffloadHeaderSize] >> 4 != 4) return;
  const NodeIndex node =
      boost::endian::load_big_u32(&packet[kDestinationOffset]) - kFirstSiteAddress;
  if (node >= processes_.size()) return;
  const auto stream = streams_.find(processes_[node].host);
  if (stream == streams_.end() || stream->second.get_unsent_size() > kMaxTunnelBacklog) return;
  ByteWriter(stream->second.prepare_output()).write_element(1, packet);
}

}  // namespace ridgecast::testbed
