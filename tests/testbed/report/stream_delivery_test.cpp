#include "testbed/report/stream_delivery.hpp"

#include "testbed/check/history_fixture.hpp"

namespace ridgecast::testbed {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

/// Live segments 0 to 22 are due by 45 s. The clip's second version has three segments.
struct StreamDelivery : HistoryFixture {
  StreamDelivery() {
    history.plan.publications = {{kCamera, "/site/live", true, 0s, kNever},
                                 {kCrew, "/site/clip", false, 5s, 6s},
                                 {kCrew, "/site/clip", false, 8s, 5s},
                                 {kCrew, "/site/late", false, 46s, 6s}};
  }
  std::vector<IncompleteStream> list_streams() {
    history.sort_events();
    return list_incomplete_streams(RunIndex(history));
  }
};

TEST_F(StreamDelivery, CountsLiveSegmentsThatACustodianOrAViewerGotWithinFifteenSeconds) {
  EXPECT_THAT(list_streams(), ElementsAre(FieldsAre("/site/clip", 0), FieldsAre("/site/live", 0)));
  for (std::uint32_t segment = 0; segment < 20; ++segment)
    acknowledge_segment(segment * 2s + 15s, {kLive, segment}, 1, {0});
  acknowledge_segment(55s + 1ms, {kLive, 20}, 1, {0});
  play_segments(44s, {kLive, 21}, "1111");
  EXPECT_THAT(list_streams().at(1), FieldsAre("/site/live", 22.0 / 23));
  play_segments(41s, {kLive, 20}, "1");
  EXPECT_EQ(list_streams().size(), 1);
}

TEST_F(StreamDelivery, JudgesAClipByItsLatestVersionWithNoDeadline) {
  play_segments(6s, {kClip, 0}, "111");
  play_segments(50s, {kNewClip, 0}, "11");
  EXPECT_THAT(list_streams().at(0), FieldsAre("/site/clip", 2.0 / 3));
  acknowledge_segment(59s, {kNewClip, 2}, 1, {0});
  EXPECT_THAT(list_streams(), ElementsAre(FieldsAre("/site/live", 0)));
}

}  // namespace
}  // namespace ridgecast::testbed
