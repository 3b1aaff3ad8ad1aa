#include "control/client.hpp"

#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "control/message.hpp"
#include "runtime/element_stream.hpp"
#include "runtime/wall_clock.hpp"

namespace ridgecast::control {
namespace {

/// Longer than any call: a trace makes three requests in a row.
constexpr Duration kReplyTimeout = 4 * kMaxRequestLifetime;

Bytes copy_bytes(ByteSpan bytes) { return {bytes.begin(), bytes.end()}; }

std::vector<Bytes> encode_identity(const std::optional<Identity>& identity) {
  if (!identity) return {};
  return {copy_bytes(to_bytes(identity->key.encode_pem())),
          copy_bytes(identity->certificate->packet)};
}

}  // namespace

class Client::Connection {
 public:
  explicit Connection(const std::filesystem::path& socket_path) : path_(socket_path.string()) {
    try {
      socket_.connect({path_});
    } catch (const boost::system::system_error& error) {
      throw Failure(ErrorCode::not_ready,
                    fmt::format("cannot connect to ridgecastd at {}: {} (start the daemon, or "
                                "name its socket with --socket)",
                                path_, error.code().message()));
    }
  }

  Message call_method(std::string_view method, Json parameters = Json::object(),
                      std::span<const Bytes> attachments = {}) {
    parameters["protocol"] = kProtocolVersion;
    parameters["method"] = method;
    Bytes wire;
    encode_message(parameters, attachments, wire);
    if (wire.size() > kMaxMessageSize) {
      throw_invalid_input("{} request of {} bytes exceeds the limit of {} bytes", method,
                          wire.size(), kMaxMessageSize);
    }
    run_with_timeout([&](auto on_done) {
      boost::asio::async_write(socket_, boost::asio::buffer(wire), on_done);
    });
    return receive_message();
  }

  Json call_for_result(std::string_view method, Json parameters = Json::object()) {
    return std::move(call_method(method, std::move(parameters)).header.at("result"));
  }

  Message receive_message() {
    while (peek_element_size(input_).value_or(SIZE_MAX) > input_.size()) {
      run_with_timeout([&](auto on_done) {
        boost::asio::async_read(socket_, boost::asio::dynamic_buffer(input_),
                                boost::asio::transfer_at_least(1), on_done);
      });
    }
    const auto end = input_.begin() + *peek_element_size(input_);
    Message message = decode_message({input_.begin(), end});
    input_.erase(input_.begin(), end);
    if (message.header.contains("error")) throw Failure(message.header["error"].get<Error>());
    return message;
  }

 private:
  void run_with_timeout(const auto& start_operation) {
    boost::system::error_code result;
    start_operation([&](const boost::system::error_code& error, std::size_t) { result = error; });
    io_context_.restart();
    io_context_.run_for(kReplyTimeout);
    if (!io_context_.stopped()) {
      socket_.close();
      io_context_.run();
      result = boost::asio::error::timed_out;
    }
    if (!result) return;
    throw std::runtime_error(
        fmt::format("lost the connection to ridgecastd at {}: {}", path_, result.message()));
  }

