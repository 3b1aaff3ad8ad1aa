#include "gateway/playlist.hpp"

#include <gmock/gmock.h>

#include "content/naming.hpp"
#include "content/sample_site.hpp"

namespace ridgecast::gateway {
namespace {

using ::testing::EndsWith;

std::shared_ptr<Stream> create_stream(std::uint64_t version) {
  return std::make_shared<Stream>(Stream{{.kind = StreamKind::live},
                                         StreamId{version},
                                         make_versioned_name(parse_name("/a"), version)});
}

class TimelineTest : public ::testing::Test {
 protected:
  std::string build_playlist(std::uint64_t version, SegmentNumber end_segment,
                             SegmentNumber playback_start = 0) {
    const StreamPtr stream = create_stream(version);
    if (const StreamPtr last = timeline.get_last_stream(); !last || last->id != stream->id)
      timeline.start_period(stream, 0, std::nullopt);
    timeline.extend_period(stream, end_segment, playback_start);
    return timeline.build_playlist(parse_name("/a"), options);
  }

  PlaylistOptions options{.window_size = 2};
  Timeline timeline;
};

TEST_F(TimelineTest, SkipsUnusedNumbersOnlyIfThePlayerCan) {
  build_playlist(5, 4);
  timeline.start_period(create_stream(6), 10, 4);
  const std::string skipping = build_playlist(6, 11);
  EXPECT_THAT(skipping, testing::HasSubstr("MEDIA-SEQUENCE:14\n"));
  EXPECT_THAT(skipping, EndsWith("init.mp4\"\n#EXTINF:2,\n/hls/a/v=6/10.m4s?at=14&pad=1\n"));
  options.can_skip_numbers = false;
  const std::string contiguous = build_playlist(6, 11);
  EXPECT_THAT(contiguous, testing::HasSubstr("MEDIA-SEQUENCE:3\n"));
  EXPECT_THAT(contiguous, EndsWith("/v=5/3.m4s?pad=1\n#EXTINF:2,\n/hls/a/v=6/10.m4s?at=4&pad=1\n"));
}

TEST(VodPlaylistTest, TheLastSegmentHasTheRemainingDuration) {
  const auto stream = create_stream(5);
  stream->segment_count = 2;
  stream->duration = 2500ms;
  EXPECT_THAT(build_vod_playlist(stream), EndsWith(R"(#EXT-X-MAP:URI="/hls/a/v=5/init.mp4"
#EXTINF:2,
/hls/a/v=5/0.m4s
#EXTINF:0.5,
/hls/a/v=5/1.m4s
#EXT-X-ENDLIST
)"));
}

TEST_F(TimelineTest, ExpiredSegmentsLeaveTheWindowAndNeverReturn) {
  options = {.window_size = 60};
  EXPECT_THAT(build_playlist(5, 100, 97), ::testing::HasSubstr("SEQUENCE:97\n"));
  EXPECT_THAT(build_playlist(6, 1), ::testing::HasSubstr("SEQUENCE:97\n"));
  EXPECT_THAT(build_playlist(6, 10, 20), ::testing::HasSubstr("SEQUENCE:109\n"));
}

TEST(MultivariantPlaylistTest, DescribesTheSelectedLayers) {
  const auto stream = create_stream(5);
  stream->layer_kbps = {300, 450, 750};
  EXPECT_THAT(
      build_multivariant_playlist(*stream, {{{320, 180}, {640, 360}, {1280, 720}}}, 2, "/b"),
      EndsWith("#EXT-X-STREAM-INF:BANDWIDTH=1143000,AVERAGE-BANDWIDTH=762000,"
               "CODECS=\"vp09.00.21.08,Opus\",RESOLUTION=640x360,FRAME-RATE=30\n/b\n"));
}

TEST_F(TimelineTest, ANewVersionContinuesTheTimeline) {
  options.max_layer_count = 1;
  build_playlist(5, 100);
  EXPECT_THAT(build_playlist(6, 1), EndsWith(R"(#EXT-X-MEDIA-SEQUENCE:99
#EXT-X-MAP:URI="/hls/a/init.mp4"
#EXTINF:2,
/hls/a/v=5/99.m4s?layers=1&pad=1
#EXTINF:2,
/hls/a/v=6/0.m4s?at=100&layers=1&pad=1
)"));
}

TEST_F(TimelineTest, AListedSegmentIsNeverRetracted) {
  const std::string playlist = build_playlist(5, 100);
  EXPECT_EQ(build_playlist(5, 98), playlist);
}

TEST_F(TimelineTest, AnEntryStaysTheSameWhenItsSegmentProvesToBeShort) {
  const std::string playlist = build_playlist(5, 2);
  const auto ended = create_stream(5);
  ended->segment_count = 2;
  ended->duration = 2200ms;
  timeline.extend_period(ended, 2, 0);
  EXPECT_EQ(timeline.build_playlist(parse_name("/a"), options), playlist);
}

TEST_F(TimelineTest, NothingChangesAfterEndlist) {
  build_playlist(5, 101);
  timeline.end_timeline();
  const std::string playlist = build_playlist(5, 101);
  EXPECT_THAT(playlist, EndsWith("/v=5/100.m4s?pad=1\n#EXT-X-ENDLIST\n"));
  EXPECT_EQ(build_playlist(6, 10), playlist);
}

}  // namespace
}  // namespace ridgecast::gateway
