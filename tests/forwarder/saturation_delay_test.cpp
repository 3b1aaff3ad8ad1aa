#include "forwarder/backbone_recovery.hpp"
#include "forwarder/local_fetch.hpp"
#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

class SaturationDelayTest : public StageTest {
 protected:
  SaturationDelayTest() {
    entry.upstream.neighbor = Neighbor{0, LinkAddress{1}};
    face.get_estimator().set_contenders({.max_count = 50});
  }

  void run_busy_for(Duration duration, double busy_ratio) {
    for (; duration > 0s; duration -= 100ms) {
      run_blocked_for(100ms);
      radio.statistics.sampled_at = scheduler.now();
      radio.statistics.busy_time += from_seconds(0.1 * busy_ratio);
      face.get_channel();
    }
  }

  Duration get_delay() { return face.get_channel().compute_saturation_delay(); }

  void send_request() {
    policy.send_request(entry, create_request(0), kMaxLayerCount);
    run_blocked_for(1ms);
  }

  bool is_retry_omitted() {
    RequestTerms terms = entry.merge_terms();
    return policy.try_omit_request(entry, terms, false);
  }

  BlockAssembler assembler{store, nullptr};
  FakeNeighborFeedback feedback;
  BackboneRecovery policy{environment, face, assembler, feedback};
  LocalFetch fetch{environment, table, {.stream = stream, .timeout = 10s}, [](const auto&) {}};
  PendingEntry& entry = fetch.get_entry();
};

TEST_F(SaturationDelayTest, FollowsAJamButNotTheBurstsOfSegments) {
  for (int segment = 0; segment < 5; ++segment) {
    run_busy_for(400ms, 0.97);
    EXPECT_EQ(get_delay(), 0s);
    run_busy_for(1600ms, 0.7);
  }
  run_busy_for(1200ms, 0.95);
  EXPECT_EQ(get_delay(), ChannelState::kMaxSaturationDelay);
  run_busy_for(700ms, 0.7);
  EXPECT_EQ(get_delay(), 0s);
}

TEST_F(SaturationDelayTest, OnlyAChannelWithLessIdleTimeThanTheMeshLeavesIsJammed) {
  radio.properties.unicast_mbps = 400;
  run_busy_for(2s, 0.965);
  EXPECT_FALSE(face.get_channel().is_jammed());
  run_busy_for(300ms, 0.985);
  EXPECT_TRUE(face.get_channel().is_jammed());
  face.send_message(kBroadcastAddress, MessageType::routing, {});
  run_blocked_for(1ms);
  EXPECT_EQ(radio.frames.at(0).category, AccessCategory::video);
  // The long aggregates of a slow radio leave as little.
  radio.properties.unicast_mbps = 50;
  run_busy_for(1s, 0.985);
  EXPECT_FALSE(face.get_channel().is_jammed());
}

TEST_F(SaturationDelayTest, IsZeroWithFewContenders) {
  face.get_estimator().set_contenders({.max_count = 20});
  run_busy_for(2s, 0.95);
  EXPECT_EQ(get_delay(), 0s);
}

TEST_F(SaturationDelayTest, RequestIsNotRepeatedWhileASaturatedDriverHoldsIt) {
  run_busy_for(2s, 0.95);
  send_request();
  run_busy_for(1s, 0.95);
  EXPECT_TRUE(is_retry_omitted());
  radio.frames.clear();
  EXPECT_FALSE(is_retry_omitted());
}

TEST_F(SaturationDelayTest, LastingBacklogDoesNotPreventRetries) {
  run_busy_for(2s, 0.95);
  send_request();
  run_busy_for(ChannelState::kMaxSaturationDelay, 0.95);
  EXPECT_FALSE(is_retry_omitted());
}

TEST_F(SaturationDelayTest, BacklogOnAChannelWithIdleTimeDelaysNoRetry) {
  run_busy_for(2s, 0.8);
  send_request();
  EXPECT_FALSE(is_retry_omitted());
}

TEST_F(SaturationDelayTest, ManyContendersDelayEveryRepetitionBelowSaturation) {
  face.get_estimator().set_contenders({.max_count = 100, .count = 100});
  run_busy_for(2s, 0.86);
  ASSERT_EQ(get_delay(), 0s);
  send_request();
  EXPECT_GT(entry.upstream.retry_at, scheduler.now() + 700ms);
  run_busy_for(1s, 0.86);
  EXPECT_TRUE(is_retry_omitted());
  policy.on_status(entry, {.key = entry.get_key(), .sequence = 1, .ceiling = 1});
  EXPECT_GT(entry.upstream.retry_at, scheduler.now() + 2s);
  // The neighbour's driver is still retrying the manifest that this symbol has overtaken.
  policy.on_reception(*entry.upstream.neighbor, {&entry, BlockAssembler::Outcome::held, 0});
  EXPECT_GT(entry.upstream.retry_at, scheduler.now() + 300ms);
}

// A pole that does not hear a jam loses most frames to its jammed neighbour.
TEST_F(SaturationDelayTest, SaturatedNeighborDelaysOnlyRetriesForEnhancementLayers) {
  face.get_estimator().add_report(LinkAddress{1}, {.busy_ratio = 0.96}, scheduler.now());
  run_busy_for(1s, 0.2);
  send_request();
  EXPECT_LT(policy.compute_retry_time(entry), scheduler.now() + 200ms);
  const Segment segment = create_segment(0);
  table.set_segment(entry, store.insert_manifest(*stream, segment.manifest));
  store.insert_layer(*entry.segment, 0, segment.layers[0]);
  EXPECT_GT(policy.compute_retry_time(entry), scheduler.now() + 2s);
}

}  // namespace
}  // namespace ridgecast
