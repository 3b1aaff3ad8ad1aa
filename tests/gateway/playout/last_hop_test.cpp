#include <gtest/gtest.h>

#include "gateway/playout/playout_service.hpp"
#include "media/format/sample_frames.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::gateway {
namespace {

class LastHopTest : public testing::Test {
 protected:
  LastHopTest() {
    mesh.run_for(3s);
    clip = mesh.publish_clip(nodes[0], "/site/video",
                             std::vector(10, test::make_payloads(1, {800, 1200, 2000, 7000})));
  }

  /// Returns the response to `request`, which is for a viewer with a full buffer by default.
  PlayerResponse fetch_response(std::optional<ViewerId> viewer,
                                PlayerRequest request = {.enhancement_timeout = 3s,
                                                         .buffered_time = 6s}) {
    request.stream = clip;
    std::optional<cell::Client> client;
    if (viewer) client = {*viewer, [] { return std::nullopt; }};
    std::optional<PlayerResponse> response;
    const OperationHandle operation = scheduler.serve_request(
        request,
        {client, [&](const PlayerResponse& value) { response = value; }, [] { return 0; }});
    mesh.run_until([&] { return response.has_value(); });
    return response.value();
  }
  /// Admits one viewer that takes all of the radio.
  void occupy_radio() {
    ASSERT_EQ(cell.admit_browser({ViewerId{99}, [] { return std::nullopt; }},
                                 2 * scheduler.estimate_byte_capacity(), false),
              cell::Admission::admitted);
  }

