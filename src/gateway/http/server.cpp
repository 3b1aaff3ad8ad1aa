#include "gateway/http/server.hpp"

#include <fmt/ostream.h>

#include "gateway/http/connection.hpp"
#include "gateway/http/socket_options.hpp"
#include "runtime/failure.hpp"

namespace ridgecast::http {
namespace {

/// The pause after a failed accept, such as when the process is out of file descriptors.
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr std::uint16_t kHttpPort = 80;
constexpr std::uint16_t kHttpsPort = 443;

tcp::acceptor open_acceptor(boost::asio::io_context& io_context, const std::string& host,
                            std::uint16_t port) {
  try {
    return {io_context, *tcp::resolver(io_context).resolve(host, std::to_string(port)).begin()};
  } catch (const boost::system::system_error& error) {
    throw_invalid_input("the gateway cannot listen on {}:{}: {}", host, port,
                        error.code().message());
  }
}

}  // namespace

class Server::Listener : public std::enable_shared_from_this<Listener> {
 public:
  Listener(ServerContext& context, tcp::acceptor acceptor)
      : context_(context),
        acceptor_(std::move(acceptor)),
        retry_timer_(context_.loop.get_scheduler(), [this] { accept_connection(); }) {
    // A best-effort SYN-ACK would wait for seconds behind a burst of segments.
    set_access_category(acceptor_.native_handle(), AccessCategory::video);
    // Accepted sockets inherit it.
    acceptor_.set_option(tcp::no_delay(true));
  }

  tcp::endpoint get_endpoint() const { return acceptor_.local_endpoint(); }

  void accept_connection() {
    acceptor_.async_accept([this, self = weak_from_this()](error_code error, tcp::socket socket) {
      if (self.expired()) return;
      if (error) {
        context_.counters.increment("drop.gateway_accept_failed");
        return context_.loop.call_node([this] { retry_timer_.start_after(kAcceptRetryDelay); });
      }
      const tcp::endpoint peer = socket.remote_endpoint(error);
      if (!error) admit_connection(std::move(socket), peer.address());
      accept_connection();
    });
  }

 private:
  void admit_connection(tcp::socket socket, boost::asio::ip::address peer) {
    if (peer.is_v6() && peer.to_v6().is_v4_mapped()) {
      peer = make_address_v4(boost::asio::ip::v4_mapped, peer.to_v6());
    }
    if (!peer.is_loopback() && context_.connections.count_connections(peer) >=
                                   context_.limits.max_connections_per_address) {
      context_.counters.increment("drop.gateway_address_limit");
    } else if (context_.connections.get_size() >= context_.limits.max_connections &&
               !try_evict_connection(peer)) {
      context_.counters.increment("drop.gateway_connection_limit");
    } else {
      error_code ignored_error;
      Peer description{.address = peer,
                       .is_own_host = socket.local_endpoint(ignored_error).address() ==
                                      socket.remote_endpoint(ignored_error).address()};
      if (!description.is_own_host) description.set_client_address(peer);
      start_http_connection(context_, std::move(socket), description);
    }
  }

  /// Pages hold spare connections, and others whose thumbnails wait behind video. Those yield to a
  /// page that has fewer.
  bool try_evict_connection(const boost::asio::ip::address& newcomer) {
    Connection* victim = context_.connections.find_victim(newcomer);
    if (victim == nullptr) return false;
    context_.counters.increment("gateway.evicted_connections");
    victim->close_connection();
    return true;
  }

  ServerContext& context_;
  tcp::acceptor acceptor_;
  Timer retry_timer_;
};

Server::Server(EventLoop& loop, Counters& counters, const std::string& host, std::uint16_t port,
               const ServerLimits& limits, Handler handler,
               std::shared_ptr<const TlsCertificates> certificates)
    : context_(std::make_unique<ServerContext>(
          ServerContext{loop, counters, limits, std::move(handler), std::move(certificates)})) {
  const auto add_listener = [&](std::uint16_t listener_port) {
    listeners_.push_back(std::make_shared<Listener>(
        *context_, open_acceptor(loop.get_io_context(), host, listener_port)));
    listeners_.back()->accept_connection();
  };
  add_listener(port);
  if (context_->certificates && port == kHttpPort) add_listener(kHttpsPort);
}

Server::~Server() {
  while (Connection* connection = context_->connections.find_any_connection())
    connection->close_connection();
}

void Server::set_response_scheduler(ResponseScheduler scheduler) {
  context_->schedule_response = std::move(scheduler);
}

std::string Server::get_url() const {
  return fmt::format("http://{}/", fmt::streamed(listeners_.front()->get_endpoint()));
}

std::size_t Server::get_connection_count() const { return context_->connections.get_size(); }

}  // namespace ridgecast::http
