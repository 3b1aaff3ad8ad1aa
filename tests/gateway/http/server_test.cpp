#include "gateway/http/server.hpp"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <filesystem>

#include "runtime/failure.hpp"
#include "runtime/loop_fixture.hpp"

namespace ridgecast::http {
namespace {

using boost::asio::ip::tcp;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::StartsWith;

struct TrackedOperation final : Operation {
  explicit TrackedOperation(std::shared_ptr<int> shared_token) : token(std::move(shared_token)) {}
  std::shared_ptr<int> token;
};

constexpr const char* kUpgradeRequest =
    "GET / HTTP/1.1\r\nHost: pole\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
    "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";

struct IdleSession final : WebSocketSession {
  void on_message_received(ByteSpan, bool) override {}
};

/// The server echoes the `text` parameter, and never answers /pending.
class ServerTest : public LoopFixture {
 protected:
  void start_server(const ServerLimits& limits = {}) {
    server = std::make_unique<Server>(
        loop, counters, "127.0.0.1", 0, limits, [this](Exchange& exchange) {
          const Request& request = exchange.get_request();
          exchange.hold_operation(std::make_unique<TrackedOperation>(operation_token));
          if (request.path == "/pending") return;
          if (handle_request) return handle_request(exchange);
          exchange.send_response({.body = request.path == "/large"
                                              ? std::make_shared<Bytes>(64 << 20)
                                              : create_body(request.query.at("text"))});
        });
    const std::string url = server->get_url();
    port = std::stoi(url.substr(url.rfind(':') + 1));
  }

  /// The client has an address of its own, and a receive buffer of a few kilobytes.
  tcp::socket send_request(const std::string& request, const char* source = "127.0.0.2") {
    tcp::socket socket(loop.get_io_context(), {boost::asio::ip::make_address(source), 0});
    socket.set_option(tcp::socket::receive_buffer_size(4096));
    socket.connect({boost::asio::ip::address_v4::loopback(), port});
    write(socket, boost::asio::buffer(request));
    return socket;
  }

  std::string read_until_closed(tcp::socket socket) {
    std::string response;
    bool is_closed = false;
    async_read(socket, boost::asio::dynamic_buffer(response), [&](auto&&...) { is_closed = true; });
    run_until([&] { return is_closed; });
    return response;
  }

  /// Returns the client's socket, from which the response to the upgrade has been read.
  tcp::socket open_websocket() {
    handle_request = [this](Exchange& exchange) {
      exchange.accept_websocket(100, [this](WebSocket& socket) {
        websocket = &socket;
        return std::make_unique<IdleSession>();
      });
    };
    start_server();
    tcp::socket socket = send_request(kUpgradeRequest);
    run_until([&] { return websocket != nullptr && websocket->get_outstanding_bytes() == 0; });
    std::string response;
    read_until(socket, boost::asio::dynamic_buffer(response), "\r\n\r\n");
    return socket;
  }

  void wait_for_operation_count(long count) {
    run_until([&] { return operation_token.use_count() == count + 1; });
  }

