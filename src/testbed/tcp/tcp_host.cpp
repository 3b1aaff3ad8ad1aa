#include "testbed/tcp/tcp_host.hpp"

#include <utility>

namespace ridgecast::testbed {
namespace {

/// Linux's somaxconn. Further SYNs are dropped.
constexpr std::size_t kMaxHalfOpenSockets = 4096;

}  // namespace

TcpHost::TcpHost(Environment& environment, LinkLayer& link, const std::vector<KernelPort*>& ports,
                 PoleFinder find_pole)
    : scheduler_(environment.scheduler),
      find_pole_(std::move(find_pole)),
      next_connection_id_(environment.random.draw_bits()) {
  for (KernelPort* port : ports) {
    const auto face = static_cast<FaceId>(interfaces_.size());
    interfaces_.push_back(std::make_unique<TcpInterface>(*port, link.get_properties(face)));
    port->on_tcp_frame_received = [this, face](LinkAddress sender, const Frame& frame) {
      on_frame_received({face, sender}, frame);
    };
  }
}

void TcpHost::listen(AcceptHandler handler, AccessCategory category) {
  accept_handler_ = std::move(handler);
  listener_category_ = category;
  half_open_sockets_.clear();
}

std::unique_ptr<TcpSocket> TcpHost::connect(Neighbor server, const TcpSettings& settings) {
  return std::unique_ptr<TcpSocket>(new TcpSocket(*this, TcpSocket::Role::client, server,
                                                  next_connection_id_++,
                                                  AccessCategory::best_effort, settings));
}

std::unique_ptr<TcpSocket> TcpHost::connect_to_pole() {
  return std::unique_ptr<TcpSocket>(new TcpSocket(
      *this, TcpSocket::Role::pole_client, {}, next_connection_id_++, AccessCategory::best_effort));
}

void TcpHost::on_frame_received(Neighbor sender, const Frame& frame) {
  const TcpHeader header = decode_tcp_header(frame);
  const SocketKey key{header.is_from_client ? sender : Neighbor{}, header.connection_id};
  if (const auto found = sockets_.find(key); found != sockets_.end())
    return found->second->on_frame_received(header, frame.fragment);
  if (header.type == TcpHeader::Type::reset) return;
  if (header.type == TcpHeader::Type::syn && accept_handler_) return start_handshake(key);
  const std::pair reset{key, scheduler_.now()};
  if (std::exchange(last_reset_, reset) == reset) return;
  interfaces_.at(sender.face)
      ->send_frame(sender.address, listener_category_,
                   {TcpHeader::Type::reset, !header.is_from_client, header.connection_id});
}

void TcpHost::start_handshake(const SocketKey& key) {
  if (half_open_sockets_.size() >= kMaxHalfOpenSockets) return;
  std::unique_ptr<TcpSocket>& socket = half_open_sockets_[key];
  socket.reset(
      new TcpSocket(*this, TcpSocket::Role::server, key.first, key.second, listener_category_));
  const auto accept_socket = [this, key] {
    std::unique_ptr<TcpSocket> accepted = std::move(half_open_sockets_.extract(key).mapped());
    accepted->set_handlers({});
    accept_handler_(std::move(accepted));
  };
  socket->set_handlers(
      {.on_connected = accept_socket, .on_closed = [this, key] { half_open_sockets_.erase(key); }});
}

}  // namespace ridgecast::testbed
