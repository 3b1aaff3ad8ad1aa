#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/span_body.hpp>
#include <boost/beast/http/write.hpp>

#include "gateway/http/byte_range.hpp"
#include "gateway/http/connection.hpp"
#include "gateway/http/request_target.hpp"

namespace ridgecast::http {
namespace {

namespace beast = boost::beast;
using beast::http::field;

constexpr std::size_t kMaxShortBodySize = 4096;

bool accepts_gzip(const RequestMessage& message) {
  const beast::http::ext_list codings(message[field::accept_encoding]);
  return std::any_of(codings.begin(), codings.end(), [](const auto& coding) {
    const auto is_zero_weight = [](const auto& parameter) {
      return parameter.second.find_first_not_of("0.") == beast::string_view::npos;
    };
    return beast::iequals(coding.first, "gzip") &&
           std::none_of(coding.second.begin(), coding.second.end(), is_zero_weight);
  });
}

std::optional<Request> convert_request(const RequestMessage& message) {
  auto target = parse_request_target(message.target());
  if (!target) return std::nullopt;
  return Request{
      .method = message.method() == beast::http::verb::head ? "GET" : message.method_string(),
      .path = std::move(target->path),
      .query = std::move(target->query),
      .host = target->host.empty() ? std::string(message[field::host]) : target->host,
      .authorization = message[field::authorization],
      .user_agent = message[field::user_agent],
      .if_none_match = message[field::if_none_match],
      .accepts_gzip = accepts_gzip(message),
      .body = message.body()};
}

/// Returns the last address in X-Forwarded-For, which the proxy added. The client chose the others.
std::optional<boost::asio::ip::address> find_forwarded_address(const RequestMessage& message) {
  const auto [begin, end] = message.equal_range("X-Forwarded-For");
  if (begin == end) return std::nullopt;
  const std::string list = std::prev(end)->value();
  error_code error;
  const auto address =
      boost::asio::ip::make_address(boost::trim_copy(list.substr(list.rfind(',') + 1)), error);
  return error ? std::nullopt : std::optional(address);
}

/// Serves the requests of one TCP connection, one at a time.
class HttpConnection final : public Connection, public Exchange {
 public:
  HttpConnection(ServerContext& context, tcp::socket socket, const Peer& peer)
      : Connection(context, peer),
        stream_(
            std::make_unique<LimitedTcpStream>(std::move(socket), context.cpu_limiter, peer.key)),
        input_(context.limits.max_header_bytes + context.limits.max_body_bytes) {}

  /// Every port serves both protocols: no HTTP request starts with the byte of a TLS handshake.
  void detect_protocol() {
    ServerContext& context = get_context();
    context.loop.call_node([&] {
      first_byte_timer_.emplace(context.loop.get_scheduler(), [this] { stream_.close_socket(); })
          .start_after(context.limits.first_byte_timeout);
    });
    peek_byte([this](const error_code& error) {
      first_byte_timer_.reset();
      if (error) return close_connection();
      certificates_&& peeked_byte_[0] == SSL3_RT_HANDSHAKE ? accept_tls() : read_request();
    });
  }

  void read_request() {
    // A proxy reuses its connection for other clients.
    if (get_peer().is_own_host) set_forwarded_address(std::nullopt);
    stream_.next_layer().expires_after(get_context().limits.request_timeout);
    read_header();
  }

  const Request& get_request() const override { return request_; }

  void hold_operation(OperationHandle operation) override {
    operations_.push_back(std::move(operation));
  }

  std::size_t get_outstanding_bytes() override {
    return stream_.get_send_queue().get_outstanding_bytes();
  }

  void allow_any_origin() override { is_any_origin_allowed_ = true; }

  bool is_receiver_stalled() override { return stream_.get_send_queue().is_receiver_stalled(); }

  void send_response(Response response) override {
    if (!is_open()) return;
    // A field can repeat the client's text, and Beast throws for one of 64 kB.
    if (std::ranges::any_of(response.headers, [&](const auto& header) {
          return header.second.size() > get_context().limits.max_header_bytes;
        })) {
      return reject_request(414, "the request target is too long");
    }
    const std::optional<AccessCategory> category = response.category;
    build_response_message(std::move(response));
    if (category) return write_response(*category);
    pace_write(response_.body().size(), [this] { schedule_response(); });
  }

  void accept_websocket(std::size_t max_message_size, WebSocketFactory create_session) override {
    start_websocket_connection(get_context(), std::move(stream_), get_peer(), request_message_,
                               max_message_size, create_session);
    close_connection();
  }

