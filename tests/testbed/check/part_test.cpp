// Promises 1 and 2 for the parts of a segment.
#include "testbed/check/history_fixture.hpp"

namespace ridgecast::testbed {
namespace {

class PartTest : public HistoryFixture {
 protected:
  /// The fixture never completes this segment.
  static constexpr SegmentReference kSegment{kLive, 30};

  PartTest() {
    for (unsigned index = 0; index < 3; ++index) {
      const Duration time = 20s + (index + 1) * 500ms;
      add_event(time, kCamera,
                PartPublished{{kSegment, index, 4}, time, get_part_digests(index, 4)});
    }
    add_session({20s, 40s});
  }

  static LayerDigests get_part_digests(unsigned index, unsigned layer_count) {
    return get_digests({kLive + 10 + index, kSegment.segment}, layer_count);
  }
  static Duration get_arrival_time(unsigned index) { return 21s + index * 500ms; }

  void receive_part(unsigned index, LayerDigests digests) {
    add_event(get_arrival_time(index), kPhone,
              PartReceived{{kSegment, index, 4}, std::move(digests)});
  }
  void play_part(unsigned index, unsigned layer_count) {
    const Duration time = get_arrival_time(index);
    add_event(time, kPhone,
              SegmentPlayed{kSegment, layer_count, time, index * 500ms, (index + 1) * 500ms});
  }
  void receive_and_play_parts(std::string_view layer_counts) {
    for (unsigned index = 0; index < layer_counts.size(); ++index) {
      const unsigned layer_count = layer_counts[index] - '0';
      if (layer_count == 0) continue;
      receive_part(index, get_part_digests(index, layer_count));
      play_part(index, layer_count);
    }
  }
};

TEST_F(PartTest, PartsOfAnIncompleteSegmentPlayWithTheirOwnDelayAndLayersCanFall) {
  receive_and_play_parts("331");
  const CheckResult result = check_history();
  EXPECT_TRUE(result.has_passed());
  const std::vector<Playback>& playbacks = result.sessions.at(0).playbacks;
  ASSERT_EQ(playbacks.size(), 3);
  EXPECT_EQ(playbacks[2].layer_count, 1);
  EXPECT_EQ(playbacks[2].live_delay, 1s);
}

TEST_F(PartTest, LayersCannotRiseWithinASegment) {
  receive_and_play_parts("12");
  EXPECT_THAT(list_broken_promises(), testing::ElementsAre(Promise::layer_order));
}

TEST_F(PartTest, APartNeedsAllEarlierParts) {
  receive_and_play_parts("101");
  EXPECT_THAT(list_broken_promises(), testing::ElementsAre(Promise::layer_order));
}

TEST_F(PartTest, APartMustArriveBeforeItPlays) {
  receive_and_play_parts("1");
  play_part(1, 1);
  EXPECT_THAT(list_broken_promises(), testing::ElementsAre(Promise::integrity));
}

TEST_F(PartTest, APartMustHaveItsBaseLayerAndThePublishedBytes) {
  receive_part(0, {0, get_part_digests(0, 2)[1]});
  receive_part(1, get_part_digests(2, 1));
  receive_part(3, get_part_digests(3, 1));
  EXPECT_THAT(list_broken_promises(),
              testing::ElementsAre(Promise::layer_order, Promise::integrity, Promise::integrity));
}

TEST_F(PartTest, APartMustBelongToTheRequestedName) {
  add_event(5s, kCrew, PartPublished{{{kClip, 0}, 0, 4}, 5s, {7}});
  add_event(21s, kPhone, PartReceived{{{kClip, 0}, 0, 4}, {7}});
  EXPECT_THAT(list_broken_promises(), testing::ElementsAre(Promise::integrity));
}

TEST_F(PartTest, ACameraMustNotSignOtherBytesUnderTheNameOfAPart) {
  add_event(30s, kCamera, PartPublished{{kSegment, 0, 4}, 30s, get_part_digests(1, 4)});
  EXPECT_THAT(list_broken_promises(), testing::ElementsAre(Promise::integrity));
}

}  // namespace
}  // namespace ridgecast::testbed
