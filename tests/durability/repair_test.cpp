#include "durability/disk_image_fixture.hpp"

namespace ridgecast::test {
namespace {

class RepairTest : public DiskImageFixture {
 protected:
  /// Hands a clip over to poles 1 to 3, lets them confirm their copies, and stops the publisher.
  void place_clip(SegmentNumber segment_count = kClipSegmentCount) {
    for (std::size_t pole = 4; pole <= pole_count; ++pole) stop_node(pole);
    clip = publish_clip(kPublisher, "/site/goal", {segment_count, make_small_payloads()});
    ASSERT_TRUE(run_until([&] { return get_newest_status().is_safe_to_leave; }, 120s));
    stop_node(kPublisher);
    run_for(90s);
    for (std::size_t pole = 4; pole <= pole_count; ++pole) restart_node(pole);
    run_for(10s);
    std::ranges::sort(custodians, {}, [&](std::size_t pole) {
      return get_node(pole).get_config().identity->get_id();
    });
  }

  bool has_clip(std::size_t pole) {
    return count_stored_segments(pole, clip->id) == clip->segment_count;
  }

  std::vector<std::size_t> list_holders() {
    std::vector<std::size_t> poles = list_custodians();
    std::erase_if(poles, [&](std::size_t pole) { return !has_clip(pole); });
    return poles;
  }

  void connect_all_poles() {
    for (std::size_t pole = 1; pole <= pole_count; ++pole) {
      for (std::size_t other = 1; other < pole; ++other) set_link(pole, other);
    }
  }

  void set_battery_levels(double level) {
    for (std::size_t pole = 1; pole <= pole_count; ++pole) get_node(pole).set_battery_level(level);
  }

