#include "media/transfer/segment_range.hpp"

#include <gtest/gtest.h>

#include "media/transfer/selection.hpp"

namespace ridgecast::media {
namespace {

const StreamDescription kFeed{.kind = StreamKind::live, .layer_kbps = {1, 1, 1, 1}};
const StreamDescription kClip{.segment_count = 3, .duration = 4500ms};

Selection make_version(const StreamDescription& stream, SegmentNumber count) {
  return {std::make_shared<Stream>(Stream{stream}),
          {0, count, stream.segment_count ? stream.duration : kSegmentDuration * count}};
}

std::vector<SegmentRange> select_parts(const std::vector<Selection>& versions,
                                       const TimeRange& range) {
  std::vector<SegmentRange> parts;
  for (const Selection& part : apply_range(versions, range)) parts.push_back(part.segments);
  return parts;
}

SegmentRange select_segments(const StreamDescription& stream, SegmentNumber count,
                             const TimeRange& range) {
  return select_parts({make_version(stream, count)}, range).at(0);
}

TEST(SegmentRange, IsTheWholeStreamByDefault) {
  EXPECT_EQ(select_segments(kFeed, 100, {}), (SegmentRange{0, 100, 200s}));
  EXPECT_EQ(select_segments(kClip, 3, {}), (SegmentRange{0, 3, 4500ms}));
}

TEST(SegmentRange, CountsLastFromTheLiveEdge) {
  EXPECT_EQ(select_segments(kFeed, 100, {.last = 20s}), (SegmentRange{90, 10, 20s}));
  EXPECT_EQ(select_segments(kFeed, 100, {.last = 20s, .duration = 4s}), (SegmentRange{90, 2, 4s}));
  EXPECT_EQ(select_segments(kFeed, 4, {.last = 20s}), (SegmentRange{0, 4, 8s}));
}

TEST(SegmentRange, DoesNotMoveARangeThatStartsBeforeTheStream) {
  EXPECT_EQ(select_segments(kFeed, 4, {.last = 10s, .duration = 4s}), (SegmentRange{0, 1, 2s}));
  EXPECT_THROW(select_segments(kFeed, 4, {.last = 20s, .duration = 4s}), Failure);
}

TEST(SegmentRange, ADurationThatPassesTheEndIsStillRequested) {
  const TimeRange range{.last = 4s, .duration = 10s};
  EXPECT_EQ(range.get_interval(20s).second, 26s);
  EXPECT_EQ(select_segments(kFeed, 10, range), (SegmentRange{8, 2, 4s}));
}

TEST(SegmentRange, RoundsOutwardsAndStopsAtTheEnd) {
  EXPECT_EQ(select_segments(kFeed, 100, {.start = 3s, .duration = 2s}), (SegmentRange{1, 2, 4s}));
  EXPECT_EQ(select_segments(kClip, 3, {.start = 3s, .duration = 1h}), (SegmentRange{1, 2, 2500ms}));
}

TEST(SegmentRange, IsNeverEmpty) {
  EXPECT_THROW(select_segments(kClip, 3, {.start = 5s}), Failure);
  EXPECT_THROW(select_segments(kClip, 3, {.last = 0s}), Failure);
}

TEST(SegmentRange, SpansVersionsAndSkipsEmptyOnes) {
  const std::vector versions{make_version(kClip, 3), make_version(kFeed, 0),
                             make_version(kFeed, 2)};
  using Parts = std::vector<SegmentRange>;
  EXPECT_EQ(select_parts(versions, {}), (Parts{{0, 3, 4500ms}, {0, 2, 4s}}));
  EXPECT_EQ(select_parts(versions, {.last = 4s}), (Parts{{0, 2, 4s}}));
  EXPECT_EQ(select_parts(versions, {.last = 5s, .duration = 2s}),
            (Parts{{1, 2, 2500ms}, {0, 1, 2s}}));
}

TEST(SegmentRange, KeepsItsTimesWhenTheStartHasExpired) {
  Selection feed = make_version(kFeed, 100);
  feed.segments = feed.segments.select_subrange(40, kAnySegment);
  EXPECT_EQ(select_parts({feed}, {}).at(0), (SegmentRange{40, 60, 120s}));
  EXPECT_EQ(select_parts({feed}, {.start = 78s, .duration = 6s}).at(0), (SegmentRange{40, 2, 4s}));
  EXPECT_THROW(select_parts({feed}, {.duration = 80s}), Failure);
}

TEST(SegmentRange, HasAnUnknownEndOnlyIfItPassesTheLastKnownSegment) {
  Selection feed = make_version(kFeed, 10);
  feed.is_end_unknown = true;
  EXPECT_TRUE(apply_range({feed}, {.last = 2s}).at(0).is_end_unknown);
  EXPECT_TRUE(apply_range({feed}, {.duration = 21s}).at(0).is_end_unknown);
  EXPECT_FALSE(apply_range({feed}, {.duration = 20s}).at(0).is_end_unknown);
}

TEST(Cut, IsTrimmedToWholeSegmentsAndNeverSpansAGap) {
  const Selection feed = make_version(kFeed, 10);
  EXPECT_EQ(trim_to_stored_segments(feed, {{{2, 7, 4}, {9, 1, 1}}}).segments,
            (SegmentRange{2, 7, 14s}));
  EXPECT_THROW(trim_to_stored_segments(feed, {{{0, 4, 4}, {5, 5, 4}}}), Failure);
  EXPECT_THROW(trim_to_stored_segments(feed, {}), Failure);
}

TEST(Cut, OfACutRefersToTheOriginalSource) {
  Stream source{kFeed, StreamId{7}};
  source = {describe_cut(source, {90, 10, 20s}), StreamId{8}};
  const StreamDescription description = describe_cut(source, {2, 3, 6s});
  EXPECT_EQ(description.cut.value().source, StreamId{7});
  EXPECT_EQ(description.cut.value().first_segment, 92);
  EXPECT_EQ(description.segment_count, 3);
}

}  // namespace
}  // namespace ridgecast::media
