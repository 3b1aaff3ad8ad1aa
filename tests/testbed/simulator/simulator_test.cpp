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
  relays.positions = [[0, 0], [60, 0], [0, 60], [-5, 55], [0, 65]]
  cameras = [{ name = "/site/live", position = [-40, -70] }]
  [[audience]]
  count = 1
  area = { center = [70, 0], radius_m = 1 }
  watch = ["/site/live"]
  start_s = [4, 4])";

struct CaptureRun {
  explicit CaptureRun(const std::optional<CaptureFilter>& filter) {
    const std::filesystem::path directory =
        testing::TempDir() + "ridgecast-capture-" + std::to_string(getpid());
    const SitePlan plan = build_site_plan(parse_scenario(kScenario));
    run_simulation(plan,
                   {.output_directory = directory, .is_audit_enabled = false, .thread_count = 1},
                   [&](NodeIndex index, Node& node) {
                     start_capture(index, node.get_link_layer().get_face(0).get_device(), filter);
                     return OperationHandle();
                   });
    load_history(directory).visit_events<BlockReceived>(
        [&](const Event&, const BlockReceived&) { ++received_block_count; });
    std::filesystem::remove_all(directory);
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

}  // namespace
}  // namespace ridgecast::testbed
