#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <list>

#include "gateway/http/connection.hpp"

namespace ridgecast::http {
namespace {

namespace websocket = boost::beast::websocket;

std::size_t get_memory_size(const WebSocketMessage& message) {
  return sizeof message + message.prefix.size();
}

/// Returns the size of an unmasked frame (RFC 6455, section 5.2).
std::size_t get_frame_size(const WebSocketMessage& message) {
  const std::size_t size = message.prefix.size() + message.body_part.size();
  return size + (size < 126 ? 2 : size <= 0xffff ? 4 : 10);
}

class WebSocketConnection final : public Connection, public WebSocket {
 public:
  WebSocketConnection(ServerContext& context, ClientStream stream, const Peer& peer,
                      std::size_t max_message_size)
      : Connection(context, peer), stream_(std::move(stream)) {
    boost::beast::get_lowest_layer(stream_).expires_never();
    enable_linear_timeouts(get_descriptor());
    stream_.auto_fragment(false);
    stream_.read_message_max(max_message_size);
    stream_.set_option(websocket::stream_base::decorator(
        [](websocket::response_type& response) { response.set("Server", "ridgecastd"); }));
    stream_.set_option(
        websocket::stream_base::timeout{.handshake_timeout = context.limits.request_timeout,
                                        .idle_timeout = 2 * context.limits.request_timeout,
                                        .keep_alive_pings = true});
  }

  void accept_upgrade(const RequestMessage& upgrade, const WebSocketFactory& create_session) {
    const auto on_accepted = [this, create_session](const error_code& error) {
      if (error) return close_connection();
      get_context().loop.call_node([&] { session_ = create_session(*this); });
      read_message();
    };
    run_isolated([&] { stream_.async_accept(upgrade, bind_handler(on_accepted)); });
  }

  bool send_message(WebSocketMessage message) override {
    if (!is_open()) return false;
    if (message.is_snapshot) discard_waiting_snapshot();
    const std::size_t memory_size = get_memory_size(message);
    if (queue_memory_size_ + memory_size > get_context().limits.max_websocket_queue_bytes) {
      get_context().counters.increment("drop.gateway_websocket_queue_full");
      return false;
    }
    queue_memory_size_ += memory_size;
    unwritten_bytes_ += get_frame_size(message);
    output_queue_.push_back(std::move(message));
    // The messages of one turn of the loop share packets.
    if (output_queue_.size() == 1) post_task([this] { schedule_write(); });
    return true;
  }

  std::size_t get_outstanding_bytes() override {
    return unwritten_bytes_ + stream_.next_layer().get_outstanding_bytes();
  }

  bool is_receiver_stalled() override { return has_closed_window(get_descriptor()); }

  void set_access_category(AccessCategory category) override {
    if (std::exchange(category_, category) != category)
      http::set_access_category(get_descriptor(), category);
  }

  void abort_connection() override {
    post_task([this] { reset_connection(); });
  }

 private:
  int get_descriptor() { return stream_.next_layer().get_descriptor(); }

  void discard_waiting_snapshot() {
    if (output_queue_.empty()) return;
    // The write of the first message may have begun.
    const auto found = std::ranges::find_if(std::next(output_queue_.begin()), output_queue_.end(),
                                            &WebSocketMessage::is_snapshot);
    if (found == output_queue_.end()) return;
    queue_memory_size_ -= get_memory_size(*found);
    unwritten_bytes_ -= get_frame_size(*found);
    output_queue_.erase(found);
  }

  void post_task(auto task) {
    boost::asio::post(stream_.get_executor(),
                      [this, self = shared_from_this(), task] { run_isolated(task); });
  }

  void reset_connection() {
    enable_reset_on_close(get_descriptor());
    close_connection();
  }

  void read_message() {
    const auto on_read = [this](const error_code& error) {
      // The kernel would go on retransmitting to a client that has left.
      if (error == boost::beast::error::timeout) return reset_connection();
      if (error) return close_connection();
      const ByteSpan message(static_cast<const std::uint8_t*>(input_.data().data()), input_.size());
      get_context().loop.call_node(
          [&] { session_->on_message_received(message, stream_.got_text()); });
      input_.clear();
      read_message();
    };
    stream_.async_read(input_, bind_handler(on_read));
  }

  void schedule_write() {
    if (category_) return write_message();
    pace_write(get_frame_size(output_queue_.front()), [this] { write_message(); });
  }

  void write_message() {
    const auto on_written = [this](const error_code& error) {
      if (error) return close_connection();
      stream_.next_layer().end_transfer();
      queue_memory_size_ -= get_memory_size(output_queue_.front());
      output_queue_.pop_front();
      if (!output_queue_.empty()) return schedule_write();
      if (std::exchange(is_corked_, false)) set_cork(get_descriptor(), false);
    };
    if (output_queue_.size() > 1 && !std::exchange(is_corked_, true))
      set_cork(get_descriptor(), true);
    const WebSocketMessage& message = output_queue_.front();
    unwritten_bytes_ -= get_frame_size(message);
    stream_.next_layer().begin_transfer(get_frame_size(message));
    stream_.text(message.is_text);
    const std::array<boost::asio::const_buffer, 2> buffers{
        {{message.prefix.data(), message.prefix.size()},
         {message.body_part.data(), message.body_part.size()}}};
    stream_.async_write(buffers, bind_handler(on_written));
  }

  void release_resources() override {
    session_.reset();
    stream_.next_layer().close_socket();
  }

  websocket::stream<ClientStream, /*deflateSupported=*/false> stream_;
  boost::beast::flat_buffer input_;
  std::list<WebSocketMessage> output_queue_;
  std::size_t queue_memory_size_ = 0;
  /// The bytes of the queued messages whose write has not begun.
  std::size_t unwritten_bytes_ = 0;
  bool is_corked_ = false;
  std::optional<AccessCategory> category_;
  std::unique_ptr<WebSocketSession> session_;
};

}  // namespace

void start_websocket_connection(ServerContext& context, ClientStream stream, const Peer& peer,
                                const RequestMessage& upgrade, std::size_t max_message_size,
                                const WebSocketFactory& create_session) {
  const auto connection =
      std::make_shared<WebSocketConnection>(context, std::move(stream), peer, max_message_size);
  context.open_connections.emplace(connection, peer.get_counted_address());
  connection->accept_upgrade(upgrade, create_session);
}

}  // namespace ridgecast::http