  std::string path_;
  boost::asio::io_context io_context_{1};
  boost::asio::local::stream_protocol::socket socket_{io_context_};
  Bytes input_;
};

Client::Client(const std::filesystem::path& socket_path)
    : connection_(std::make_unique<Connection>(socket_path)) {}

Client::~Client() = default;

Message Client::call_method(std::string_view method, Json parameters, ByteSpan attachment) {
  return connection_->call_method(method, std::move(parameters),
                                  std::array{copy_bytes(attachment)});
}

StreamPtr Client::resolve_name(const ndn::Name& name, Duration timeout) {
  return connection_->call_for_result("resolve_name", {{"name", name}, {"timeout", timeout}})
      .get<StreamPtr>();
}

CatalogPage Client::list_catalog(const CatalogQuery& query) {
  return connection_->call_for_result("list_catalog", query);
}

CatalogPage Client::list_versions(const ndn::Name& name) {
  Json parameters = CatalogQuery{.prefix = name, .limit = UINT32_MAX};
  parameters["is_version_list"] = true;
  return connection_->call_for_result("list_catalog", parameters);
}

LayerPayloads Client::fetch_segment(const Stream& stream, SegmentNumber number,
                                    unsigned layer_count, Purpose purpose, Duration timeout) {
  const Json parameters = {{"name", stream.versioned_name},
                           {"segment", number},
                           {"layer_count", layer_count},
                           {"is_playback", purpose == Purpose::playback},
                           {"timeout", timeout}};
  return connection_->call_method("fetch_segment", parameters).attachments;
}

SegmentNumber Client::find_live_edge(const Stream& stream, Duration timeout) {
  return connection_->call_for_result("find_live_edge",
                                      {{"name", stream.versioned_name}, {"timeout", timeout}});
}

Inventory Client::take_inventory(const Stream& stream) {
  return connection_->call_for_result(
      "take_inventory", {{"name", stream.versioned_name}, {"timeout", kMaxRequestLifetime}});
}

namespace {

std::optional<std::string> describe_coverage_gap(const Inventory& inventory,
                                                 unsigned spare_pole_count) {
  if (inventory.is_directory_complete(spare_pole_count)) return std::nullopt;
  if (inventory.is_directory_complete(inventory.unseen_pole_count)) {
    return fmt::format(
        "{0} of the poles that have a key have never been seen, and may hold the last copies of "
        "video if other poles have lost their disks; deploy or 'ridgecast revoke' them or, if "
        "they have never run, give get or export the option --spare-poles {0}",
        inventory.unseen_pole_count);
  }
  return fmt::format(
      "poles may hold video that this node does not list: {} did not answer, {} have restarted "
      "or "
      "been revoked since their last contact with those, {} have a key but have never been seen, "
      "and {} have yet to pass on their records; 'ridgecast revoke' dead and unused poles",
      inventory.unreachable_pole_count,
      inventory.new_disk_pole_count + inventory.restarted_pole_count, inventory.unseen_pole_count,
      inventory.unsynchronized_pole_count);
}

}  // namespace

DirectoryCoverage Client::measure_directory_coverage(unsigned spare_pole_count,
                                                     const std::optional<ArrivalCutoff>& cutoff) {
  Json request = {{"name", nullptr}, {"timeout", kMaxRequestLifetime}};
  if (cutoff) request.update({{"cutoff_key", cutoff->signer}, {"cutoff_age", cutoff->age}});
  wait_until_ready();
  try {
    const Inventory inventory = connection_->call_for_result("take_inventory", request);
    const auto error = describe_coverage_gap(inventory, spare_pole_count);
    return {error,
            !error && inventory.unreachable_pole_count + inventory.unsynchronized_pole_count == 0};
  } catch (const Failure& failure) {
    return {fmt::format("cannot tell whether this node lists all video: {}", failure.what())};
  }
}

void Client::play_session(const ndn::Name& name, const SessionHandlers& handlers) {
  for (Message message = connection_->call_method(
           "play_session", {{"name", name}, {"has_priority", handlers.has_priority}});
       !message.header.contains("result"); message = connection_->receive_message()) {
    const Json& event = message.header;
    if (handlers.should_stop && handlers.should_stop()) break;
    if (event.contains("stream")) handlers.on_stream_resolved(event["stream"].get<StreamPtr>());
    if (event.contains("segment") &&
        !handlers.on_segment_ready(event["segment"], std::move(message.attachments))) {
      break;
    }
  }
  connection_.reset();
}

void Client::start_publication(const StreamDescription& description,
                               const std::optional<Identity>& publisher,
                               std::optional<std::chrono::seconds> retention, unsigned part_count) {
  connection_->call_method(
      "start_publication",
      {{"description", description}, {"retention", retention}, {"part_count", part_count}},
      encode_identity(publisher));
}

StreamPtr Client::select_version() {
  return connection_->call_for_result("select_version").get<StreamPtr>();
}

void Client::append_part(const LayerPayloads& payloads) {
  connection_->call_method("append_part", Json::object(), payloads);
}

void Client::append_segment(const LayerPayloads& payloads, bool is_source_lost,
                            std::size_t backlog_count, std::optional<FeedDelay> delay) {
  connection_->call_method(
      "append_segment",
      {{"is_source_lost", is_source_lost}, {"backlog_count", backlog_count}, {"delay", delay}},
      payloads);
}

void Client::resend_segment(SegmentKey key, const LayerPayloads& payloads) {
  connection_->call_method("resend_segment", {{"id", key.stream}, {"segment", key.segment}},
                           payloads);
}

PublicationStatus Client::finish_interrupted_feed(const StreamDescription& description,
                                                  const std::optional<Identity>& publisher,
                                                  SegmentNumber acknowledged_count,
                                                  std::size_t packet_size) {
  const Json parameters = {{"description", description},
                           {"acknowledged_count", acknowledged_count},
                           {"packet_size", packet_size}};
  return connection_->call_method("finish_interrupted_feed", parameters, encode_identity(publisher))
      .header.at("result");
}

void Client::finish_publication(Duration duration) {
  connection_->call_method("finish_publication", {{"duration", duration}});
}

PublicationStatus Client::get_publication_status() {
  return connection_->call_for_result("get_publication_status");
}

bool Client::confirm_publication(StreamId id, const std::optional<Identity>& publisher) {
  return connection_->call_method("confirm_publication", {{"id", id}}, encode_identity(publisher))
      .header.at("result");
}

std::vector<PublicationStatus> Client::list_publications() {
  return get_status().at("publications");
}

void Client::wait_until_ready() {
  while (get_status().at("is_ready") == false) std::this_thread::sleep_for(50ms);
}

Json Client::query_directory(std::string_view method, const Json& parameters) {
  while (true) {
    try {
      return connection_->call_for_result(method, parameters);
    } catch (const Failure& failure) {
      if (failure.get_code() != ErrorCode::not_ready) throw;
    }
    wait_until_ready();
  }
}

void Client::publish_record(const Buffer& record, const Buffer& certificate) {
  connection_->call_method("publish_record", Json::object(),
                           std::array{copy_bytes(record), copy_bytes(certificate)});
}

std::uint64_t Client::get_highest_version(const ndn::Name& name) {
  return query_directory("get_highest_version", {{"name", name}});
}

void Client::visit_history(const ndn::Name& prefix,
                           const std::function<void(const NameHistory&, Duration)>& visit) {
  for (HistoryQuery query{prefix};;) {
    const std::vector<NameHistory> page = query_directory("list_history", query);
    if (page.empty()) return;
    const Duration now = read_unix_time();
    for (const NameHistory& history : page) visit(history, now);
    query.after = page.back().name;
  }
}

NameHistory Client::get_history(const ndn::Name& name) {
  const Json page = query_directory("list_history", HistoryQuery{name});
  if (page.empty() || page[0].at("name").get<ndn::Name>() != name) return {name};
  return page[0];
}

Generations Client::get_generations() { return query_directory("get_generations", Json::object()); }

bool Client::is_key_known(NodeId key_id) {
  return connection_->call_for_result("is_key_known", {{"id", key_id}});
}

bool Client::is_version_withdrawn(const Stream& stream) {
  try {
    resolve_name(stream.versioned_name);
    return false;
  } catch (const Failure&) {
    // A pole's refusal brings the withdrawal to a phone. Expiry gives the same error code.
    return connection_->call_for_result("is_version_withdrawn",
                                        {{"name", stream.name}, {"version", stream.version}});
  }
}

std::optional<VersionHistory> Client::find_version_history(const Stream& stream) {
  const Json result = connection_->call_for_result(
      "find_version_history", {{"name", stream.name}, {"version", stream.version}});
  return result.is_null() ? std::nullopt : std::optional(result.get<VersionHistory>());
}

std::optional<directory::Fingerprint> Client::find_time_setting(SiteTime min_time) {
  return query_directory("find_time_setting", {{"min_time", min_time}})
      .get<std::optional<directory::Fingerprint>>();
}

SegmentNumber Client::get_first_segment(const Stream& stream) {
  return connection_->call_for_result("get_first_segment", {{"stream", stream.id}});
}

Json Client::get_status() { return connection_->call_for_result("get_status"); }

Json Client::trace_name(const ndn::Name& name) {
  return connection_->call_for_result("trace_name", {{"name", name}});
}

}  // namespace ridgecast::control
