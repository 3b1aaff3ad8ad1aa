// A pole's request for a live segment stands for the next few segments too.

#include <gtest/gtest.h>

#include "forwarder/standing_request_table.hpp"
#include "support/camera.hpp"

namespace ridgecast::test {
namespace {

constexpr LinkAddress kReceiver{7};

BlockRequest create_standing_request(SegmentNumber segment) {
  return {.key = {StreamId{1}, segment},
          .sequence = 3,
          .playback_layer_count = 2,
          .lifetime = 9s,
          .pause = 1s,
          .repeat_delay = 3s};
}

/// Returns the segments that `table` repeats from `start` on.
std::vector<SegmentNumber> list_repeated_segments(StandingRequestTable& table, TimePoint start) {
  std::vector<SegmentNumber> segments;
  for (TimePoint now = start; now < start + 30s; now += 100ms) {
    for (const auto& repetition : table.take_due_repetitions(now))
      segments.push_back(repetition.request.key.segment);
  }
  return segments;
}

TEST(StandingRequestTableTest, RepeatsAFirstRequestOnceInEachSegmentDuration) {
  StandingRequestTable table;
  table.add_request(kReceiver, create_standing_request(10), TimePoint{100s});
  EXPECT_EQ(table.find_next_repeat_time(), TimePoint{103s});
  EXPECT_TRUE(table.try_record_ceiling(kReceiver, StreamId{1}, 2));

  const auto repetitions = table.take_due_repetitions(TimePoint{103s});
  ASSERT_EQ(repetitions.size(), 1U);
  EXPECT_EQ(repetitions[0].reported_ceiling, 2);
  const BlockRequest& request = repetitions[0].request;
  EXPECT_EQ(request.key.segment, 11U);
  EXPECT_EQ(request.sequence, 1);
  EXPECT_EQ(request.playback_layer_count, 2);
  EXPECT_EQ(request.lifetime, 8s);
  EXPECT_EQ(request.pause, 0s);
  EXPECT_FALSE(request.repeat_delay);
  EXPECT_EQ(table.find_next_repeat_time(), TimePoint{105s});
  EXPECT_EQ(list_repeated_segments(table, TimePoint{103s}),
            (std::vector<SegmentNumber>{12, 13, 14}));
  EXPECT_EQ(table.find_next_repeat_time(), TimePoint::max());
}

TEST(StandingRequestTableTest, AnEarlyRenewalSkipsNoSegment) {
  StandingRequestTable table;
  table.add_request(kReceiver, create_standing_request(10), TimePoint{100s});
  table.add_request(kReceiver, create_standing_request(12), TimePoint{102s});
  EXPECT_EQ(list_repeated_segments(table, TimePoint{102s}),
            (std::vector<SegmentNumber>{11, 12, 13, 14, 15, 16}));
}

TEST(StandingRequestTableTest, AFullTableAcceptsOnlyRenewals) {
  StandingRequestTable table;
  for (std::uint64_t index = 0; index <= StandingRequestTable::kMaxRequestCount; ++index)
    table.add_request(LinkAddress{index}, create_standing_request(10), TimePoint{100s});
  EXPECT_FALSE(table.try_record_ceiling(LinkAddress{StandingRequestTable::kMaxRequestCount},
                                        StreamId{1}, 1));
  table.add_request(kReceiver, create_standing_request(50), TimePoint{100s});
  EXPECT_EQ(std::ranges::max(list_repeated_segments(table, TimePoint{100s})), 54U);
}

TEST(StandingRequestMessageTest, KeepsItsDelayAndItsStatusFlag) {
  BlockRequest request = create_standing_request(10);
  EXPECT_EQ(decode_block_request(encode_block_request(request)).value().repeat_delay, 3s);
  request.repeat_delay = kMaxRequestLifetime + 1ms;
  EXPECT_FALSE(decode_block_request(encode_block_request(request)));
  EXPECT_TRUE(decode_block_status(encode_block_status({.ceiling = 1, .is_standing = true}))
                  .value()
                  .is_standing);
}

/// A camera, two parents, and a child that keeps the next two segments requested.
class StandingRequestTest : public testing::Test {
 protected:
  StandingRequestTest() {
    for (const std::size_t parent : parents) {
      mesh.set_link(publisher, parent);
      mesh.set_link(parent, child);
    }
    mesh.run_for(8s);
    camera.emplace(mesh, publisher);
    mesh.run_for(5s);
    next_segment = camera->get_segment_count();
    fetch_next_segment();
    fetch_next_segment();
    play_segments(4);
  }

