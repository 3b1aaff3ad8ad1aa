#include "media/codec/timestamp_corrector.hpp"

#include <gmock/gmock.h>

namespace ridgecast::media {
namespace {

class TimestampCorrectorTest : public testing::Test {
 protected:
  static constexpr bool kVideo = false;
  static constexpr bool kAudio = true;

  Duration correct_timestamp(bool is_audio, Duration timestamp,
                             std::optional<Duration> arrival_time = {}) {
    AVPacket packet{.pts = timestamp.count(), .dts = timestamp.count(), .flags = AV_PKT_FLAG_KEY};
    corrector.correct_packet(packet, is_audio, arrival_time);
    return Duration(packet.pts);
  }

  std::vector<Duration> steps;
  TimestampCorrector corrector{[this](Duration step) { steps.push_back(step); }};
};

TEST_F(TimestampCorrectorTest, ALateTrackMeetsAResetWithTheSameOffset) {
  const auto get_timestamp = [](Duration time) { return time < 5s ? time + 100s : time; };
  for (Duration time = 3s; time < 12s; time += 1s) {
    correct_timestamp(kVideo, get_timestamp(time), time);
    EXPECT_EQ(correct_timestamp(kAudio, get_timestamp(time - 3s), time),
              time + (time < 8s ? 97s : 96s));
  }
  EXPECT_THAT(steps, testing::ElementsAre(-99s));
}

TEST_F(TimestampCorrectorTest, OneWrongTimestampDoesNotShiftATrack) {
  correct_timestamp(kVideo, 1s);
  correct_timestamp(kAudio, 1s);
  EXPECT_EQ(correct_timestamp(kAudio, 900s), 1s);
  EXPECT_EQ(correct_timestamp(kAudio, 2s), 2s);
}

TEST_F(TimestampCorrectorTest, KeepsALivePauseOnlyIfTheTimeHasPassed) {
  correct_timestamp(kVideo, 0s, 0s);
  EXPECT_EQ(correct_timestamp(kVideo, 20s, 20s), 20s);
  EXPECT_EQ(correct_timestamp(kVideo, 40s, 21s), 20s);
}

TEST_F(TimestampCorrectorTest, KeepsAStillInARecordingWithoutAudio) {
  correct_timestamp(kVideo, 0s);
  EXPECT_EQ(correct_timestamp(kVideo, 5min), 5min);
  EXPECT_EQ(correct_timestamp(kVideo, 5h), 5min);
}

TEST_F(TimestampCorrectorTest, ErasesAPtsThatStepsWithoutItsDts) {
  correct_timestamp(kVideo, 100s, 0s);
  for (const Duration step : {60s, -60s}) {
    AVPacket packet{.pts = Duration(100s + step).count(), .dts = Duration(100s).count()};
    corrector.correct_packet(packet, kVideo, 0s);
    EXPECT_EQ(packet.pts, AV_NOPTS_VALUE);
  }
}

TEST_F(TimestampCorrectorTest, KeepsALivePauseThatShowsFirstInThePts) {
  correct_timestamp(kVideo, 0s, 0s);
  AVPacket packet{.pts = Duration(20s).count(), .dts = 1};
  corrector.correct_packet(packet, kVideo, 20s);
  EXPECT_EQ(Duration(packet.pts), 20s);
  EXPECT_EQ(correct_timestamp(kVideo, 20s, 20s), 20s);
}

TEST_F(TimestampCorrectorTest, RemovesOnlyBackwardStepsIfPausesAreKept) {
  corrector = TimestampCorrector([](Duration) {}, /*should_keep_pauses=*/true);
  correct_timestamp(kVideo, 0s);
  EXPECT_EQ(correct_timestamp(kAudio, 1h), 1h);
  EXPECT_EQ(correct_timestamp(kVideo, 2h), 2h);
  EXPECT_EQ(correct_timestamp(kVideo, 0s), 2h);
}

TEST_F(TimestampCorrectorTest, TakesNoBFrameWithADerivedDtsForAReset) {
  corrector = TimestampCorrector([](Duration) {}, /*should_keep_pauses=*/true);
  correct_timestamp(kVideo, 0s);
  for (const Duration time : {9s, 4s, 1s, 2s}) {
    AVPacket packet{.pts = time.count(), .dts = time.count()};
    corrector.correct_packet(packet, kVideo, std::nullopt);
    EXPECT_EQ(Duration(packet.pts), time);
  }
}

}  // namespace
}  // namespace ridgecast::media
