#include "forwarder/congestion_relay.hpp"

#include <gmock/gmock.h>

#include "support/test_mesh.hpp"

namespace ridgecast {
namespace {

/// Returns which access radios of a chain of four poles on one channel are paused after the first
/// has recorded `lateness` for 3 s, and then none for `idle_time`.
std::vector<bool> list_paused_poles(Duration lateness, Duration idle_time = 0s) {
  test::TestMesh mesh;
  mesh.access_channel_id = 5500;
  const std::vector<std::size_t> nodes = mesh.add_chain(4);
  const auto get_pause = [&](std::size_t index) -> PauseController& {
    return mesh.get_node(nodes[index]).get_cell()->get_face().get_pause();
  };
  mesh.run_for(5s);
  for (int step = 0; step < 30; ++step) {
    get_pause(1).record_lateness(lateness, mesh.scheduler.now());
    mesh.run_for(PauseController::kCheckInterval);
  }
  mesh.run_for(idle_time);
  std::vector<bool> is_paused;
  for (std::size_t index = 1; index < nodes.size(); ++index)
    is_paused.push_back(get_pause(index).get_end() > mesh.scheduler.now());
  return is_paused;
}

TEST(CongestionRelayTest, SevereCongestionPausesTheChannelForTwoHopsWhileItLasts) {
  EXPECT_THAT(list_paused_poles(1s), testing::ElementsAre(true, true, true, false));
  EXPECT_THAT(list_paused_poles(1s, /*idle_time=*/5s), testing::Each(false));
}

TEST(CongestionRelayTest, MildCongestionPausesTheChannelForOneHop) {
  EXPECT_THAT(list_paused_poles(50ms), testing::ElementsAre(true, true, false, false));
}

TEST(CongestionRelayTest, LimitsTheChannelCount) {
  CongestionRelay relay;
  for (std::uint16_t channel_id = 1; channel_id < 100; ++channel_id)
    relay.record_report({.congested_channel_id = channel_id, .is_congestion_severe = true}, {});
  EXPECT_EQ(relay.list_channels({}).size(), CongestionRelay::kMaxChannelCount);
}

TEST(CongestionRelayTest, RejectsAReportWithATruncatedChannel) {
  Bytes bytes = encode_airtime_report({.relayed_channel_ids = {5500, 5520}});
  EXPECT_THAT(decode_airtime_report(bytes).value().relayed_channel_ids,
              testing::ElementsAre(5500, 5520));
  bytes.pop_back();
  EXPECT_FALSE(decode_airtime_report(bytes));
}

}  // namespace
}  // namespace ridgecast
