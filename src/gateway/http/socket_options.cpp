#include "gateway/http/socket_options.hpp"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>

namespace ridgecast::http {
namespace {

tcp_info read_tcp_info(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

void set_access_category(int descriptor, AccessCategory category) {
  const int traffic_class = get_traffic_class(category);
  // A dual-stack socket needs both options, and an IPv4 socket rejects the second.
  setsockopt(descriptor, SOL_IP, IP_TOS, &traffic_class, sizeof traffic_class);
  setsockopt(descriptor, SOL_IPV6, IPV6_TCLASS, &traffic_class, sizeof traffic_class);
}

void set_cork(int descriptor, bool is_corked) {
  const int value = is_corked ? 1 : 0;
  setsockopt(descriptor, IPPROTO_TCP, TCP_CORK, &value, sizeof value);
}

void enlarge_send_buffer(int descriptor) {
  // Linux doubles it. It is Debian's default of net.core.wmem_max, so every pole gets the same.
  const int size = 208 << 10;
  setsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &size, sizeof size);
}

void enable_reset_on_close(int descriptor) {
  const linger value{.l_onoff = 1, .l_linger = 0};
  setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &value, sizeof value);
}

void enable_linear_timeouts(int descriptor) {
  const int value = 1;
  setsockopt(descriptor, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, &value, sizeof value);
}

std::size_t read_unacknowledged_bytes(int descriptor) {
  int byte_count = 0;
  ioctl(descriptor, SIOCOUTQ, &byte_count);
  return byte_count;
}

std::uint64_t read_acknowledged_bytes(int descriptor) {
  return read_tcp_info(descriptor).tcpi_bytes_acked;
}

bool has_closed_window(int descriptor) {
  const tcp_info info = read_tcp_info(descriptor);
  return info.tcpi_notsent_bytes > 0 && info.tcpi_unacked == 0 &&
         info.tcpi_snd_wnd < std::min(info.tcpi_notsent_bytes, info.tcpi_snd_mss);
}

}  // namespace ridgecast::http