  void fetch_next_segment() {
    fetches.push_back(mesh.get_node(child).get_transport().fetch_segment(
        {.stream = camera->get_stream(), .segment = next_segment++, .layer_count = 1},
        [this](const Result<Segment>& segment) {
          layer_counts.push_back(segment ? segment->layers.size() : 0);
          if (is_playing) fetch_next_segment();
        }));
  }

  /// Returns the longest time from the publication of a segment to its arrival.
  Duration play_segments(unsigned segment_count) {
    Duration max_delay{};
    for (; segment_count > 0; --segment_count) {
      const SegmentNumber published_count = camera->get_segment_count();
      const std::size_t result_count = layer_counts.size();
      mesh.run_until([&] { return camera->get_segment_count() > published_count; });
      const TimePoint published_at = mesh.scheduler.now();
      mesh.run_until([&] { return layer_counts.size() > result_count; });
      max_delay = std::max(max_delay, mesh.scheduler.now() - published_at);
    }
    return max_delay;
  }

  std::size_t count_parent_symbols() const {
    return mesh.get_sent_symbol_count(parents[0]) + mesh.get_sent_symbol_count(parents[1]);
  }

  /// Returns the parent that sends the next segment.
  std::size_t find_parent() {
    const std::size_t symbol_count = mesh.get_sent_symbol_count(parents[0]);
    play_segments(1);
    return parents[mesh.get_sent_symbol_count(parents[0]) > symbol_count ? 0 : 1];
  }

  std::uint64_t count_covered_requests() {
    return mesh.get_counter(child, "forwarder.covered_requests");
  }

  TestMesh mesh;
  std::size_t publisher = mesh.add_node(NodeRole::publisher);
  std::array<std::size_t, 2> parents{mesh.add_node(NodeRole::relay, {.custody_bytes = 0}),
                                     mesh.add_node(NodeRole::relay, {.custody_bytes = 0})};
  std::size_t child = mesh.add_node(NodeRole::relay, {.custody_bytes = 0});
  std::optional<Camera> camera;
  SegmentNumber next_segment = 0;
  bool is_playing = true;
  std::vector<std::size_t> layer_counts;
  std::vector<OperationHandle> fetches;
};

TEST_F(StandingRequestTest, FourOfFiveSegmentsArrivePromptlyWithoutARequest) {
  const std::uint64_t covered_count = count_covered_requests();
  EXPECT_LT(play_segments(10), 300ms);
  EXPECT_EQ(count_covered_requests() - covered_count, 8U);
  EXPECT_EQ(std::ranges::count(layer_counts, 0U), 0);
}

TEST_F(StandingRequestTest, NoSegmentFollowsTheLastOneThatWasFetched) {
  // The renewal makes four more segments stand, of which the child fetches none.
  for (std::uint64_t count = ~0ULL;
       std::exchange(count, count_covered_requests()) != count_covered_requests();)
    play_segments(1);
  is_playing = false;
  play_segments(2);
  const std::size_t symbol_count = count_parent_symbols();
  mesh.run_for(10s);
  EXPECT_EQ(count_parent_symbols(), symbol_count);
}

TEST_F(StandingRequestTest, ADeadParentIsReplacedBeforeTheNextSegmentIsLate) {
  const std::size_t parent = find_parent();
  mesh.kill_node(parent);
  EXPECT_LT(play_segments(4), 1s);
  EXPECT_EQ(std::ranges::count(layer_counts, 0U), 0);
}

}  // namespace
}  // namespace ridgecast::test
