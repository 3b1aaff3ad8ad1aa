#include "media/transfer/feed_version.hpp"

#include <gtest/gtest.h>

namespace ridgecast::media {
namespace {

class FeedVersionTest : public testing::Test {
 protected:
  static constexpr SegmentNumber kSentCount = 5;

  FeedVersionTest() {
    for (std::uint8_t number = 0; number < kSentCount; ++number)
      version.add_segment(running, {.payloads = {{number}}, .frame_count = kFramesPerSegment});
  }

  /// Returns the status of an ended version that is in custody, but for `missing_segments`.
  static PublicationStatus make_status(std::vector<SegmentNumber> missing_segments,
                                       SegmentNumber count = kSentCount) {
    const SegmentNumber missing_count = missing_segments.size();
    return {.stream = std::make_shared<Stream>(Stream{{.segment_count = count}}),
            .segment_count = count,
            .fully_acknowledged_count = count - missing_count,
            .missing_count = missing_count,
            .missing_segments = std::move(missing_segments),
            .is_safe_to_leave = missing_count == 0};
  }

  StreamPtr running = std::make_shared<Stream>();
  FeedVersion version{running};
};

TEST_F(FeedVersionTest, KeepsSegmentsUntilTheyAreDurable) {
  version.update_status({.stream = running, .segment_count = kSentCount, .durable_count = 3});
  EXPECT_EQ(version.find_segment(2), nullptr);
  EXPECT_EQ(version.find_segment(3)->payloads, std::vector<Bytes>{{3}});
  EXPECT_EQ(version.describe_end().duration, 10s);
}

TEST_F(FeedVersionTest, IsNotSettledWhileAMissingSegmentCanBeResent) {
  version.update_status({.stream = running, .durable_count = 3});
  version.update_status(make_status({1, 4}));
  EXPECT_FALSE(version.is_settled());
  version.update_status(make_status({1}));
  EXPECT_TRUE(version.is_settled());
  EXPECT_EQ(version.count_lost_segments(), 1);
}

TEST_F(FeedVersionTest, RemembersAcknowledgementsThatTheDaemonLoses) {
  version.update_status({.stream = running, .leading_acknowledged_count = 2});
  version.update_status(make_status({0, 1}));
  EXPECT_EQ(version.get_acknowledged_count(), 2);
  EXPECT_FALSE(version.is_settled());
  version.update_status(make_status({}));
  EXPECT_TRUE(version.is_settled());
  EXPECT_EQ(version.count_lost_segments(), 0);
}

TEST_F(FeedVersionTest, CountsAcknowledgedSegmentsThatTheDaemonFindsLost) {
  version.update_status({.stream = running, .leading_acknowledged_count = 2});
  PublicationStatus status = make_status({0, 1});
  status.lost_count = 2;
  version.update_status(status);
  EXPECT_TRUE(version.is_settled());
  EXPECT_EQ(version.count_lost_segments(), 2);
}

TEST_F(FeedVersionTest, ReturnsOrCountsWhatTheSignedLengthExcludes) {
  version.update_status({.stream = running, .durable_count = 3});
  version.update_status(make_status({}, 2));
  std::deque<EncodedSegment> backlog(1);
  version.return_excess_segments(backlog);
  ASSERT_EQ(backlog.size(), 3);
  EXPECT_EQ(backlog[0].payloads, std::vector<Bytes>{{3}});
  EXPECT_EQ(backlog[1].payloads, std::vector<Bytes>{{4}});
  EXPECT_EQ(version.count_lost_segments(), 1);
}

TEST_F(FeedVersionTest, AnAbandonedVersionLosesAllThatWasNotAcknowledged) {
  version.update_status({.stream = running, .leading_acknowledged_count = 2, .durable_count = 5});
  version.abandon_version();
  EXPECT_TRUE(version.is_settled());
  EXPECT_EQ(version.count_lost_segments(), 3);
}

}  // namespace
}  // namespace ridgecast::media