 private:
  void peek_byte(const std::function<void(const error_code&)>& on_peeked) {
    stream_.next_layer().socket().async_receive(boost::asio::buffer(peeked_byte_),
                                                tcp::socket::message_peek, bind_handler(on_peeked));
  }

  void accept_tls() {
    const auto on_handshake = [this](const error_code& error) {
      if (!error) return read_request();
      get_context().counters.increment("drop.gateway_tls_handshake");
      close_connection();
    };
    stream_.next_layer().expires_after(get_context().limits.request_timeout);
    stream_.start_tls(certificates_->create_session(), bind_handler(on_handshake));
  }

  /// Keeps the deadline that read_request() has set.
  void read_header() {
    const ServerLimits& limits = get_context().limits;
    parser_.emplace();
    parser_->header_limit(limits.max_header_bytes);
    parser_->body_limit(limits.max_body_bytes);
    beast::http::async_read_header(stream_, input_, *parser_,
                                   bind_handler([this](const error_code& error) {
                                     error || parser_->is_done() ? on_read(error) : request_body();
                                   }));
  }

  /// RFC 9110, section 10.1.1: a client may wait for an interim response before it sends its body.
  void request_body() {
    static constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
    const RequestMessage& message = parser_->get();
    if (message.version() < 11 || !beast::iequals(message[field::expect], "100-continue"))
      return read_body();
    boost::asio::async_write(stream_, boost::asio::buffer(kContinue),
                             bind_handler([this](const error_code& error) {
                               error ? close_connection() : read_body();
                             }));
  }

  void read_body() {
    beast::http::async_read(stream_, input_, *parser_,
                            bind_handler([this](const error_code& error) { on_read(error); }));
  }

  void on_read(const error_code& error) {
    get_context().loop.call_node([this] { operations_.clear(); });
    using Error = beast::http::error;
    if (error == Error::bad_method && skip_empty_line()) return read_header();
    if (error == Error::header_limit || error == Error::buffer_overflow)
      return reject_request(431, "the header is too large");
    if (error == Error::body_limit) return reject_request(413, "the body is too large");
    const bool is_syntax_error = error.category() == error_code(Error::bad_target).category() &&
                                 error != Error::end_of_stream && error != Error::partial_message;
    if (is_syntax_error) return reject_request(400, "malformed request: " + error.message());
    if (error) return close_connection();

    request_message_ = parser_.value().release();
    std::optional<Request> request = convert_request(request_message_);
    if (!request) return reject_request(400, "malformed request target");
    request_ = std::move(*request);
    request_.is_from_loopback = get_peer().address.is_loopback();
    request_.client_address = get_peer().address.to_string();
    request_.is_from_own_host = get_peer().is_own_host;
    request_.is_encrypted = stream_.is_encrypted();
    const auto forwarded_address =
        get_peer().is_own_host ? find_forwarded_address(request_message_) : std::nullopt;
    forwarded_address ? admit_forwarded_request(*forwarded_address) : handle_request();
  }

  void set_forwarded_address(const std::optional<boost::asio::ip::address>& address) {
    set_client_address(address);
    stream_.next_layer().set_client(get_peer().key);
  }

  /// Applies the limits on connections and CPU time to the proxy's client at `address`.
  void admit_forwarded_request(const boost::asio::ip::address& address) {
    ServerContext& context = get_context();
    const std::size_t max_count =
        std::max(context.limits.max_connections_per_address, context.limits.max_connections / 4);
    if (context.connections.count_connections(address) >= max_count) {
      context.counters.increment("drop.gateway_address_limit");
      return send_response({.status = 429,
                            .content_type = "text/plain",
                            .body = create_body("this address has too many connections\n"),
                            .is_last_on_connection = true});
    }
    set_forwarded_address(address);
    request_.forwarded_address = address.to_string();
    bind_handler([this](const error_code&) { handle_request(); })(error_code());
  }

  void handle_request() {
    is_response_pending_ = true;
    ServerContext& context = get_context();
    context.loop.call_node([&] { context.handler(*this); });
    // A client that wants no further response may shut down its sending side and still read.
    if (is_open() && is_response_pending_ && request_message_.keep_alive()) watch_for_disconnect();
  }

  /// RFC 9112, section 2.2, allows empty lines before a request line.
  bool skip_empty_line() {
    const std::string_view input(static_cast<const char*>(input_.data().data()), input_.size());
    const std::size_t skipped_size = std::min(input.find_first_not_of("\r\n"), input.size());
    input_.consume(skipped_size);
    return skipped_size > 0;
  }

