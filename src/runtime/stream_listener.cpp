#include "runtime/stream_listener.hpp"

namespace ridgecast {
namespace {

/// The pause after a failed accept(), which usually means that no descriptor is free.
constexpr Duration kAcceptRetryDelay = 100ms;

}  // namespace

StreamListener::StreamListener(EventLoop& loop, const StreamSocket::endpoint_type& endpoint,
                               AcceptHandler on_accepted)
    : loop_(loop),
      acceptor_(loop.get_io_context(), endpoint.protocol()),
      on_accepted_(std::move(on_accepted)),
      retry_timer_(loop.get_scheduler(), [this] { accept_connection(); }) {
  acceptor_.set_option(boost::asio::socket_base::reuse_address(true));
  // A socket file inherits this mode, so no other user can connect before its own mode is set.
  fchmod(acceptor_.native_handle(), S_IRUSR | S_IWUSR);
  enable_free_bind(acceptor_.native_handle());
  acceptor_.bind(endpoint);
  acceptor_.listen();
  accept_connection();
}

void StreamListener::accept_connection() {
  acceptor_.async_accept([this](const boost::system::error_code& error, StreamSocket socket) {
    if (error == boost::asio::error::operation_aborted) return;
    loop_.call_node([&] {
      if (error) return retry_timer_.start_after(kAcceptRetryDelay);
      on_accepted_(std::move(socket));
      accept_connection();
    });
  });
}

}  // namespace ridgecast
