#include "media/codec/timeline.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "base/random.hpp"
#include "support/test_seed.hpp"

namespace ridgecast::media {
namespace {

using testing::ElementsAre;

class TimelineTest : public testing::Test {
 protected:
  static constexpr int kSourceSampleRate = 44100;
  static constexpr int kBlockSamples = 1024;
  static constexpr int kPictureSize = 32;
  static constexpr std::int16_t kLoudLevel = 20000;

  explicit TimelineTest(bool is_live = true)
      : timeline(kStandardPreset.max_size, {.initial = 1s, .maximum = 30s}, is_live,
                 {[](const Ladder&) {},
                  [this](const AVFrame& picture, auto) { lumas.push_back(picture.data[0][0]); },
                  [this](auto samples) { record_samples(samples); },
                  [this](const std::string& notice) { notices.push_back(notice); }}) {}

  void add_picture(double time_s, std::uint8_t luma, unsigned run_index = 1) {
    FramePtr frame(av_frame_alloc());
    frame->format = AV_PIX_FMT_YUV420P;
    frame->colorspace = AVCOL_SPC_BT709;
    frame->color_range = AVCOL_RANGE_MPEG;
    frame->width = frame->height = kPictureSize;
    av_frame_get_buffer(frame.get(), 0);
    std::fill_n(frame->buf[0]->data, frame->buf[0]->size, luma);
    frame->pts = from_seconds(time_s).count();
    timeline.add_frame({std::move(frame), run_index, true});
  }

  void add_audio(double time_s, std::int16_t level) {
    FramePtr frame(av_frame_alloc());
    frame->format = AV_SAMPLE_FMT_S16;
    frame->sample_rate = kSourceSampleRate;
    frame->pkt_duration = 1'000'000 * kBlockSamples / kSourceSampleRate;
    frame->nb_samples = kBlockSamples;
    av_channel_layout_default(&frame->ch_layout, 1);
    av_frame_get_buffer(frame.get(), 0);
    std::fill_n(reinterpret_cast<std::int16_t*>(frame->data[0]), kBlockSamples, level);
    frame->pts = from_seconds(time_s).count();
    timeline.add_frame({std::move(frame), 1, true});
  }

  void record_samples(std::span<const StereoSample> samples) {
    for (const StereoSample& sample : samples) {
      if (!loud_time_s && sample[0] > kLoudLevel / 2) loud_time_s = 1.0 * sample_count / 48000;
      if (sample[0] > kLoudLevel / 2) ++loud_sample_count;
      ++sample_count;
    }
  }

  /// Adds both tracks from `start_s` to `end_s`. The audio is loud from `loud_s` on.
  void add_tracks(double start_s, double end_s, double audio_lag_s, double loud_s) {
    for (int index = start_s * 30; index < end_s * 30; ++index) {
      add_picture(index / 30.0, 200);
      for (; audio_time_s < index / 30.0 - audio_lag_s;
           audio_time_s += 1.0 * kBlockSamples / kSourceSampleRate) {
        add_audio(audio_time_s, audio_time_s >= loud_s ? kLoudLevel : 0);
      }
    }
  }