  void reject_request(unsigned status, const std::string& message) {
    get_context().counters.increment("drop.gateway_malformed_request");
    request_message_ = {};
    request_message_.keep_alive(false);
    send_response({status, "text/plain", create_body(message + "\n")});
  }

  /// A player that seeks abandons its request; its operations must not wait for their timeouts,
  /// nor its response for a turn on the radio.
  void watch_for_disconnect() {
    peek_byte([this](const error_code& error) {
      if (error && error != boost::asio::error::operation_aborted && is_response_pending_) {
        close_connection();
      }
    });
  }

  void build_response_message(Response response) {
    const bool is_get = request_message_.method() == beast::http::verb::get;
    const ByteSpan body = select_byte_range(response, is_get ? request_message_[field::range] : "",
                                            request_message_[field::if_range]);
    response_body_ = std::move(response.body);
    response_ = {};
    response_.version(request_message_.version());
    response_.result(response.status);
    response_.keep_alive(request_message_.keep_alive() && !response.is_last_on_connection);
    response_.set(field::content_type, response.content_type);
    response_.set(field::cache_control, response.cache_control);
    response_.set("X-Content-Type-Options", "nosniff");
    for (const auto& [name, value] : response.headers) response_.set(name, value);
    if (std::exchange(is_any_origin_allowed_, false)) {
      response_.set(field::access_control_allow_origin, "*");
      response_.set(field::access_control_expose_headers, "*");
    }
    if (response.status != 204 && response.status != 304) response_.content_length(body.size());
    if (request_message_.method() != beast::http::verb::head) {
      response_.body() = {body.data(), body.size()};
    }
  }

  void schedule_response() {
    if (response_.body().size() <= kMaxShortBodySize) return write_response(AccessCategory::video);
    if (!is_airtime_shared()) return write_response(AccessCategory::best_effort);
    ServerContext& context = get_context();
    context.loop.call_node([&] {
      hold_operation(context.schedule_response(
          *this, response_.body().size(), std::bind_front(&HttpConnection::write_response, this)));
    });
  }

  void write_response(AccessCategory category) {
    is_response_pending_ = false;
    // Ends watch_for_disconnect().
    error_code ignored_error;
    stream_.next_layer().socket().cancel(ignored_error);
    if (std::exchange(category_, category) != category)
      set_access_category(stream_.get_descriptor(), category);
    stream_.next_layer().expires_after(get_context().limits.response_timeout);
    stream_.get_send_queue().begin_transfer(response_.body().size());
    beast::http::async_write(stream_, response_,
                             bind_handler([this](const error_code& error) { on_written(error); }));
  }

  void on_written(const error_code& error) {
    if (error) return close_connection();
    stream_.get_send_queue().end_transfer();
    response_body_.reset();
    if (response_.keep_alive()) return read_request();
    error_code ignored_error;
    stream_.next_layer().socket().shutdown(tcp::socket::shutdown_send, ignored_error);
    stream_.next_layer().expires_after(get_context().limits.request_timeout);
    wait_for_close();
  }

  /// Until the client closes, its operations can still see what it has acknowledged, and unread
  /// input causes no reset that would discard the response (RFC 9112, section 9.6).
  void wait_for_close() {
    input_.clear();
    const auto on_discarded = [this](const error_code& error) {
      error ? close_connection() : wait_for_close();
    };
    stream_.next_layer().async_read_some(input_.prepare(get_context().limits.max_body_bytes),
                                         bind_handler(on_discarded));
  }

  void release_resources() override {
    operations_.clear();
    first_byte_timer_.reset();
    stream_.close_socket();
  }

  /// A handshake that outlives the server still selects a certificate.
  std::shared_ptr<const TlsCertificates> certificates_ = get_context().certificates;
  ClientStream stream_;
  std::optional<Timer> first_byte_timer_;
  beast::flat_buffer input_;
  boost::optional<beast::http::request_parser<beast::http::string_body>> parser_;
  RequestMessage request_message_;
  Request request_;
  std::optional<AccessCategory> category_;
  bool is_response_pending_ = false;
  bool is_any_origin_allowed_ = false;
  std::array<std::uint8_t, 1> peeked_byte_{};
  std::vector<OperationHandle> operations_;
  Body response_body_;
  beast::http::response<beast::http::span_body<const std::uint8_t>> response_;
};

}  // namespace

void start_http_connection(ServerContext& context, tcp::socket socket, const Peer& peer) {
  const auto connection = std::make_shared<HttpConnection>(context, std::move(socket), peer);
  context.connections.add_connection(connection, peer.address, /*is_evictable=*/true);
  connection->detect_protocol();
}

}  // namespace ridgecast::http
