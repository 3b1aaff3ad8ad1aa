#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using HandoverTest = SiteFixture;

bool is_routing_broadcast(ByteSpan wire) {
  bool is_found = false;
  visit_messages(decode_frame(wire).value(), [&](MessageType type, ByteSpan body) {
    is_found |= type == MessageType::routing && (body[0] & 1) != 0;
  });
  return is_found;
}

TEST_F(HandoverTest, AcknowledgedClipSurvivesAnImmediatePowerLossOfTheWholeSite) {
  build_site(10);
  const StreamPtr clip = hand_over_clip("/site/goal");
  EXPECT_EQ(get_node(kPublisher).get_custody_used_bytes(), 0);
  const std::vector<std::size_t> custodians = list_custodians();
  ASSERT_EQ(custodians.size(), kCustodyCopyCount);
  EXPECT_LE(custodians.back(), 4);

  stop_node(kPublisher);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) restart_node(pole);
  wipe_node(custodians[0]);
  wipe_node(custodians[1]);
  run_for(5s);
  expect_retrievable(pole_count, clip);
}

TEST_F(HandoverTest, BaseLayersSurviveAPublisherThatDiesDuringHandover) {
  build_site(10, 0);
  run_for(5s);
  const auto publication = start_publication(kPublisher, "/site/goal", StreamKind::clip);
  const std::vector<Bytes> payloads = make_payloads(0, {8000, 12'000, 20'000, 4'000'000});
  ASSERT_TRUE(publication->append_segment(payloads));
  ASSERT_TRUE(publication->finish_stream(kSegmentDuration));
  std::size_t sent_bytes = 0;
  frame_filter = [&](std::size_t sender, std::size_t, Bytes& wire) {
    return sender != kPublisher || (sent_bytes += wire.size()) < 1'000'000;
  };
  run_for(15s);
  const PublicationStatus status = publication->get_status();
  ASSERT_EQ(status.base_acknowledged_count, 1);
  ASSERT_EQ(status.fully_acknowledged_count, 0);

  const auto segment =
      fetch_segment(pole_count, {.stream = status.stream, .purpose = Purpose::transfer});
  ASSERT_TRUE(segment) << segment.error().message;
  EXPECT_TRUE(assemble_layer(*segment, 0) == payloads[0]);
}

TEST_F(HandoverTest, TransferPrefersACustodianToAPublisherBehindLossyLinks) {
  build_site(6, 0);
  const StreamPtr clip = hand_over_clip("/site/goal");
  std::map<std::size_t, unsigned> hello_counts;
  frame_filter = [&](std::size_t sender, std::size_t receiver, Bytes& wire) {
    if (sender != kPublisher) return true;
    return !has_message(wire, MessageType::block_symbol) &&
           (!is_routing_broadcast(wire) || ++hello_counts[receiver] % 10 == 0);
  };
  run_for(60s);
  ASSERT_TRUE(
      run_until([&] { return get_node(pole_count).get_router().is_route_lossy(clip->origin); }));
  expect_retrievable(pole_count, clip);
}

TEST_F(HandoverTest, PublishingPoleCountsAsOneCustodian) {
  build_site(3);
  write_clip(*start_publication(2, "/site/goal", StreamKind::clip));
  wait_until_safe(2);
  EXPECT_THAT(list_custodians(), ElementsAre(1, 2, 3));
}

TEST_F(HandoverTest, TwoPolesAreNeverEnough) {
  build_site(2);
  write_clip(*start_publication(kPublisher, "/site/goal", StreamKind::clip));
  run_for(120s);
  const PublicationStatus status = get_newest_status();
  EXPECT_FALSE(status.is_safe_to_leave);
  EXPECT_EQ(status.min_copy_count, 2);
  EXPECT_EQ(status.base_acknowledged_count, 0);
  EXPECT_EQ(status.backlog_bytes, get_node(1).get_custody_used_bytes());
}

TEST_F(HandoverTest, GoesFartherPastFullFailingAndDeadPoles) {
  build_site(8, 0.1, {1000});
  run_for(5s);
  get_storage(2).set_failing(true);
  stop_node(3);
  const StreamPtr clip = hand_over_clip("/site/goal");
  EXPECT_THAT(list_custodians(), ElementsAre(4, 5, 6));
  stop_node(kPublisher);
  expect_retrievable(1, clip);
}

TEST_F(HandoverTest, ReplacesAPoleThatAnswersButReceivesNoVideo) {
  build_site(3, 0);
  const std::size_t stalled_pole = add_node(NodeRole::relay);
  set_link(kPublisher, stalled_pole);
  run_for(10s);
  frame_filter = [&](std::size_t, std::size_t receiver, Bytes& wire) {
    return receiver != stalled_pole || !has_message(wire, MessageType::block_symbol);
  };
  write_clip(*start_publication(kPublisher, "/site/goal", StreamKind::clip));
  run_for(25s);
  EXPECT_EQ(get_newest_status().min_copy_count, 2);
  wait_until_safe();
  EXPECT_THAT(list_custodians(), ElementsAre(1, 2, 3));
}

