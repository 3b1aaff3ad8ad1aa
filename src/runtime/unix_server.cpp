#include "runtime/unix_server.hpp"

#include <boost/asio/local/stream_protocol.hpp>

#include "runtime/failure.hpp"

namespace ridgecast {
namespace {

using UnixProtocol = boost::asio::local::stream_protocol;

void remove_stale_socket(EventLoop& loop, const UnixProtocol::endpoint& endpoint) {
  if (!std::filesystem::is_socket(endpoint.path())) return;
  boost::system::error_code error;
  UnixProtocol::socket(loop.get_io_context()).connect(endpoint, error);
  if (error == boost::asio::error::connection_refused) std::filesystem::remove(endpoint.path());
}

}  // namespace

UnixServer::UnixServer(EventLoop& loop, Counters& counters, std::filesystem::path path,
                       std::filesystem::perms mode, Protocol protocol)
    : loop_(loop), counters_(counters), path_(std::move(path)), protocol_(std::move(protocol)) {
  try {
    const UnixProtocol::endpoint endpoint(path_.string());
    if (path_.has_parent_path()) std::filesystem::create_directories(path_.parent_path());
    remove_stale_socket(loop, endpoint);
    listener_.emplace(loop, endpoint, std::bind_front(&UnixServer::add_connection, this));
  } catch (const boost::system::system_error& error) {
    throw_invalid_input("cannot listen on {}: {}", path_.string(), error.code().message());
  }
  std::filesystem::permissions(path_, mode);
}

UnixServer::~UnixServer() { unlink(path_.c_str()); }

void UnixServer::add_connection(StreamSocket socket) {
  if (connections_.size() >= kMaxConnectionCount) {
    return counters_.increment("drop.unix_connection_limit");
  }
  const auto connection = connections_.emplace(connections_.end());
  const auto on_element = [this, connection](ByteSpan wire) {
    loop_.skip_next_sleep();
    connection->handler(wire);
  };
  const auto on_closed = [this, connection](bool is_malformed) {
    if (is_malformed) counters_.increment("drop.oversized_packet");
    connections_.erase(connection);
  };
  connection->handler = protocol_.create_handler(
      connection->stream.emplace(loop_, std::move(socket), protocol_.max_element_size,
                                 ElementStream::Handlers{on_element, on_closed}));
}

}  // namespace ridgecast
