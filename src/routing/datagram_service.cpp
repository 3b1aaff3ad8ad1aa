#include "routing/datagram_service.hpp"

#include <utility>

namespace ridgecast::routing {

DatagramService::DatagramService(Environment& environment, SecureLink& link,
                                 const RouteTable& table, NextHopSelector& selector)
    : environment_(environment),
      link_(link),
      table_(table),
      selector_(selector),
      loopback_timer_(environment.scheduler, [this] {
        for (const auto& [port, body] : std::exchange(loopback_queue_, {})) {
          deliver_datagram(table_.get_local_id(), port, body);
        }
      }) {
  link.set_handler(RecordType::datagram, std::bind_front(&DatagramService::on_datagram, this));
}

void DatagramService::send_datagram(NodeId destination, DatagramPort port, ByteSpan body) {
  if (destination != table_.get_local_id()) {
    return forward_datagram({table_.get_local_id(), destination, port}, body);
  }
  loopback_queue_.emplace_back(port, Bytes(body.begin(), body.end()));
  loopback_timer_.start_after(0ms);
}

void DatagramService::on_datagram(const Adjacency& sender, ByteReader& value) {
  Header header{value.read_integer<NodeId>(), value.read_integer<NodeId>(),
                value.read_integer<DatagramPort>(), value.read_integer<std::uint8_t>()};
  if (!value.is_valid()) return;
  if (!sender.is_pole() && header.source != sender.get_id()) {
    return environment_.counters.increment("drop.datagram_unauthorized");
  }
  if (header.destination == table_.get_local_id()) {
    return deliver_datagram(header.source, header.port, value.get_remaining());
  }
  if (!table_.is_pole() || header.hop_limit-- == 0) {
    return environment_.counters.increment("drop.datagram_hop_limit");
  }
  forward_datagram(header, value.get_remaining());
}

void DatagramService::forward_datagram(const Header& header, ByteSpan body) {
  if (body.size() > kMaxBodySize) return environment_.counters.increment("drop.datagram_too_large");
  const auto next_hop = selector_.select_next_hop(header.destination, std::nullopt, {});
  if (!next_hop) return environment_.counters.increment("drop.datagram_no_route");
  Bytes value;
  ByteWriter writer(value);
  writer.write_integer(header.source);
  writer.write_integer(header.destination);
  writer.write_integer(header.port);
  writer.write_integer(header.hop_limit);
  writer.write_bytes(body);
  link_.send_with_retries(*next_hop, encode_record(RecordType::datagram, value),
                          ControlClass::urgent);
}

void DatagramService::deliver_datagram(NodeId source, DatagramPort port, ByteSpan body) {
  const auto handler = handlers_.find(port);
  if (handler == handlers_.end())
    return environment_.counters.increment("drop.datagram_no_handler");
  handler->second(source, body);
}

}  // namespace ridgecast::routing
