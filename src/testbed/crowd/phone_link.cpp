#include "testbed/crowd/phone_link.hpp"

#include <netinet/tcp.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <nlohmann/json.hpp>

#include "gateway/playout/page_messages.hpp"
#include "testbed/emulated_node/site_addresses.hpp"

namespace ridgecast::testbed {
namespace {

namespace beast = boost::beast;
using boost::asio::ip::tcp;
using boost::system::error_code;

/// Linux's first timeouts for a SYN and for data. Each doubles after a retransmission.
constexpr Duration kSynTimeout = 1s;
constexpr Duration kRetransmissionTimeout = 200ms;
/// A gateway gives up on a silent connection within this time.
constexpr Duration kAbandonedSocketLifetime = 35s;

/// While `is_silent`, the socket `descriptor` drops each packet before TCP can acknowledge it.
void set_silence(int descriptor, bool is_silent) {
  // A socket filter would do too, but compiling one interrupts every core.
  const int min_ttl = is_silent ? 255 : 0;
  setsockopt(descriptor, IPPROTO_IP, IP_MINTTL, &min_ttl, sizeof min_ttl);
}

Duration read_time_since_last_data(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_last_data_recv * 1ms;
}

}  // namespace

/// HTTP and the page's channel on one real socket. Its pending operations keep it alive.
class GatewayConnection : public std::enable_shared_from_this<GatewayConnection> {
 public:
  explicit GatewayConnection(PhoneLink& link)
      : context_(link.context_),
        link_(&link),
        stream_(context_.loop.get_io_context()),
        transmit_timer_(context_.loop.get_scheduler(), [this] { transmit_output(); }) {
    link.connections_.insert(this);
  }

  void set_handlers(PoleConnection::Handlers handlers) {
    handlers_ = std::make_shared<const PoleConnection::Handlers>(std::move(handlers));
  }

  void send_message(const Message& message) {
    output_.push_back(message);
    if (!transmit_timer_.is_running()) transmit_timer_.start_after(0s);
  }

  void on_pole_changed() {
    if (pole_ != kNoPole) set_silence(get_socket().native_handle(), !is_pole_reachable());
  }

  /// Ends all handlers. A reset could not reach a pole that the phone has left, so the socket then
  /// stays open and silent.
  void release_connection() {
    const bool is_abandoned = pole_ != kNoPole && !is_pole_reachable();
    std::exchange(link_, nullptr)->connections_.erase(this);
    transmit_timer_.cancel();
    const auto timer = std::make_shared<boost::asio::steady_timer>(
        stream_.get_executor(), is_abandoned ? kAbandonedSocketLifetime : 0s);
    timer->async_wait(
        [timer, self = shared_from_this()](error_code error) { self->get_socket().close(error); });
  }

 private:
  tcp::socket& get_socket() { return stream_.next_layer(); }
  bool is_pole_reachable() const { return link_->pole_ == pole_; }

  /// Returns a completion handler that calls `member` if the operation has succeeded.
  auto bind_completion(void (GatewayConnection::*member)()) {
    return [self = shared_from_this(), member](const error_code& error, auto&&...) {
      self->context_.loop.call_node([&] {
        if (self->link_ != nullptr) error ? self->on_failed() : ((*self).*member)();
      });
    };
  }

  /// A handler may replace the handlers.
  void call_handler(auto PoleConnection::Handlers::*handler, auto&&... arguments) {
    const auto self = shared_from_this();
    const auto handlers = handlers_;
    if (handlers && (*handlers).*handler)
      ((*handlers).*handler)(std::forward<decltype(arguments)>(arguments)...);
  }

  void on_failed() {
    has_failed_ = true;
    if (is_pole_reachable()) report_closure();
  }

  void report_closure() {
    if (std::exchange(is_closed_, true)) return;
    call_handler(&PoleConnection::Handlers::on_closed);
  }

  void transmit_output() {
    if (output_.empty() || is_closed_) return;
    if (link_->pole_ == kNoPole) {
      const Duration timeout = is_connected_ ? kRetransmissionTimeout : kSynTimeout;
      return transmit_timer_.start_after(timeout * (1 << std::min(retry_count_++, 8U)));
    }
    retry_count_ = 0;
    if (pole_ == kNoPole) return connect_socket();
    if (has_failed_ || !is_pole_reachable()) return report_closure();
    if (!is_connected_ || std::exchange(is_writing_, true)) return;
    write_message(output_.front());
  }

  void connect_socket() {
    pole_ = link_->pole_;
    tcp::socket& socket = get_socket();
    socket.open(tcp::v4());
    socket.set_option(tcp::no_delay(true));
    socket.set_option(tcp::socket::linger(true, 0));
    socket.bind({to_ip_address(link_->phone_), 0});
    socket.async_connect({to_ip_address(pole_), kGatewayPort},
                         bind_completion(&GatewayConnection::on_connected));
  }

  void on_connected() {
    is_connected_ = true;
    transmit_output();
  }

  void write_message(const Message& message) {
    using beast::http::verb;
    switch (message.kind) {
      case MessageKind::document_request:
        return write_request(verb::get, "/");
      case MessageKind::thumbnail_request:
        return write_request(verb::get,
                             "/hls" + context_.versioned_names.at(message.text) + "/thumbnail.mp4");
      case MessageKind::probe_request:
        return write_request(verb::head, "/api/site");
      case MessageKind::upgrade_request:
        return stream_.async_handshake(to_ip_address(pole_).to_string(), "/channel",
                                       bind_completion(&GatewayConnection::on_upgraded));
      default:
        stream_.text(message.kind == MessageKind::text);
        return stream_.async_write(boost::asio::buffer(message.text),
                                   bind_completion(&GatewayConnection::finish_write));
    }
  }

