#include "testbed/tcp/tcp_host.hpp"

#include <utility>

namespace ridgecast::testbed {

TcpHost::TcpHost(Environment& environment, LinkLayer& link, const std::vector<KernelPort*>& ports)
    : scheduler_(environment.scheduler), next_exchange_id_(environment.random.draw_bits()) {
  for (KernelPort* port : ports)
    interfaces_.emplace_back(*port, link.get_properties(interfaces_.size()));
  for (const MessageType type : {MessageType::gateway_data, MessageType::gateway_request})
    link.set_data_handler(type, std::bind_front(&TcpHost::on_frame_received, this));
}

std::unique_ptr<ClientExchange> TcpHost::send_request(TcpRequest request,
                                                      Callback<Slices> on_done) {
  TcpInterface& interface = interfaces_.at(request.server.face);
  auto exchange = std::make_unique<ClientExchange>(scheduler_, interface, next_exchange_id_++,
                                                   std::move(request), std::move(on_done));
  clients_.push_back(*exchange);
  return exchange;
}

void TcpHost::on_frame_received(Neighbor sender, ByteSpan body, const Buffer& payload) {
  if (!verify_tcp_checksum(body, payload)) return;
  const TcpHeader header = decode_tcp_header(body);
  header.type < TcpHeader::Type::syn_ack ? on_client_frame(sender, header, payload)
                                         : on_server_frame(sender, header, payload);
}

void TcpHost::on_client_frame(Neighbor client, const TcpHeader& header, const Buffer& payload) {
  using enum TcpHeader::Type;
  if (!request_handler_) return;
  const ExchangeKey key{client, header.exchange_id};
  if (const auto found = servers_.find(key); found != servers_.end())
    return found->second.on_frame_received(header);
  if (header.type == syn) return send_reply(key, syn_ack);
  if (header.type == keepalive) return send_reply(key, server_reset);
  if (header.type != request) return;
  if (std::count(ended_keys_.begin(), ended_keys_.end(), key) > 0)
    return send_reply(key, server_reset);
  const auto on_ended = [this, key] {
    ended_keys_.push_back(key);
    servers_.erase(key);
  };
  request_handler_(servers_
                       .try_emplace(key, scheduler_, interfaces_.at(client.face), client,
                                    header.exchange_id, listener_category_, on_ended)
                       .first->second,
                   payload);
}

void TcpHost::on_server_frame(Neighbor server, const TcpHeader& header, const Buffer& payload) {
  for (ClientExchange& exchange : clients_) {
    if (exchange.get_id() == header.exchange_id && exchange.get_server() == server)
      return exchange.on_frame_received(header, payload);
  }
  if (header.type == TcpHeader::Type::data)
    send_reply({server, header.exchange_id}, TcpHeader::Type::client_reset);
}

void TcpHost::send_reply(const ExchangeKey& key, TcpHeader::Type type) {
  const std::pair reply{key, scheduler_.now()};
  if (std::exchange(last_reply_, reply) == reply) return;
  const auto& [peer, id] = key;
  interfaces_.at(peer.face).send_frame(peer.address, listener_category_, {type, id});
}

}  // namespace ridgecast::testbed