  Counters counters;
  Server::Handler handle_request;
  std::shared_ptr<int> operation_token = std::make_shared<int>();
  std::unique_ptr<Server> server;
  std::uint16_t port = 0;
  WebSocket* websocket = nullptr;
};

TEST_F(ServerTest, OnlyAProxyOnThisHostNamesAClientAndOnlyItsLastAddressCounts) {
  handle_request = [](Exchange& exchange) {
    exchange.send_response(
        {.body = create_body("<" + exchange.get_request().forwarded_address + ">")});
  };
  start_server();
  const auto fetch_address = [&](const std::string& list, const char* source) {
    return read_until_closed(
        send_request("GET / HTTP/1.0\r\nX-Forwarded-For: " + list + "\r\n\r\n", source));
  };
  EXPECT_THAT(fetch_address("192.0.2.1", "127.0.0.2"), EndsWith("<>"));
  EXPECT_THAT(fetch_address("unknown", "127.0.0.1"), EndsWith("<>"));
  EXPECT_THAT(fetch_address("192.0.2.1, 2001:db8::2", "127.0.0.1"), EndsWith("<2001:db8::2>"));
  EXPECT_THAT(fetch_address("192.0.2.1\r\nx-forwarded-for: 192.0.2.3", "127.0.0.1"),
              EndsWith("<192.0.2.3>"));
}

TEST_F(ServerTest, AProxiedClientGetsAQuarterOfTheConnectionsAndAnIdleOneCountsForNoClient) {
  start_server({.max_connections = 8, .max_connections_per_address = 1});
  const auto send_proxied = [&](const std::string& line, const std::string& address) {
    return send_request("GET " + line + "\r\nX-Forwarded-For: " + address + "\r\n\r\n",
                        "127.0.0.1");
  };
  const tcp::socket idle = send_proxied("/?text=idle HTTP/1.1", "192.0.2.1");
  run_until([&] { return idle.available() > 0; });
  const tcp::socket first = send_proxied("/pending HTTP/1.1", "192.0.2.1");
  const tcp::socket second = send_proxied("/pending HTTP/1.1", "192.0.2.1");
  wait_for_operation_count(3);
  EXPECT_THAT(read_until_closed(send_proxied("/?text=a HTTP/1.0", "192.0.2.1")),
              StartsWith("HTTP/1.0 429"));
  EXPECT_THAT(read_until_closed(send_proxied("/?text=b HTTP/1.0", "192.0.2.2")), EndsWith("b"));
}

TEST_F(ServerTest, AnExceptionClosesOnlyItsConnection) {
  start_server();
  EXPECT_EQ(read_until_closed(send_request("GET /no-text-parameter HTTP/1.1\r\n\r\n")), "");
  EXPECT_EQ(counters.get_value("drop.gateway_handler_failed"), 1);
  EXPECT_THAT(read_until_closed(send_request("GET /?text=next HTTP/1.0\r\n\r\n")),
              EndsWith("next"));
}

TEST_F(ServerTest, RefusesARequestWhoseResponseWouldHaveAnOversizedField) {
  handle_request = [](Exchange& exchange) {
    exchange.send_response(
        {.body = create_body(""), .headers = {{"Location", std::string(70'000, 'a')}}});
  };
  start_server();
  EXPECT_THAT(read_until_closed(send_request("GET / HTTP/1.1\r\n\r\n")),
              StartsWith("HTTP/1.1 414"));
}

TEST_F(ServerTest, AnswersPipelinedRequestsInOrder) {
  start_server();
  const std::string response =
      read_until_closed(send_request("GET /?text=caf%C3%A9 HTTP/1.1\r\n\r\n"
                                     "HEAD /?text=abc HTTP/1.1\r\nConnection: close\r\n\r\n"));
  EXPECT_THAT(response, HasSubstr("\r\n\r\ncaféHTTP/1.1 200"));
  EXPECT_THAT(response, EndsWith("Content-Length: 3\r\n\r\n"));
}

TEST_F(ServerTest, AcceptsEveryFormOfAValidRequest) {
  start_server();
  for (const std::string& head :
       std::vector<std::string>{"GET http://pole/?text=ok HTTP/1.0", "\r\nGET /?text=ok HTTP/1.0",
                                "GET /a|b[c]^%zz?tags[]={x}&text=ok&discount=10% HTTP/1.0",
                                "GET /?text=ok HTTP/1.0\r\nCookie: " + std::string(30'000, 'a')}) {
    EXPECT_THAT(read_until_closed(send_request(head + "\r\n\r\n")), EndsWith("\r\n\r\nok"));
  }
}

TEST_F(ServerTest, AnswersAClientThatHasShutDownItsSendingSide) {
  Exchange* pending_exchange = nullptr;
  handle_request = [&](Exchange& exchange) { pending_exchange = &exchange; };
  start_server();
  tcp::socket socket = send_request("GET / HTTP/1.0\r\n\r\n");
  socket.shutdown(tcp::socket::shutdown_send);
  wait_for_operation_count(1);
  loop.get_io_context().poll();
  ASSERT_EQ(server->get_connection_count(), 1);
  pending_exchange->send_response({.body = create_body("ok")});
  EXPECT_THAT(read_until_closed(std::move(socket)), EndsWith("ok"));
}

TEST_F(ServerTest, HonoursTheWeightOfTheGzipCoding) {
  handle_request = [](Exchange& exchange) {
    exchange.send_response({.body = create_body(exchange.get_request().accepts_gzip ? "1" : "0")});
  };
  start_server();
  for (const auto& [codings, expected] : std::map<std::string, std::string>{
           {"br, gzip", "1"}, {"GZIP;q=0.5", "1"}, {"gzip;q=0.0, br", "0"}, {"br", "0"}}) {
    const std::string request = "GET / HTTP/1.0\r\nAccept-Encoding: " + codings + "\r\n\r\n";
    EXPECT_THAT(read_until_closed(send_request(request)), EndsWith(expected)) << codings;
  }
}

TEST_F(ServerTest, CountsEachOutstandingByteOfAResponseOnce) {
  // The kernel takes the first size in one write, and only a part of the second.
  for (const std::size_t size : {40'000, 16 << 20}) {
    Exchange* answered_exchange = nullptr;
    handle_request = [&](Exchange& exchange) {
      answered_exchange = &exchange;
      exchange.send_response({.body = std::make_shared<Bytes>(size)});
      EXPECT_NEAR(exchange.get_outstanding_bytes(), size, 10'000);
    };
    start_server();
    const tcp::socket socket = send_request("GET / HTTP/1.1\r\n\r\n");
    run_until([&] { return answered_exchange != nullptr; });
    loop.get_io_context().poll();
    EXPECT_NEAR(answered_exchange->get_outstanding_bytes(), size, 10'000);
  }
}

TEST_F(ServerTest, CountsEachOutstandingByteOfAWebSocketOnce) {
  tcp::socket socket = open_websocket();
  const Body body = std::make_shared<Bytes>(300'000, 7);
  websocket->send_message({.is_text = true, .prefix = {'{', '}'}});
  websocket->send_message({.prefix = {1}, .body = body, .body_part = *body});
  const std::size_t total_size = 2 + 2 + 10 + 1 + body->size();
  EXPECT_EQ(websocket->get_outstanding_bytes(), total_size);
  while (loop.get_io_context().poll_one() > 0)
    EXPECT_NEAR(websocket->get_outstanding_bytes(), total_size, 10'000);

  Bytes received(total_size);
  bool is_read = false;
  async_read(socket, boost::asio::buffer(received), [&](auto&&...) { is_read = true; });
  run_until([&] { return is_read && websocket->get_outstanding_bytes() == 0; });
  EXPECT_EQ(Bytes(received.begin(), received.begin() + 5), (Bytes{0x81, 2, '{', '}', 0x82}));
  EXPECT_EQ(Bytes(received.begin() + 14, received.begin() + 16), (Bytes{1, 7}));
}

TEST_F(ServerTest, ASnapshotReplacesOnlyAWaitingSnapshot) {
  tcp::socket socket = open_websocket();
  constexpr std::size_t kSnapshotSize = 60'000;
  for (std::uint8_t index = 0; index < 10; ++index) {
    ASSERT_TRUE(
        websocket->send_message({.prefix = Bytes(kSnapshotSize, index), .is_snapshot = true}));
    if (index == 1) websocket->send_message({.prefix = {42}});
  }
  Bytes expected{0x82, 126, kSnapshotSize >> 8, kSnapshotSize & 0xff};
  expected.insert(expected.end(), kSnapshotSize, 0);
  expected.insert(expected.end(),
                  {0x82, 1, 42, 0x82, 126, kSnapshotSize >> 8, kSnapshotSize & 0xff});
  expected.insert(expected.end(), kSnapshotSize, 9);
  ASSERT_EQ(websocket->get_outstanding_bytes(), expected.size());

  Bytes received(expected.size());
  bool is_read = false;
  async_read(socket, boost::asio::buffer(received), [&](auto&&...) { is_read = true; });
  run_until([&] { return is_read && websocket->get_outstanding_bytes() == 0; });
  EXPECT_EQ(received, expected);
}

TEST_F(ServerTest, APongWaitsForTheEndOfAPartlyWrittenMessage) {
  tcp::socket socket = open_websocket();
  const Body body = std::make_shared<Bytes>(16 << 20, 7);
  websocket->send_message({.body = body, .body_part = *body});
  loop.get_io_context().poll();
  write(socket, boost::asio::buffer(std::string("\x89\x81\0\0\0\0p", 7)));

  Bytes received(10 + body->size() + 3);
  bool is_read = false;
  async_read(socket, boost::asio::buffer(received), [&](auto&&...) { is_read = true; });
  run_until([&] { return is_read; });
  EXPECT_TRUE(std::equal(body->begin(), body->end(), received.begin() + 10));
  EXPECT_EQ(Bytes(received.end() - 3, received.end()), (Bytes{0x8a, 1, 'p'}));
}

TEST_F(ServerTest, ClosingAWebSocketWithAWaitingPongReleasesItsMessages) {
  tcp::socket socket = open_websocket();
  const Body body = std::make_shared<Bytes>(16 << 20);
  websocket->send_message({.body = body, .body_part = *body});
  write(socket, boost::asio::buffer(std::string("\x89\x80\0\0\0\0", 6)));
  run_until([&] { return websocket->is_receiver_stalled(); });
  websocket->abort_connection();
  run_until([&] { return body.use_count() == 1; });
  EXPECT_EQ(server->get_connection_count(), 0);
}

TEST_F(ServerTest, AWebSocketHasLinearTimeouts) {
  const tcp::socket socket = open_websocket();
  int is_linear = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    tcp::endpoint peer;
    socklen_t size = peer.capacity();
    if (getpeername(descriptor, peer.data(), &size) != 0 || peer != socket.local_endpoint())
      continue;
    size = sizeof is_linear;
    getsockopt(descriptor, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, &is_linear, &size);
  }
  EXPECT_EQ(is_linear, 1);
}

TEST_F(ServerTest, AnAbortedWebSocketIsReset) {
  tcp::socket socket = open_websocket();
  websocket->abort_connection();
  run_until([&] { return server->get_connection_count() == 0; });
  boost::system::error_code error;
  std::array<char, 1> byte{};
  socket.read_some(boost::asio::buffer(byte), error);
  EXPECT_EQ(error, boost::asio::error::connection_reset);
}

TEST_F(ServerTest, AFloodOfWebSocketPingsIsLimited) {
  tcp::socket socket = open_websocket();
  // Masked, empty pong frames need no reply and complete no message.
  std::string frames;
  for (int index = 0; index < 1000; ++index) frames.append("\x8a\x80\0\0\0\0", 6);
  bool is_writing = false;
  run_until([&] {
    if (!std::exchange(is_writing, true))
      async_write(socket, boost::asio::buffer(frames), [&](auto&&...) { is_writing = false; });
    return counters.get_value("gateway.deferred_handlers") > 0;
  });
}

TEST_F(ServerTest, AResponseCanBecomeDueWhileItsConnectionCloses) {
  start_server();
  std::optional<Timer> write_timer;
  server->set_response_scheduler([&](Exchange&, std::size_t, const auto& write_response) {
    write_timer.emplace(loop.get_scheduler(),
                        std::bind_front(write_response, AccessCategory::video));
    return nullptr;
  });
  const tcp::socket socket = send_request("GET /large HTTP/1.1\r\n\r\n");
  run_until([&] { return write_timer.has_value(); });
  write_timer->start_after(0s);
  server.reset();
  EXPECT_FALSE(write_timer->is_running());
  wait_for_operation_count(0);
}

TEST_F(ServerTest, DisconnectionCancelsAResponseThatWaitsForTheScheduler) {
  start_server();
  server->set_response_scheduler([&](Exchange&, std::size_t, const auto&) {
    return std::make_unique<TrackedOperation>(operation_token);
  });
  tcp::socket socket = send_request("GET /?text=" + std::string(5000, 'a') + " HTTP/1.1\r\n\r\n");
  wait_for_operation_count(2);
  socket.close();
  wait_for_operation_count(0);
  EXPECT_EQ(server->get_connection_count(), 0);
}

TEST_F(ServerTest, PacesOnlyTheResponsesThatHaveNoCategory) {
  handle_request = [](Exchange& exchange) {
    Response response{.body = std::make_shared<Bytes>(2000)};
    if (exchange.get_request().path == "/segment") response.category = AccessCategory::video;
    exchange.send_response(response);
  };
  start_server({.unscheduled_byte_interval = 100us, .unscheduled_burst_bytes = 1000});
  server->set_response_scheduler([](Exchange&, std::size_t, const auto&) { return nullptr; });
  for (int index = 0; index < 3; ++index)
    read_until_closed(send_request("GET /segment HTTP/1.0\r\n\r\n"));
  EXPECT_EQ(counters.get_value("gateway.paced_writes"), 0);
  const TimePoint started_at = EventLoop::read_clock();
  for (int index = 0; index < 3; ++index)
    EXPECT_GT(read_until_closed(send_request("GET /page HTTP/1.0\r\n\r\n")).size(), 2000);
  EXPECT_GE(EventLoop::read_clock() - started_at, (2 * 2000 - 1000) * 100us);
}

TEST_F(ServerTest, ALongResponseWaitsForTheSchedulerWhichKeepsItUntilTheClientCloses) {
  handle_request = [](Exchange& exchange) {
    exchange.send_response(
        {.body = std::make_shared<Bytes>(30'000), .is_last_on_connection = true});
  };
  start_server();
  std::function<void(AccessCategory)> write_response;
  server->set_response_scheduler([&](Exchange& exchange, std::size_t, const auto& write) {
    EXPECT_EQ(exchange.get_outstanding_bytes(), 0);
    write_response = write;
    return std::make_unique<TrackedOperation>(operation_token);
  });
  tcp::socket socket = send_request("GET / HTTP/1.1\r\n\r\n");
  wait_for_operation_count(2);
  EXPECT_EQ(socket.available(), 0);
  write_response(AccessCategory::video);
  loop.get_io_context().poll();
  EXPECT_EQ(operation_token.use_count(), 3);
  EXPECT_GT(read_until_closed(std::move(socket)).size(), 30'000);
  wait_for_operation_count(0);
}

TEST_F(ServerTest, AsksForTheBodyOfARequestThatExpectsIt) {
  start_server();
  tcp::socket socket = send_request(
      "POST /?text=ok HTTP/1.1\r\nExpect: 100-Continue\r\nContent-Length: 2\r\n"
      "Connection: close\r\n\r\n");
  run_until([&] { return socket.available() > 0; });
  write(socket, boost::asio::buffer("{}", 2));
  EXPECT_THAT(read_until_closed(std::move(socket)),
              StartsWith("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200"));
}

TEST_F(ServerTest, RejectsMalformedAndOversizedRequests) {
  start_server({.max_header_bytes = 200});
  const std::map<std::string, std::string> statuses_by_request{
      {"not HTTP\r\n\r\n", "400"},
      {"GET text HTTP/1.1\r\n\r\n", "400"},
      {"POST / HTTP/1.1\r\nContent-Length: 5000\r\n\r\n", "413"},
      {"GET / HTTP/1.1\r\nCookie: " + std::string(300, 'a') + "\r\n\r\n", "431"}};
  for (const auto& [request, status] : statuses_by_request) {
    EXPECT_THAT(read_until_closed(send_request(request)), StartsWith("HTTP/1.1 " + status));
  }
  EXPECT_EQ(counters.get_value("drop.gateway_malformed_request"), 4);
}

TEST_F(ServerTest, ClosesConnectionsAboveTheLimit) {
  start_server({.max_connections = 1});
  const tcp::socket idle_socket = send_request("");
  EXPECT_EQ(read_until_closed(send_request("")), "");
  EXPECT_EQ(counters.get_value("drop.gateway_connection_limit"), 1);
}

TEST_F(ServerTest, AtTheLimitANewClientReplacesTheOldestConnectionOfTheLargestOne) {
  start_server({.max_connections = 3});
  const std::string request = "GET /pending HTTP/1.1\r\n\r\n";
  const tcp::socket only_socket = send_request(request, "127.0.0.3");
  tcp::socket oldest_socket = send_request(request);
  const tcp::socket newest_socket = send_request(request);
  wait_for_operation_count(3);
  const tcp::socket admitted_socket = send_request(request, "127.0.0.4");
  EXPECT_EQ(read_until_closed(std::move(oldest_socket)), "");
  // No client loses its last connection.
  EXPECT_EQ(read_until_closed(send_request("", "127.0.0.5")), "");
  EXPECT_EQ(counters.get_value("gateway.evicted_connections"), 1);
  EXPECT_EQ(counters.get_value("drop.gateway_connection_limit"), 1);
}

TEST_F(ServerTest, ClosesAConnectionThatIsNeverUsed) {
  start_server({.first_byte_timeout = 50ms, .request_timeout = 1h});
  EXPECT_EQ(read_until_closed(send_request("")), "");
}

TEST_F(ServerTest, ClosesAConnectionWhoseRequestIsIncomplete) {
  start_server({.request_timeout = 50ms});
  EXPECT_EQ(read_until_closed(send_request("GET / HT")), "");
}

TEST_F(ServerTest, EmptyLinesDoNotRenewTheRequestTimeout) {
  start_server({.request_timeout = 200ms});
  tcp::socket socket = send_request("\r\n\r\n");
  // The lines go on until the server has closed the connection, which makes a write fail.
  boost::system::error_code error;
  Timer write_timer(loop.get_scheduler(), [&] {
    write(socket, boost::asio::buffer("\r\n\r\n", 4), error);
    write_timer.start_after(10ms);
  });
  write_timer.start_after(0s);
  run_until([&] { return error.failed() && server->get_connection_count() == 0; });
  EXPECT_EQ(counters.get_value("drop.gateway_malformed_request"), 0);
}

TEST_F(ServerTest, ClosesAConnectionWhoseClientDoesNotRead) {
  start_server({.response_timeout = 50ms});
  const tcp::socket socket = send_request("GET /large HTTP/1.1\r\n\r\n");
  wait_for_operation_count(1);
  wait_for_operation_count(0);
  EXPECT_EQ(server->get_connection_count(), 0);
}

TEST_F(ServerTest, DisconnectionAndShutdownCancelPendingOperations) {
  start_server();
  tcp::socket first_socket = send_request("GET /pending HTTP/1.1\r\n\r\n");
  tcp::socket second_socket = send_request("GET /pending HTTP/1.1\r\n\r\n");
  wait_for_operation_count(2);
  first_socket.close();
  wait_for_operation_count(1);
  server.reset();
  EXPECT_EQ(operation_token.use_count(), 1);
  EXPECT_EQ(read_until_closed(std::move(second_socket)), "");
}

TEST_F(ServerTest, APortInUseIsAFailure) {
  start_server();
  EXPECT_THROW(Server(loop, counters, "127.0.0.1", port, {}, {}), Failure);
}

}  // namespace
}  // namespace ridgecast::http
