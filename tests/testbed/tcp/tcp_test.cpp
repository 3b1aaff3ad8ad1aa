#include <gmock/gmock.h>

#include "support/test_mesh.hpp"
#include "testbed/tcp/tcp_host.hpp"

namespace ridgecast::testbed {
namespace {

using testing::ElementsAre;
using Type = TcpHeader::Type;
constexpr std::size_t kSliceSize = 1440;

/// Delivers one aggregate each millisecond. A link address is an index into `ports`.
class DirectPort final : public KernelPort {
 public:
  DirectPort(Scheduler& scheduler, std::vector<DirectPort*>& ports)
      : scheduler_(scheduler), timer_(scheduler, [this, &ports, sender = ports.size()] {
          for (int count = 0; count < 32 && !queue_.empty(); ++count) {
            const auto [receiver, frame] = std::move(queue_.front());
            queue_.pop_front();
            ports[static_cast<std::size_t>(receiver)]->on_tcp_frame_received(LinkAddress{sender},
                                                                             frame);
          }
          if (!queue_.empty()) timer_.start_after(1ms);
          on_tcp_queue_drained();
        }) {
    ports.push_back(this);
  }

  void send_tcp_frame(LinkAddress destination, Frame frame, AccessCategory) override {
    EXPECT_EQ(frame.get_wire_size(), frame.fragment.size() + 60);
    send_times[decode_tcp_header(frame).type].push_back(scheduler_.now());
    if (!is_next_frame_lost())
      (is_holding_frames(destination) ? held_ : queue_).emplace_back(destination, std::move(frame));
    peak_depth = std::max(peak_depth, queue_.size());
    if (!timer_.is_running()) timer_.start_after(1ms);
  }
  std::size_t get_tcp_queue_depth(AccessCategory) const override { return queue_.size(); }
  bool is_holding_frames(LinkAddress station) const override { return station == dozing_station; }
  std::optional<LinkAddress> get_access_point() const override { return std::nullopt; }

  /// Treats the frames that are already queued as held too.
  void hold_frames(LinkAddress station) {
    dozing_station = station;
    held_ = std::exchange(queue_, {});
  }
  void release_frames() {
    std::ranges::move(std::exchange(held_, {}), std::back_inserter(queue_));
    timer_.start_after(1ms);
    on_frames_released(*std::exchange(dozing_station, std::nullopt));
  }
  void drop_all_frames() {
    is_next_frame_lost = [] { return true; };
  }
  std::size_t count_frames(Type type) { return send_times[type].size(); }
  /// Returns the time between consecutive frames of `type`, in milliseconds.
  std::vector<long> list_intervals(Type type) {
    std::vector<long> intervals;
    const std::vector<TimePoint>& times = send_times[type];
    for (std::size_t index = 1; index < times.size(); ++index)
      intervals.push_back((times[index] - times[index - 1]) / 1ms);
    return intervals;
  }

  std::function<bool()> is_next_frame_lost = [] { return false; };
  std::map<Type, std::vector<TimePoint>> send_times;
  std::optional<LinkAddress> dozing_station;
  std::size_t peak_depth = 0;

 private:
  Scheduler& scheduler_;
  std::deque<std::pair<LinkAddress, Frame>> queue_;
  std::deque<std::pair<LinkAddress, Frame>> held_;
  Timer timer_;
};

/// Nodes 0 and 2 are poles, and node 1 is a phone.
class TcpTest : public testing::Test {
 protected:
  static constexpr LinkAddress kPhone{1};

  TcpTest() {
    for (TcpHost* host : {&server, &other_server})
      host->listen([this](std::unique_ptr<TcpSocket> socket) { accepted = std::move(socket); });
  }

  TcpHost create_host(DirectPort& port) {
    Node& node = mesh.get_node(mesh.add_node(NodeRole::phone));
    return {node.get_environment(), node.get_link_layer(), {&port}, [this] { return pole; }};
  }
  void start_connection() {
    socket = client.connect_to_pole();
    socket->set_handlers(
        {.on_connected = [this] { ++connected_count; },
         .on_message = [this](const Slices& slices) { messages.push_back(join_slices(slices)); },
         .on_progress = [this] { partial_sizes.push_back(socket->get_partial_size()); },
         .on_closed = [this] { ++closed_count; }});
  }
  /// Leaves the ports with no record of the handshake.
  void establish_connection() {
    start_connection();
    mesh.run_for(100ms);
    ASSERT_TRUE(accepted);
    server_port.send_times.clear();
    client_port.send_times.clear();
  }
  Bytes write_message(std::size_t frame_count) {
    Bytes body = test::make_payloads(++message_count, {frame_count * kSliceSize})[0];
    accepted->write({split_into_slices(body, kSliceSize)});
    return body;
  }

