#include "media/codec/ladder_controller.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace ridgecast::media {
namespace {

class LadderControllerTest : public testing::Test {
 protected:
  static constexpr FrameSize kFullSize{640, 360};
  static constexpr FrameSize kReducedSize{320, 180};

  /// Encodes a base segment of footage that fits its rate at the full size with `quantizer`, which
  /// can exceed the encoder's range. Returns false if it must be restarted.
  bool encode_segment(double quantizer) {
    constexpr double kNominalFrameBytes = 252'000.0 / 8 / kFrameRate;
    controller.choose_base_size();
    RateController& base = controller.get_rate_controllers().front();
    const double area_ratio = get_base_size() == kFullSize ? 1 : 0.25;
    for (unsigned index = 0; index < kFramesPerSegment; ++index) {
      const int chosen = base.choose_quantizer(index, /*is_scene_change=*/false);
      base.record_frame(area_ratio * kNominalFrameBytes * std::exp2((quantizer - chosen) / 9));
      if (controller.should_restart_segment()) return false;
    }
    return true;
  }

  FrameSize get_base_size() const { return controller.get_layer_sizes().front(); }

  LadderController controller{Ladder({1280, 720}, kStandardPreset.max_size), kStandardPreset};
};

TEST_F(LadderControllerTest, KeepsTheFullSizeWhileTheRateHolds) {
  for (const double quantizer : {40, 20, 30, 45, 55}) {
    EXPECT_TRUE(encode_segment(quantizer)) << quantizer;
    EXPECT_EQ(get_base_size(), kFullSize) << quantizer;
  }
}

TEST_F(LadderControllerTest, RestartsASegmentThatWouldExceedItsRate) {
  ASSERT_TRUE(encode_segment(50));
  EXPECT_FALSE(encode_segment(68));
}

TEST_F(LadderControllerTest, ReducesTheBaseWithoutARestartWhileQuantizersAreHigh) {
  for (const double quantizer : {50, 58, 62}) ASSERT_TRUE(encode_segment(quantizer));
  for (const double quantizer : {70, 70, 62, 40}) {
    EXPECT_TRUE(encode_segment(quantizer)) << quantizer;
    EXPECT_EQ(get_base_size(), kReducedSize) << quantizer;
  }
  EXPECT_TRUE(encode_segment(40));
  EXPECT_EQ(get_base_size(), kFullSize);
}

}  // namespace
}  // namespace ridgecast::media
