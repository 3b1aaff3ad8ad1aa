#include "media/format/vp9_superframe.hpp"

#include <gmock/gmock.h>

#include "media/format/sample_frames.hpp"

namespace ridgecast::media {
namespace {

using testing::ElementsAre;

/// Returns the frames that the index lists. Their four-byte sizes must be below 256.
std::vector<Bytes> split_frames(ByteSpan superframe, std::size_t frame_count) {
  if (frame_count == 1) return {Bytes(superframe.begin(), superframe.end())};
  const ByteSpan index = superframe.last(2 + 4 * frame_count);
  EXPECT_EQ(index.front(), 0xd8 + frame_count - 1);
  EXPECT_EQ(index.back(), index.front());
  std::vector<Bytes> frames;
  while (frames.size() < frame_count) {
    frames.emplace_back(superframe.begin(), superframe.begin() + index[1 + 4 * frames.size()]);
    superframe = superframe.subspan(frames.back().size());
  }
  EXPECT_EQ(superframe.size(), index.size());
  return frames;
}

/// Returns the frames of the superframe built from `frames`, or none if they are rejected.
std::vector<Bytes> rewrite_frames(const std::vector<Bytes>& frames) {
  const std::vector<ByteSpan> views(frames.begin(), frames.end());
  Bytes superframe;
  if (!SuperframeBuilder().append_superframe(views, superframe)) return {};
  return split_frames(superframe, frames.size());
}

TEST(Vp9Superframe, LeavesASingleLayerUnchanged) {
  EXPECT_THAT(rewrite_frames({build_key_frame()}), ElementsAre(build_key_frame()));
}

TEST(Vp9Superframe, HidesLowerLayersAtEveryHeaderAlignment) {
  // Each loop filter delta adds 7 bits; a second tile row adds 1.
  for (unsigned delta_count = 0; delta_count <= 6; ++delta_count) {
    for (const char* tile_rows : {"0", "10"}) {
      std::string tail = "00000010 0000 0000 0000 1 0 1 1 00 101010 101 11";
      for (unsigned index = 0; index < 6; ++index) tail += index < delta_count ? "11111111" : "0";
      tail += std::string("11110000 000 0") + tile_rows;
      EXPECT_THAT(
          rewrite_frames({build_key_frame(), build_frame("10000111" + tail), build_inter_frame()}),
          ElementsAre(build_frame("10000001" + kKeyHeaderTail), build_frame("10000101 0" + tail),
                      build_inter_frame()));
    }
  }
}

TEST(Vp9Superframe, MeasuresTileInfoWithTheInheritedWidth) {
  Vp9ReferenceWidths widths{};
  widths.fill(1280);
  const Bytes frame =
      build_frame("10000111 00000010 0000 0000 0000 1 0 1 1" + kPlainParameters + "11 0");
  EXPECT_EQ(parse_vp9_header(frame, widths).value().bit_count, 75);
}

TEST(Vp9Superframe, RejectsFramesThatItCannotRewrite) {
  EXPECT_THAT(rewrite_frames({build_inter_frame()}), ElementsAre()) << "no key frame";
  EXPECT_THAT(rewrite_frames({build_frame("10100011" + kKeyHeaderTail)}), ElementsAre())
      << "profile 1";
  EXPECT_THAT(rewrite_frames({build_frame("10000010" + kKeyHeaderTail)}), ElementsAre())
      << "not error resilient";
  Bytes truncated = build_key_frame();
  for (truncated.resize(truncated.size() - 2); !truncated.empty(); truncated.pop_back()) {
    EXPECT_THAT(rewrite_frames({truncated}), ElementsAre()) << truncated.size() << " bytes";
  }
}

}  // namespace
}  // namespace ridgecast::media
