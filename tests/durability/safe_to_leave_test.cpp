#include "durability/disk_image_fixture.hpp"

namespace ridgecast::test {
namespace {

class SafeToLeaveTest : public DiskImageFixture {
 protected:
  bool becomes_safe(Duration timeout) {
    return run_until([&] { return get_newest_status().is_safe_to_leave; }, timeout);
  }

  /// Leaves a clip on a publisher that is out of range.
  StreamPtr store_clip() {
    set_connected(kPublisher, false);
    run_for(20s);
    write_clip(*start_publication(kPublisher, "/site/goal", StreamKind::clip));
    run_for(5s);
    return get_newest_status().stream;
  }

  void append_segments(Publication& feed, SegmentNumber count) {
    for (; count > 0; --count) {
      ASSERT_TRUE(feed.append_segment(make_small_payloads()));
      run_for(kSegmentDuration);
    }
  }

  void expect_handed_over(const StreamPtr& clip) {
    ASSERT_TRUE(run_until([&] {
      return std::ranges::any_of(get_node(kPublisher).get_producer()->list_publications(),
                                 [&](const PublicationStatus& status) {
                                   return status.stream->id == clip->id && status.is_safe_to_leave;
                                 });
    }));
    for (std::size_t pole = 1; pole <= kCustodyCopyCount; ++pole) {
      EXPECT_EQ(count_stored_segments(pole, clip->id), kClipSegmentCount) << pole;
    }
  }
};

class LostPublisherKeysTest : public SafeToLeaveTest,
                              public testing::WithParamInterface<std::vector<std::string>> {};

INSTANTIATE_TEST_SUITE_P(Prefixes, LostPublisherKeysTest,
                         testing::Values(std::vector<std::string>{"handover/"},
                                         std::vector<std::string>{"publication/"},
                                         std::vector<std::string>{"released/"},
                                         std::vector<std::string>{"handover/", "released/"},
                                         std::vector<std::string>{"handover/", "publication/"},
                                         std::vector<std::string>{"publication/", "released/"}));

TEST_P(LostPublisherKeysTest, ClipIsNotSafeUntilItIsHandedOver) {
  build_site(3);
  const StreamPtr clip = store_clip();
  DiskImage image = copy_disk(kPublisher);
  for (const std::string& prefix : GetParam()) {
    std::erase_if(image, [&](const auto& item) { return item.first.starts_with(prefix); });
  }
  restore_disk(kPublisher, image);
  EXPECT_FALSE(becomes_safe(20s));
  set_connected(kPublisher, true);
  expect_handed_over(clip);
}

TEST_F(SafeToLeaveTest, ClipThatHasLostASegmentAndItsObligationFails) {
  build_site(3);
  const StreamPtr clip = store_clip();
  DiskImage image = copy_disk(kPublisher);
  erase_segments(image, clip->id, 1, 2);
  restore_disk(kPublisher, image);
  restart_without_keys(kPublisher, "handover/");
  set_connected(kPublisher, true);
  EXPECT_FALSE(becomes_safe(30s));
  const PublicationStatus status = get_newest_status();
  EXPECT_EQ(status.fully_acknowledged_count, kClipSegmentCount - 1);
  EXPECT_EQ(status.error.value_or(Error{}).code, ErrorCode::storage_failure);
}

TEST_F(SafeToLeaveTest, RestartCountsNoReceiptOfAPoleThatDiedBeforeTheHandover) {
  build_site(3, 0);
  stop_node(3);
  write_clip(*start_publication(kPublisher, "/site/goal", StreamKind::clip));
  run_for(20s);
  stop_node(1);
  run_for(5s);
  restart_node(3);
  run_for(30s);
  restart_node(kPublisher);
  EXPECT_FALSE(becomes_safe(90s));
  restart_node(1);
  EXPECT_TRUE(becomes_safe(30s));
}

TEST_F(SafeToLeaveTest, CrewThatHasLeftStaysSafeAfterEvictionAndARestart) {
  build_site(3);
  const StreamPtr clip = hand_over_clip("/site/goal");
  set_connected(kPublisher, false);
  run_for(5s);
  DiskImage image = copy_disk(kPublisher);
  erase_segments(image, clip->id, 0, 2);
  restore_disk(kPublisher, image);
  run_for(20s);
  restart_node(kPublisher);
  run_for(10s);
  EXPECT_FALSE(run_until([&] { return !get_newest_status().is_safe_to_leave; }, 200s));
  EXPECT_EQ(get_node(kPublisher).get_custody_used_bytes(), 0);
  set_connected(kPublisher, true);
  EXPECT_FALSE(run_until(
      [&] { return get_newest_status().fully_acknowledged_count < kClipSegmentCount; }, 100s));
}

TEST_F(SafeToLeaveTest, PowerLossAtAnyMomentOfAHandoverNeverMakesItSafeEarly) {
  build_site(3, 0);
  for (int delay_ms = 200; delay_ms < 4000; delay_ms += 300) {
    write_clip(
        *start_publication(kPublisher, "/site/" + std::to_string(delay_ms), StreamKind::clip));
    run_for(std::chrono::milliseconds(delay_ms));
    const StreamPtr clip = get_newest_status().stream;
    for (std::size_t index = 0; index <= pole_count; ++index) restart_node(index);
    expect_handed_over(clip);
    run_for(5s);
  }
}

TEST_F(SafeToLeaveTest, OpenPublicationStaysSafeBehindManyLaterOnes) {
  build_site(3, 0);
  const auto first = start_publication(kPublisher, "/site/first", StreamKind::clip);
  write_clip(*first);
  wait_until_safe();
  for (int index = 0; index < 40; ++index) {
    publish_clip(kPublisher, "/site/" + std::to_string(index), {make_small_payloads()});
  }
  EXPECT_TRUE(first->get_status().is_safe_to_leave);
  EXPECT_LT(get_node(kPublisher).get_producer()->list_publications().size(), 40);
}

TEST_F(SafeToLeaveTest, LossOfEveryCustodianEndsSafetyUntilOtherPolesHaveTheClip) {
  build_site(4, 0, {0});
  const StreamPtr clip = hand_over_clip("/site/goal");
  for (std::size_t pole = 2; pole <= 4; ++pole) stop_node(pole);
  ASSERT_TRUE(run_until([&] { return !get_newest_status().is_safe_to_leave; }, 90s));
  run_for(10s);
  EXPECT_EQ(get_newest_status().min_copy_count, 0);
  EXPECT_EQ(get_node(kPublisher).get_custody_used_bytes(), 0);

  std::vector<std::size_t> new_poles;
  while (new_poles.size() < kCustodyCopyCount) {
    EXPECT_FALSE(becomes_safe(30s));
    set_link(kPublisher, new_poles.emplace_back(add_node(NodeRole::relay)));
  }
  ASSERT_TRUE(becomes_safe(30s));
  for (const std::size_t pole : new_poles) {
    EXPECT_EQ(count_stored_segments(pole, clip->id), kClipSegmentCount);
  }
}

TEST_F(SafeToLeaveTest, SegmentsEvictedAfterTheLossOfEveryCustodianAreReportedLost) {
  build_site(4, 0, {0});
  const StreamPtr clip = hand_over_clip("/site/goal");
  for (std::size_t pole = 2; pole <= 4; ++pole) stop_node(pole);
  ASSERT_TRUE(run_until([&] { return !get_newest_status().is_safe_to_leave; }, 90s));
  run_for(10s);
  EXPECT_EQ(get_newest_status().lost_count, 0);

  // A failed write of video evicts the segments that are not pinned.
  get_storage(kPublisher).set_failing(true);
  const auto feed = start_publication(kPublisher, "/site/main", StreamKind::live);
  ASSERT_TRUE(feed->append_segment(make_small_payloads()));
  run_for(3s);
  get_storage(kPublisher).set_failing(false);
  get_node(kPublisher).get_transport().clear_cache();
  const auto get_clip_status = [&] {
    return get_node(kPublisher).get_producer()->list_publications().front();
  };
  EXPECT_TRUE(run_until([&] { return get_clip_status().lost_count == kClipSegmentCount; }, 30s));
  for (std::size_t pole = 2; pole <= 4; ++pole) restart_node(pole);
  EXPECT_TRUE(run_until([&] { return get_clip_status().is_safe_to_leave; }, 90s));
}

TEST_F(SafeToLeaveTest, RestorationHandsOverWhatPolesHaveEvicted) {
  build_site(3, 0, {700'000, 700'000, 700'000});
  const StreamPtr clip = hand_over_clip("/site/goal");
  const Result<Buffer> restoration = withdraw_reversibly(1, *clip);
  run_for(2s);
  const StreamPtr other = hand_over_clip("/site/other", 50);
  ASSERT_LT(count_stored_segments(1, clip->id), kClipSegmentCount);
  publish_record(1, sign_withdrawal({other->name, other->version}, site));
  run_for(5s);
  restart_node(kPublisher);
  run_for(5s);

  publish_record(1, restoration);
  expect_handed_over(clip);
}

/// Three of poles 1 to 4 hold `clip`. Its publisher has evicted it, and has moved to poles 6 to 8.
class DistantCustodiansTest : public SafeToLeaveTest {
 protected:
  DistantCustodiansTest() {
    build_site(8, 0);
    clip = hand_over_clip("/site/goal");
    set_connected(kPublisher, false);
    run_for(5s);
    DiskImage image = copy_disk(kPublisher);
    erase_segments(image, clip->id, 0, kAnySegment);
    restore_disk(kPublisher, image);
    for (const std::size_t pole : {6, 7, 8}) set_link(kPublisher, pole);
    run_for(20s);
  }

  void withdraw_and_restore_clip() {
    const Result<Buffer> restoration = withdraw_reversibly(8, *clip);
    run_for(3s);
    publish_record(8, restoration);
    run_for(1s);
  }

  StreamPtr clip;
};

TEST_F(DistantCustodiansTest, RestoredClipBecomesSafeAndIsNeverReportedLost) {
  withdraw_and_restore_clip();
  ASSERT_TRUE(run_until([&] {
    const PublicationStatus status = get_newest_status();
    return status.is_safe_to_leave || status.lost_count > 0;
  }));
  EXPECT_EQ(get_newest_status().lost_count, 0);
}

TEST_F(DistantCustodiansTest, RestoredClipIsLostUntilItsCustodiansReturn) {
  const std::vector<std::size_t> custodians = list_custodians();
  for (const std::size_t pole : custodians) stop_node(pole);
  withdraw_and_restore_clip();
  EXPECT_FALSE(becomes_safe(30s));
  EXPECT_EQ(get_newest_status().lost_count, kClipSegmentCount);
  for (const std::size_t pole : custodians) restart_node(pole);
  EXPECT_TRUE(becomes_safe(90s));
  EXPECT_EQ(get_newest_status().lost_count, 0);
}

TEST_F(SafeToLeaveTest, FeedWhoseFirstWriteFailedSurvivesAPowerLoss) {
  build_site(3);
  set_connected(kPublisher, false);
  run_for(20s);
  get_storage(kPublisher).set_failing(true);
  auto feed = start_publication(kPublisher, "/site/main", StreamKind::live);
  run_for(500ms);
  get_storage(kPublisher).set_failing(false);
  ASSERT_TRUE(feed->append_segment(make_small_payloads()));
  run_for(200ms);
  const StreamId id = feed->get_status().stream->id;
  EXPECT_EQ(feed->get_status().durable_count, 1);
  feed.reset();
  restart_node(kPublisher);
  set_connected(kPublisher, true);
  EXPECT_TRUE(run_until([&] { return count_stored_segments(3, id) == 1; }));
}

TEST_F(SafeToLeaveTest, LostSegmentsDelayNoStoredOne) {
  constexpr SegmentNumber kStoredCount = 40;
  constexpr SegmentNumber kLostCount = 300;
  build_site(3);
  set_connected(kPublisher, false);
  auto feed = start_publication(kPublisher, "/site/main", StreamKind::live);
  append_segments(*feed, kStoredCount + kLostCount);
  const StreamId id = feed->get_status().stream->id;
  feed.reset();
  DiskImage image = copy_disk(kPublisher);
  erase_segments(image, id, kStoredCount, kAnySegment);
  restore_disk(kPublisher, image);
  set_connected(kPublisher, true);
  EXPECT_TRUE(
      run_until([&] { return get_newest_status().fully_acknowledged_count == kStoredCount; }));

  EXPECT_FALSE(becomes_safe(120s));
  EXPECT_EQ(get_newest_status().lost_count, kLostCount);
  const std::uint64_t offer_count = get_counter(kPublisher, "custody.offers");
  run_for(60s);
  EXPECT_EQ(get_counter(kPublisher, "custody.offers"), offer_count);
}

TEST_F(SafeToLeaveTest, SegmentThatOnlyOnePoleHasIsStillHandedOver) {
  build_site(3, 0);
  stop_node(2);
  stop_node(3);
  write_clip(*start_publication(kPublisher, "/site/goal", StreamKind::clip));
  run_for(20s);
  const StreamPtr clip = get_newest_status().stream;
  restart_without_keys(kPublisher, "segment");
  restart_node(2);
  restart_node(3);
  expect_handed_over(clip);
}

}  // namespace
}  // namespace ridgecast::test
