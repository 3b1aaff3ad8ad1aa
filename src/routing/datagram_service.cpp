#include "routing/datagram_service.hpp"

#include <utility>

namespace ridgecast::routing {
namespace {

/// A public key and a signature in DER, each after its length.
constexpr std::size_t kMaxDatagramCredentialSize = 1 + 91 + 1 + 72;

ControlClass classify_port(DatagramPort port) {
  if (port == DatagramPort::custodian || port == DatagramPort::publisher)
    return ControlClass::custody;
  return port == DatagramPort::coverage ? ControlClass::coverage : ControlClass::urgent;
}

}  // namespace

DatagramService::DatagramService(Environment& environment, SecureLink& link,
                                 const RouteTable& table, NextHopSelector& selector, PrivateKey key)
    : environment_(environment),
      link_(link),
      table_(table),
      selector_(selector),
      key_(std::move(key)),
      loopback_timer_(environment.scheduler, [this] {
        hop_count_ = 0;
        for (const auto& [port, body] : std::exchange(loopback_queue_, {})) {
          deliver_datagram(table_.get_local_id(), port, body);
        }
      }) {
  link.set_handler(RecordType::datagram, std::bind_front(&DatagramService::on_datagram, this));
}

void DatagramService::send_datagram(NodeId destination, DatagramPort port, ByteSpan body) {
  if (destination == table_.get_local_id()) {
    loopback_queue_.emplace_back(port, Bytes(body.begin(), body.end()));
    return loopback_timer_.start_after(0ms);
  }
  if (body.size() > kMaxBodySize) return environment_.counters.increment("drop.datagram_too_large");
  const Header header{table_.get_local_id(), destination, port};
  if (port == DatagramPort::telemetry) return forward_datagram(header, body);
  Bytes payload;
  ByteWriter writer(payload);
  const Bytes signature = key_.sign_message(encode_signed_part(header, body));
  for (const ByteSpan field : {key_.get_public_key().get_der(), ByteSpan(signature)}) {
    writer.write_integer<std::uint8_t>(field.size());
    writer.write_bytes(field);
  }
  writer.write_bytes(body);
  forward_datagram(header, payload);
}

Bytes DatagramService::encode_signed_part(const Header& header, ByteSpan body) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(to_bytes("ridgecast datagram"));
  writer.write_integer(header.destination);
  writer.write_integer(header.port);
  writer.write_bytes(body);
  return bytes;
}

std::optional<ByteSpan> DatagramService::verify_payload(const Header& header, ByteSpan payload) {
  if (header.port == DatagramPort::telemetry) return payload;
  ByteReader reader(payload);
  // An identifier is the digest of a key, so no certificate is needed.
  const auto key = PublicKey::decode_der(reader.read_bytes(reader.read_integer<std::uint8_t>()));
  const ByteSpan signature = reader.read_bytes(reader.read_integer<std::uint8_t>());
  if (!reader.is_valid() || !key || key->get_id() != header.source ||
      !key->verify_signature(encode_signed_part(header, reader.get_remaining()), signature))
    return std::nullopt;
  return reader.get_remaining();
}

void DatagramService::on_datagram(const Adjacency& sender, ByteReader& value) {
  Header header{value.read_integer<NodeId>(), value.read_integer<NodeId>(),
                value.read_integer<DatagramPort>(), value.read_integer<std::uint8_t>()};
  if (!value.is_valid()) return;
  if (!sender.is_pole() && header.source != sender.get_id()) {
    return environment_.counters.increment("drop.datagram_unauthorized");
  }
  if (header.destination == table_.get_local_id()) {
    const std::optional<ByteSpan> body = verify_payload(header, value.get_remaining());
    if (!body) return environment_.counters.increment("drop.datagram_unauthorized");
    hop_count_ = kMaxHopCount - header.hop_limit + 1;
    return deliver_datagram(header.source, header.port, *body);
  }
  if (!table_.is_pole() || header.hop_limit-- == 0) {
    return environment_.counters.increment("drop.datagram_hop_limit");
  }
  forward_datagram(header, value.get_remaining());
}

void DatagramService::forward_datagram(const Header& header, ByteSpan payload) {
  if (payload.size() > kMaxBodySize + kMaxDatagramCredentialSize)
    return environment_.counters.increment("drop.datagram_too_large");
  const auto next_hop = selector_.select_next_hop(header.destination, std::nullopt, {});
  if (!next_hop) return environment_.counters.increment("drop.datagram_no_route");
  Bytes value;
  ByteWriter writer(value);
  writer.write_integer(header.source);
  writer.write_integer(header.destination);
  writer.write_integer(header.port);
  writer.write_integer(header.hop_limit);
  writer.write_bytes(payload);
  link_.send_with_retries(*next_hop, encode_record(RecordType::datagram, value),
                          classify_port(header.port));
}

void DatagramService::deliver_datagram(NodeId source, DatagramPort port, ByteSpan body) {
  const auto handler = handlers_.find(port);
  if (handler == handlers_.end())
    return environment_.counters.increment("drop.datagram_no_handler");
  handler->second(source, body);
}

}  // namespace ridgecast::routing
