#include "testbed/browser/gateway_server.hpp"

#include "gateway/playout/thumbnail_fetch.hpp"
#include "link/access_tcp.hpp"
#include "sharing/phone_copies.hpp"

namespace ridgecast::testbed {
namespace {

/// The gzipped attendee page, and a key frame of a base layer.
constexpr std::size_t kDocumentSize = 33'250;
constexpr std::size_t kThumbnailSize = 9000;
/// A connection with no request for this long is closed, and so is a silent channel.
constexpr Duration kIdleTimeout = 30s;

}  // namespace

class GatewayServer::Connection final : public gateway::PageLink {
 public:
  /// `on_ended` must destroy the connection.
  Connection(GatewayServer& server, std::unique_ptr<TcpSocket> socket,
             const std::function<void()>& on_ended)
      : server_(server),
        node_(server.host_.node),
        socket_(std::move(socket)),
        end_timer_(server.host_.get_scheduler(), on_ended) {
    socket_->set_handlers({.on_message =
                               [this](const Slices& slices) {
                                 get_counters().increment("page.sent_bytes", count_bytes(slices));
                                 on_message(decode_message(slices));
                               },
                           .on_closed = on_ended});
    if (is_on_radio()) socket_->set_initial_window(kAccessInitialWindowFrames);
    end_timer_.start_after(kIdleTimeout);
  }

  ~Connection() override {
    if (sharing::PhoneCopies* copies = node_.get_transport().get_phone_copies(); copies && session_)
      copies->remove_phone(this);
  }

  void send_text(const std::string& text) override {
    // A short message must not wait behind other phones' segments.
    if (get_outstanding_bytes() == 0) socket_->set_category(AccessCategory::video);
    send_message({MessageKind::text, text});
  }

  Result<> send_init_segment(const StreamPtr& stream, bool /*is_sound_only*/) override {
    const std::size_t slice_size = server_.host_.slice_size;
    send_message({.kind = MessageKind::init_segment,
                  .body = {.parts = {split_into_slices(stream->publisher->packet, slice_size),
                                     split_into_slices(stream->packet, slice_size)}}});
    return {};
  }

  Result<gateway::SegmentMessage> send_segment(gateway::SegmentMessage header,
                                               const gateway::PlayerResponse& response,
                                               bool /*is_sound_only*/) override {
    MessageBody body = server_.backend_.build_body(response);
    header.layer_count = body.layer_count;
    header.is_thinned = response.is_thinned;
    header.size = body.get_size();
    get_counters().increment(header.is_fallback ? "page.fallbacks" : "page.segments");
    if (header.is_thinned) get_counters().increment("page.thinned_segments");
    get_counters().increment(header.is_fallback ? "page.fallback_bytes" : "page.segment_bytes",
                             header.size);
    socket_->set_category(response.category);
    send_message({MessageKind::segment, encode_pole_message(header), std::move(body)});
    return header;
  }

  std::size_t get_outstanding_bytes() override { return socket_->get_outstanding_bytes(); }

  bool is_progress_visible() const override { return true; }

  bool accepts_slices() const override { return true; }

  void abort_connection() override {
    socket_->abort();
    end_timer_.start_after(0s);
  }

 private:
  Counters& get_counters() { return node_.get_environment().counters; }

  void send_message(const Message& message) {
    TcpMessage encoded = encode_message(message, server_.host_.slice_size);
    const std::size_t segment_size = message.body.layer_count > 0 ? message.body.get_size() : 0;
    get_counters().increment(message.text.find("is_fallback") != std::string::npos
                                 ? "page.fallback_header_bytes"
                                 : "page.other_received_bytes",
                             count_bytes(encoded.slices) - segment_size);
    socket_->write(std::move(encoded));
  }

  void send_response(const Message& response) {
    socket_->set_category(AccessCategory::best_effort);
    send_message(response);
  }

  void send_file(std::size_t size, Duration delay) {
    const auto write_file = [this, size](AccessCategory category) {
      socket_->set_category(category);
      send_message({MessageKind::response, "", server_.get_file(size)});
    };
    if (!is_on_radio()) return write_file(AccessCategory::best_effort);
    file_response_ = server_.backend_.get_players().get_response_queue()->add_response(
        {.deadline = server_.host_.now() + delay,
         .write_response = write_file,
         .get_outstanding_bytes = [this] { return get_outstanding_bytes(); },
         .file_bytes = delay == gateway::kThumbnailDelay ? 0 : size});
  }

