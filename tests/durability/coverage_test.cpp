#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

/// Whether an inventory may vouch for a node's list of names.
class CoverageTest : public SiteFixture {
 protected:
  Inventory check_coverage(std::size_t index, Duration timeout = kMaxRequestLifetime) {
    return await_result<Inventory>([&](auto on_done) {
             return get_node(index).get_inventory_service().start_inventory(nullptr, timeout,
                                                                            on_done);
           })
        .value();
  }

  StreamId publish_clip_record(std::size_t index, std::size_t number) {
    const StreamPtr clip =
        sign_stream({.name = ndn::Name::parse_uri("/site/" + std::to_string(number)).value(),
                     .version = 1,
                     .layer_kbps = {1},
                     .segment_count = 1},
                    crew)
            .value();
    EXPECT_TRUE(get_directory(index).publish_record(clip->packet, crew.certificate->packet));
    return clip->id;
  }

  Identity crew = create_publisher();
};

TEST_F(CoverageTest, PolesThatAnswerDoNotCountUntilTheirRecordsHaveArrived) {
  build_site(6, 0);
  const std::size_t phone = add_phone(1);
  run_for(5s);
  frame_filter = [](std::size_t, std::size_t receiver, Bytes& wire) {
    return receiver > 3 || !(has_message(wire, MessageType::directory_push) ||
                             has_message(wire, MessageType::directory_records));
  };
  const StreamId clip = publish_clip_record(6, 0);
  run_for(5s);
  ASSERT_FALSE(get_directory(1).is_stream_known(clip));
  for (const std::size_t index : {std::size_t{1}, phone}) {
    const Inventory inventory = check_coverage(index);
    EXPECT_EQ(inventory.unreachable_pole_count, 0);
    EXPECT_EQ(inventory.unsynchronized_pole_count, 3);
    EXPECT_FALSE(inventory.is_directory_complete());
  }

  frame_filter = {};
  EXPECT_TRUE(check_coverage(1).is_directory_complete());
  EXPECT_TRUE(get_directory(1).is_stream_known(clip));
}

TEST_F(CoverageTest, TheListIsCompleteWhileCrewsKeepPublishing) {
  build_site(16);
  run_for(5s);
  std::vector<StreamId> clips;
  Timer timer(scheduler, [&] {
    clips.push_back(publish_clip_record(1 + random.draw_index(pole_count), clips.size()));
    timer.start_after(200ms);
  });
  timer.start_after(0s);
  for (int round = 0; round < 10; ++round) {
    run_for(3s);
    const std::size_t earlier_count = clips.size();
    ASSERT_TRUE(check_coverage(1).is_directory_complete()) << round;
    for (const StreamId clip : std::span(clips).first(earlier_count))
      ASSERT_TRUE(get_directory(1).is_stream_known(clip));
  }
}

class RefusedRecordTest : public CoverageTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(RefusedRecordTest, APublisherStillKnowsThatItHasThePolesRecords) {
  build_site(4, 0);
  std::size_t clip_count = 0;
  while (clip_count < GetParam()) publish_clip_record(1, clip_count++);
  run_for(10s);
  const SiteTime site_time = site.certificate->not_before + 2h;
  const Identity valid_crew = std::exchange(
      crew,
      issue_identity(site, {KeyRole::publisher, site.certificate->prefix, "guest", site_time - 1h},
                     random));
  set_connected(kPublisher, false);
  const StreamId refused_clip = publish_clip_record(kPublisher, clip_count++);
  publish_clip_record(kPublisher, clip_count++);
  crew = valid_crew;
  publish_record(1, sign_site_time({0, site_time}, site));
  run_for(10s);
  set_connected(kPublisher, true);
  run_for(15s);
  ASSERT_FALSE(get_directory(1).is_stream_known(refused_clip));
  EXPECT_EQ(check_coverage(kPublisher).unsynchronized_pole_count, 0);

  frame_filter = [](std::size_t, std::size_t receiver, Bytes& wire) {
    return receiver != kPublisher || !(has_message(wire, MessageType::directory_push) ||
                                       has_message(wire, MessageType::directory_records));
  };
  const StreamId clip = publish_clip_record(4, clip_count++);
  run_for(5s);
  EXPECT_EQ(check_coverage(kPublisher).unsynchronized_pole_count, 4);
  frame_filter = {};
  EXPECT_TRUE(check_coverage(kPublisher).is_directory_complete());
  EXPECT_TRUE(get_directory(kPublisher).is_stream_known(clip));
}

// With 300 records, a reconciliation descends the hash tree.
INSTANTIATE_TEST_SUITE_P(RecordCounts, RefusedRecordTest, testing::Values(1, 300));

TEST_F(CoverageTest, ANewDiskCountsAsSilentOnlyUntilItHasSeenEveryPole) {
  build_site(5);
  hand_over_clip("/site/clip");
  run_for(5s);
  stop_node(1);
  stop_node(2);
  run_for(30s);
  EXPECT_TRUE(check_coverage(5).is_directory_complete());
  wipe_node(3);
  run_for(10s);
  EXPECT_FALSE(check_coverage(5).is_directory_complete());

  for (const std::size_t pole : {1, 2}) restart_node(pole);
  run_for(10s);
  for (const std::size_t pole : {4, 5}) {
    wipe_node(pole);
    run_for(10s);
  }
  stop_node(1);
  stop_node(2);
  EXPECT_TRUE(check_coverage(5).is_directory_complete());
}

TEST_F(CoverageTest, AnEmptiedPoleLearnsTheSizeOfTheSiteFromAPublisher) {
  build_site(4);
  run_for(5s);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) stop_node(pole);
  wipe_node(1);
  run_for(10s);
  EXPECT_FALSE(check_coverage(1).is_directory_complete());
}

TEST_F(CoverageTest, SegmentsThatCannotBeReadStillCountTowardsTheLength) {
  build_site(3, 0);
  const StreamPtr clip = hand_over_clip("/site/clip");
  stop_node(kPublisher);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) {
    // After a read error, a Storage returns no value.
    std::vector<std::string> keys;
    get_storage(pole).scan_keys("segment/", [&](std::string_view key) { keys.emplace_back(key); });
    for (const std::string& key : keys) get_storage(pole).erase_value(key);
  }
  for (int attempt = 0; attempt < 10; ++attempt) {
    const auto inventory = await_result<Inventory>([&](auto on_done) {
      return get_node(1).get_inventory_service().take_inventory(*clip, on_done);
    });
    EXPECT_EQ(inventory.value().get_segment_count(), kClipSegmentCount) << attempt;
  }
}

TEST_F(CoverageTest, AnInventoryEndsAtItsTimeout) {
  build_site(4, 0);
  run_for(5s);
  stop_node(4);
  const TimePoint started_at = scheduler.now();
  EXPECT_EQ(check_coverage(1, 500ms).unreachable_pole_count, 1);
  EXPECT_LE(scheduler.now() - started_at, 600ms);
}

}  // namespace
}  // namespace ridgecast::test
