// Sends the input to the gateway of a pole that has a clip and a running feed. The bytes after the
// first empty line follow separately, so that they can be WebSocket frames.
#include <fmt/format.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>

#include "content/sample_site.hpp"
#include "daemon/daemon.hpp"
#include "fuzz/fuzz_target.hpp"
#include "media/format/sample_frames.hpp"
#include "ndn/interest.hpp"
#include "runtime/files.hpp"

namespace ridgecast::fuzz {
namespace {

using boost::asio::ip::tcp;

class GatewayPole {
 public:
  GatewayPole() {
    create_file(directory_ / "web/index.html", "page", FileAccess::world_readable);
    daemon_.emplace(
        loop_,
        DaemonConfig{
            .node = {.role = NodeRole::relay,
                     .site_certificate = keys_.site.certificate,
                     .identity = issue_identity(keys_.site, {.label = "pole"}, keys_.random)},
            .data_directory = directory_,
            .gateway = GatewayConfig{.listen = {"127.0.0.1", 0},
                                     .web_root = directory_ / "web",
                                     .operator_token_digest = compute_sha256(to_bytes("token")),
                                     .player_url = "https://player.example/"}});
    const std::string url = read_small_file(directory_ / "gateway.url");
    port_ = std::stoi(url.substr(url.rfind(':') + 1));
    run_until([&] { return daemon_->get_node().get_directory().is_ready(); });
    const auto clip = start_publication("/site/live/clip", StreamKind::clip);
    loop_.call_node([&] { require_invariant(clip->finish_stream(2s).has_value(), "a clip ends"); });
    feed_ = start_publication("/site/live/feed", StreamKind::live);
    run_until([&] { return find_version("/site/live/clip") && find_version("/site/live/feed"); });
  }
  GatewayPole(const GatewayPole&) = delete;
  ~GatewayPole() {
    feed_.reset();
    daemon_.reset();
    std::filesystem::remove_all(directory_);
  }

  std::optional<std::string> find_version(std::string_view name) {
    const auto stream = daemon_->get_node().get_directory().find_longest_prefix(parse_name(name));
    return stream ? std::optional((*stream)->versioned_name.to_uri()) : std::nullopt;
  }

  /// Returns what has arrived once the gateway is idle.
  std::string send_request(std::string_view request) {
    tcp::socket socket(loop_.get_io_context());
    socket.connect({boost::asio::ip::address_v4::loopback(), port_});
    socket.set_option(tcp::no_delay(true));
    socket.set_option(tcp::socket::linger(true, 0));
    socket.non_blocking(true);
    const std::size_t head_size = std::min(request.find("\r\n\r\n"), request.size()) + 4;
    boost::system::error_code error;
    for (const auto part :
         {request.substr(0, head_size), request.substr(std::min(head_size, request.size()))}) {
      write(socket, boost::asio::buffer(part), error);
      while (loop_.get_io_context().poll() > 0) continue;
    }
    std::string response(socket.available(error), '\0');
    socket.read_some(boost::asio::buffer(response), error);
    return response;
  }

  std::uint64_t count_failures() {
    return daemon_->get_node().get_environment().counters.get_value("drop.gateway_handler_failed");
  }

 private:
  void run_until(const std::function<bool()>& is_done) {
    for (const TimePoint deadline = EventLoop::read_clock() + 60s; !is_done();) {
      require_invariant(EventLoop::read_clock() < deadline, "the pole starts within 60 s");
      loop_.get_io_context().run_one_for(10ms);
    }
  }

  std::unique_ptr<Publication> start_publication(std::string_view name, StreamKind kind) {
    StreamDescription description{.name = parse_name(name), .layer_kbps = {300, 450}};
    description.kind = kind;
    description.media_parameters = media::encode_media_parameters({{{64, 64}, {64, 64}}});
    std::unique_ptr<Publication> publication;
    loop_.call_node([&] {
      publication = daemon_->get_node()
                        .get_producer()
                        ->start_publication({description, keys_.publisher})
                        .value();
      require_invariant(publication->append_segment(media::build_payloads()).has_value(),
                        "a segment is accepted");
    });
    return publication;
  }

  SampleSite keys_;
  std::filesystem::path directory_ =
      mkdtemp((std::filesystem::temp_directory_path() / "fuzz-XXXXXX").string().data());
  EventLoop loop_;
  std::optional<Daemon> daemon_;
  std::unique_ptr<Publication> feed_;
  std::uint16_t port_ = 0;
};

GatewayPole& get_pole() {
  static GatewayPole pole;
  return pole;
}

std::string build_request(std::string_view target, std::string_view fields = "") {
  return fmt::format(
      "GET {} HTTP/1.1\r\nHost: player.example\r\nAuthorization: Bearer token\r\n{}\r\n", target,
      fields);
}

/// `payload` has under 65,536 bytes, and at least 126. Its mask is zero.
std::string build_websocket_request(std::string_view target, char opcode,
                                    std::string_view payload) {
  return build_request(target,
                       "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
                       "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n") +
         std::string{static_cast<char>(0x80 | opcode),
                     '\xfe',
                     static_cast<char>(payload.size() >> 8),
                     static_cast<char>(payload.size()),
                     0,
                     0,
                     0,
                     0} +
         std::string(payload);
}

}  // namespace

std::vector<Buffer> create_seed_inputs() {
  const std::string clip = get_pole().find_version("/site/live/clip").value();
  std::vector<std::string> requests;
  for (const std::string& target : std::vector<std::string>{
           "/hls/site/live/feed/index.m3u8?layers=2&rewind_s=60", "/hls/site/live/feed/media.m3u8",
           "/hls" + clip + "/media.m3u8", "/hls" + clip + "/init.mp4",
           "/hls" + clip + "/0.m4s?layers=2&at=3&wait_ms=0", "/hls" + clip + "/thumbnail.mp4",
           "/api/streams/site/live/feed", "/api/catalog?limit=5&offset=1&prefix=/site",
           "/api/operator/site?max_report_age=5", "/metrics?scope=node", "/api/site"}) {
    requests.push_back(build_request(target, "Range: bytes=0-\r\nAccept-Encoding: gzip;q=1\r\n"));
  }
  require_invariant(get_pole().send_request(requests.front()).starts_with("HTTP/1.1 20"),
                    "a request reaches the video routes");
  requests.push_back(build_request("http://player.example:80/a%20b/?c=%FF#d"));
  requests.push_back(build_request('/' + std::string(22'000, '|')));
  requests.push_back(build_websocket_request(
      "/channel", 1,
      R"({"state":"starting","request":1,"segment":-1,"buffer_ms":0,"waited_ms":0,"catalog":"",)"
      R"("watch":{"name":"/site/live/feed","is_live":true},"ended":[["/site",[1,2,3,1]]]})"));
  const Buffer interest = ndn::encode_interest({parse_name(clip + '/' + std::string(100, 'a'))});
  requests.push_back(build_websocket_request("/ndn", 2, to_string_view(interest)));
  std::vector<Buffer> inputs;
  inputs.reserve(requests.size());
  for (const std::string& request : requests) inputs.emplace_back(to_bytes(request));
  return inputs;
}

void run_input(ByteSpan input) {
  get_pole().send_request(to_string_view(input));
  require_invariant(get_pole().count_failures() == 0, "no request makes a handler throw");
}

}  // namespace ridgecast::fuzz
