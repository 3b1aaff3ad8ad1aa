#pragma once

#include "node/node.hpp"
#include "testbed/browser/pole_connection.hpp"

namespace ridgecast::testbed {

/// Both ends of a connection between `cdn`'s proxies, as a vendor's own transport would be tuned:
/// a mesh loses frames to fades and jamming, not to full queues. See journal/baseline-tuning.md.
inline constexpr TcpSettings kProxyTcpSettings{.syn_timeout = 100ms,
                                               .min_retransmission_timeout = 150ms,
                                               .max_retransmission_timeout = 300ms,
                                               .is_loss_congestion = false};

/// A device that sends or serves HTTP requests.
struct HttpHost {
  HttpHost(Node& own_node, std::vector<KernelPort*> own_ports, std::size_t max_slice_size)
      : node(own_node), ports(std::move(own_ports)), slice_size(max_slice_size) {}

  Node& node;
  /// By face.
  std::vector<KernelPort*> ports;
  /// The largest TCP payload of one frame.
  std::size_t slice_size;
  TcpHost tcp{node.get_environment(), node.get_link_layer(), ports, [this] { return find_pole(); }};
  /// Opens a page's connections. `ridgecast emulate` can replace the model with real sockets.
  PoleConnector connect_to_pole = [this] {
    return open_model_connection(tcp, get_scheduler(), slice_size);
  };

  Scheduler& get_scheduler() const { return node.get_environment().scheduler; }
  TimePoint now() const { return get_scheduler().now(); }

 private:
  std::optional<Neighbor> find_pole() const {
    // A wire or an ad hoc network has no association.
    if (node.get_link_layer().get_properties(0).is_backbone) return node.get_router().find_pole();
    const std::optional<LinkAddress> address = ports[0]->get_access_point();
    return address ? std::optional(Neighbor{0, *address}) : std::nullopt;
  }
};

}  // namespace ridgecast::testbed