  StreamPtr clip;
  /// In ascending order of identifier, after place_clip().
  std::vector<std::size_t> custodians{1, 2, 3};
};

TEST_F(RepairTest, TwoPolesGetTheWholeOfALongClip) {
  build_site(2);
  clip = publish_clip(kPublisher, "/site/goal", {200, make_small_payloads()});
  EXPECT_TRUE(run_until([&] { return has_clip(1) && has_clip(2); }, 60s));
}

TEST_F(RepairTest, LastCustodianCopiesEverythingToTheOnlyOtherPole) {
  build_site(4);
  connect_all_poles();
  place_clip(100);
  for (const std::size_t survivor : custodians) {
    for (const std::size_t pole : custodians) restart_node(pole);
    wipe_node(4);
    for (const std::size_t pole : custodians) {
      if (pole != survivor) stop_node(pole);
    }
    EXPECT_TRUE(run_until([&] { return has_clip(4); }, 150s)) << survivor;
  }
}

TEST_F(RepairTest, TwoPolesTakeALongStreamFromOppositeEnds) {
  constexpr SegmentNumber kSegmentCount = 600;
  build_site(6, 0);
  connect_all_poles();
  // While they have routes, the publisher may name them as custodians.
  for (const std::size_t pole : {4, 5, 6}) stop_node(pole);
  run_for(60s);
  place_clip(kSegmentCount);
  stop_node(custodians[0]);
  const auto count_new_copies = [&] {
    return count_stored_segments(4, clip->id) + count_stored_segments(5, clip->id) +
           count_stored_segments(6, clip->id);
  };
  ASSERT_TRUE(run_until([&] { return count_new_copies() >= kSegmentCount; }, 150s));
  run_for(30s);
  EXPECT_EQ(count_new_copies(), kSegmentCount);
  std::vector<std::size_t> holders;
  for (SegmentNumber segment = 0; segment < kSegmentCount; ++segment) {
    for (const std::size_t pole : {4, 5, 6}) {
      if (get_storage(pole).read_value(
              make_storage_key("segment/1/", clip->id, segment, std::uint8_t{kMaxLayerCount})))
        holders.push_back(pole);
    }
  }
  ASSERT_EQ(holders.size(), kSegmentCount);
  holders.erase(std::unique(holders.begin(), holders.end()), holders.end());
  ASSERT_EQ(holders.size(), 2);
  for (const std::size_t pole : holders)
    EXPECT_GT(count_stored_segments(pole, clip->id), kSegmentCount / 3);
}

TEST_F(RepairTest, SearchPassesAnyNumberOfFullPolesOnSlowLinks) {
  constexpr std::size_t kPoleCount = 24;
  unicast_mbps = 20;
  std::vector<std::uint64_t> capacities(kPoleCount - 1, 0);
  std::fill_n(capacities.begin(), kCustodyCopyCount, 1 << 20);
  build_site(kPoleCount, 0, capacities);
  place_clip();
  stop_node(1);
  EXPECT_TRUE(run_until([&] { return has_clip(kPoleCount); }, 200s));
}

TEST_F(RepairTest, PublisherPassesSeveralPolesThatReceiveNoVideo) {
  build_site(3, 0);
  for (int count = 0; count < 3; ++count) set_link(kPublisher, add_node(NodeRole::relay));
  run_for(10s);
  frame_filter = [&](std::size_t, std::size_t receiver, Bytes& wire) {
    return receiver <= pole_count || !has_message(wire, MessageType::block_symbol);
  };
  write_clip(*start_publication(kPublisher, "/site/goal", StreamKind::clip));
  EXPECT_TRUE(run_until([&] { return get_newest_status().is_safe_to_leave; }, 150s));
}

TEST_F(RepairTest, CopyComesFromAnotherCustodianIfTheLowestCannotSupplyIt) {
  build_site(4, 0);
  connect_all_poles();
  place_clip();
  frame_filter = [&](std::size_t sender, std::size_t, Bytes& wire) {
    return sender != custodians[0] || !has_message(wire, MessageType::block_symbol);
  };
  stop_node(custodians[2]);
  EXPECT_TRUE(run_until([&] { return has_clip(4); }, 120s));
}

TEST_F(RepairTest, PoleWhoseLedgerCannotBeWrittenStillReportsItsLosses) {
  build_site(4, 0);
  connect_all_poles();
  place_clip();
  const std::size_t pole = custodians[0];
  DiskImage image = copy_disk(pole);
  erase_segments(image, clip->id, 0, kAnySegment);
  for (const std::size_t other : {custodians[1], custodians[2]}) stop_node(other);
  restore_disk(pole, image);
  // The new identifier of this disk is a ledger change for `pole`, which it can never write.
  get_storage(pole).set_failing(true);
  restart_without_keys(custodians[1], "disk-id/");
  restart_node(custodians[2]);
  EXPECT_TRUE(run_until([&] { return has_clip(4); }, 120s));
}

TEST_F(RepairTest, PoleThatCanReadNothingIsReplacedLongBeforeItsScrubEnds) {
  build_site(4, 0);
  connect_all_poles();
  place_clip(400);
  Storage& storage = get_storage(custodians[0]);
  DiskImage image = copy_disk(custodians[0]);
  for (const auto& [key, value] : image) {
    if (key.starts_with("segment/")) storage.erase_value(key);
  }
  storage.sync_writes([](const Result<>&) {});
  run_for(1s);
  get_storage(custodians[0]).set_failing(true);
  EXPECT_TRUE(run_until([&] { return has_clip(4); }, 240s));
}

TEST_F(RepairTest, DamagedRegionIsRepairedInPlace) {
  build_site(4, 0);
  place_clip(300);
  for (SegmentNumber segment = 100; segment < 160; ++segment) {
    get_storage(1).erase_value(make_storage_key("segment/1/", clip->id, segment, std::uint8_t{1}));
  }
  run_for(800s);
  EXPECT_EQ(get_counter(1, kLostSegmentCounter), 60);
  EXPECT_LE(count_stored_segments(4, clip->id), 60);
}

TEST_F(RepairTest, PoleWithTheDiskOfAnotherCustodianCountsOneCopy) {
  build_site(4, 0);
  connect_all_poles();
  place_clip();
  restore_disk(custodians[0], copy_disk(custodians[1]));
  run_for(30s);
  stop_node(custodians[2]);
  EXPECT_TRUE(run_until([&] { return has_clip(4); }, 100s));
}

TEST_F(RepairTest, SegmentWhoseLedgerEntryIsLostIsNotEvicted) {
  build_site(3, 0, {700'000});
  clip = hand_over_clip("/site/goal");
  const std::uint64_t clip_bytes = get_node(1).get_custody_used_bytes();
  stop_node(2);
  stop_node(3);
  wipe_node(kPublisher);
  restart_without_keys(1, "custody/");
  EXPECT_EQ(get_node(1).get_custody_used_bytes(), clip_bytes);
  write_clip(*start_publication(kPublisher, "/site/other", StreamKind::clip), 50);
  run_for(60s);
  EXPECT_TRUE(has_clip(1));
}

TEST_F(RepairTest, CustodianThatMissedARestorationReplacesTheEvictedCopies) {
  build_site(3, 0, {2'000'000, 700'000, 700'000});
  clip = hand_over_clip("/site/goal");
  wipe_node(kPublisher);
  run_for(40s);
  set_connected(1, false);
  const Result<Buffer> restoration = withdraw_reversibly(2, *clip);
  write_clip(*start_publication(kPublisher, "/site/other", StreamKind::clip), 50);
  ASSERT_TRUE(run_until([&] {
    return count_stored_segments(2, clip->id) + count_stored_segments(3, clip->id) <= 2;
  }));
  run_for(10s);
  const StreamPtr other = get_newest_status().stream;
  publish_record(2, sign_withdrawal({other->name, other->version}, site));
  // Pole 1 gets the restoration before the withdrawal, so it never suspends the clip.
  for (const std::size_t pole : {1, 2}) publish_record(pole, restoration);
  run_for(2s);
  set_connected(1, true);
  EXPECT_TRUE(run_until([&] { return has_clip(2) && has_clip(3); }, 90s));
}

TEST_F(RepairTest, UntrustedVideoOutlivesItsCustodiansButIsNeverServed) {
  build_site(7, 0, {1 << 20, 1 << 20, 1 << 20, 0, 0, 1 << 20, 1 << 20});
  place_clip();
  const std::size_t phone = add_phone(4);
  const NodeId key_id = clip->publisher->public_key.get_id();
  publish_record(1, sign_revocation({key_id}, site));
  run_for(5s);
  stop_node(1);
  stop_node(2);
  ASSERT_TRUE(run_until([&] { return has_clip(6) && has_clip(7); }, 150s));
  for (const std::size_t node : {std::size_t{4}, std::size_t{5}, std::size_t{6}, phone}) {
    for (const Purpose purpose : {Purpose::playback, Purpose::transfer}) {
      EXPECT_FALSE(fetch_segment(node, {.stream = clip, .purpose = purpose})) << node;
    }
  }
  EXPECT_FALSE(
      fetch_segment(phone, {.stream = clip, .purpose = Purpose::transfer, .is_repair = true}));

  stop_node(3);
  publish_record(4,
                 sign_revocation({key_id, 1, {{directory::get_fingerprint(clip->packet)}}}, site));
  run_for(5s);
  EXPECT_TRUE(fetch_segment(7, {.stream = clip, .purpose = Purpose::transfer}));
}

TEST_F(RepairTest, UntrustedVideoIsScrubbed) {
  build_site(3, 0);
  place_clip();
  publish_record(1, sign_revocation({clip->publisher->public_key.get_id()}, site));
  run_for(5s);
  const std::string key =
      make_storage_key("segment/1/", clip->id, SegmentNumber{2}, std::uint8_t{1});
  const Storage::Value value = get_storage(1).read_value(key).value();
  get_storage(1).write_value(key, {Buffer(Bytes(90))});
  EXPECT_TRUE(run_until(
      [&] { return std::ranges::equal(get_storage(1).read_value(key)->front(), value.front()); },
      60s));
}

TEST_F(RepairTest, BothPartsOfAFeedThatARevocationCutsAreRepaired) {
  constexpr SegmentNumber kSegmentCount = 40;
  constexpr SegmentNumber kKeptCount = 3;
  build_site(4, 0);
  stop_node(4);
  auto feed = start_publication(kPublisher, "/site/main", StreamKind::live);
  for (SegmentNumber segment = 0; segment < kSegmentCount; ++segment) {
    ASSERT_TRUE(feed->append_segment(make_small_payloads()));
    run_for(kSegmentDuration);
  }
  run_for(5s);
  const StreamPtr stream = feed->get_status().stream;
  feed.reset();
  stop_node(kPublisher);
  restart_node(4);
  run_for(30s);
  publish_record(2, sign_revocation({stream->publisher->public_key.get_id(),
                                     0,
                                     {{directory::get_fingerprint(stream->packet), kKeptCount}}},
                                    site));
  stop_node(1);
  EXPECT_TRUE(
      run_until([&] { return count_stored_segments(4, stream->id) == kSegmentCount; }, 150s));
  EXPECT_TRUE(fetch_segment(4, {.stream = stream, .segment = kKeptCount - 1}));
  EXPECT_FALSE(fetch_segment(4, {.stream = stream, .segment = kKeptCount}));
}

TEST_F(RepairTest, NightsOfLowBatteriesAtMostDoubleTheCopies) {
  build_site(16);
  place_clip();
  for (int night = 0; night < 2; ++night) {
    for (const double level : {0.1, 0.9}) {
      for (std::size_t step = 0; step < pole_count; ++step) {
        const std::size_t pole = night == 1 ? pole_count - step : step + 1;
        get_node(pole).set_battery_level(level);
        run_for(45s);
      }
      // In the second night the custodians run low last, when no charged pole is left.
      const bool is_doubled = night == 0 && level < 0.5;
      EXPECT_EQ(list_holders().size(), (is_doubled ? 2 : 1) * kCustodyCopyCount) << night;
    }
  }
}

TEST_F(RepairTest, LowBatteriesDoNotKeepADeadPoleFromBeingReplaced) {
  build_site(6, 0);
  connect_all_poles();
  place_clip();
  set_battery_levels(0.1);
  run_for(60s);
  stop_node(1);
  stop_node(2);
  run_for(150s);
  EXPECT_EQ(list_holders().size(), kCustodyCopyCount);
}

}  // namespace
}  // namespace ridgecast::test
