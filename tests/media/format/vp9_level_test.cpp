#include "media/format/vp9_level.hpp"

#include <gtest/gtest.h>

#include "media/format/fragmented_mp4.hpp"

namespace ridgecast::media {
namespace {

const std::vector<FrameSize> kStandardSizes{{640, 360}, {640, 360}, {1280, 720}, {1280, 720}};

TEST(Vp9Level, CountsTheHiddenFramesOfLowerLayers) {
  const std::span sizes(kStandardSizes);
  EXPECT_EQ(compute_vp9_level(sizes.first(1)), 21);
  EXPECT_EQ(compute_vp9_level(sizes.first(2)), 30);
  EXPECT_EQ(compute_vp9_level(sizes.first(3)), 40);
  EXPECT_EQ(compute_vp9_level(sizes), 40);
  EXPECT_EQ(compute_vp9_level(sizes.last(1)), 31);
  EXPECT_EQ(compute_vp9_level(std::vector(4, FrameSize{640, 360})), 31);
  EXPECT_EQ(compute_vp9_level(std::vector(1, FrameSize{1400, 8})), 30);
}

TEST(Vp9Level, IsDeclaredByTheInitSegmentAndTheCodecString) {
  constexpr std::size_t kLevelOffset = 9;
  const Bytes init_segment = build_init_segment({kStandardSizes});
  EXPECT_EQ(init_segment.at(to_string_view(init_segment).find("vpcC") + kLevelOffset), 40);
  EXPECT_EQ(format_mp4_codecs(kStandardSizes), "vp09.00.40.08,Opus");
}

}  // namespace
}  // namespace ridgecast::media
