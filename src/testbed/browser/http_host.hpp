#pragma once

#include "node/node.hpp"
#include "testbed/tcp/tcp_host.hpp"

namespace ridgecast::testbed {

/// A device that sends or serves HTTP requests.
struct HttpHost {
  HttpHost(Node& own_node, std::vector<KernelPort*> own_ports, std::size_t max_slice_size)
      : node(own_node), ports(std::move(own_ports)), slice_size(max_slice_size) {}

  Node& node;
  /// By face.
  std::vector<KernelPort*> ports;
  /// The largest TCP payload of one frame.
  std::size_t slice_size;
  TcpHost tcp{node.get_environment(), node.get_link_layer(), ports};

  Scheduler& get_scheduler() const { return node.get_environment().scheduler; }
  TimePoint now() const { return get_scheduler().now(); }
};

}  // namespace ridgecast::testbed
