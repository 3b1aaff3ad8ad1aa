#pragma once

#include "routing/next_hop_selector.hpp"

namespace ridgecast::routing {

/// Forwards small messages between poles and publishers, with retransmission on each hop.
/// The source signs each one, except on the telemetry port, whose reports have their own
/// signatures.
class DatagramService {
 public:
  static constexpr std::size_t kMaxBodySize = 1200;
  using Handler = std::function<void(NodeId source, ByteSpan body)>;

  DatagramService(Environment& environment, SecureLink& link, const RouteTable& table,
                  NextHopSelector& selector, PrivateKey key);

  void send_datagram(NodeId destination, DatagramPort port, ByteSpan body);
  void set_handler(DatagramPort port, Handler handler) { handlers_[port] = std::move(handler); }
  /// See DatagramTransport::get_datagram_hop_count().
  unsigned get_hop_count() const { return hop_count_; }

 private:
  struct Header {
    NodeId source{};
    NodeId destination{};
    DatagramPort port{};
    std::uint8_t hop_limit = kMaxHopCount;
  };

  static Bytes encode_signed_part(const Header& header, ByteSpan body);
  /// Returns the body in `payload`, or nothing unless the key of `header.source` has signed it.
  static std::optional<ByteSpan> verify_payload(const Header& header, ByteSpan payload);

  void on_datagram(const Adjacency& sender, ByteReader& value);
  void forward_datagram(const Header& header, ByteSpan payload);
  void deliver_datagram(NodeId source, DatagramPort port, ByteSpan body);

  Environment& environment_;
  SecureLink& link_;
  const RouteTable& table_;
  NextHopSelector& selector_;
  PrivateKey key_;
  std::map<DatagramPort, Handler> handlers_;
  /// Datagrams from this node to itself. They are delivered outside send_datagram().
  std::vector<std::pair<DatagramPort, Bytes>> loopback_queue_;
  Timer loopback_timer_;
  unsigned hop_count_ = 0;
};

}  // namespace ridgecast::routing
