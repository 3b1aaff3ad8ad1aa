#pragma once

#include <boost/circular_buffer.hpp>
#include <deque>

#include "link/link_layer.hpp"
#include "testbed/tcp/client_exchange.hpp"
#include "testbed/tcp/server_exchange.hpp"

namespace ridgecast::testbed {

/// The model of one device's TCP (rule 12), reduced to what HTTP needs: a request of one frame,
/// answered by one message. Of `link` it uses only the dispatch of received frames.
class TcpHost {
 public:
  using RequestHandler = std::function<void(ServerExchange&, const Buffer& request)>;

  /// `ports[i]` is the interface of face i.
  TcpHost(Environment& environment, LinkLayer& link, const std::vector<KernelPort*>& ports);

  /// `category` is that of the listening socket, which each connection inherits.
  void start_server(RequestHandler handler, AccessCategory category = AccessCategory::best_effort) {
    request_handler_ = std::move(handler);
    listener_category_ = category;
  }
  /// Destroys every ServerExchange, and so the operations that it holds.
  void stop_server() {
    request_handler_ = {};
    servers_.clear();
  }
  /// The result must not outlive this host.
  [[nodiscard]] std::unique_ptr<ClientExchange> send_request(TcpRequest request,
                                                             Callback<Slices> on_done);

 private:
  using ExchangeKey = std::pair<Neighbor, std::uint32_t>;

  void on_frame_received(Neighbor sender, ByteSpan body, const Buffer& payload);
  void on_client_frame(Neighbor client, const TcpHeader& header, const Buffer& payload);
  void on_server_frame(Neighbor server, const TcpHeader& header, const Buffer& payload);
  void send_reply(const ExchangeKey& key, TcpHeader::Type type);

  Scheduler& scheduler_;
  std::deque<TcpInterface> interfaces_;
  RequestHandler request_handler_;
  AccessCategory listener_category_ = AccessCategory::best_effort;
  std::uint32_t next_exchange_id_;
  boost::intrusive::list<ClientExchange, boost::intrusive::constant_time_size<false>> clients_;
  std::map<ExchangeKey, ServerExchange> servers_;
  /// As in TIME_WAIT, a late copy of one of these requests gets no second response.
  boost::circular_buffer_space_optimized<ExchangeKey> ended_keys_{256};
  /// The frames of one aggregate cause one reset.
  std::pair<ExchangeKey, TimePoint> last_reply_;
};

}  // namespace ridgecast::testbed
