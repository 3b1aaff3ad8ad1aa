#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

class SaturationTest : public StageTest {
 protected:
  SaturationTest() { cache_segment(0); }

  void run_busy_for(Duration duration, double busy_ratio) {
    for (; duration > 0s; duration -= 100ms) {
      run_for(50ms);
      radio.statistics.sampled_at = scheduler.now();
      radio.statistics.busy_time += from_seconds(0.1 * busy_ratio);
      run_for(50ms);
      face.get_channel();
    }
  }

  void report_base_layers() {
    face.get_estimator().add_report(LinkAddress{9}, {.base_airtime = 0.05}, scheduler.now());
  }

  void request_transfer() {
    BlockRequest request = create_request(0, 0);
    request.transfer_layer_count = kMaxLayerCount;
    request.lifetime = 10s;
    request.has_manifest = true;
    request.missing = {{static_cast<std::uint8_t>(layout->layers[1].first_block), 1}};
    add_delivery(queue, 2, request);
  }

  UnicastQueue queue{environment, table, face, HUGE_VAL};
};

TEST_F(SaturationTest, PlaybackGetsOnlyItsBaseLayer) {
  report_base_layers();
  run_busy_for(2s, 0.97);
  add_delivery(queue, 1, create_request(0));
  run_busy_for(1s, 0.97);
  EXPECT_EQ(count_symbols(0), layout->get_packet_count(0));
  EXPECT_EQ(count_symbols(1), 0);
}

TEST_F(SaturationTest, TransferOfEnhancementLayersWaitsForIdleTime) {
  report_base_layers();
  run_busy_for(2s, 0.97);
  request_transfer();
  run_busy_for(2s, 0.97);
  EXPECT_EQ(count_symbols(1), 0);
  run_busy_for(2s, 0.5);
  EXPECT_EQ(count_symbols(1), 1);
}

TEST_F(SaturationTest, TransferGoesOnWhereNoBaseLayerNeedsTheChannel) {
  run_busy_for(2s, 0.97);
  request_transfer();
  run_busy_for(1s, 0.97);
  EXPECT_EQ(count_symbols(1), 1);
}

}  // namespace
}  // namespace ridgecast