  test::TestMesh mesh;
  std::optional<Neighbor> pole = Neighbor{0, LinkAddress{0}};
  std::vector<DirectPort*> ports;
  DirectPort server_port{mesh.scheduler, ports};
  DirectPort client_port{mesh.scheduler, ports};
  DirectPort other_port{mesh.scheduler, ports};
  TcpHost server = create_host(server_port);
  TcpHost client = create_host(client_port);
  TcpHost other_server = create_host(other_port);
  std::unique_ptr<TcpSocket> accepted;
  std::unique_ptr<TcpSocket> socket;
  std::vector<Bytes> messages;
  std::vector<std::size_t> partial_sizes;
  unsigned message_count = 0;
  int connected_count = 0;
  int closed_count = 0;
};

TEST_F(TcpTest, SendsEachFrameOnceWithOneAckForEveryTwo) {
  establish_connection();
  const Bytes body = write_message(1000);
  EXPECT_EQ(accepted->get_outstanding_bytes(), body.size());
  mesh.run_for(5s);
  EXPECT_THAT(messages, ElementsAre(body));
  EXPECT_EQ(accepted->get_outstanding_bytes(), 0);
  EXPECT_EQ(server_port.count_frames(Type::data), 1000);
  EXPECT_EQ(client_port.count_frames(Type::ack), 500);
  EXPECT_LT(server_port.peak_depth, 96);
}

TEST_F(TcpTest, ReportsTheInOrderBytesOfAnIncompleteMessage) {
  establish_connection();
  server_port.is_next_frame_lost = [frame_index = 0]() mutable { return ++frame_index == 2; };
  write_message(3);
  mesh.run_for(10ms);
  EXPECT_THAT(partial_sizes, ElementsAre(kSliceSize));
  EXPECT_EQ(socket->get_partial_message().size(), 1);
  EXPECT_EQ(accepted->get_outstanding_bytes(), 2 * kSliceSize);
  mesh.run_for(100ms);
  EXPECT_EQ(messages.size(), 1);
  EXPECT_EQ(socket->get_partial_size(), 0);
}

TEST_F(TcpTest, StartsWithTenFramesAndKeepsItsWindowWhileIdle) {
  establish_connection();
  write_message(50);
  EXPECT_EQ(server_port.count_frames(Type::data), 10);
  mesh.run_for(10s);
  write_message(50);
  EXPECT_EQ(server_port.count_frames(Type::data), 100);
}

TEST_F(TcpTest, StartsWithTheInitialWindowOfItsRoute) {
  establish_connection();
  accepted->set_initial_window(44);
  write_message(50);
  EXPECT_EQ(server_port.count_frames(Type::data), 44);
}

TEST_F(TcpTest, ALostSynWaitsOneSecondAndThenBacksOff) {
  client_port.drop_all_frames();
  start_connection();
  mesh.run_for(200s);
  EXPECT_THAT(client_port.list_intervals(Type::syn),
              ElementsAre(1000, 2000, 4000, 8000, 16000, 32000));
  EXPECT_EQ(connected_count, 0);
  EXPECT_EQ(closed_count, 1);
}

TEST_F(TcpTest, ProbesOnceAndThenDoublesItsTimeout) {
  establish_connection();
  accepted->set_user_timeout(3s);
  server_port.drop_all_frames();
  write_message(1);
  mesh.run_for(2999ms);
  EXPECT_THAT(server_port.list_intervals(Type::data), ElementsAre(202, 202, 404, 808));
  EXPECT_EQ(accepted->get_unanswered_time(), 2999ms);
  mesh.run_for(1ms);
  EXPECT_TRUE(accepted->is_closed());
}

TEST_F(TcpTest, LinearTimeoutsDelayTheBackoffOfAShortMessage) {
  establish_connection();
  accepted->set_settings({.has_linear_timeouts = true});
  server_port.drop_all_frames();
  write_message(1);
  mesh.run_for(3s);
  EXPECT_THAT(server_port.list_intervals(Type::data),
              ElementsAre(202, 202, 202, 202, 202, 202, 202, 202, 404, 808));
}

TEST_F(TcpTest, SettingsLimitTheSynTimeout) {
  client_port.drop_all_frames();
  socket = client.connect(*pole, {.syn_timeout = 100ms, .max_retransmission_timeout = 300ms});
  mesh.run_for(10s);
  EXPECT_THAT(client_port.list_intervals(Type::syn), ElementsAre(100, 200, 300, 300, 300, 300));
}

TEST_F(TcpTest, SettingsLimitTheRetransmissionTimeoutAndKeepTheWindow) {
  establish_connection();
  accepted->set_settings({.max_retransmission_timeout = 300ms, .is_loss_congestion = false});
  server_port.drop_all_frames();
  write_message(1);
  mesh.run_for(1100ms);
  EXPECT_THAT(server_port.list_intervals(Type::data), ElementsAre(202, 202, 300, 300));
  write_message(50);
  EXPECT_EQ(server_port.count_frames(Type::data), 5 + 9);
}

TEST_F(TcpTest, AReplyCarriesTheAckOfItsRequest) {
  establish_connection();
  accepted->set_handlers({.on_message = [this](const Slices&) { write_message(2); }});
  for (int trial = 0; trial < 5; ++trial) {
    socket->write({{Buffer(Bytes(450))}});
    mesh.run_for(1s);
  }
  EXPECT_EQ(messages.size(), 5);
  EXPECT_EQ(server_port.count_frames(Type::ack), 1);
  // With no reply, the acknowledgement is delayed.
  accepted->set_handlers({});
  socket->write({{Buffer(Bytes(450))}});
  mesh.run_for(40ms);
  EXPECT_EQ(socket->get_outstanding_bytes(), 450);
  mesh.run_for(2ms);
  EXPECT_EQ(socket->get_outstanding_bytes(), 0);
}

TEST_F(TcpTest, DeliversInOrderBothWaysWhenFramesAreLost) {
  server_port.is_next_frame_lost =
      client_port.is_next_frame_lost = [&] { return mesh.random.draw_index(10) == 0; };
  server.listen([this](std::unique_ptr<TcpSocket> connection) {
    accepted = std::move(connection);
    accepted->set_handlers(
        {.on_message = [this](Slices slices) { accepted->write({std::move(slices)}); }});
  });
  start_connection();
  std::vector<Bytes> expected;
  for (std::size_t index = 0; index < 30; ++index) {
    expected.push_back(test::make_payloads(index, {1 + index * index * 200})[0]);
    socket->write({split_into_slices(expected.back(), kSliceSize)});
  }
  mesh.run_for(600s);
  EXPECT_EQ(messages, expected);
  EXPECT_EQ(connected_count, 1);
}

TEST_F(TcpTest, HeldFramesAreNotRetransmittedAndDoNotShrinkTheWindow) {
  establish_connection();
  const Bytes body = write_message(40);
  server_port.hold_frames(kPhone);
  mesh.run_for(1s);
  EXPECT_EQ(server_port.count_frames(Type::data), 10);
  EXPECT_EQ(accepted->get_outstanding_bytes(), body.size());
  server_port.release_frames();
  mesh.run_for(8ms);
  EXPECT_THAT(messages, ElementsAre(body));
  EXPECT_EQ(server_port.count_frames(Type::data), 40);
}

TEST_F(TcpTest, ASpuriousTimeoutIsUndone) {
  establish_connection();
  write_message(200);
  mesh.run_for(1s);
  client_port.hold_frames(LinkAddress{0});
  write_message(50);
  mesh.run_for(400ms);
  client_port.release_frames();
  mesh.run_for(1s);
  EXPECT_EQ(server_port.count_frames(Type::data), 252);
  write_message(50);
  EXPECT_EQ(server_port.count_frames(Type::data), 302);
}

TEST_F(TcpTest, AbortDropsWhatIsQueuedAndResetsThePeer) {
  establish_connection();
  write_message(1000);
  mesh.run_for(2ms);
  accepted.reset();
  mesh.run_for(5s);
  EXPECT_LT(server_port.count_frames(Type::data), 40);
  EXPECT_EQ(closed_count, 1);
  EXPECT_EQ(socket->get_partial_size(), server_port.count_frames(Type::data) * kSliceSize);
}

TEST_F(TcpTest, AfterARoamTheNewPoleResetsTheConnectionOnlyWhenThePhoneSends) {
  establish_connection();
  pole = Neighbor{0, LinkAddress{2}};
  server_port.drop_all_frames();
  write_message(5);
  mesh.run_for(30s);
  EXPECT_TRUE(socket->is_connected());
  socket->write({{Buffer(Bytes(1))}});
  mesh.run_for(2ms);
  EXPECT_EQ(closed_count, 1);
  EXPECT_TRUE(accepted->is_connected());
}

TEST_F(TcpTest, AHandlerMayDestroyItsSocket) {
  establish_connection();
  socket->set_handlers({.on_message = [this](const Slices&) { socket.reset(); }});
  write_message(1);
  write_message(1);
  mesh.run_for(1s);
  EXPECT_FALSE(socket);
  EXPECT_TRUE(accepted->is_closed());
}

}  // namespace
}  // namespace ridgecast::testbed
