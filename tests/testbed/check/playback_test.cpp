// Thinned base layers, playback rates and spans of a segment.

#include "history_fixture.hpp"

namespace ridgecast::testbed {
namespace {

using testing::ElementsAre;

struct PlaybackTest : HistoryFixture {
  /// Delivers the base layer of `segment`, and plays `media` of it from `time`. Returns the end.
  Duration play_span(Duration time, SegmentReference segment, Interval media, double rate = 1) {
    add_event(time, kPhone, SegmentReceived{segment, get_digests(segment, 1)});
    add_event(time, kPhone, SegmentPlayed{segment, 1, time, media.start, media.end, rate});
    return time + compute_play_time(media.get_length(), rate);
  }
  void play_thinned_segment(Duration time, SegmentReference segment, NodeIndex phone = kPhone) {
    add_event(time, phone, SegmentReceived{segment, {get_thinned_digest(segment)}});
    add_event(time, phone, SegmentPlayed{segment, 1, time});
  }
};

TEST_F(PlaybackTest, ThinnedBaseLayerPlaysAtItsOwnRate) {
  EXPECT_TRUE(check_history().summary.at("thinned_ratio").is_null());
  add_session({10s, 15s});
  play_segments(10s, {kLive, 4}, "2");
  play_thinned_segment(12s, {kLive, 5});
  play_thinned_segment(14s, {kLive, 6});
  EXPECT_EQ(get_metric("/good_session_ratio"), 1);
  EXPECT_DOUBLE_EQ(get_metric("/played_kbps/mean"), (2 * 750 + 3 * 200) / 5.0);
  EXPECT_DOUBLE_EQ(get_metric("/thinned_ratio"), 0.6);
  // Frozen time is not played time.
  add_session({10s, 30s}, "/site/live", kPhone + 1);
  play_segments(10s, {kLive, 4}, "11", kPhone + 1);
  EXPECT_DOUBLE_EQ(get_metric("/groups/crowd/thinned_ratio"), 3.0 / 9);
  EXPECT_THAT(list_broken_promises(), ElementsAre());
}

TEST_F(PlaybackTest, ThinnedBaseLayerMustBeThePublishedOneAndHaveNoLayerAboveIt) {
  add_session({10s, 20s});
  const SegmentReference segment{kLive, 4};
  add_event(10s, kPhone,
            SegmentReceived{segment, {get_thinned_digest(segment), get_digests(segment, 2)[1]}});
  add_event(10s, kPhone, SegmentPlayed{segment, 2, 10s});
  add_event(12s, kPhone, SegmentReceived{{kLive, 5}, {get_thinned_digest(segment)}});
  EXPECT_THAT(list_broken_promises(),
              testing::UnorderedElementsAre(Promise::layer_order, Promise::integrity));
  EXPECT_DOUBLE_EQ(get_metric("/played_kbps/mean"), 2 * 200 / 10.0);
}

TEST_F(PlaybackTest, CustodyAuditDoesNotAcceptAThinnedBaseLayer) {
  const SegmentReference segment{kClip, 0};
  acknowledge_segment(6s, segment, 1);
  add_event(61s, 3, AuditFetchStarted{segment, 1});
  add_event(62s, 3, AuditFetchEnded{segment, {get_thinned_digest(segment)}});
  EXPECT_THAT(list_broken_promises(), testing::Contains(Promise::integrity));
}

TEST_F(PlaybackTest, FirstSegmentMayStartPartWay) {
  add_session({11s, 14500ms});
  play_span(12s, {kLive, 5}, {1500ms, 2s});
  play_segments(12500ms, {kLive, 6}, "1");
  EXPECT_EQ(get_metric("/startup_s/p50"), 1);
  EXPECT_EQ(get_metric("/stall_ratio/mean"), 0);
  // Its first played frame was captured at 9.5 s.
  EXPECT_EQ(get_metric("/live_delay_s/p99"), 2.5);
  EXPECT_DOUBLE_EQ(get_metric("/played_kbps/mean"), 300 * 2.5 / 3.5);
  EXPECT_THAT(list_broken_promises(), ElementsAre());
}

TEST_F(PlaybackTest, AnyLaterGapWithinOrBetweenSegmentsIsSkippedVideo) {
  add_session({10s, 15s});
  play_span(10s, {kLive, 3}, {0s, 1s});
  play_span(11s, {kLive, 3}, {1100ms, 1600ms});
  play_span(11500ms, {kLive, 4}, {500ms, 2s});
  play_segments(13s, {kLive, 5}, "1");
  EXPECT_DOUBLE_EQ(get_metric("/stall_ratio/mean"), (0.1 + 0.4 + 0.5) / 5);
}

TEST_F(PlaybackTest, LiveFeedMayRunFivePercentSlowOrFast) {
  add_session({10s, 13100ms});
  Duration time = play_span(10s, {kLive, 3}, {0s, 1900ms}, 0.95);
  time = play_span(time, {kLive, 3}, {1900ms, 2s});
  time = play_span(time, {kLive, 4}, {0s, 1050ms}, 1.05);
  EXPECT_EQ(time, 13100ms);
  EXPECT_EQ(get_metric("/stall_ratio/mean"), 0);
  EXPECT_DOUBLE_EQ(get_metric("/played_kbps/mean"), 300 * 3.05 / 3.1);
  // Each segment gives one delay: 6 s and 6.1 s.
  EXPECT_EQ(get_metric("/live_delay_s/mean"), 6.05);
  EXPECT_THAT(list_broken_promises(), ElementsAre());
}

TEST_F(PlaybackTest, SlowerLivePlaybackIsFrozen) {
  add_session({10s, 15100ms});
  play_segments(10s, {kLive, 3}, "1");
  play_span(12s, {kLive, 4}, {0s, 1880ms}, 0.94);
  play_span(14s, {kLive, 4}, {1880ms, 2s});
  play_segments(14120ms, {kLive, 5}, "1");
  EXPECT_DOUBLE_EQ(get_metric("/stall_ratio/mean"), 2 / 5.1);
  EXPECT_DOUBLE_EQ(get_metric("/played_kbps/mean"), 300 * 3.1 / 5.1);
}

TEST_F(PlaybackTest, FasterLivePlaybackSkipsTheExcess) {
  add_session({10s, 11600ms});
  play_span(10s, {kLive, 3}, {0s, 2s}, 1.25);
  EXPECT_DOUBLE_EQ(get_metric("/stall_ratio/mean"), (2 - 1.05 * 1.6) / 1.6);
  EXPECT_DOUBLE_EQ(get_metric("/played_kbps/mean"), 315);
}

TEST_F(PlaybackTest, ClipPlaysOnlyInRealTime) {
  add_session({10s, 15s}, "/site/clip");
  play_segments(10s, {kClip, 0}, "1");
  play_span(12s, {kClip, 1}, {0s, 1900ms}, 0.95);
  play_span(14s, {kClip, 2}, {0s, 1050ms}, 1.05);
  EXPECT_DOUBLE_EQ(get_metric("/stall_ratio/mean"), (2 + 0.1 + 0.05) / 5);
  EXPECT_DOUBLE_EQ(get_metric("/played_kbps/mean"), 300 * 3 / 5.0);
}

TEST_F(PlaybackTest, SpansMayNeitherOverlapNorExceedTheSegment) {
  add_session({10s, 30s});
  play_span(10s, {kLive, 3}, {0s, 1s});
  play_span(11s, {kLive, 3}, {999ms, 2s});
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::layer_order));
  play_span(14s, {kLive, 4}, {0s, 2s}, 0.95);
  play_segments(16s, {kLive, 5}, "1");
  EXPECT_EQ(check_history().violations.get_count(Promise::layer_order), 2);
  play_span(20s, {kLive, 8}, {0s, 2001ms});
  play_span(23s, {kLive, 9}, {-1ms, 2s});
  add_event(25s, kPhone, SegmentPlayed{{kLive, 9}, 1, 25s, {}, {}, 0});
  EXPECT_EQ(check_history().violations.get_count(Promise::integrity), 3);
}

TEST(PlayEvent, HasOnlyTheKeysThatAreSet) {
  EXPECT_EQ(encode_event({1us, 2, SegmentPlayed{{3, 4}, 1, 5us}}),
            R"({"time":1,"node":2,"type":"segment_played","stream":3,"segment":4,"layer_count":1,)"
            R"("started_at":5})");
  const auto played = std::get<SegmentPlayed>(
      decode_event(encode_event({1us, 2, SegmentPlayed{{3, 4}, 1, 5us, 6us, 7us, 0.95}})).data);
  EXPECT_EQ(std::tie(played.start_offset, played.end_offset, played.playback_rate),
            std::tuple(6us, 7us, 0.95));
}

}  // namespace
}  // namespace ridgecast::testbed
