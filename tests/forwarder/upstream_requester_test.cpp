#include "forwarder/upstream_requester.hpp"

#include "forwarder/local_fetch.hpp"
#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

/// Its selector takes the next link address whenever one is avoided.
class UpstreamRequesterTest : public StageTest, public UpstreamSelector {
 protected:
  Choice select_upstream(PendingEntry&, const RequestTerms&) override { return neighbor; }
  void avoid_neighbor(Neighbor, Duration) override {
    neighbor.address = LinkAddress{static_cast<std::uint64_t>(neighbor.address) + 1};
  }
  void report_liveness(Neighbor, bool has_replied) override {
    silence_count += has_replied ? 0 : 1;
  }

  void update_for(Duration duration) {
    for (; duration > 0s; duration -= 1ms) {
      requester.update_request(entry, entry.merge_terms());
      run_for(1ms);
    }
  }

  void receive_status(std::optional<ErrorCode> refusal, std::uint8_t ceiling) {
    requester.on_status(entry, neighbor,
                        {entry.get_key(), entry.recovery.get_sequence(), refusal, ceiling});
  }

  void receive_all_layers() {
    cache_segment(0);
    table.set_segment(entry, *store.find_segment(entry.get_key()));
    requester.on_reception(neighbor, {&entry, BlockAssembler::Outcome::stored, 1});
    run_for(1ms);
  }

  Neighbor neighbor{0, LinkAddress{1}};
  unsigned silence_count = 0;
  BlockAssembler assembler{store, nullptr};
  UpstreamRequester requester =
      create_upstream_requester(NodeRole::relay, environment, link, store, assembler, *this);
  LocalFetch fetch{
      environment, table, {.stream = stream, .layer_count = 2, .timeout = 5s}, [](const auto&) {}};
  PendingEntry& entry = fetch.get_entry();
};

TEST_F(UpstreamRequesterTest, SendsAnotherRequestOnlyForAWaiterThatNeedsMore) {
  update_for(2ms);
  const LocalFetch smaller(environment, table, {.stream = stream, .layer_count = 1},
                           [](const auto&) {});
  update_for(2ms);
  EXPECT_EQ(requests.size(), 1);
  const LocalFetch larger(environment, table, {.stream = stream, .layer_count = 3},
                          [](const auto&) {});
  update_for(2ms);
  ASSERT_EQ(requests.size(), 2);
  EXPECT_EQ(requests[1].second.playback_layer_count, 3);
}

TEST_F(UpstreamRequesterTest, AsksACongestedChannelForMoreLayersOnlyAfterThePause) {
  face.get_estimator().set_contenders({.max_count = 72});
  for (int sample = 0; sample < 10; ++sample) {
    run_blocked_for(100ms);
    radio.statistics.sampled_at = scheduler.now();
    radio.statistics.busy_time += 85ms;
    face.get_channel();
  }
  face.get_pause().extend_pause(50ms, scheduler.now());
  update_for(2ms);
  receive_status(std::nullopt, 4);
  const LocalFetch larger(environment, table, {.stream = stream, .layer_count = 3},
                          [](const auto&) {});
  update_for(40ms);
  EXPECT_EQ(requests.size(), 1);
  update_for(20ms);
  ASSERT_EQ(requests.size(), 2);
  EXPECT_EQ(requests[1].second.playback_layer_count, 3);
}

TEST_F(UpstreamRequesterTest, RepeatsTheRequestAndThenReplacesASilentNeighbor) {
  update_for(200ms);
  EXPECT_GE(requests.size(), 3);
  EXPECT_EQ(requests.back().first, LinkAddress{1});
  update_for(200ms);
  EXPECT_EQ(silence_count, 1);
  EXPECT_EQ(requests.back().first, LinkAddress{2});
}

TEST_F(UpstreamRequesterTest, AsksAgainOnlyForMissingPackets) {
  const Segment segment = create_segment(0);
  table.set_segment(entry, store.insert_manifest(*stream, segment.manifest));
  store.insert_layer(*entry.segment, 0, segment.layers[0]);
  update_for(2ms);
  const BlockRequest& request = requests.at(0).second;
  EXPECT_TRUE(request.has_manifest);
  ASSERT_EQ(request.missing.size(), layout->layers[1].block_count);
  EXPECT_EQ(request.missing[0].block, layout->layers[1].first_block);
}

TEST_F(UpstreamRequesterTest, RequestsMoreLayersFromANearbyCopyThanTheEarlierTargetHad) {
  const LocalFetch transfer(environment, table,
                            {.stream = stream, .layer_count = 3, .purpose = Purpose::transfer},
                            [](const auto&) {});
  entry.selection.search.target_layer_count = 1;
  entry.selection.copy.layer_count = 2;
  update_for(2ms);
  EXPECT_EQ(requests.at(0).second.transfer_layer_count, 2);
}

TEST_F(UpstreamRequesterTest, CancelsAnUnacknowledgedRequestWhenItsDataIsComplete) {
  update_for(1ms);
  receive_all_layers();
  ASSERT_EQ(requests.size(), 2);
  EXPECT_EQ(requests[1].second.lifetime, 0s);
}

TEST_F(UpstreamRequesterTest, DoesNotCancelAnAcknowledgedRequestWhenItsDataIsComplete) {
  update_for(1ms);
  receive_status(std::nullopt, 2);
  receive_all_layers();
  EXPECT_EQ(requests.size(), 1);
}

TEST_F(UpstreamRequesterTest, TakesACeilingOnlyFromTheNeighborThatItAsked) {
  update_for(2ms);
  requester.on_status(entry, {0, LinkAddress{9}}, {.key = entry.get_key(), .ceiling = 1});
  EXPECT_EQ(entry.get_ceiling(), 4);
  receive_status(std::nullopt, 3);
  EXPECT_EQ(entry.get_ceiling(), 3);
  EXPECT_EQ(entry.state.get_ceiling(scheduler.now()), 3);
}

TEST_F(UpstreamRequesterTest, FailsItsWaitersOnlyAfterSeveralNeighborsRefuse) {
  while (!fetch.failure) {
    update_for(1ms);
    if (entry.upstream.neighbor) receive_status(ErrorCode::congestion, 0);
  }
  EXPECT_EQ(fetch.failure, ErrorCode::congestion);
  EXPECT_EQ(requests.back().first, LinkAddress{6});
}

TEST_F(UpstreamRequesterTest, PhoneTakesTheRefusalOfAnEdgeQueryAsFinal) {
  const LocalFetch query(environment, table,
                         {.stream = stream, .segment = kAnySegment, .layer_count = 0},
                         [](const auto&) {});
  query.get_entry().upstream.neighbor = neighbor;
  const auto policy = create_phone_refusal_policy(scheduler, site.random, store, *this);
  EXPECT_TRUE(policy->on_refusal(query.get_entry(), ErrorCode::congestion));
  EXPECT_FALSE(policy->on_refusal(query.get_entry(), ErrorCode::not_ready));
}

TEST_F(UpstreamRequesterTest, ExpiresAWaiterAtItsDeadline) {
  run_blocked_for(4999ms);
  requester.expire_waiters(entry);
  EXPECT_FALSE(fetch.failure);
  run_blocked_for(1ms);
  requester.expire_waiters(entry);
  EXPECT_EQ(fetch.failure, ErrorCode::timeout);
}

}  // namespace
}  // namespace ridgecast
