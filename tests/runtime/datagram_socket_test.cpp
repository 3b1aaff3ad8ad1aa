#include "runtime/datagram_socket.hpp"

#include <thread>

#include "runtime/loop_fixture.hpp"
#include "support/test_seed.hpp"

namespace ridgecast {
namespace {

/// The parameter is SO_NO_CHECK, which makes the kernel refuse segmentation offload.
class DatagramSocketTest : public LoopFixture, public ::testing::WithParamInterface<int> {
 protected:
  Udp::socket open_socket() {
    return {loop.get_io_context(), {boost::asio::ip::address_v4::loopback(), 0}};
  }

  Counters counters;
  const DeviceContext context{loop, counters};
};

TEST_P(DatagramSocketTest, BatchesKeepFrameBoundariesAndOrder) {
  Udp::socket sending_socket = open_socket(), receiving_socket = open_socket();
  setsockopt(sending_socket.native_handle(), SOL_SOCKET, SO_NO_CHECK, &GetParam(), sizeof(int));
  const Udp::endpoint destination = receiving_socket.local_endpoint();
  std::vector<Bytes> expected, received;
  DatagramSocket sender(context, std::move(sending_socket), {});
  const DatagramSocket receiver(context, std::move(receiving_socket),
                                [&](const Udp::endpoint&, ByteSpan wire) {
                                  received.emplace_back(wire.begin(), wire.end());
                                });
  SeededRandom random(get_test_seed());
  for (int batch = 0; batch < 40; ++batch) {
    for (int index = 0; index < 70; ++index) {
      const bool is_irregular = random.draw_fraction() < batch / 80.0;
      const std::size_t size = is_irregular ? 1 + random.draw_index(1400) : 200 + batch % 2 * 1000;
      const Frame frame{.fragment = Buffer(Bytes(size, index))};
      encode_frame(frame, expected.emplace_back());
      sender.write_frame(destination, frame);
    }
    sender.flush_frames();
    run_until([&] { return received.size() >= expected.size(); });
    ASSERT_EQ(received, expected);
  }
  EXPECT_TRUE(counters.get_values().empty());
}

class LateLoopTest : public DatagramSocketTest {
 protected:
  static constexpr std::size_t kDatagramCount = 40;

  /// Stalls the loop for `stall_time` with datagrams waiting and a timer due. Returns how many of
  /// them the timer finds received, and how late it is.
  std::pair<std::size_t, Duration> run_after_stall(Duration stall_time) {
    Udp::socket sender = open_socket(), receiving_socket = open_socket();
    const Udp::endpoint destination = receiving_socket.local_endpoint();
    std::size_t received_count = 0;
    const DatagramSocket receiver(context, std::move(receiving_socket),
                                  [&](const Udp::endpoint&, ByteSpan) { ++received_count; });
    std::optional<std::pair<std::size_t, Duration>> result;
    Scheduler& scheduler = loop.get_scheduler();
    TimePoint expiry;
    Timer timer(scheduler, [&] { result.emplace(received_count, scheduler.now() - expiry); });
    loop.call_node([&] { timer.start_at(expiry = scheduler.now() + 1ms); });
    for (std::size_t index = 0; index < kDatagramCount; ++index)
      sender.send_to(boost::asio::buffer("reply"), destination);
    std::this_thread::sleep_for(stall_time);
    run_until([&] { return result.has_value(); });
    return result.value();
  }
};

TEST_F(LateLoopTest, ReadsItsSocketsBeforeAnOverdueTimer) {
  const auto [received_count, lag] = run_after_stall(20ms);
  // A host that stalls this process for a second has paused it.
  EXPECT_EQ(received_count, lag < 1s ? kDatagramCount : 0);
}

TEST_F(LateLoopTest, RunsItsTimersFirstAfterAPause) { EXPECT_EQ(run_after_stall(1100ms).first, 0); }

INSTANTIATE_TEST_SUITE_P(WithAndWithoutOffload, DatagramSocketTest, ::testing::Values(0, 1));

}  // namespace
}  // namespace ridgecast
