#pragma once

#include <boost/asio/basic_socket_acceptor.hpp>

#include "runtime/element_stream.hpp"

namespace ridgecast {

/// Lets the socket `descriptor` bind an IP address that the host does not have yet, such as that of
/// an uplink that is down. A Unix socket ignores it.
inline void enable_free_bind(int descriptor) {
  const int enabled = 1;
  setsockopt(descriptor, SOL_IP, IP_FREEBIND, &enabled, sizeof enabled);
}

/// Accepts connections and passes each to `on_accepted`, inside EventLoop::call_node().
class StreamListener {
 public:
  using AcceptHandler = std::function<void(StreamSocket)>;

  /// Throws boost::system::system_error if `endpoint` cannot be bound.
  StreamListener(EventLoop& loop, const StreamSocket::endpoint_type& endpoint,
                 AcceptHandler on_accepted);

 private:
  void accept_connection();

  EventLoop& loop_;
  boost::asio::basic_socket_acceptor<StreamSocket::protocol_type> acceptor_;
  AcceptHandler on_accepted_;
  Timer retry_timer_;
};

}  // namespace ridgecast
