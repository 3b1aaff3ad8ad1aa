#include "media/codec/feed_clock.hpp"

#include <gmock/gmock.h>

#include "media/codec/timeline.hpp"

namespace ridgecast::media {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

/// Maps a capture time to another time, in seconds. Nothing means that the frame is not sent.
using TimeMap = std::function<std::optional<double>(double)>;

std::optional<double> keep_time(double time_s) { return time_s; }

TimeMap scale_time(double factor) {
  return [factor](double time_s) { return time_s * factor; };
}

/// The track sends nothing from 10 s on for `duration_s`. Its clock may stop meanwhile.
TimeMap pause_track(double duration_s, bool does_clock_stop) {
  return [=](double time_s) -> std::optional<double> {
    if (time_s < 10) return time_s;
    if (time_s < 10 + duration_s) return std::nullopt;
    return does_clock_stop ? time_s - duration_s : time_s;
  };
}

/// What is captured from 10 s on is held for `duration_s`, and then arrives at once.
TimeMap stall_track(double duration_s) {
  return [=](double time_s) { return time_s < 10 ? time_s : std::max(time_s, 10 + duration_s); };
}

struct TrackModel {
  TimeMap get_timestamp = keep_time;
  TimeMap get_arrival_time = keep_time;
};

/// Runs a modelled sender through a Timeline and its FeedClock, in virtual time. From `marker_s`
/// on, the pictures are bright and the sound is louder.
class FeedClockTest : public testing::Test {
 protected:
  static constexpr int kSampleRate = 8000;
  static constexpr int kBlockSampleCount = 200;
  static constexpr int kLumaCount = 50;
  static constexpr int kDarkLuma = 90;
  static constexpr int kBrightLuma = kDarkLuma + kLumaCount;
  static constexpr std::int16_t kQuietLevel = 5000;
  static constexpr std::int16_t kLoudLevel = 20000;

  struct Event {
    double arrival_s;
    double timestamp_s;
    double capture_s;
    bool is_audio;
  };

  /// A track's frames have equal distances in its own timestamps.
  static void add_events(std::vector<Event>& events, const TrackModel& track, bool is_audio,
                         double duration_s) {
    const double interval_s = is_audio ? 1.0 * kBlockSampleCount / kSampleRate : 1.0 / kFrameRate;
    std::int64_t next_index = 0;
    for (int capture_ms = 0; capture_ms < duration_s * 1000; ++capture_ms) {
      const double capture_s = capture_ms / 1000.0;
      const std::optional<double> timestamp_s = track.get_timestamp(capture_s);
      const auto index = static_cast<std::int64_t>(timestamp_s.value_or(-1) / interval_s);
      if (index < next_index) continue;
      next_index = index + 1;
      events.push_back(
          {track.get_arrival_time(capture_s).value(), index * interval_s, capture_s, is_audio});
    }
  }

  void run_feed(double duration_s, const TrackModel& video,
                const std::optional<TrackModel>& audio) {
    marker_s = duration_s - 5;
    std::vector<Event> events;
    add_events(events, video, false, duration_s);
    if (audio) add_events(events, *audio, true, duration_s);
    std::ranges::stable_sort(
        events, {}, [](const Event& event) { return std::pair(event.arrival_s, event.capture_s); });
    for (const Event& event : events) {
      const Duration arrival_time = from_seconds(event.arrival_s);
      for (; now + 100ms < arrival_time; now += 100ms) {
        if (const auto count = clock.take_slate_frames(true, now)) timeline.fill_outage(count);
        record_deficit();
      }
      now = arrival_time;
      FramePtr frame = event.is_audio ? create_audio(event) : create_picture(event);
      frame->pts = from_seconds(event.timestamp_s).count();
      timeline.add_frame({std::move(frame), 1, audio.has_value(), now, is_fragmented});
      if (timeline.is_in_run()) clock.record_progress(timeline.get_leading_frame_count(), now);
      record_deficit();
    }
    timeline.end_run();
  }

  FramePtr create_picture(const Event& event) {
    FramePtr frame(av_frame_alloc());
    frame->format = AV_PIX_FMT_YUV420P;
    frame->colorspace = AVCOL_SPC_BT709;
    frame->color_range = AVCOL_RANGE_MPEG;
    frame->width = frame->height = 32;
    av_frame_get_buffer(frame.get(), 0);
    const int base_luma = event.capture_s >= marker_s ? kBrightLuma : kDarkLuma;
    std::fill_n(frame->buf[0]->data, frame->buf[0]->size, base_luma + sent_count++ % kLumaCount);
    return frame;
  }

