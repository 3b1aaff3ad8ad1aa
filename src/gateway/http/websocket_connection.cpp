#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <deque>

#include "gateway/http/connection.hpp"

namespace ridgecast::http {
namespace {

namespace websocket = boost::beast::websocket;

class WebSocketConnection final : public Connection {
 public:
  WebSocketConnection(ServerContext& context, ClientStream stream, std::size_t max_message_size)
      : Connection(context), stream_(std::move(stream)) {
    boost::beast::get_lowest_layer(stream_).expires_never();
    stream_.binary(true);
    stream_.auto_fragment(false);
    stream_.read_message_max(max_message_size);
    stream_.set_option(
        websocket::stream_base::timeout{.handshake_timeout = context.limits.request_timeout,
                                        .idle_timeout = 2 * context.limits.request_timeout,
                                        .keep_alive_pings = true});
  }

  void accept_upgrade(const RequestMessage& upgrade, const WebSocketFactory& create_session) {
    const auto on_accepted = [this, create_session](const error_code& error) {
      if (error) return close_connection();
      get_context().loop.call_node(
          [&] { session_ = create_session([this](ByteSpan message) { queue_message(message); }); });
      read_message();
    };
    stream_.async_accept(upgrade, bind_handler(on_accepted));
  }

 private:
  void read_message() {
    if (const auto silence_timeout = session_ ? session_->get_silence_timeout() : std::nullopt) {
      stream_.set_option(
          websocket::stream_base::timeout{.handshake_timeout = get_context().limits.request_timeout,
                                          .idle_timeout = *silence_timeout,
                                          .keep_alive_pings = false});
    }
    const auto on_read = [this](const error_code& error) {
      if (error) return close_connection();
      const ByteSpan message(static_cast<const std::uint8_t*>(input_.data().data()), input_.size());
      get_context().loop.call_node([&] { session_->on_message_received(message); });
      input_.clear();
      read_message();
    };
    stream_.async_read(input_, bind_handler(on_read));
  }

  void queue_message(ByteSpan message) {
    if (!is_open()) return;
    if (queued_byte_count_ + message.size() > get_context().limits.max_websocket_queue_bytes) {
      return get_context().counters.increment("drop.gateway_websocket_queue_full");
    }
    queued_byte_count_ += message.size();
    output_queue_.emplace_back(message.begin(), message.end());
    if (output_queue_.size() == 1) write_message();
  }

  void write_message() {
    const auto on_written = [this](const error_code& error) {
      if (error) return close_connection();
      queued_byte_count_ -= output_queue_.front().size();
      output_queue_.pop_front();
      if (!output_queue_.empty()) write_message();
    };
    stream_.async_write(boost::asio::buffer(output_queue_.front()), bind_handler(on_written));
  }

  void release_resources() override {
    session_.reset();
    stream_.next_layer().close_socket();
  }

  websocket::stream<ClientStream, /*deflateSupported=*/false> stream_;
  boost::beast::flat_buffer input_;
  std::deque<Bytes> output_queue_;
  std::size_t queued_byte_count_ = 0;
  std::unique_ptr<WebSocketSession> session_;
};

}  // namespace

void start_websocket_connection(ServerContext& context, ClientStream stream,
                                const boost::asio::ip::address& peer, const RequestMessage& upgrade,
                                std::size_t max_message_size,
                                const WebSocketFactory& create_session) {
  const auto connection =
      std::make_shared<WebSocketConnection>(context, std::move(stream), max_message_size);
  context.open_connections.emplace(connection, peer);
  connection->accept_upgrade(upgrade, create_session);
}

}  // namespace ridgecast::http