  void finish_write() {
    is_writing_ = false;
    output_.pop_front();
    if (!output_.empty() && !transmit_timer_.is_running()) transmit_timer_.start_after(0s);
  }

  void write_request(beast::http::verb method, const std::string& target) {
    request_ = {method, target, 11};
    request_.set(beast::http::field::host, to_ip_address(pole_).to_string());
    request_.set(beast::http::field::accept_encoding, "gzip");
    beast::http::async_write(get_socket(), request_,
                             bind_completion(&GatewayConnection::read_response));
  }

  void read_response() {
    response_.emplace().skip(request_.method() == beast::http::verb::head);
    beast::http::async_read(get_socket(), input_, *response_,
                            bind_completion(&GatewayConnection::on_response_read));
  }

  void on_response_read() {
    const auto response = response_->release();
    context_.received_bytes[pole_] += response.body().size();
    Message message{MessageKind::response};
    if (response.result() == beast::http::status::ok && !response.body().empty())
      message.body.parts = {{Buffer(response.body())}};
    finish_write();
    deliver_message(std::move(message));
  }

  void on_upgraded() {
    finish_write();
    read_channel();
    deliver_message({MessageKind::response});
  }

  void read_channel() {
    stream_.async_read(input_, bind_completion(&GatewayConnection::on_channel_read));
  }

  void on_channel_read() {
    const ByteSpan bytes(static_cast<const std::uint8_t*>(input_.data().data()), input_.size());
    context_.received_bytes[pole_] += bytes.size();
    stream_.got_text() ? on_text(std::string(to_string_view(bytes))) : on_binary(bytes);
    input_.clear();
    if (link_ != nullptr) read_channel();
  }

  void on_text(std::string text) {
    const auto json = nlohmann::json::parse(text);
    if (json.at("type") == "catalog") {
      for (const char* section : {"stages", "replays"}) {
        for (const nlohmann::json& stream : json.at(section).at("streams"))
          context_.versioned_names[stream.at("id")] = stream.at("versioned_name");
      }
    }
    if (json.at("type") != "segment" || json.at("size") == 0)
      return deliver_message({MessageKind::text, std::move(text)});
    segment_ = {std::move(text), json.at("number"), json.at("size"), get_time()};
    segment_->file.reserve(segment_->size);
    call_handler(&PoleConnection::Handlers::on_part);
  }

  void on_binary(ByteSpan bytes) {
    const ByteSpan body = bytes.subspan(1);
    switch (static_cast<gateway::BinaryType>(bytes.front())) {
      case gateway::BinaryType::init_segment:
        return deliver_message({MessageKind::init_segment, "", parse_init_segment(body)});
      case gateway::BinaryType::copy_message:
        return deliver_message({MessageKind::copy_message, std::string(to_string_view(body))});
      case gateway::BinaryType::segment_part:
        return on_segment_part(body);
    }
  }

  void on_segment_part(ByteSpan part) {
    Bytes& file = segment_.value().file;
    file.insert(file.end(), part.begin(), part.end());
    if (file.size() < segment_->size) return call_handler(&PoleConnection::Handlers::on_part);
    context_.longest_read_delay = std::max(context_.longest_read_delay,
                                           read_time_since_last_data(get_socket().native_handle()));
    PartialSegment segment = *std::exchange(segment_, std::nullopt);
    call_handler(&PoleConnection::Handlers::on_message,
                 Message{MessageKind::segment, std::move(segment.header),
                         context_.parser.parse_segment(segment.file, segment.number)},
                 segment.started_at);
  }

  void deliver_message(Message message) {
    call_handler(&PoleConnection::Handlers::on_message, std::move(message), get_time());
  }

  TimePoint get_time() const { return context_.loop.get_scheduler().now(); }

  struct PartialSegment {
    std::string header;
    SegmentNumber number = 0;
    std::size_t size = 0;
    TimePoint started_at;
    Bytes file;
  };

  CrowdContext& context_;
  PhoneLink* link_;  ///< Null once the page has released the connection.
  /// The pole that got the SYN.
  NodeIndex pole_ = kNoPole;
  beast::websocket::stream<tcp::socket, /*deflateSupported=*/false> stream_;
  beast::flat_buffer input_;
  beast::http::request<beast::http::empty_body> request_;
  std::optional<beast::http::response_parser<beast::http::vector_body<std::uint8_t>>> response_;
  std::optional<PartialSegment> segment_;
  std::deque<Message> output_;
  std::shared_ptr<const PoleConnection::Handlers> handlers_;
  bool is_connected_ = false;
  /// The first of `output_` is being written, or waits for its HTTP response.
  bool is_writing_ = false;
  bool has_failed_ = false;
  bool is_closed_ = false;
  unsigned retry_count_ = 0;
  Timer transmit_timer_;
};

namespace {

class ConnectionHandle final : public PoleConnection {
 public:
  explicit ConnectionHandle(PhoneLink& link)
      : connection_(std::make_shared<GatewayConnection>(link)) {}
  ~ConnectionHandle() override { connection_->release_connection(); }

  void set_handlers(Handlers handlers) override { connection_->set_handlers(std::move(handlers)); }
  void send_message(const Message& message) override { connection_->send_message(message); }

 private:
  std::shared_ptr<GatewayConnection> connection_;
};

}  // namespace

void PhoneLink::set_pole(NodeIndex pole) {
  pole_ = pole;
  for (GatewayConnection* connection : connections_) connection->on_pole_changed();
}

std::unique_ptr<PoleConnection> PhoneLink::open_connection() {
  return std::make_unique<ConnectionHandle>(*this);
}

}  // namespace ridgecast::testbed