  FramePtr create_audio(const Event& event) const {
    FramePtr frame(av_frame_alloc());
    frame->format = AV_SAMPLE_FMT_S16;
    frame->sample_rate = kSampleRate;
    frame->pkt_duration = 1'000'000 * kBlockSampleCount / kSampleRate;
    frame->nb_samples = kBlockSampleCount;
    av_channel_layout_default(&frame->ch_layout, 1);
    av_frame_get_buffer(frame.get(), 0);
    std::fill_n(reinterpret_cast<std::int16_t*>(frame->data[0]), kBlockSampleCount,
                event.capture_s >= marker_s ? kLoudLevel : kQuietLevel);
    return frame;
  }

  void record_picture(int luma, std::int64_t frame_index) {
    if (luma >= kDarkLuma && luma != std::exchange(last_luma, luma)) ++shown_count;
    if (luma >= kBrightLuma && !bright_s) bright_s = 1.0 * frame_index / kFrameRate;
  }

  void record_samples(std::span<const StereoSample> samples) {
    for (const StereoSample& sample : samples) {
      if (sample[0] > kQuietLevel / 4) sound_s += 1.0 / kAudioSampleRate;
      if (sample[0] > kLoudLevel / 2 && !loud_s) loud_s = 1.0 * sample_count / kAudioSampleRate;
      ++sample_count;
    }
  }

  void record_deficit() {
    deficit_s = to_seconds(now - get_frames_duration(timeline.get_leading_frame_count()));
    max_wait_s = std::max(
        max_wait_s, to_seconds(now - get_frames_duration(timeline.get_complete_frame_count())));
  }

  void expect_all_pictures_in_sync(double tolerance_s) {
    EXPECT_EQ(shown_count, sent_count);
    EXPECT_NEAR(loud_s.value(), bright_s.value(), tolerance_s);
    EXPECT_LT(clock.get_source_delay(), 1s);
  }

