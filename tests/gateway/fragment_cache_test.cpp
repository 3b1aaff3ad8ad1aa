#include "gateway/fragment_cache.hpp"

#include <gtest/gtest.h>

#include "content/sample_site.hpp"
#include "media/format/sample_frames.hpp"
#include "media/format/segment_parts.hpp"
#include "media/format/signed_mp4.hpp"

namespace ridgecast::gateway {
namespace {

Segment create_segment(const std::vector<Bytes>& payloads, ByteSpan thinned_payload = {}) {
  const SampleSite site;
  const StreamPtr stream = sign_stream(SampleSite::describe_clip(), site.publisher).value();
  return package_thinnable_segment(*stream, 0, payloads, thinned_payload, site.publisher).value();
}

Segment create_video_segment() {
  std::vector<Bytes> payloads = media::build_payloads();
  payloads.resize(kMaxLayerCount, Bytes(payloads.back()));
  return create_segment(payloads);
}

TEST(FragmentCacheTest, APartGivesTheSameFragmentAsThatSliceOfItsSegment) {
  const SampleSite site;
  const StreamPtr stream = sign_stream(SampleSite::describe_clip(), site.publisher).value();
  const std::vector<Bytes> payloads = media::build_thinnable_payloads();
  const auto part_payloads = media::split_into_parts(payloads, 4).value();
  FragmentCache cache(1 << 20);
  std::vector<ReceivedPart> parts;
  Bytes copy;
  for (std::uint8_t index = 0; index < 4; ++index) {
    const PartId id{0, index, 4};
    const Segment part = package_part(*stream, id, part_payloads[index], site.publisher).value();
    const SegmentSlice slice = SegmentSlice::from_part(id);
    EXPECT_EQ(cache.get_slice_fragment(part, {}, slice).has_value(), index == 0);
    const http::Body body = cache.get_slice_fragment(part, parts, slice).value().body;
    EXPECT_EQ(*body, *cache.get_slice_fragment(create_segment(payloads), {}, slice).value().body);
    ByteWriter(copy).write_bytes(*body);
    parts.push_back({part});
  }
  EXPECT_EQ(media::parse_signed_file(copy).value().payloads, payloads);
  // A feed can end with one of its parts, which leaves no samples for the rest of that segment.
  EXPECT_EQ(
      cache.get_slice_fragment(create_segment(part_payloads[0]), {}, {1}).value().body->size(), 8);
}

TEST(FragmentCacheTest, PlayersOnOneTimelineShareOneBody) {
  FragmentCache cache(1 << 20);
  const Segment segment = create_video_segment();
  EXPECT_EQ(cache.get_fragment(segment, 0).value().body,
            cache.get_fragment(segment, 0).value().body);
  EXPECT_NE(*cache.get_fragment(segment, 0).value().body,
            *cache.get_fragment(segment, 1).value().body);
}

TEST(FragmentCacheTest, PagesShareOneThumbnail) {
  FragmentCache cache(1 << 20);
  const Segment segment = create_video_segment();
  const http::Body thumbnail = cache.get_thumbnail(segment).value();
  EXPECT_NE(*cache.get_fragment(segment, 0).value().body, *thumbnail);
  EXPECT_EQ(cache.get_thumbnail(segment).value(), thumbnail);
}

TEST(FragmentCacheTest, OnlyAShortSegmentHasASeparatePaddedBody) {
  const auto has_padded_body = [](const Segment& segment) {
    FragmentCache cache(1 << 20);
    return cache.get_fragment(segment, 0, /*is_padded=*/true).value().body !=
           cache.get_fragment(segment, 0).value().body;
  };
  EXPECT_FALSE(has_padded_body(create_video_segment()));
  std::vector payloads(kMaxLayerCount, media::encode_layer_payload({{media::build_inter_frame()}}));
  payloads.front() = media::encode_layer_payload({{media::build_key_frame()}});
  EXPECT_TRUE(has_padded_body(create_segment(payloads)));
}

TEST(FragmentCacheTest, OnlyBaseLayersAreBuiltWhileResponsesHoldTheCapacity) {
  FragmentCache cache(100);
  const Segment segment = create_video_segment();
  http::Body held_body = cache.get_fragment(segment, 0).value().body;
  EXPECT_EQ(cache.get_fragment(segment, 1).value().layer_count, 1);
  held_body.reset();
  EXPECT_EQ(cache.get_fragment(segment, 2).value().layer_count, kMaxLayerCount);
}

TEST(FragmentCacheTest, AThinnedFragmentIsSeparateAndHasNoManifest) {
  const std::vector<Bytes> payloads{media::build_thinnable_payloads().front()};
  const Segment segment = create_segment(payloads, media::thin_base_payload(payloads[0]).value());
  FragmentCache cache(1 << 20);
  const Fragment thinned = cache.get_thinned_fragment(segment, 0).value();
  const Fragment whole = cache.get_fragment(segment, 0).value();
  EXPECT_TRUE(thinned.is_thinned);
  EXPECT_FALSE(whole.is_thinned);
  EXPECT_EQ(cache.get_thinned_fragment(segment, 0).value().body, thinned.body);
  const std::string_view manifest = to_string_view(segment.manifest->packet);
  EXPECT_NE(to_string_view(*whole.body).find(manifest), std::string_view::npos);
  EXPECT_EQ(to_string_view(*thinned.body).find(manifest), std::string_view::npos);
  EXPECT_FALSE(FragmentCache(1 << 20).get_thinned_fragment(create_segment(payloads, Bytes(9)), 0));
}

TEST(FragmentCacheTest, PayloadsThatAreNotVideoAreAnError) {
  const Segment segment = create_segment(SampleSite().draw_payloads({100, 100, 100, 100}));
  EXPECT_FALSE(FragmentCache(1 << 20).get_fragment(segment, 0));
}

}  // namespace
}  // namespace ridgecast::gateway