  bool is_on_radio() const {
    cell::Cell* cell = node_.get_cell();
    return cell != nullptr && cell->get_face().get_id() == socket_->get_peer().face;
  }

  void on_message(const Message& message) {
    end_timer_.start_after(kIdleTimeout);
    if (message.kind <= MessageKind::upgrade_request)
      get_counters().increment("page.http_requests");
    if (message.kind >= MessageKind::text) get_counters().increment("page.sent_messages");
    switch (message.kind) {
      case MessageKind::document_request:
        return send_file(kDocumentSize, gateway::kPageFileDelay);
      case MessageKind::thumbnail_request:
        return serve_thumbnail(StreamId{std::stoull(message.text, nullptr, 16)});
      case MessageKind::probe_request:
        return send_message({MessageKind::response});
      case MessageKind::upgrade_request:
        return open_channel();
      case MessageKind::rendition_request:
        socket_->set_settings(kProxyTcpSettings);
        operation_ =
            server_.backend_.serve_pole(message, std::bind_front(&Connection::send_response, this));
        return;
      case MessageKind::text:
        return session_->on_text(message.text);
      case MessageKind::copy_message:
        return on_copy_message(message.text);
      default:
        return;
    }
  }

  void serve_thumbnail(StreamId id) {
    const Result<StreamPtr> stream = node_.get_directory().find_stream(id);
    if (!stream) return send_response({MessageKind::response});
    operation_ = gateway::fetch_thumbnail_segment(
        node_.get_consumer(), node_.get_directory(),
        server_.backend_.get_players().get_live_edges(), *stream,
        [this](const Result<Segment>& segment) {
          if (segment) get_counters().increment("page.thumbnail_bytes", kThumbnailSize);
          segment ? send_file(kThumbnailSize, gateway::kThumbnailDelay)
                  : send_response({MessageKind::response});
        });
  }

  void open_channel() {
    get_counters().increment("page.channels");
    socket_->set_settings({.has_linear_timeouts = true});
    send_message({MessageKind::response});
    const Neighbor peer = socket_->get_peer();
    const cell::Client client{static_cast<ViewerId>(peer.address), [peer] { return peer.address; }};
    session_.emplace(server_.pages_, *this, is_on_radio() ? std::optional(client) : std::nullopt);
  }

  void on_copy_message(const std::string& bytes) {
    sharing::PhoneCopies* copies = node_.get_transport().get_phone_copies();
    if (copies == nullptr) return;
    const auto send_copy_message = [this](const sharing::Message& message) {
      const Bytes encoded = sharing::encode_message(message);
      send_message({MessageKind::copy_message, {encoded.begin(), encoded.end()}});
    };
    copies->on_message(this, {send_copy_message, gateway::kMaxPartSize, /*is_reliable=*/true},
                       Bytes(bytes.begin(), bytes.end()));
  }

  GatewayServer& server_;
  Node& node_;
  std::unique_ptr<TcpSocket> socket_;
  Timer end_timer_;
  OperationHandle operation_;
  OperationHandle file_response_;
  std::optional<gateway::PageSession> session_;
};

GatewayServer::GatewayServer(HttpHost& host, GatewayBackend& backend,
                             std::size_t max_connection_count)
    : host_(host),
      backend_(backend),
      max_connection_count_(max_connection_count),
      pages_(host.node, backend.get_players(), backend.get_fixed_live_delay()) {
  host.tcp.listen(std::bind_front(&GatewayServer::accept_connection, this), AccessCategory::video);
}

GatewayServer::~GatewayServer() { host_.tcp.listen({}); }

void GatewayServer::accept_connection(std::unique_ptr<TcpSocket> socket) {
  if (connections_.size() >= max_connection_count_)
    return host_.node.get_environment().counters.increment("drop.gateway_connection_limit");
  const auto entry = connections_.emplace(connections_.end());
  *entry = std::make_unique<Connection>(*this, std::move(socket),
                                        [this, entry] { connections_.erase(entry); });
}

MessageBody GatewayServer::get_file(std::size_t size) {
  Slices& file = files_[size];
  if (file.empty()) file = split_into_slices(Bytes(size), host_.slice_size);
  return {.parts = {file}};
}

}  // namespace ridgecast::testbed