  bool is_fragmented = false;
  Duration now{};
  double marker_s = 0;
  int sent_count = 0;
  int shown_count = 0;
  int last_luma = 0;
  std::int64_t sample_count = 0;
  double sound_s = 0;
  std::optional<double> bright_s;
  std::optional<double> loud_s;
  /// How far the leading track ends behind the wall clock, and the most that either one did.
  double deficit_s = 0;
  double max_wait_s = 0;
  std::vector<std::string> notices;
  NoticeHandler on_notice = [this](const std::string& notice) { notices.push_back(notice); };
  FeedClock clock{on_notice};
  Timeline timeline{
      kLightPreset.max_size,
      kLiveLagLimits,
      true,
      {[](const Ladder&) {},
       [this](const AVFrame& picture, auto index) { record_picture(picture.data[0][0], index); },
       [this](auto samples) { record_samples(samples); }, on_notice},
      &clock};
};

TEST_F(FeedClockTest, LeavesCorrectTimestampsAloneWhileTheMultiplexersDelayVaries) {
  run_feed(60,
           {.get_arrival_time =
                [](double time_s) { return time_s + 0.45 * (1 - std::cos(time_s / 3)); }},
           TrackModel{});
  expect_all_pictures_in_sync(0.04);
  EXPECT_EQ(clock.get_correction(true), clock.get_correction(false));
  EXPECT_THAT(notices, IsEmpty());
}

TEST_F(FeedClockTest, LeavesAFragmentedContainerAlone) {
  const auto get_fragment_end = [](double time_s) { return (std::floor(time_s / 2.5) + 1) * 2.5; };
  run_feed(60, {.get_arrival_time = get_fragment_end},
           TrackModel{
               .get_arrival_time = [&](double time_s) { return get_fragment_end(time_s) + 0.01; }});
  expect_all_pictures_in_sync(0.04);
  EXPECT_NEAR(sound_s, 60, 0.1);
  EXPECT_THAT(notices, IsEmpty());
}

TEST_F(FeedClockTest, WaitsForAFragmentThatIsMuchLongerThanTheEarlierOnes) {
  const auto get_fragment_end = [](double time_s) {
    const double duration_s = time_s < 10 ? 0.5 : 5;
    return (std::floor(time_s / duration_s) + 1) * duration_s;
  };
  is_fragmented = true;
  run_feed(30, {},
           TrackModel{.get_arrival_time = [&](double time_s) { return get_fragment_end(time_s); }});
  expect_all_pictures_in_sync(0.04);
  EXPECT_NEAR(loud_s.value(), marker_s, 0.04);
  EXPECT_THAT(notices, IsEmpty());
}

class ClockRateTest : public FeedClockTest, public testing::WithParamInterface<double> {
 protected:
  /// Long enough for the clocks to differ by 3 s.
  static double get_duration_s() { return std::max(40.0, 3 / std::abs(1 - GetParam())); }
};

TEST_P(ClockRateTest, AnAudioClockFollowsTheVideo) {
  run_feed(get_duration_s(), {}, TrackModel{scale_time(GetParam())});
  expect_all_pictures_in_sync(0.3 + std::abs(1 - GetParam()));
  EXPECT_NEAR(deficit_s, 0, 0.3 + std::abs(1 - GetParam()));
  EXPECT_LT(max_wait_s, 2);
  EXPECT_GT(sound_s, std::min(GetParam(), 1.0) * get_duration_s() - 0.5);
  EXPECT_THAT(notices, Contains(HasSubstr("realigning the tracks")));
}

TEST_P(ClockRateTest, AVideoClockLosesNoPictureAndNoSound) {
  run_feed(get_duration_s(), {scale_time(GetParam())}, TrackModel{});
  expect_all_pictures_in_sync(0.3 + std::abs(1 - GetParam()));
  EXPECT_LT(max_wait_s, 2);
  EXPECT_GT(sound_s, get_duration_s() - 0.5);
  EXPECT_THAT(notices, Contains(HasSubstr("faster than real time")).Times(GetParam() > 1 ? 1 : 0));
}

INSTANTIATE_TEST_SUITE_P(Ratios, ClockRateTest, testing::Values(0.5, 0.9, 0.99, 1.01, 1.1));

TEST_F(FeedClockTest, ADriftOfBothClocksIsResampledAway) {
  run_feed(400, {scale_time(0.997)}, TrackModel{scale_time(0.997)});
  expect_all_pictures_in_sync(0.07);
  EXPECT_LT(deficit_s, 0.6);
  EXPECT_NEAR(sound_s, 1.0 * sample_count / kAudioSampleRate, 0.1);
}

TEST_F(FeedClockTest, ASlowSourceWithoutAudioKeepsUpAndIsReported) {
  run_feed(60, {scale_time(0.5)}, std::nullopt);
  EXPECT_EQ(shown_count, sent_count);
  EXPECT_LT(deficit_s, 1.5);
  EXPECT_NEAR(to_seconds(clock.get_source_delay()), 30, 0.1);
}

TEST_F(FeedClockTest, ASlowLinkKeepsItsSoundIntactAndIsReported) {
  const TrackModel track{.get_arrival_time = scale_time(1.25)};
  run_feed(60, track, track);
  EXPECT_NEAR(sound_s, 1.0 * sample_count / kAudioSampleRate, 0.15);
  EXPECT_NEAR(to_seconds(clock.get_source_delay()), 15, 0.1);
}

TEST_F(FeedClockTest, ASourceThatStoppedItsClockIsNotLateForEver) {
  const TrackModel track{pause_track(20, /*does_clock_stop=*/true)};
  run_feed(60, track, track);
  expect_all_pictures_in_sync(0.07);
}

class TrackPauseTest : public FeedClockTest,
                       public testing::WithParamInterface<std::tuple<double, bool>> {};

TEST_P(TrackPauseTest, AudioReturnsInSync) {
  const auto [pause_s, does_clock_stop] = GetParam();
  run_feed(30 + pause_s, {}, TrackModel{pause_track(pause_s, does_clock_stop)});
  expect_all_pictures_in_sync(0.07);
  EXPECT_NEAR(sound_s, 30, 0.1);
  EXPECT_LT(max_wait_s, 2);
}

TEST_P(TrackPauseTest, VideoReturnsInSync) {
  const auto [pause_s, does_clock_stop] = GetParam();
  run_feed(30 + pause_s, {pause_track(pause_s, does_clock_stop)}, TrackModel{});
  expect_all_pictures_in_sync(0.07);
  EXPECT_NEAR(sound_s, 30 + pause_s, 0.1);
  EXPECT_LT(max_wait_s, 2);
}

INSTANTIATE_TEST_SUITE_P(Seconds, TrackPauseTest,
                         testing::Combine(testing::Values(1.3, 4, 45), testing::Bool()));

TEST_F(FeedClockTest, StalledAudioCatchesUpWithoutLoss) {
  run_feed(30, {}, TrackModel{.get_arrival_time = stall_track(4)});
  expect_all_pictures_in_sync(0.04);
  EXPECT_NEAR(sound_s, 30, 0.1);
}

TEST_F(FeedClockTest, StalledVideoCatchesUpWithoutLoss) {
  run_feed(30, {.get_arrival_time = stall_track(4)}, TrackModel{});
  expect_all_pictures_in_sync(0.04);
  EXPECT_NEAR(sound_s, 30, 0.1);
}

TEST_F(FeedClockTest, AudioThatIsAlwaysLateKeepsItsTimestamps) {
  run_feed(40, {}, TrackModel{.get_arrival_time = [](double time_s) { return time_s + 8; }});
  EXPECT_EQ(shown_count, sent_count);
  EXPECT_NEAR(loud_s.value(), bright_s.value(), 0.04);
  EXPECT_NEAR(sound_s, 40, 0.1);
}

TEST_F(FeedClockTest, VideoThatStartsLateAndCatchesUpKeepsItsTimestamps) {
  run_feed(40,
           {.get_arrival_time = [](double time_s) { return std::max(time_s, 4 + time_s * 0.8); }},
           TrackModel{});
  expect_all_pictures_in_sync(0.04);
  EXPECT_NEAR(loud_s.value(), marker_s, 0.04);
  EXPECT_EQ(clock.get_correction(true), clock.get_correction(false));
}

TEST_F(FeedClockTest, SlowPicturesThatADecoderHoldsKeepTheirTimestamps) {
  // From 10 s on there are two pictures a second, and the newest four are held.
  run_feed(40,
           {[](double time_s) { return time_s < 10 ? time_s : std::floor(time_s * 2) / 2 + 0.01; },
            [](double time_s) { return time_s + std::clamp(time_s - 10, 0.0, 2.0); }},
           TrackModel{});
  EXPECT_EQ(shown_count, sent_count);
  EXPECT_NEAR(bright_s.value(), marker_s, 0.04);
  EXPECT_NEAR(loud_s.value(), marker_s, 0.04);
}

class StallStartTest : public FeedClockTest, public testing::WithParamInterface<int> {};

TEST_P(StallStartTest, AStallOfASourceWithoutAudioRepeatsNoPicture) {
  const double start_s = 2 + 1.0 * GetParam() / kFrameRate;
  const auto get_arrival_time = [&](double time_s) {
    return time_s < start_s ? time_s : std::max(time_s, start_s + 2.5);
  };
  run_feed(8, {.get_arrival_time = get_arrival_time}, std::nullopt);
  EXPECT_EQ(timeline.get_leading_frame_count(), sent_count);
}

// The stall starts at each frame of one of the clock's windows.
INSTANTIATE_TEST_SUITE_P(Frames, StallStartTest, testing::Range(0, 16));

TEST_F(FeedClockTest, AStalledSenderLosesNothingAndIsOnTimeAfterItsBurst) {
  const TrackModel track{.get_arrival_time = stall_track(20)};
  run_feed(45, track, track);
  expect_all_pictures_in_sync(0.04);
  EXPECT_NEAR(sound_s, 45, 0.1);
  EXPECT_LT(max_wait_s, 3.3);
}

TEST_F(FeedClockTest, SlidesThatADecoderHoldsDoNotShiftTheTracks) {
  const auto is_still = [](double time_s) { return time_s >= 10 && time_s < 40; };
  run_feed(55,
           {[&](double time_s) {
              return is_still(time_s) ? std::floor(time_s / 10) * 10 + 0.01 : time_s;
            },
            [&](double time_s) { return is_still(time_s) ? time_s + 10 : time_s; }},
           TrackModel{});
  expect_all_pictures_in_sync(0.04);
  EXPECT_LT(max_wait_s, 2);
  EXPECT_NEAR(deficit_s, 0, 0.1);
}

TEST_F(FeedClockTest, FillsTheWholeTimeSinceADisconnection) {
  clock.schedule_frame({.arrival_time = 10s});
  clock.record_progress(30, 10s);
  EXPECT_EQ(clock.take_slate_frames(false, 11s), 0);
  EXPECT_EQ(clock.take_slate_frames(false, 12s), 60);
  EXPECT_EQ(clock.take_slate_frames(false, 13s), 30);
}

TEST_F(FeedClockTest, RepeatedStallsDoNotAccumulate) {
  const TrackModel track{
      .get_arrival_time = [](double time_s) { return std::ceil(time_s / 5) * 5; }};
  run_feed(100, track, track);
  EXPECT_NEAR(timeline.get_complete_frame_count(), 102 * 30, 8);
}

TEST(PipePacerTest, FollowsTheVideoAndDuringAStillTheAudio) {
  PipePacer pacer;
  EXPECT_EQ(pacer.get_due_time(false, 100s, 0s), 0s);
  pacer.get_due_time(true, 111s, 0s);
  EXPECT_NEAR(to_seconds(pacer.get_due_time(false, 110s, 0s)), 10, 0.03);
  EXPECT_NEAR(to_seconds(pacer.get_due_time(true, 116s, 0s)), 15, 0.04);
}

TEST(PipePacerTest, DoesNotHoldUpACameraWithAFastClock) {
  PipePacer pacer;
  for (Duration now = 1s; now < 10min; now += 100ms)
    ASSERT_LE(pacer.get_due_time(false, (now - 1s) * 103 / 100, now), now);
}

TEST(PipePacerTest, LetsAStalledRecordingCatchUpAndThenPacesIt) {
  PipePacer pacer;
  pacer.get_due_time(false, 0s, 0s);
  EXPECT_LE(pacer.get_due_time(false, 20s, 20s + 5s), 25s);
  EXPECT_GT(pacer.get_due_time(false, 26s, 25s), 25s);
}

}  // namespace
}  // namespace ridgecast::media
