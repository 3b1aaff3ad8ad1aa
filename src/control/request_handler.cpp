#include "control/request_handler.hpp"

#include "control/trace.hpp"
#include "runtime/failure.hpp"

namespace ridgecast::control {
namespace {

/// A client that leaves this much unread gets no further replies or segments.
constexpr std::size_t kMaxUnsentSize = kMaxMessageSize;
/// Parsing blocks the event loop, and takes about 40 times this much memory.
constexpr std::size_t kMaxRequestHeaderSize = 256 << 10;
/// A session sends an empty event this often, so that its client can tell a stall from a hang.
constexpr Duration kKeepaliveInterval = 2s;

ndn::Name get_name(const Message& request) { return request.header.at("name"); }

Duration get_timeout(const Message& request) {
  return std::min(request.header.at("timeout").get<Duration>(), kMaxRequestLifetime);
}

}  // namespace

UnixServer::Protocol make_control_protocol(Node& node, MethodTable extra_methods) {
  return {kMaxMessageSize, [&node, methods = std::move(extra_methods)](ElementStream& stream) {
            return std::bind_front(&RequestHandler::handle_request,
                                   std::make_shared<RequestHandler>(node, methods, stream));
          }};
}

RequestHandler::RequestHandler(Node& node, MethodTable extra_methods, ElementStream& stream)
    : node_(node),
      extra_methods_(std::move(extra_methods)),
      stream_(stream),
      session_timer_(node.get_environment().scheduler, [this] { check_session(); }) {}

void RequestHandler::handle_request(ByteSpan wire) {
  if (stream_.get_unsent_size() > kMaxUnsentSize) {
    return node_.get_environment().counters.increment("drop.control_backlog");
  }
  try {
    Message request = decode_message(wire, kMaxRequestHeaderSize);
    dispatch_request(request);
  } catch (const Failure& failure) {
    send_error({failure.get_code(), failure.what()});
  } catch (const Json::exception& error) {
    send_error({ErrorCode::invalid_input, error.what()});
  }
}

void RequestHandler::dispatch_request(Message& request) {
  static const std::map<std::string_view, void (RequestHandler::*)(Message&)> kMethods = {
      {"resolve_name", &RequestHandler::resolve_name},
      {"list_catalog", &RequestHandler::list_catalog},
      {"fetch_segment", &RequestHandler::fetch_segment},
      {"find_live_edge", &RequestHandler::find_live_edge},
      {"take_inventory", &RequestHandler::take_inventory},
      {"play_session", &RequestHandler::play_session},
      {"start_publication", &RequestHandler::start_publication},
      {"select_version", &RequestHandler::select_version},
      {"append_part", &RequestHandler::append_part},
      {"append_segment", &RequestHandler::append_segment},
      {"resend_segment", &RequestHandler::resend_segment},
      {"finish_publication", &RequestHandler::finish_publication},
      {"finish_interrupted_feed", &RequestHandler::finish_interrupted_feed},
      {"get_publication_status", &RequestHandler::get_publication_status},
      {"confirm_publication", &RequestHandler::confirm_publication},
      {"publish_record", &RequestHandler::publish_record},
      {"get_highest_version", &RequestHandler::get_highest_version},
      {"list_history", &RequestHandler::list_history},
      {"get_generations", &RequestHandler::get_generations},
      {"is_key_known", &RequestHandler::is_key_known},
      {"is_version_withdrawn", &RequestHandler::is_version_withdrawn},
      {"find_version_history", &RequestHandler::find_version_history},
      {"find_time_setting", &RequestHandler::find_time_setting},
      {"list_announcements", &RequestHandler::list_announcements},
      {"get_site_document", &RequestHandler::get_site_document},
      {"get_first_segment", &RequestHandler::get_first_segment},
      {"get_status", &RequestHandler::get_status},
      {"trace_name", &RequestHandler::trace_name},
  };
  if (request.header.at("protocol") != kProtocolVersion) {
    throw_invalid_input("the daemon uses control protocol {}, not {}", kProtocolVersion,
                        format_json(request.header["protocol"]));
  }
  const std::string name = request.header.at("method");
  if (operation_) throw_invalid_input("method '{}' was called before the previous reply", name);
  if (const auto found = extra_methods_.find(name); found != extra_methods_.end()) {
    const Message reply = found->second(request);
    return send_result(reply.header, reply.attachments);
  }
  const auto method = kMethods.find(name);
  if (method == kMethods.end()) throw_invalid_input("unknown method '{}'", name);
  (this->*method->second)(request);
}

template <typename Value>
Callback<Value> RequestHandler::make_reply_callback() {
  return [this](const Result<Value>& result) {
    result ? send_result(*result) : send_error(result.error());
  };
}

void RequestHandler::resolve_name(Message& request) {
  resolved_stream_.reset();
  resolve_requested_stream(request,
                           [this](const StreamPtr& stream, Duration) { send_result(stream); });
}

void RequestHandler::list_catalog(Message& request) {
  CatalogQuery query = request.header;
  query.is_version_list = request.header.value("is_version_list", false);
  operation_ = node_.get_directory().list_catalog(query, kMaxRequestLifetime,
                                                  make_reply_callback<CatalogPage>());
}

void RequestHandler::fetch_segment(Message& request) {
  FetchRequest fetch{
      .segment = request.header.at("segment"),
      .layer_count = std::min(request.header.at("layer_count").get<unsigned>(), kMaxLayerCount),
      .purpose = request.header.at("is_playback") ? Purpose::playback : Purpose::transfer};
  resolve_requested_stream(request, [this, fetch](const StreamPtr& stream,
                                                  Duration timeout) mutable {
    fetch.stream = stream;
    fetch.timeout = timeout;
    operation_ = node_.get_consumer().fetch_segment(fetch, [this](const Result<Segment>& segment) {
      segment ? send_result({}, assemble_layers(*segment)) : send_error(segment.error());
    });
  });
}

void RequestHandler::find_live_edge(Message& request) {
  resolve_requested_stream(request, [this](const StreamPtr& stream, Duration timeout) {
    operation_ =
        node_.get_consumer().find_live_edge(stream, timeout, make_reply_callback<SegmentNumber>());
  });
}

void RequestHandler::take_inventory(Message& request) {
  const auto start_inventory = [this](const StreamPtr& stream, Duration timeout) {
    operation_ = node_.get_inventory_service().start_inventory(stream.get(), timeout,
                                                               make_reply_callback<Inventory>());
  };
  if (request.header.contains("cutoff_key")) {
    const ArrivalCutoff cutoff{request.header.at("cutoff_key").get<NodeId>(),
                               request.header.at("cutoff_age").get<Duration>()};
    operation_ = node_.get_inventory_service().start_arrival_check(
        cutoff, get_timeout(request), make_reply_callback<Inventory>());
    return;
  }
  if (request.header.at("name").is_null()) return start_inventory(nullptr, get_timeout(request));
  resolve_requested_stream(request, start_inventory);
}

void RequestHandler::play_session(Message& request) {
  has_session_priority_ = request.header.value("has_priority", false);
  operation_ = node_.start_session(get_name(request), *this);
  session_timer_.start_after(kKeepaliveInterval);
}

void RequestHandler::start_publication(Message& request) {
  const unsigned part_count = request.header.value("part_count", 1U);
  if (!is_valid_part_count(part_count))
    throw_invalid_input("part_count is {}; expected 1, 2 or 4", part_count);
  part_writer_.reset();
  publication_ = get_or_throw(get_producer().start_publication(
      {.description = request.header.at("description"),
       .publisher = get_publisher(request),
       .retention = request.header.at("retention").get<std::optional<std::chrono::seconds>>()}));
  if (part_count > 1)
    part_writer_.emplace(*publication_, node_.get_transport(), get_publisher(request), part_count);
  send_result();
}

void RequestHandler::select_version(Message& /*request*/) {
  send_result(get_publication().select_version());
}

void RequestHandler::append_part(Message& request) {
  if (!part_writer_) throw_invalid_input("no publication with a part_count above 1 was started");
  get_or_throw(part_writer_->append_part(std::move(request.attachments)));
  send_result();
}

void RequestHandler::append_segment(Message& request) {
  if (part_writer_ && part_writer_->has_parts() &&
      get_or_throw(part_writer_->take_segment_payloads()) != request.attachments) {
    // No later segment may take the number under which the parts were signed.
    part_writer_.reset();
    publication_.reset();
    throw_invalid_input("the segment is not the join of its parts");
  }
  get_or_throw(get_publication().append_segment(
      std::move(request.attachments), request.header.value("is_source_lost", false),
      request.header.value("backlog_count", std::uint16_t{0}),
      request.header.value("delay", std::optional<FeedDelay>())));
  send_result();
}

void RequestHandler::resend_segment(Message& request) {
  const SegmentKey key{request.header.at("id").get<StreamId>(), request.header.at("segment")};
  const auto feed = interrupted_feeds_.find(key.stream);
  Publication& publication = feed == interrupted_feeds_.end() ? get_publication() : *feed->second;
  get_or_throw(publication.resend_segment(key, request.attachments));
  send_result();
}

void RequestHandler::finish_interrupted_feed(Message& request) {
  const StreamDescription description = request.header.at("description");
  auto publication = get_or_throw(get_producer().finish_interrupted_feed(
      description, get_publisher(request), request.header.at("acknowledged_count"),
      request.header.value("packet_size", std::size_t{0})));
  send_result(publication->get_status());
  interrupted_feeds_[compute_stream_id(description.name, description.version)] =
      std::move(publication);
}

void RequestHandler::finish_publication(Message& request) {
  get_or_throw(get_publication().finish_stream(request.header.at("duration").get<Duration>()));
  send_result();
}

void RequestHandler::get_publication_status(Message& /*request*/) {
  send_result(get_publication().get_status());
}

void RequestHandler::confirm_publication(Message& request) {
  Producer* producer = node_.get_producer();
  if (producer == nullptr) return send_result(false);
  const auto id = request.header.at("id").get<StreamId>();
  const Identity publisher = get_publisher(request);
  send_result(producer->confirm_publication(id, *publisher.certificate) &&
              producer->renew_retention(id, publisher).has_value());
}

void RequestHandler::publish_record(Message& request) {
  request.attachments.resize(2);
  get_or_throw(node_.get_directory().publish_record(Buffer(request.attachments[0]),
                                                    Buffer(request.attachments[1])));
  operation_ = node_.get_directory().sync_records(
      [this](const Result<>& result) { result ? send_result() : send_error(result.error()); });
}

void RequestHandler::get_highest_version(Message& request) {
  send_result(get_ready_directory().get_highest_version(get_name(request)));
}

void RequestHandler::list_history(Message& request) {
  if (node_.get_config().role == NodeRole::phone) {
    throw Failure(ErrorCode::unauthorized,
                  "a phone holds only part of the directory and cannot publish records; connect to "
                  "a relay or a publisher");
  }
  send_result(get_ready_directory().list_history(request.header));
}

void RequestHandler::get_generations(Message& /*request*/) {
  send_result(get_ready_directory().get_generations());
}

void RequestHandler::is_key_known(Message& request) {
  const auto id = request.header.at("id").get<NodeId>();
  const TrustStore& trust = node_.get_trust_store();
  const NodeConfig& config = node_.get_config();
  send_result(trust.is_revoked(id) || trust.find_certificate(id) ||
              node_.get_router().find_route(id) || config.issued_poles.contains(id) ||
              (config.identity && config.identity->get_id() == id));
}

void RequestHandler::find_version_history(Message& request) {
  const ndn::Name name = get_name(request);
  const auto version = request.header.at("version").get<std::uint64_t>();
  for (const NameHistory& history : node_.get_directory().list_history({name})) {
    const auto found = std::ranges::find(history.versions, version, &VersionHistory::version);
    if (history.name == name && found != history.versions.end()) return send_result(*found);
  }
  send_result(nullptr);
}

void RequestHandler::is_version_withdrawn(Message& request) {
  send_result(node_.get_directory().is_version_withdrawn(
      get_name(request), request.header.at("version").get<std::uint64_t>()));
}

void RequestHandler::find_time_setting(Message& request) {
  send_result(
      get_ready_directory().find_time_setting(request.header.at("min_time").get<SiteTime>()));
}

void RequestHandler::list_announcements(Message& /*request*/) {
  if (node_.get_config().role == NodeRole::phone)
    throw_invalid_input("a phone holds no announcements; connect to a pole or a publisher");
  Json announcements = Json::array();
  for (const Announcement& announcement : node_.get_directory().list_announcements())
    announcements.emplace_back(announcement)["area"] = announcement.area.format_text();
  send_result(announcements);
}

void RequestHandler::get_site_document(Message& request) {
  if (node_.get_config().role == NodeRole::phone)
    throw_invalid_input("a phone holds no line-up; connect to a pole or a publisher");
  ShowKind kind = request.header.at("is_logo") ? ShowKind::logo : ShowKind::lineup;
  if (request.header.value("is_night", false)) kind = ShowKind::night;
  const ShowDocument document = find_site_document(get_ready_directory(), kind);
  const std::vector<Bytes> attachments{{document.content.begin(), document.content.end()}};
  send_result(
      {{"subject", document.subject}, {"sequence", document.sequence}, {"age", document.age}},
      attachments);
}

void RequestHandler::get_first_segment(Message& request) {
  send_result(node_.get_directory().get_first_segment(request.header.at("stream")));
}

void RequestHandler::get_status(Message& /*request*/) { send_result(collect_status(node_)); }

void RequestHandler::trace_name(Message& request) {
  operation_ = start_trace(node_, get_name(request), make_reply_callback<Json>());
}

void RequestHandler::on_stream_resolved(const StreamPtr& stream) {
  session_stream_ = stream->id;
  renew_priority();
  send_message({{"stream", stream}});
}

void RequestHandler::renew_priority() {
  if (has_session_priority_) node_.get_transport().prioritize_stream(session_stream_, std::nullopt);
}

void RequestHandler::on_segment_ready(SegmentNumber number, const Segment& segment) {
  send_message({{"segment", number}}, assemble_layers(segment));
}

void RequestHandler::on_session_ended(const Result<>& result) {
  result ? send_result() : send_error(result.error());
}

void RequestHandler::check_session() {
  if (stream_.get_unsent_size() > kMaxUnsentSize) {
    return send_error({ErrorCode::quota_exceeded, "the client stopped reading its session"});
  }
  renew_priority();
  send_message(Json::object());
  session_timer_.start_after(kKeepaliveInterval);
}

void RequestHandler::resolve_requested_stream(
    const Message& request, std::function<void(const StreamPtr&, Duration)> proceed) {
  const ndn::Name name = get_name(request);
  const auto timeout = get_timeout(request);
  if (resolved_stream_ && resolved_stream_->versioned_name == name &&
      !node_.get_directory().needs_revalidation(resolved_stream_->id)) {
    // Since the last request, the stream may have ended or the directory may have gone stale.
    resolved_stream_ = node_.get_directory().find_stream(resolved_stream_->id).value_or(nullptr);
    if (resolved_stream_) return proceed(resolved_stream_, timeout);
  }
  const TimePoint deadline = node_.get_environment().now() + timeout;
  operation_ = node_.get_consumer().resolve_name(
      name, timeout,
      [this, deadline, proceed = std::move(proceed)](const Result<StreamPtr>& stream) mutable {
        if (!stream) return send_error(stream.error());
        resolved_stream_ = *stream;
        // `proceed` replaces operation_, which may own this lambda.
        std::exchange(proceed, {})(resolved_stream_, deadline - node_.get_environment().now());
      });
}

Directory& RequestHandler::get_ready_directory() {
  if (!node_.get_directory().is_ready()) {
    throw Failure(ErrorCode::not_ready, "the node is still catching up with its neighbours");
  }
  return node_.get_directory();
}

Identity RequestHandler::get_publisher(const Message& request) const {
  if (request.attachments.empty()) return *node_.get_config().identity;
  return {get_or_throw(PrivateKey::decode_pem(to_string_view(request.attachments.front()))),
          get_or_throw(decode_certificate(Buffer(request.attachments.back())))};
}

Producer& RequestHandler::get_producer() {
  if (node_.get_producer() == nullptr) {
    throw_invalid_input("this ridgecastd runs as a phone; only a pole or publisher can publish");
  }
  return *node_.get_producer();
}

Publication& RequestHandler::get_publication() {
  if (!publication_) throw_invalid_input("start_publication was not called on this connection");
  return *publication_;
}

void RequestHandler::send_message(const Json& header, std::span<const Bytes> attachments) {
  encode_message(header, attachments, stream_.prepare_output());
  if (header.contains("result") || header.contains("error")) {
    session_timer_.cancel();
    operation_.reset();
  }
}

void RequestHandler::send_result(const Json& result, std::span<const Bytes> attachments) {
  send_message({{"result", result}}, attachments);
}

void RequestHandler::send_error(const Error& error) { send_message({{"error", error}}); }

}  // namespace ridgecast::control
