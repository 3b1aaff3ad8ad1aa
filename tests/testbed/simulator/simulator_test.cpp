#include "testbed/simulator/simulator.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include "link/link_layer.hpp"
#include "testbed/history/history.hpp"
#include "testbed/radio/traffic.hpp"

namespace ridgecast::testbed {
namespace {

/// The camera reaches only pole 0, which sends the feed to a viewer at pole 1 and to custodians.
constexpr std::string_view kScenario = R"(
  duration_s = 16
  radio.access = { obey_ratio = 1, loss = { min = 0, max = 0 } }
  radio.backbone = { capture_miss = 0, loss = { min = 0, max = 0 } }
  relays.positions = [[0, 0], [60, 0], [0, 60], [-5, 55], [0, 65]]
  cameras = [{ name = "/site/live", position = [-40, -70] }]
  [[audience]]
  count = 1
  area = { center = [70, 0], radius_m = 1 }
  watch = ["/site/live"]
  start_s = [4, 4])";

History simulate_site(const ServiceFactory& start_service) {
  const std::filesystem::path directory =
      testing::TempDir() + "ridgecast-simulator-" + std::to_string(getpid());
  RunOptions options{.output_directory = directory, .is_audit_enabled = false, .thread_count = 1};
  // The forwarder would replace the tests' capture filters with its own.
  options.strategy = "ridgecast-capture";
  run_simulation(build_site_plan(parse_scenario(kScenario)), options, start_service);
  History history = load_history(directory);
  std::filesystem::remove_all(directory);
  return history;
}

struct TimerService final : Operation, Timer {
  using Timer::Timer;
};

struct CaptureRun {
  explicit CaptureRun(const std::optional<CaptureFilter>& filter) {
    const History history = simulate_site([&](NodeIndex index, Node& node) {
      start_capture(index, node.get_link_layer().get_face(0).get_device(), filter);
      return OperationHandle();
    });
    history.visit_events<BlockReceived>(
        [&](const Event&, const BlockReceived&) { ++received_block_count; });
  }

  void start_capture(NodeIndex index, LinkDevice& device,
                     const std::optional<CaptureFilter>& filter) {
    device.set_capture_filter(filter);
    device.set_capture_handler(
        [this, index](LinkAddress sender, LinkAddress addressee, const Frame& frame) {
          EXPECT_THAT(to_link_address(index), testing::Not(testing::AnyOf(sender, addressee)));
          EXPECT_LE(to_node_index(addressee), 5);
          senders.insert(to_node_index(sender));
          message_types.insert(find_first_message_type(frame));
        });
  }

  std::set<NodeIndex> senders;
  std::set<std::optional<MessageType>> message_types;
  std::size_t received_block_count = 0;
};

TEST(Simulator, DeliversAndAuditsTheCapturedFramesThatAFilterPasses) {
  const CaptureRun without_filter(std::nullopt);
  EXPECT_TRUE(without_filter.senders.empty());

  Bytes symbol_type;
  ByteWriter(symbol_type).write_var_number(static_cast<std::uint64_t>(MessageType::block_symbol));
  const CaptureRun symbols(CaptureFilter{{to_link_address(0)}, {symbol_type}});
  EXPECT_THAT(symbols.senders, testing::ElementsAre(0));
  EXPECT_THAT(symbols.message_types, testing::ElementsAre(MessageType::block_symbol));
  EXPECT_GT(symbols.received_block_count, without_filter.received_block_count);
}

TEST(Simulator, DeliversABeaconReportToThePoleThatAsked) {
  constexpr LinkAddress kPhone = to_link_address(6);
  std::vector<HeardAccessPoint> reported;
  std::optional<AccessPointId> pole_id;
  simulate_site([&](NodeIndex index, Node& node) {
    if (index != 1) return OperationHandle();
    LinkDevice& device = node.get_link_layer().get_face(1).get_device();
    pole_id = device.get_access_point_id();
    device.set_beacon_report_handler(
        [&](LinkAddress station, std::span<const HeardAccessPoint> heard) {
          EXPECT_EQ(station, kPhone);
          reported.assign(heard.begin(), heard.end());
        });
    auto timer = std::make_unique<TimerService>(node.get_environment().scheduler, [&] {
      device.request_beacon_report(kPhone, {&pole_id->channel_id, 1});
    });
    timer->start_after(5s);
    return OperationHandle(std::move(timer));
  });
  EXPECT_THAT(reported, testing::ElementsAre(HeardAccessPoint{pole_id.value(), 10}));
}

}  // namespace
}  // namespace ridgecast::testbed
