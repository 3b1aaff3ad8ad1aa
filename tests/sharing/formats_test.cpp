#include <gtest/gtest.h>

#include "content/sample_site.hpp"
#include "sharing/copy_format.hpp"
#include "sharing/messages.hpp"

namespace ridgecast::sharing {
namespace {

TEST(CopyMessages, AnOfferHasAStableEncodingAndNoValidPrefix) {
  CopyOffer offer;
  for (const SegmentNumber number : {5, 6, 7}) append_copy(offer.ranges, {StreamId{9}, number}, 2);
  const Bytes expected{0, 1, 0, 0, 0, 0, 0, 0, 0, 9, 0, 0, 0, 5, 0, 3, 2};
  EXPECT_EQ(encode_message(offer), expected);
  EXPECT_EQ(std::get<CopyOffer>(decode_message(expected).value()).ranges, offer.ranges);
  for (std::size_t size = 0; size < expected.size(); ++size) {
    EXPECT_FALSE(decode_message(ByteSpan(expected).first(size))) << size;
  }
}

TEST(SegmentCopy, RebuildsThePacketsAndRejectsAnyAlteredByte) {
  SampleSite site;
  const StreamPtr stream = sign_stream(SampleSite::describe_clip(), site.publisher).value();
  Segment segment =
      package_segment(*stream, 3, site.draw_payloads({700, 9000, 10}), site.publisher, 500).value();
  segment.layers.pop_back();
  const Buffer copy(encode_segment_copy(segment));

  const Segment rebuilt = verify_segment_copy(*stream, 3, copy).value();
  ASSERT_EQ(rebuilt.layers.size(), 2);
  EXPECT_TRUE(std::ranges::equal(rebuilt.layers[1], segment.layers[1], {}, &Buffer::get_digest,
                                 &Buffer::get_digest));
  EXPECT_FALSE(verify_segment_copy(*stream, 4, copy));
  EXPECT_FALSE(verify_segment_copy(*stream, 3, ByteSpan(copy).first(copy.size() - 1)));
  for (std::size_t index = 0; index < copy.size(); index += 37) {
    EXPECT_FALSE(verify_segment_copy(*stream, 3, flip_bit(copy, index))) << index;
  }
}

}  // namespace
}  // namespace ridgecast::sharing
