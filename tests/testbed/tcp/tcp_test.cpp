#include <gmock/gmock.h>

#include "support/test_mesh.hpp"
#include "testbed/tcp/tcp_host.hpp"

namespace ridgecast::testbed {
namespace {

using Type = TcpHeader::Type;
constexpr std::size_t kSliceSize = 1440;

/// Delivers one aggregate each millisecond to one node.
class DirectPort final : public KernelPort {
 public:
  DirectPort(test::TestMesh& mesh, std::size_t sender, std::size_t receiver)
      : timer_(mesh.scheduler, [=, this, &mesh] {
          for (int count = 0; count < 32 && !queue_.empty(); ++count) {
            const Bytes wire = std::move(queue_.front());
            queue_.pop_front();
            mesh.get_node(receiver).on_bytes_received({0, LinkAddress{sender}}, wire);
          }
          if (!queue_.empty()) timer_.start_after(1ms);
          on_tcp_queue_drained();
        }) {}

  void send_tcp_frame(LinkAddress, Frame frame, AccessCategory) override {
    EXPECT_EQ(frame.get_wire_size(), frame.fragment.size() + 60);
    visit_messages(frame,
                   [&](MessageType, ByteSpan body) { ++counts[decode_tcp_header(body).type]; });
    encode_frame(frame, queue_.emplace_back());
    alter_frame(queue_.back());
    peak_depth = std::max(peak_depth, queue_.size());
    if (!timer_.is_running()) timer_.start_after(1ms);
  }
  std::size_t get_tcp_queue_depth(AccessCategory) const override { return queue_.size(); }
  std::optional<LinkAddress> get_access_point() const override { return std::nullopt; }

  std::function<void(Bytes&)> alter_frame = [](Bytes&) {};
  std::map<Type, int> counts;
  std::size_t peak_depth = 0;

 private:
  std::deque<Bytes> queue_;
  Timer timer_;
};

class TcpTest : public testing::Test {
 protected:
  TcpTest() {
    server.start_server([this](ServerExchange& exchange, const Buffer&) {
      ++request_count;
      last_exchange = &exchange;
      if (!body.empty()) exchange.send_response({split_into_slices(body, kSliceSize)});
    });
  }

  TcpHost create_host(DirectPort& port) {
    Node& node = mesh.get_node(mesh.add_node(NodeRole::phone));
    return {node.get_environment(), node.get_link_layer(), {&port}};
  }
  void send_request(TcpRequest request = {}) {
    request.payload = Buffer(Bytes(450));
    client_exchange = client.send_request(
        request, [this](const Result<Slices>& slices) { response = slices.map(join_slices); });
  }

  test::TestMesh mesh;
  DirectPort server_port{mesh, 0, 1};
  DirectPort client_port{mesh, 1, 0};
  TcpHost server = create_host(server_port);
  TcpHost client = create_host(client_port);
  Bytes body = test::make_payloads(1, {1000 * kSliceSize})[0];
  int request_count = 0;
  ServerExchange* last_exchange = nullptr;
  std::unique_ptr<ClientExchange> client_exchange;
  Result<Bytes> response;
};

TEST_F(TcpTest, SendsEachFrameOnceWithOneAckForEveryTwo) {
  send_request();
  mesh.run_for(5s);
  EXPECT_EQ(response.value(), body);
  EXPECT_EQ(server_port.counts, (std::map<Type, int>{{Type::data, 1000}}));
  EXPECT_EQ(client_port.counts, (std::map<Type, int>{{Type::request, 1}, {Type::data_ack, 500}}));
  EXPECT_LT(server_port.peak_depth, 96);
}

TEST_F(TcpTest, ANewConnectionStartsWithAHandshake) {
  send_request({.needs_connection = true});
  mesh.run_for(2ms);
  EXPECT_EQ(request_count, 0);
  mesh.run_for(1ms);
  EXPECT_EQ(request_count, 1);
}

TEST_F(TcpTest, DeliversInOrderWhenFramesAreDroppedOrAltered) {
  server_port.alter_frame = client_port.alter_frame = [&](Bytes& wire) {
    const std::size_t outcome = mesh.random.draw_index(10);
    if (outcome == 0) wire[mesh.random.draw_index(wire.size())] ^= 4;
    if (outcome == 1) wire.clear();
  };
  for (int trial = 1; trial <= 10; ++trial) {
    response = {};
    send_request({.needs_connection = true});
    mesh.run_for(30s);
    EXPECT_EQ(response.value(), body);
    EXPECT_EQ(request_count, trial);
  }
  EXPECT_NEAR(server_port.counts[Type::data], 10 * 1000 / 0.8, 500);
}

TEST_F(TcpTest, AServerGivesUpOnAClientThatAcknowledgesNothing) {
  send_request();
  client_port.alter_frame = [](Bytes& wire) { wire.clear(); };
  mesh.run_for(1s);
  EXPECT_EQ(last_exchange->get_outstanding_bytes(), body.size());
  mesh.run_for(60s);
  EXPECT_LT(server_port.counts[Type::data], 80);
}

TEST_F(TcpTest, CancellationStopsTheResponse) {
  send_request();
  mesh.run_for(2ms);
  client_exchange.reset();
  mesh.run_for(5s);
  EXPECT_LT(server_port.counts[Type::data], 200);
}

TEST_F(TcpTest, AKeepaliveDetectsARestartedServer) {
  body.clear();
  send_request({.keepalive_period = 1s});
  mesh.run_for(3s);
  EXPECT_TRUE(response.has_value());
  server.stop_server();
  server.start_server([](ServerExchange&, const Buffer&) {});
  mesh.run_for(1100ms);
  ASSERT_FALSE(response.has_value());
  EXPECT_EQ(response.error().code, ErrorCode::no_route);
}

}  // namespace
}  // namespace ridgecast::testbed
