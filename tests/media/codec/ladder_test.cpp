#include "media/codec/ladder.hpp"

#include <gtest/gtest.h>

namespace ridgecast::media {
namespace {

using Sizes = std::vector<FrameSize>;

Sizes get_sizes(DisplaySize source, const Preset& preset = kStandardPreset) {
  return Ladder(source, preset.max_size).get_layer_sizes();
}

TEST(Ladder, ScalesALargeSourceToThePreset) {
  EXPECT_EQ(get_sizes({3840, 2160}), (Sizes{{640, 360}, {640, 360}, {1280, 720}, {1280, 720}}));
  EXPECT_EQ(get_sizes({1920, 1080}, kLightPreset), Sizes(4, {640, 360}));
}

TEST(Ladder, GivesAPortraitSourceAsManyPixels) {
  EXPECT_EQ(get_sizes({1080, 1920}).back(), (FrameSize{720, 1280}));
}

TEST(Ladder, RoundsOddAndExtremeSizes) {
  EXPECT_EQ(get_sizes({321, 243}), Sizes(4, {320, 244}));
  EXPECT_EQ(get_sizes({4000, 2}).back(), (FrameSize{1280, 32}));
}

TEST(Ladder, LetterboxesOnlyASourceOfAnotherShape) {
  const Ladder ladder({853, 480}, kStandardPreset.max_size);
  EXPECT_EQ(ladder.fit_picture({853, 480}), (FrameSize{856, 480}));
  EXPECT_EQ(ladder.fit_picture({1080, 1920}), (FrameSize{270, 480}));
}

}  // namespace
}  // namespace ridgecast::media