  test::TestMesh mesh;
  std::vector<std::size_t> nodes = mesh.add_chain(1);
  Node& pole = mesh.get_node(nodes.back());
  cell::Cell& cell = *pole.get_cell();
  PlayoutService playout{pole.get_environment(), pole.get_consumer(), pole.get_transport(), &cell};
  cell::LastHopScheduler& scheduler = playout.get_scheduler();
  StreamPtr clip;
};

TEST_F(LastHopTest, SendsEnhancementLayersAsVideoOnAnUnsharedChannel) {
  const PlayerResponse response = fetch_response(ViewerId{1});
  EXPECT_EQ(response.segment.value().layers.size(), 4);
  EXPECT_EQ(response.category, AccessCategory::video);
}

TEST_F(LastHopTest, AViewerWithAShortBufferKeepsCachedLayersOnlyOnAnUnsharedChannel) {
  const PlayerRequest request{
      .enhancement_timeout = 0s, .buffered_time = 2s, .received_layer_count = 3};
  EXPECT_EQ(fetch_response(ViewerId{1}, request).segment.value().layers.size(), 3);
  cell.get_face().get_estimator().set_cochannel_neighbor(true);
  EXPECT_EQ(fetch_response(ViewerId{1}, request).segment.value().layers.size(), 1);
}

TEST_F(LastHopTest, SendsEnhancementLayersAsBestEffortOnASharedChannel) {
  cell.get_face().get_estimator().set_cochannel_neighbor(true);
  const PlayerResponse response = fetch_response(ViewerId{1});
  EXPECT_EQ(response.segment.value().layers.size(), 4);
  EXPECT_EQ(response.category, AccessCategory::best_effort);
  EXPECT_EQ(scheduler.count_viewers(), 1);
}

TEST_F(LastHopTest, AViewerThatCannotWaitGetsTheBaseLayerAsVideo) {
  fetch_response(ViewerId{1});
  const PlayerResponse response =
      fetch_response(ViewerId{2}, {.enhancement_timeout = 0s, .buffered_time = 0s});
  EXPECT_EQ(response.segment.value().layers.size(), 1);
  EXPECT_EQ(response.category, AccessCategory::video);
}

TEST_F(LastHopTest, APauseOfTheRadioRemovesCachedEnhancementLayers) {
  fetch_response(ViewerId{1});
  cell.get_face().get_pause().extend_pause(PauseController::kMaxPause, mesh.scheduler.now());
  EXPECT_EQ(fetch_response(ViewerId{1}).segment.value().layers.size(), 1);
}

TEST_F(LastHopTest, AFullRadioRefusesANewViewerWithARetryDelay) {
  occupy_radio();
  const PlayerResponse response = fetch_response(ViewerId{1});
  ASSERT_FALSE(response.segment);
  EXPECT_EQ(response.segment.error().code, ErrorCode::over_capacity);
  EXPECT_GE(response.retry_after, cell::kTuning.refusal_delay);
  EXPECT_LE(response.retry_after, 2 * cell::kTuning.refusal_delay);
}

TEST_F(LastHopTest, AFullRadioThinsTheNewestViewersThatAcceptItAfterAllLostTheirLayers) {
  std::vector<Bytes> payloads = media::build_thinnable_payloads();
  payloads.resize(kMaxLayerCount, Bytes(100));
  clip = mesh.publish_clip(nodes[0], "/site/thinnable", {payloads});
  const auto fetch_segment = [&](std::uint64_t viewer, bool accepts_thinned = true) {
    mesh.run_for(cell::kTuning.socket_poll_period);
    const PlayerResponse response = fetch_response(
        ViewerId{viewer},
        {.enhancement_timeout = 3s, .buffered_time = 6s, .accepts_thinned = accepts_thinned});
    return std::pair<int, bool>(response.segment.value().layers.size(), response.is_thinned);
  };
  for (const std::uint64_t viewer : {1, 2, 3})
    EXPECT_EQ(fetch_segment(viewer, viewer != 3), std::pair(4, false));
  // The load exceeds the limit by a sixth of a viewer, and thinning one saves a quarter.
  const double byte_rate =
      (cell::kTuning.thinning_load - cell.get_load().current * (1 - 1.0 / 18)) *
      scheduler.estimate_byte_capacity();
  ASSERT_EQ(cell.admit_browser({ViewerId{99}, [] { return std::nullopt; }}, byte_rate, false),
            cell::Admission::admitted);
  EXPECT_EQ(fetch_segment(1), std::pair(1, false));
  EXPECT_EQ(fetch_segment(2), std::pair(1, true));
  EXPECT_EQ(fetch_segment(3, /*accepts_thinned=*/false), std::pair(1, false));
}

TEST_F(LastHopTest, AFullRadioThinsAViewersFirstThinnableSegment) {
  std::vector<Bytes> payloads = media::build_thinnable_payloads();
  payloads.resize(kMaxLayerCount, Bytes(100));
  clip = mesh.publish_clip(nodes[0], "/site/thinnable", {payloads});
  ASSERT_TRUE(fetch_response(ViewerId{1}).segment);
  const double byte_rate = (cell::kTuning.thinning_load - cell.get_load().current * 5 / 6) *
                           scheduler.estimate_byte_capacity();
  ASSERT_EQ(cell.admit_browser({ViewerId{99}, [] { return std::nullopt; }}, byte_rate, false),
            cell::Admission::admitted);
  EXPECT_TRUE(
      fetch_response(ViewerId{1}, {.buffered_time = 6s, .accepts_thinned = true}).is_thinned);
}

TEST_F(LastHopTest, APageOffTheRadioStartsWithTheBaseLayerOfACachedSegment) {
  const auto count_layers = [&](const PlayerRequest& request) {
    return fetch_response(std::nullopt, request).segment.value().layers.size();
  };
  EXPECT_EQ(count_layers({.enhancement_timeout = 3s, .buffered_time = 6s}), 4);
  EXPECT_EQ(count_layers({.enhancement_timeout = 0s, .buffered_time = 0s}), 1);
  // A stock player reports no buffer, and limits its layers itself.
  EXPECT_EQ(count_layers({.enhancement_timeout = 0s}), 4);
}

TEST_F(LastHopTest, APlayerOnThisDeviceBypassesAdmission) {
  occupy_radio();
  EXPECT_TRUE(fetch_response(std::nullopt).segment);
  EXPECT_EQ(scheduler.count_viewers(), 1);
}

}  // namespace
}  // namespace ridgecast::gateway
