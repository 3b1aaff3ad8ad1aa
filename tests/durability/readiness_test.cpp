#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

class ReadinessTest : public SiteFixture {
 protected:
  /// Links each pole only to the next. The publisher is stopped.
  void build_chain(std::size_t count, double loss_ratio) {
    pole_count = count;
    add_node(NodeRole::publisher);
    stop_node(kPublisher);
    for (std::size_t pole = 1; pole <= count; ++pole) {
      add_node(NodeRole::relay);
      if (pole > 1) set_link(pole - 1, pole, loss_ratio);
    }
    run_for(20s);
  }

  StreamId publish_clip_record(std::size_t index) {
    const auto name = ndn::Name::parse_uri("/site/" + std::to_string(clip_count++)).value();
    const StreamPtr clip =
        sign_stream({.name = name, .version = 1, .layer_kbps = {1}, .segment_count = 1}, crew)
            .value();
    EXPECT_TRUE(get_directory(index).publish_record(clip->packet, crew.certificate->packet));
    return newest_clip = clip->id;
  }

  /// Stops the poles from `first` on, and starts them together once pole 1 has new records.
  /// Expects that none becomes ready without those within `timeout`.
  void expect_restart_to_catch_up(std::size_t first, std::size_t record_count, Duration timeout) {
    for (std::size_t pole = first; pole <= pole_count; ++pole) stop_node(pole);
    std::vector<StreamId> clips;
    while (clips.size() < record_count) clips.push_back(publish_clip_record(1));
    run_for(10s);
    for (std::size_t pole = first; pole <= pole_count; ++pole) restart_node(pole);
    for (const TimePoint start = scheduler.now(); scheduler.now() < start + timeout;
         run_for(100ms)) {
      for (std::size_t pole = first; pole <= pole_count; ++pole) {
        const Directory& directory = get_directory(pole);
        const auto is_known = std::bind_front(&Directory::is_stream_known, &directory);
        ASSERT_TRUE(!directory.is_ready() || std::ranges::all_of(clips, is_known))
            << "pole " << pole << ", " << to_seconds(scheduler.now() - start)
            << " s after its start";
      }
    }
    EXPECT_TRUE(wait_until_ready(5s));
    run_for(30s);
  }

  Identity crew = create_publisher();
  std::size_t clip_count = 0;
  StreamId newest_clip{};
};

TEST_F(ReadinessTest, AChainThatRestartsWaitsForTheRecordsOfItsFirstPole) {
  build_chain(24, 0.2);
  for (int round = 0; round < 5; ++round) expect_restart_to_catch_up(2, 41, 30s);
}

TEST_F(ReadinessTest, PolesThatCatchUpTogetherDoNotAskEachOtherForNames) {
  build_chain(3, 0);
  publish_clip_record(1);
  run_for(5s);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) stop_node(pole);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) restart_node(pole);
  run_for(1s);
  ASSERT_FALSE(get_directory(2).is_ready());
  std::size_t query_count = 0;
  count_messages(MessageType::name_query, query_count);
  EXPECT_TRUE(resolve_name(2, "/site/0"));
  EXPECT_LE(query_count, 2);
}

TEST_F(ReadinessTest, PolesThatRestartBehindALossyLinkWaitForTheSite) {
  build_chain(5, 0);
  set_link(2, 3, 0.4);
  // A pole gives up on a neighbour whose handshake takes 10 s.
  for (int round = 0; round < 30; ++round) expect_restart_to_catch_up(3, 1, 10s);
}

TEST_F(ReadinessTest, APoleThatHearsOnlySummariesFor20SecondsWaitsForItsNeighbor) {
  build_chain(3, 0);
  expect_restart_to_catch_up(3, 1, 10s);
  // The pole restarts 10 s from now.
  frame_filter = [this, end = scheduler.now() + 30s](std::size_t sender, std::size_t receiver,
                                                     Bytes& wire) {
    return (sender != 3 && receiver != 3) || scheduler.now() >= end ||
           has_message(wire, MessageType::directory_summary);
  };
  expect_restart_to_catch_up(3, 1, 30s);
}

TEST_F(ReadinessTest, APoleWithMissedRecordsKeepsItsNeighborWaitingForThem) {
  build_chain(3, 0);
  expect_restart_to_catch_up(2, 1, 10s);
  // Poles 2 and 3 restart 10 s from now, and first agree with each other. Pole 2 then loses pole 1
  // just after it has pulled the new record, and pole 3's pull of it fails for longer than 3 s.
  const TimePoint start = scheduler.now() + 10s;
  bool has_pulled = false;
  frame_filter = [&](std::size_t sender, std::size_t, Bytes& wire) {
    if (scheduler.now() <= start || scheduler.now() >= start + 7s) return true;
    has_pulled = has_pulled || get_directory(2).is_stream_known(newest_clip);
    if (sender == 1) return scheduler.now() >= start + 1500ms && !has_pulled;
    return !has_pulled || (!has_message(wire, MessageType::directory_records) &&
                           !has_message(wire, MessageType::directory_push));
  };
  expect_restart_to_catch_up(2, 1, 15s);
  frame_filter = {};
}

TEST_F(ReadinessTest, ARingStopsWaitingWhenTheReadyPoleIsGone) {
  build_chain(5, 0);
  set_link(2, 5, 0);
  for (std::size_t pole = 2; pole <= pole_count; ++pole) stop_node(pole);
  publish_clip_record(1);
  run_for(10s);
  frame_filter = [](std::size_t sender, std::size_t, Bytes& wire) {
    return sender != 1 || has_message(wire, MessageType::directory_summary);
  };
  for (std::size_t pole = 2; pole <= pole_count; ++pole) restart_node(pole);
  run_for(4s);
  EXPECT_FALSE(get_directory(4).is_ready());
  stop_node(1);
  EXPECT_TRUE(wait_until_ready(4s));
}

TEST_F(ReadinessTest, ASiteBecomesReadyWhileACrewPublishes) {
  build_chain(12, 0.1);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) restart_node(pole);
  Timer timer(scheduler, [&] {
    publish_clip_record(1);
    timer.start_after(1s);
  });
  timer.start_after(0s);
  EXPECT_TRUE(wait_until_ready(10s));
}

TEST_F(ReadinessTest, TwoEmptyPolesDoNotTakeThemselvesForANewSite) {
  build_chain(3, 0);
  EXPECT_EQ(get_error(resolve_name(3, "/site/0")), ErrorCode::not_found);
  publish_clip_record(1);
  run_for(10s);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) stop_node(pole);
  wipe_node(2);
  wipe_node(3);
  run_for(20s);
  for (const std::size_t index : {std::size_t{2}, std::size_t{3}, add_phone(3)}) {
    EXPECT_EQ(get_error(resolve_name(index, "/site/0")), ErrorCode::not_ready) << index;
  }
  restart_node(1);
  run_for(10s);
  EXPECT_TRUE(resolve_name(3, "/site/0"));
  EXPECT_EQ(get_error(resolve_name(3, "/site/missing")), ErrorCode::not_found);
}

}  // namespace
}  // namespace ridgecast::test
