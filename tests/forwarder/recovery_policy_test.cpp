#include "forwarder/backbone_recovery.hpp"
#include "forwarder/local_fetch.hpp"
#include "forwarder/phone_recovery.hpp"
#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

/// Runs both policies on the same events, with no requester or selector.
class RecoveryPolicyTest : public StageTest {
 protected:
  RecoveryPolicyTest() {
    entry.upstream.neighbor = neighbor;
    entry.upstream.playback_layer_count = 1;
    phone_link.set_authenticator(authenticator);
  }

  /// Returns the time until the next request, once a symbol has arrived without its manifest.
  Duration measure_gap_timeout(RecoveryPolicy& policy) {
    policy.send_request(entry, create_request(0), 1);
    run_for(200ms);
    for (int sample = 0; sample < 20; ++sample) {
      run_blocked_for(100ms);
      radio.statistics.sampled_at = scheduler.now();
      radio.statistics.busy_time += 50ms;
      face.get_channel();
      phone_link.get_face(0).get_channel();
    }
    EXPECT_TRUE(policy.on_reception(neighbor, {&entry, BlockAssembler::Outcome::held, 0}));
    return entry.upstream.retry_at - scheduler.now();
  }

  void receive_corrupt_symbols(RecoveryPolicy& policy) {
    for (int index = 0; index < 4; ++index)
      EXPECT_FALSE(policy.on_reception(neighbor, {&entry, BlockAssembler::Outcome::corrupt, 0}));
  }

  Neighbor neighbor{0, LinkAddress{1}};
  BlockAssembler assembler{store, nullptr};
  FakeNeighborFeedback feedback;
  LinkLayer phone_link{environment, {&radio}, NodeRole::phone};
  BackboneRecovery backbone{environment, face, assembler, feedback};
  PhoneRecovery phone{environment, phone_link.get_face(0), assembler, feedback};
  LocalFetch fetch{environment, table, {.stream = stream, .timeout = 10s}, [](const auto&) {}};
  PendingEntry& entry = fetch.get_entry();
};

TEST_F(RecoveryPolicyTest, PoleAsksForALostManifestAtOnce) {
  EXPECT_LE(measure_gap_timeout(backbone), 25ms);
}

TEST_F(RecoveryPolicyTest, PhoneWaitsForAManifestThatMayBeRepeated) {
  EXPECT_GT(measure_gap_timeout(phone), 100ms);
}

TEST_F(RecoveryPolicyTest, OnlyAPhoneAvoidsTheSenderOfCorruptSymbols) {
  receive_corrupt_symbols(backbone);
  EXPECT_EQ(feedback.avoidance_count, 0);
  receive_corrupt_symbols(phone);
  EXPECT_EQ(feedback.avoidance_count, 1);
}

TEST_F(RecoveryPolicyTest, OnlyAPhoneOmitsTheRequestForAnAnnouncedBroadcast) {
  record_notice(entry.state, {.key = entry.get_key(), .ceiling = 2}, scheduler.now());
  entry.state.sample_phase = 1;
  RequestTerms terms = entry.merge_terms();
  EXPECT_FALSE(backbone.try_omit_request(entry, terms, true));
  EXPECT_TRUE(phone.try_omit_request(entry, terms, true));
  EXPECT_TRUE(entry.recovery.is_group_member());
  EXPECT_EQ(entry.get_ceiling(), 2);
}

TEST_F(RecoveryPolicyTest, CongestedPoleNeedsAStatusOnlyFromASilentNeighbor) {
  face.get_estimator().set_contenders({.max_count = 72});
  const auto send_request = [&] {
    backbone.send_request(entry, create_request(0), 1);
    run_for(1ms);
    return requests.back().second;
  };
  EXPECT_FALSE(send_request().needs_no_status);
  for (int sample = 0; sample < 25; ++sample) {
    face.get_pause().extend_pause(1s, scheduler.now());
    run_blocked_for(100ms);
    radio.statistics.sampled_at = scheduler.now();
    radio.statistics.busy_time += 80ms;
    face.get_channel();
  }
  EXPECT_FALSE(send_request().needs_no_status);
  EXPECT_TRUE(entry.recovery.is_unanswered());
  face.record_reception(neighbor.address, {});
  EXPECT_TRUE(send_request().needs_no_status);
  EXPECT_FALSE(entry.recovery.is_unanswered());
  EXPECT_GT(entry.upstream.retry_at, scheduler.now() + 500ms);
  EXPECT_LT(entry.upstream.retry_at, scheduler.now() + 3s);
}

TEST_F(RecoveryPolicyTest, OnlyTheSecondRepairOfABlockAsksForItsPackets) {
  const Segment segment = create_segment(0);
  CachedSegment& cached = store.insert_manifest(*stream, segment.manifest);
  table.set_segment(entry, cached);
  store.insert_packet(cached, 0, 0, segment.layers[0][0]);
  entry.is_listener = true;
  for (int index = 0; index < 2; ++index) {
    backbone.send_request(entry, create_request(0), 1);
    run_for(1ms);
    EXPECT_EQ(requests.back().second.is_repeated_repair, index > 0);
  }
}

TEST_F(RecoveryPolicyTest, DataFromAnotherNeighborAnswersNoRequest) {
  backbone.send_request(entry, create_request(0), 1);
  EXPECT_FALSE(
      backbone.on_reception({0, LinkAddress{2}}, {&entry, BlockAssembler::Outcome::held, 0}));
  EXPECT_TRUE(entry.recovery.is_unanswered());
}

}  // namespace
}  // namespace ridgecast
