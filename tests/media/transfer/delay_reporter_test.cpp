#include "media/transfer/delay_reporter.hpp"

#include <gmock/gmock.h>

namespace ridgecast::media {
namespace {

using testing::HasSubstr;
using testing::Optional;

TEST(FeedDelay, IsTheSumOfItsStagesAndNamesTheLongest) {
  const SegmentTiming timing{
      .source_delay = 1s, .track_delay = 500ms, .arrival_time = 100s, .encoded_time = 102s};
  EXPECT_EQ(compute_feed_delay(timing, 102s), (FeedDelay{3500ms, DelayCause::encoder}));
  EXPECT_EQ(compute_feed_delay(timing, 110s), (FeedDelay{11500ms, DelayCause::daemon}));
  EXPECT_EQ(compute_feed_delay({.source_delay = 9s}, 1s), (FeedDelay{10s, DelayCause::source}));
  EXPECT_EQ(compute_feed_delay({.track_delay = 4s}, 1s), (FeedDelay{5s, DelayCause::track}));
}

TEST(DelayReporter, ReportsEachDoublingEachNewCauseAndTheRecovery) {
  DelayReporter reporter;
  EXPECT_FALSE(reporter.record_delay({2900ms}));
  EXPECT_THAT(reporter.record_delay({3s}), Optional(HasSubstr("3.0 s late: the encoder")));
  EXPECT_FALSE(reporter.record_delay({2900ms}));
  EXPECT_FALSE(reporter.record_delay({5s}));
  EXPECT_THAT(reporter.record_delay({6s}), Optional(HasSubstr("6.0 s late")));
  EXPECT_THAT(reporter.record_delay({6s, DelayCause::source}), Optional(HasSubstr("its source")));
  EXPECT_FALSE(reporter.record_delay({200ms}));
  EXPECT_FALSE(reporter.record_delay({200ms}));
  EXPECT_THAT(reporter.record_delay({200ms}), Optional(HasSubstr("on time again")));
  EXPECT_FALSE(reporter.record_delay({200ms}));
}

TEST(DelayReporter, WarnsOnceOfASourceThatArrivesInBursts) {
  DelayReporter reporter;
  EXPECT_TRUE(reporter.record_delay({4200ms}));
  for (int index = 0; index < 10; ++index) {
    for (const Duration delay : {2200ms, 200ms, 4200ms})
      EXPECT_FALSE(reporter.record_delay({delay}));
  }
}

}  // namespace
}  // namespace ridgecast::media
