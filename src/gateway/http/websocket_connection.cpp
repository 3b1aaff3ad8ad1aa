#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <boost/beast/websocket/teardown.hpp>

#include "gateway/http/connection.hpp"
#include "gateway/http/websocket_output.hpp"

namespace ridgecast::http {
namespace {

namespace websocket = boost::beast::websocket;

/// The stream beneath Beast, which reads from the client. What Beast writes (the handshake and
/// control frames) joins the connection's own frames, so that no two writes overlap.
class QueuedStream {
 public:
  using executor_type = ClientStream::executor_type;
  using WriteHandler = std::function<void(const error_code&)>;
  using Writer = std::function<void(Bytes bytes, WriteHandler on_written)>;

  QueuedStream(ClientStream& client, Writer write_bytes)
      : client_(client), write_bytes_(std::move(write_bytes)) {}

  executor_type get_executor() { return client_.get_executor(); }
  ClientStream& next_layer() { return client_; }

  template <typename Handler>
  void async_read_some(const auto& buffers, Handler&& handler) {
    client_.async_read_some(buffers, std::forward<Handler>(handler));
  }

  template <typename Handler>
  void async_write_some(const auto& buffers, Handler handler) {
    Bytes bytes(boost::asio::buffer_size(buffers));
    const std::size_t size = boost::asio::buffer_copy(boost::asio::buffer(bytes), buffers);
    write_bytes_(std::move(bytes), [shared = std::make_shared<Handler>(std::move(handler)),
                                    size](const error_code& error) { (*shared)(error, size); });
  }

  /// The closing handshake already rules out truncation, so TLS needs no alert.
  template <typename Handler>
  friend void async_teardown(boost::beast::role_type role, QueuedStream& stream,
                             Handler&& handler) {
    websocket::async_teardown(role, stream.client_.next_layer().socket(),
                              std::forward<Handler>(handler));
  }

 private:
  ClientStream& client_;
  Writer write_bytes_;
};

class WebSocketConnection final : public Connection, public WebSocket {
 public:
  WebSocketConnection(ServerContext& context, ClientStream stream, const Peer& peer,
                      std::size_t max_message_size)
      : Connection(context, peer),
        client_(std::move(stream)),
        stream_(client_, std::bind_front(&WebSocketConnection::send_raw_bytes, this)) {
    client_.next_layer().expires_never();
    client_.next_layer().socket().non_blocking(true);
    enable_linear_timeouts(get_descriptor());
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
    // No frame may follow the close frame.
    if (!is_open() || !stream_.is_open()) return false;
    if (!output_.push_message(std::move(message), get_context().limits.max_websocket_queue_bytes)) {
      get_context().counters.increment("drop.gateway_websocket_queue_full");
      return false;
    }
    // The messages of one turn of the loop share one system call.
    if (!std::exchange(is_writing_, true)) post_task([this] { schedule_write(); });
    return true;
  }

  std::size_t get_outstanding_bytes() override {
    return output_.get_byte_count() - transfer_size_ +
           client_.get_send_queue().get_outstanding_bytes();
  }

  bool is_receiver_stalled() override { return client_.get_send_queue().is_receiver_stalled(); }

  void set_access_category(AccessCategory category) override {
    // From now on a queue for the radio limits what this connection gets.
    if (!category_) enlarge_send_buffer(get_descriptor());
    if (std::exchange(category_, category) != category)
      http::set_access_category(get_descriptor(), category);
  }

  void abort_connection() override {
    post_task([this] { reset_connection(); });
  }

 private:
  int get_descriptor() { return client_.get_descriptor(); }

  void send_raw_bytes(Bytes bytes, const QueuedStream::WriteHandler& on_written) {
    // Beast releases its other operations, which own this connection, only if the handler runs.
    const auto complete = [this, self = shared_from_this(), on_written] {
      boost::asio::post(client_.get_executor(), [this, self, on_written] {
        if (!is_open()) return on_written(boost::asio::error::operation_aborted);
        // It goes on parsing the client's frames, which counts against the client's CPU time.
        get_context().cpu_limiter->run_task(get_peer().key,
                                            [self, on_written] { on_written(error_code()); });
      });
    };
    if (!is_open()) return complete();
    output_.push_raw_bytes(std::move(bytes), complete);
    if (!std::exchange(is_writing_, true)) write_frames(/*is_single_frame=*/true);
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
    if (category_ || !is_airtime_shared()) return write_frames(/*is_single_frame=*/false);
    const std::size_t size = boost::asio::buffer_size(output_.gather_buffers(true));
    pace_write(size, [this] { write_frames(/*is_single_frame=*/true); });
  }

  void write_frames(bool is_single_frame) {
    WebSocketOutput::Buffers buffers = output_.gather_buffers(is_single_frame);
    // Short writes that follow each other would each end in a short packet.
    const bool needs_cork = client_.is_encrypted()
                                ? buffers.size() > 1
                                : boost::asio::buffer_size(buffers) < output_.get_byte_count();
    if (needs_cork && !std::exchange(is_corked_, true)) set_cork(get_descriptor(), true);
    if (!client_.is_encrypted()) {
      error_code error;
      const std::size_t size = client_.next_layer().socket().write_some(buffers, error);
      client_.get_send_queue().record_write(size);
      if (error != boost::asio::error::would_block) return on_written(error, size);
    }
    // A snapshot may replace the later frames while the client does not read.
    buffers = output_.gather_buffers(/*is_single_frame=*/true);
    transfer_size_ = boost::asio::buffer_size(buffers);
    client_.get_send_queue().begin_transfer(transfer_size_);
    boost::asio::async_write(client_, buffers, bind_handler([this](const error_code& error) {
                               client_.get_send_queue().end_transfer();
                               on_written(error, std::exchange(transfer_size_, 0));
                             }));
  }

  void on_written(const error_code& error, std::size_t size) {
    // Beast may be the caller, in the middle of an operation.
    if (error) return post_task([this] { close_connection(); });
    output_.consume_bytes(size);
    is_writing_ = !output_.is_empty();
    if (is_writing_) return post_task([this] { schedule_write(); });
    if (std::exchange(is_corked_, false)) set_cork(get_descriptor(), false);
  }

  void release_resources() override {
    session_.reset();
    output_.run_pending_callbacks();
    client_.close_socket();
  }

  ClientStream client_;
  websocket::stream<QueuedStream, /*deflateSupported=*/false> stream_;
  boost::beast::flat_buffer input_;
  WebSocketOutput output_;
  /// The bytes of `output_` that an asynchronous write covers, and the send queue counts.
  std::size_t transfer_size_ = 0;
  /// A write is scheduled or in progress.
  bool is_writing_ = false;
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
  context.connections.add_connection(connection, peer.get_counted_address(),
                                     /*is_evictable=*/false);
  connection->accept_upgrade(upgrade, create_session);
}

}  // namespace ridgecast::http