  double audio_time_s = 0;
  std::vector<std::string> notices;
  std::vector<int> lumas;
  std::int64_t sample_count = 0;
  std::int64_t loud_sample_count = 0;
  std::optional<double> loud_time_s;
  Timeline timeline;
};

TEST_F(TimelineTest, KeepsEverySecondPictureOf60Fps) {
  for (int index = 0; index < 8; ++index) add_picture(100 + index / 60.0, 20 + index);
  EXPECT_THAT(lumas, ElementsAre(20, 22, 24, 26));
}

TEST_F(TimelineTest, HoldsAPictureUntilTheNextIsDue) {
  add_picture(0, 20);
  add_picture(0.1, 21);
  EXPECT_THAT(lumas, ElementsAre(20, 20, 20, 21));
}

TEST_F(TimelineTest, DropsNoPictureOfAJittery2997FpsSource) {
  constexpr int kPictureCount = 3000;
  SeededRandom random(get_test_seed());
  for (int index = 0; index < kPictureCount; ++index) {
    add_picture(index * 1.001 / 30 + random.draw_fraction() * 0.004, 20 + index % 200);
  }
  EXPECT_NEAR(lumas.size(), kPictureCount * 1.001, 1);
  EXPECT_EQ(std::unique(lumas.begin(), lumas.end()) - lumas.begin(), kPictureCount);
}

class FrameRateTest : public TimelineTest, public testing::WithParamInterface<double> {};

TEST_P(FrameRateTest, MillisecondTimestampsGiveAnEvenCadence) {
  constexpr int kLumaCount = 200;
  const double rate = GetParam();
  for (int index = 0; index < 70 * rate; ++index)
    add_picture(std::round(index * 1000 / rate) / 1000, 20 + index % kLumaCount);
  // The nominal rate's cadence has a period. NTSC's only ever slips back from it, whereas jitter
  // would alternate between the old and the new phase.
  const int nominal_rate = static_cast<int>(std::lround(rate));
  const int period = kFrameRate / std::gcd(nominal_rate, int{kFrameRate});
  for (std::size_t index = 2 * kFrameRate; index + period < lumas.size(); ++index) {
    const int step = (lumas[index + period] - lumas[index] + kLumaCount) % kLumaCount;
    ASSERT_LE(step, nominal_rate * period / kFrameRate) << "at output frame " << index;
  }
}

INSTANTIATE_TEST_SUITE_P(FramesPerSecond, FrameRateTest,
                         testing::Values(15 / 1.001, 24 / 1.001, 24, 25, 30 / 1.001, 30, 48 / 1.001,
                                         48, 50, 60 / 1.001, 60, 90, 100, 120 / 1.001, 120));

TEST_F(TimelineTest, KeepsThePicturesAfterAnOutlyingTimestamp) {
  for (int index = 0; index < 10; ++index) add_picture(index == 5 ? 0.9 : index / 30.0, 20 + index);
  EXPECT_EQ(std::unique(lumas.begin(), lumas.end()) - lumas.begin(), 10);
  EXPECT_THAT(notices, testing::Contains(testing::HasSubstr("The pictures step back by 0.70 s")));
}

TEST_F(TimelineTest, KeepsTheAudioAfterASmallBackwardStep) {
  add_tracks(0, 2, 0, /*loud_s=*/0);
  audio_time_s -= 0.3;
  add_tracks(1.7, 4, 0, /*loud_s=*/0);
  timeline.end_run();
  EXPECT_NEAR(loud_sample_count / 48000.0, audio_time_s + 0.3, 0.01);
}

TEST_F(TimelineTest, ReportsTheOverlapThatALiveFeedDrops) {
  add_tracks(0, 2, 0, /*loud_s=*/0);
  audio_time_s -= 0.08;
  add_tracks(2, 4, 0, /*loud_s=*/0);
  EXPECT_THAT(notices, ElementsAre(testing::EndsWith("dropping the overlap")));
}

class ClipTimelineTest : public TimelineTest, public testing::WithParamInterface<double> {
 protected:
  ClipTimelineTest() : TimelineTest(/*is_live=*/false) {}
};

TEST_P(ClipTimelineTest, KeepsTheAudioAfterAStepThatTheResamplerWouldCut) {
  add_tracks(0, 2, 0, /*loud_s=*/0);
  audio_time_s -= GetParam();
  add_tracks(2, 4, 0, /*loud_s=*/0);
  timeline.end_run();
  EXPECT_NEAR(loud_sample_count / 48000.0, audio_time_s + GetParam(), 0.01);
}

INSTANTIATE_TEST_SUITE_P(Seconds, ClipTimelineTest, testing::Values(0.045, 0.07, 0.099));

TEST_F(TimelineTest, AudioJitterDoesNotAccumulateDelay) {
  for (int second = 0; second < 10; ++second) {
    add_tracks(second, second + 1, 0, /*loud_s=*/0);
    audio_time_s += second % 2 == 0 ? -0.2 : 0.2;
  }
  timeline.end_run();
  EXPECT_LE(lumas.size(), 310U);
}

TEST_F(TimelineTest, KeepsAudioThatPrecedesTheFirstPicture) {
  add_audio(4.5, 0);
  add_audio(4.5 + 1.0 * kBlockSamples / kSourceSampleRate, 0);
  add_audio(5.25, kLoudLevel);
  add_picture(5, 20);
  timeline.end_run();
  EXPECT_NEAR(loud_time_s.value(), 0.75, 0.002);
  EXPECT_THAT(notices, ElementsAre("The audio starts 0.5 s before the video, which is padded"));
}

TEST_F(TimelineTest, WaitsForAudioThatKeepsArrivingLateAndReportsTheLoss) {
  add_tracks(0, 10, /*audio_lag_s=*/3, /*loud_s=*/2.5);
  EXPECT_NEAR(loud_time_s.value(), 2.5, 0.025);
  EXPECT_THAT(notices,
              ElementsAre("No audio since 0.0 s: padding that track",
                          "The audio arrives 3.0 s late: it is dropped from 0.0 s to 2.1 s"));
}

TEST_F(TimelineTest, KeepsEveryFrameOfABurstAfterTheSlate) {
  add_tracks(0, 1, 0, /*loud_s=*/1.5);
  timeline.fill_outage(60);
  add_tracks(1, 2, 0, /*loud_s=*/1.5);
  EXPECT_EQ(std::ranges::count(lumas, 200), 60);
  EXPECT_NEAR(loud_time_s.value(), 3.5, 0.025);
}

TEST_F(TimelineTest, TheSlateReplacesAGapInTheTimestamps) {
  add_picture(0, 200);
  timeline.fill_outage(60);
  add_picture(1 / 30.0, 201);
  add_picture(5, 202);
  EXPECT_EQ(lumas.size(), 151);
}

TEST_F(TimelineTest, ContinuesWhenEitherTrackStops) {
  for (int index = 0; index < 90; ++index) add_picture(index / 30.0, 20);
  EXPECT_EQ(timeline.get_complete_frame_count(), 60);
  add_audio(6, 0);
  EXPECT_EQ(timeline.get_complete_frame_count(), 150);
}

TEST_F(TimelineTest, ShowsADarkSlateDuringAnOutageAndResumesAtAnyTimestamp) {
  add_picture(500, 200);
  timeline.fill_outage(2);
  add_picture(0, 201, 2);
  timeline.end_run();
  EXPECT_THAT(lumas, ElementsAre(200, testing::Lt(80), testing::Lt(80), 201));
  EXPECT_EQ(sample_count, 4 * 1600);
}

class AudioClockDriftTest : public TimelineTest, public testing::WithParamInterface<int> {};

/// Counting samples would put the sound 1.8 s from the picture.
TEST_P(AudioClockDriftTest, LeavesSoundAndPictureInStepAfterAnHour) {
  constexpr int kMarkerTime = 3600;
  constexpr int kMarkerLuma = 235;
  const double block_duration = (1 + GetParam() * 1e-6) * kBlockSamples / kSourceSampleRate;
  // Block 0 starts at the marker.
  int block_index = -static_cast<int>(kMarkerTime / block_duration);
  for (int time_s = 0; time_s <= kMarkerTime + 1; ++time_s) {
    add_picture(time_s, time_s == kMarkerTime ? kMarkerLuma : 20);
    for (; kMarkerTime + block_index * block_duration < time_s + 0.5; ++block_index) {
      add_audio(kMarkerTime + block_index * block_duration, block_index == 0 ? kLoudLevel : 0);
    }
  }
  const double marker_index = std::ranges::find(lumas, kMarkerLuma) - lumas.begin();
  EXPECT_EQ(marker_index, kMarkerTime * kFrameRate);
  EXPECT_NEAR(loud_time_s.value(), marker_index / kFrameRate, 0.010);
}

INSTANTIATE_TEST_SUITE_P(PartsPerMillion, AudioClockDriftTest, testing::Values(-500, 500));

}  // namespace
}  // namespace ridgecast::media
