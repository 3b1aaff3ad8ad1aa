#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "link/link_layer.hpp"
#include "testbed/tcp/tcp_socket.hpp"

namespace ridgecast::testbed {

/// The model of one device's TCP (rule 12). Its frames never pass through the node.
class TcpHost {
 public:
  /// Gets each connection whose handshake has ended, and sets its handlers or drops it.
  using AcceptHandler = std::function<void(std::unique_ptr<TcpSocket>)>;
  /// Returns the pole to which a phone's frames go at this moment.
  using PoleFinder = std::function<std::optional<Neighbor>()>;

  /// `ports[i]` is the interface of face i of `link`. Only connect_to_pole() needs `find_pole`.
  TcpHost(Environment& environment, LinkLayer& link, const std::vector<KernelPort*>& ports,
          PoleFinder find_pole = {});
  TcpHost(const TcpHost&) = delete;

  /// Each accepted socket inherits `category`. An empty `handler` stops listening.
  void listen(AcceptHandler handler, AccessCategory category = AccessCategory::best_effort);
  [[nodiscard]] std::unique_ptr<TcpSocket> connect(Neighbor server,
                                                   const TcpSettings& settings = {});
  /// Connects to the address that all poles share. Each frame goes to the pole with which the phone
  /// is then associated, so after a roam the socket is silent until it sends and is reset.
  [[nodiscard]] std::unique_ptr<TcpSocket> connect_to_pole();

 private:
  friend class TcpSocket;
  /// The client, or a default value on the client's own host; and the connection's ID.
  using SocketKey = std::pair<Neighbor, std::uint32_t>;

  static SocketKey get_key(const TcpSocket& socket) {
    return {socket.role_ == TcpSocket::Role::server ? socket.peer_ : Neighbor{}, socket.id_};
  }
  void on_frame_received(Neighbor sender, const Frame& frame);
  void start_handshake(const SocketKey& key);

  Scheduler& scheduler_;
  std::vector<std::unique_ptr<TcpInterface>> interfaces_;
  PoleFinder find_pole_;
  AcceptHandler accept_handler_;
  AccessCategory listener_category_ = AccessCategory::best_effort;
  std::uint32_t next_connection_id_;
  /// The sockets that are not closed.
  boost::unordered_flat_map<SocketKey, TcpSocket*> sockets_;
  /// The server's sockets whose handshake has not ended.
  std::map<SocketKey, std::unique_ptr<TcpSocket>> half_open_sockets_;
  /// The frames of one aggregate cause one reset.
  std::pair<SocketKey, TimePoint> last_reset_;
};

}  // namespace ridgecast::testbed
