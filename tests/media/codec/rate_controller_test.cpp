#include "media/codec/rate_controller.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace ridgecast::media {
namespace {

class RateControllerTest : public testing::Test {
 protected:
  static constexpr double kSegmentBytes = 750'000 / 4.0;

  /// Returns the size of a segment from an encoder whose slope differs from the controller's model.
  /// Only every third picture is new, and `scene_change_index` turns a blank picture into footage.
  double encode_segment(double complexity, unsigned scene_change_index = 0) {
    double segment_bytes = 0;
    for (unsigned index = 0; index < kFramesPerSegment; ++index) {
      const bool is_new_scene = index == scene_change_index;
      const int quantizer = controller.choose_quantizer(index, is_new_scene && index > 0);
      EXPECT_TRUE(quantizer >= 1 && quantizer <= 63) << quantizer;
      double byte_count = 30;
      if (index >= scene_change_index && index % 3 == 0) {
        byte_count += (is_new_scene ? 4 : 1) * complexity / std::exp2(quantizer / 11.0);
      }
      controller.record_frame(byte_count);
      segment_bytes += byte_count;
    }
    return segment_bytes;
  }

  RateController controller{750, {1280, 720}};
};

TEST_F(RateControllerTest, SegmentsHaveTheNominalSizeWhenPicturesRepeat) {
  for (const double complexity : {30e3, 40e3, 90e3, 120e3, 100e3}) {
    EXPECT_NEAR(encode_segment(complexity) / kSegmentBytes, 1, 0.1) << complexity;
  }
}

TEST_F(RateControllerTest, ASceneAfterAStillDoesNotOvershoot) {
  for (int count = 0; count < 5; ++count) encode_segment(0);
  EXPECT_LT(encode_segment(150e3, /*scene_change_index=*/30), 1.15 * kSegmentBytes);
}

}  // namespace
}  // namespace ridgecast::media
