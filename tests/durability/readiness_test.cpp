#include "directory/records.hpp"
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
    return clip->id;
  }

  /// Stops the poles from `first` on, and starts them together once pole 1 has new records.
  /// Expects that none becomes ready without those within `timeout`.
  void expect_restart_to_catch_up(std::size_t first, std::size_t record_count, Duration timeout) {
    for (std::size_t pole = first; pole <= pole_count; ++pole) stop_node(pole);
    std::vector<StreamId> clips;
    while (clips.size() < record_count) clips.push_back(publish_clip_record(1));
    has_missed_records = [clips](const Directory& directory) {
      return std::ranges::all_of(clips, std::bind_front(&Directory::is_stream_known, &directory));
    };
    expect_stopped_poles_to_catch_up(first, timeout);
  }

  /// Starts the poles from `first` on in 10 s. None may become ready before has_missed_records().
  void expect_stopped_poles_to_catch_up(std::size_t first, Duration timeout) {
    run_for(10s);
    for (std::size_t pole = first; pole <= pole_count; ++pole) restart_node(pole);
    for (const TimePoint start = scheduler.now(); scheduler.now() < start + timeout;
         run_for(100ms)) {
      for (std::size_t pole = first; pole <= pole_count; ++pole) {
        const Directory& directory = get_directory(pole);
        ASSERT_TRUE(!directory.is_ready() || has_missed_records(directory))
            << "pole " << pole << ", " << to_seconds(scheduler.now() - start)
            << " s after its start";
      }
    }
    EXPECT_TRUE(wait_until_ready(5s));
    run_for(30s);
  }

  /// The poles from 2 on restart 10 s from now, and first agree with each other. Pole 2 then loses
  /// pole 1 just after it has pulled the missed records, and for longer than 3 s neither a push
  /// nor a pull of them reaches the last pole.
  void delay_records_for_last_pole() {
    frame_filter = [this, start = scheduler.now() + 10s, has_pulled = false](
                       std::size_t sender, std::size_t receiver, Bytes& wire) mutable {
      if (scheduler.now() <= start || scheduler.now() >= start + 7s) return true;
      has_pulled = has_pulled || has_missed_records(get_directory(2));
      if (sender == 1) return scheduler.now() >= start + 1500ms && !has_pulled;
      return !has_pulled || receiver != pole_count ||
             (!has_message(wire, MessageType::directory_records) &&
              !has_message(wire, MessageType::directory_push));
    };
  }

  Identity crew = create_publisher();
  std::size_t clip_count = 0;
  std::function<bool(const Directory&)> has_missed_records;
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
  delay_records_for_last_pole();
  expect_restart_to_catch_up(2, 1, 15s);
}

TEST_F(ReadinessTest, APoleThatGotMissedRecordsByAPushKeepsItsNeighborWaitingForThem) {
  build_chain(4, 0);
  expect_restart_to_catch_up(2, 1, 10s);
  delay_records_for_last_pole();
  expect_restart_to_catch_up(2, 1, 15s);
}

TEST_F(ReadinessTest, APoleKeepsItsNeighborWaitingForAClearanceThatReplacesARecord) {
  build_chain(3, 0);
  const Announcement announcement{AnnouncementId{1}, SiteTime(1), "Leave the field", {}};
  publish_record(1, sign_announcement(announcement, site));
  run_for(10s);
  for (std::size_t pole = 2; pole <= pole_count; ++pole) stop_node(pole);
  publish_record(1, sign_clearance({announcement.id}, site));
  has_missed_records = [](const Directory& directory) {
    return directory.list_announcements().empty();
  };
  delay_records_for_last_pole();
  expect_stopped_poles_to_catch_up(2, 15s);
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