TEST_F(HandoverTest, FullPoleKeepsWhatItHasAcknowledged) {
  constexpr std::uint64_t kCapacityBytes = 700'000;
  build_site(6, 0.1, {kCapacityBytes});
  const StreamPtr first = hand_over_clip("/site/first");
  hand_over_clip("/site/second", 100);
  EXPECT_LE(get_node(1).get_custody_used_bytes(), kCapacityBytes);

  stop_node(kPublisher);
  for (std::size_t pole = 2; pole <= pole_count; ++pole) wipe_node(pole);
  run_for(5s);
  expect_retrievable(pole_count, first);
}

TEST_F(HandoverTest, PublisherResumesAfterAPowerLoss) {
  build_site(6);
  write_clip(*start_publication(kPublisher, "/site/goal", StreamKind::clip));
  ASSERT_TRUE(run_until([&] { return !list_custodians().empty(); }));
  restart_node(kPublisher);
  EXPECT_FALSE(get_newest_status().is_safe_to_leave);
  const StreamPtr clip = wait_until_safe();
  stop_node(kPublisher);
  expect_retrievable(pole_count, clip);
}

TEST_F(HandoverTest, PowerLossAtAnyMomentPublishesAWholeClipOrNothing) {
  build_site(4, 0);
  std::size_t published_count = 0;
  for (int delay_ms = 0; delay_ms <= 100; delay_ms += 10) {
    run_for(5s);
    const std::string name = "/site/" + std::to_string(delay_ms);
    write_clip(*start_publication(kPublisher, name, StreamKind::clip));
    run_for(std::chrono::milliseconds(delay_ms));
    restart_node(kPublisher);
    run_for(15s);
    EXPECT_EQ(get_node(kPublisher).get_custody_used_bytes(), 0) << name;
    if (const auto clip = resolve_name(pole_count, name)) {
      ++published_count;
      expect_retrievable(pole_count, *clip);
    }
  }
  EXPECT_THAT(published_count, testing::AllOf(testing::Gt(0), testing::Lt(11)));
}

TEST_F(HandoverTest, CameraThatIsCutOffHandsOverLaterEvenAfterARestart) {
  constexpr SegmentNumber kSegmentCount = 40;
  build_site(6);
  auto feed = start_publication(kPublisher, "/site/main", StreamKind::live);
  for (SegmentNumber segment = 0; segment < kSegmentCount; ++segment) {
    if (segment == 5) set_connected(kPublisher, false);
    ASSERT_TRUE(feed->append_segment(make_payloads(segment)));
    run_for(kSegmentDuration);
  }
  EXPECT_LE(feed->get_status().base_acknowledged_count, 5);
  feed.reset();
  restart_node(kPublisher);
  set_connected(kPublisher, true);
  const StreamPtr stream = wait_until_safe();
  EXPECT_EQ(get_newest_status().fully_acknowledged_count, kSegmentCount);

  wipe_node(kPublisher);
  run_for(5s);
  expect_retrievable(pole_count, stream, 0, 0, kSegmentCount);
}

TEST_F(HandoverTest, FailingPublisherDiskPublishesNoClipButKeepsAFeedOnAir) {
  build_site(4);
  get_storage(kPublisher).set_failing(true);
  const auto clip = start_publication(kPublisher, "/site/goal", StreamKind::clip);
  write_clip(*clip);
  const auto feed = start_publication(kPublisher, "/site/main", StreamKind::live);
  ASSERT_TRUE(feed->append_segment(make_payloads(0)));
  run_for(10s);

  EXPECT_EQ(clip->get_status().error.value().code, ErrorCode::storage_failure);
  EXPECT_EQ(get_error(resolve_name(1, "/site/goal")), ErrorCode::not_found);
  EXPECT_THAT(feed->get_status().storage_warning, testing::Not(IsEmpty()));
  EXPECT_EQ(feed->get_status().fully_acknowledged_count, 1);
}

TEST_F(HandoverTest, AbandonedClipLeavesNothing) {
  build_site(3);
  run_for(2s);
  auto clip = start_publication(kPublisher, "/site/goal", StreamKind::clip);
  ASSERT_TRUE(clip->append_segment(make_payloads(0)));
  EXPECT_EQ(get_error(clip->append_segment({Bytes(1)})), ErrorCode::invalid_input);
  clip.reset();
  run_for(5s);
  EXPECT_EQ(get_error(resolve_name(1, "/site/goal")), ErrorCode::not_found);
  EXPECT_EQ(get_node(kPublisher).get_custody_used_bytes(), 0);
  EXPECT_THAT(get_node(kPublisher).get_producer()->list_publications(), IsEmpty());
}

TEST_F(HandoverTest, PacketsFitTheSmallestMtu) {
  mtu = 900;
  build_site(3);
  const Segment segment = fetch_segment(1, {.stream = hand_over_clip("/site/goal")}).value();
  for (const Buffer& packet : segment.layers.at(0)) {
    EXPECT_LE(packet.size() + kBlockFrameOverhead, mtu);
  }
}

}  // namespace
}  // namespace ridgecast::test
