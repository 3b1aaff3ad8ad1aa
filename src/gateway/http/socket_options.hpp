#pragma once

#include <linux/sockios.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include "link/access_category.hpp"

namespace ridgecast::http {

/// Marks the packets that the socket `descriptor` sends from now on.
inline void set_access_category(int descriptor, AccessCategory category) {
  const int traffic_class = get_traffic_class(category);
  // A dual-stack socket needs both options, and an IPv4 socket rejects the second.
  setsockopt(descriptor, SOL_IP, IP_TOS, &traffic_class, sizeof traffic_class);
  setsockopt(descriptor, SOL_IPV6, IPV6_TCLASS, &traffic_class, sizeof traffic_class);
}

/// Returns the bytes written to the TCP socket `descriptor` that its peer has not acknowledged.
inline std::size_t read_unacknowledged_bytes(int descriptor) {
  int byte_count = 0;
  ioctl(descriptor, SIOCOUTQ, &byte_count);
  return byte_count;
}

}  // namespace ridgecast::http
