#include "durability/disk_image_fixture.hpp"

namespace ridgecast::test {
namespace {

using testing::ElementsAre;

/// Poles 1 to 3 have acknowledged a clip to its publisher. All poles are linked to each other.
class SurplusTest : public DiskImageFixture {
 protected:
  void place_clip(std::size_t count, SegmentNumber segment_count = kClipSegmentCount) {
    build_site(count);
    for (std::size_t pole = 4; pole <= count; ++pole) stop_node(pole);
    clip = publish_clip(kPublisher, "/site/goal", {segment_count, make_small_payloads()});
    wait_until_safe();
    run_for(60s);
    for (std::size_t pole = 1; pole <= count; ++pole) {
      for (std::size_t other = 0; other < pole; ++other) set_link(pole, other, 0.1);
      if (pole >= 4) restart_node(pole);
    }
    run_for(10s);
  }

  /// Stops `poles`, and waits for their replacements.
  void replace_poles(const std::vector<std::size_t>& poles) {
    for (const std::size_t pole : poles) stop_node(pole);
    run_for(130s);
    ASSERT_GE(list_custodians().size(), kCustodyCopyCount);
  }

  /// Includes the disks of the poles that are off.
  std::size_t count_copies(SegmentNumber segment) {
    std::size_t count = 0;
    for (std::size_t pole = 1; pole <= pole_count; ++pole) {
      get_storage(pole).scan_keys(
          make_storage_key("segment/1/", clip->id, segment, std::uint8_t{kMaxLayerCount}),
          [&](auto) { ++count; });
    }
    return count;
  }

  std::uint64_t sum_counters(std::string_view name) {
    std::uint64_t sum = 0;
    for (std::size_t pole = 1; pole <= pole_count; ++pole) sum += get_counter(pole, name);
    return sum;
  }

  StreamPtr clip;
};

/// The parameter tells whether the publisher stays.
class NightlyOutageTest : public SurplusTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Publisher, NightlyOutageTest, testing::Bool());

TEST_P(NightlyOutageTest, OnlyTheAcknowledgingPolesKeepTheirCopies) {
  place_clip(12, 40);
  if (!GetParam()) stop_node(kPublisher);
  for (int night = 0; night < 2; ++night) {
    std::vector<std::size_t> stopped_poles;
    for (int round = 0; round < 4; ++round) {
      std::vector<std::size_t> poles = list_custodians();
      std::erase_if(poles, [&](auto pole) { return count_stored_segments(pole, clip->id) < 40; });
      poles.resize(std::min<std::size_t>(poles.size() - 1, 2));
      replace_poles(poles);
      stopped_poles.insert(stopped_poles.end(), poles.begin(), poles.end());
    }
    ASSERT_GT(count_copies(0), kCustodyCopyCount + 1);
    for (const std::size_t pole : stopped_poles) restart_node(pole);
    run_for(180s);
    EXPECT_THAT(list_custodians(), ElementsAre(1, 2, 3)) << night;
    EXPECT_EQ(count_copies(0), kCustodyCopyCount);
    EXPECT_EQ(sum_counters(kLostSegmentCounter), 0);
    const std::uint64_t offer_count = sum_counters("custody.offers");
    run_for(120s);
    EXPECT_EQ(sum_counters("custody.offers"), offer_count);
  }
  EXPECT_TRUE(!GetParam() || get_newest_status().is_safe_to_leave);
}

TEST_F(SurplusTest, ReleasedCopyNoLongerCounts) {
  place_clip(4);
  stop_node(kPublisher);
  for (std::size_t pole = 1; pole <= kCustodyCopyCount; ++pole) {
    replace_poles({pole});
    restart_node(pole);
    ASSERT_TRUE(run_until([&] { return list_custodians().size() == kCustodyCopyCount; }, 60s));
  }
}

TEST_F(SurplusTest, CopyThatAPublisherHasSeenAcknowledgedIsKept) {
  place_clip(4);
  replace_poles({3});
  ASSERT_TRUE(get_node(kPublisher).get_producer()->confirm_publication(clip->id, *clip->publisher));
  wait_until_safe();
  restart_node(4);
  restart_node(3);
  run_for(200s);
  EXPECT_THAT(list_custodians(), ElementsAre(1, 2, 3, 4));
}

TEST_F(SurplusTest, CopyIsKeptWhileTheOthersAreCorrupt) {
  constexpr SegmentNumber kSegmentCount = 100;
  place_clip(4, kSegmentCount);
  stop_node(kPublisher);
  replace_poles({3});
  DiskImage image = copy_disk(3);
  for (auto& [key, value] : image) {
    if (key.starts_with("segment/1/") && key.back() == 1) value = {Buffer(Bytes(90))};
  }
  frame_filter = [](std::size_t, std::size_t receiver, Bytes& wire) {
    return receiver != 3 || !has_message(wire, MessageType::block_symbol);
  };
  restore_disk(3, image);
  run_for(100s);
  EXPECT_EQ(count_stored_segments(4, clip->id), kSegmentCount);
}

TEST_F(SurplusTest, ConcurrentReleasesLeaveThreeCopiesUnderRestartsAndPartitions) {
  place_clip(8, 3);
  stop_node(kPublisher);
  // Their replacements must then confirm each other.
  for (std::size_t pole = 1; pole <= kCustodyCopyCount; ++pole) {
    replace_poles({pole});
    get_storage(pole).erase_all();
  }
  const auto has_too_few_copies = [&] {
    return std::min({count_copies(0), count_copies(1), count_copies(2)}) < kCustodyCopyCount;
  };
  const auto set_partition = [&](std::uint64_t mask) {
    for (std::size_t pole = 4; pole <= pole_count; ++pole) {
      for (std::size_t other = 4; other < pole; ++other)
        set_link(pole, other, (mask >> pole ^ mask >> other) & 1 ? 1 : 0.3);
    }
  };
  SeededRandom faults(7);
  std::uint64_t released_count = 0;
  for (int round = 0; round < 12; ++round) {
    set_partition(faults.draw_bits());
    ASSERT_FALSE(run_until(has_too_few_copies, faults.draw_duration(20s, 120s)));
    set_partition(0);
    // Poles that start together also begin their attempts together.
    for (std::size_t pole = 4; pole <= pole_count; ++pole) restart_node(pole);
    ASSERT_FALSE(run_until(has_too_few_copies, faults.draw_duration(30s, 70s)));
    for (std::size_t pole = 4; pole <= pole_count; ++pole)
      released_count += get_counter(pole, "custody.copies_released");
  }
  EXPECT_GT(released_count, 0);
}

TEST_F(SurplusTest, WithdrawnVideoThatAnEarlierReleaseEvictedIsNotLost) {
  build_site(3);
  clip = hand_over_clip("/site/goal");
  run_for(40s);
  const Identity& crew = *get_node(kPublisher).get_config().identity;
  ASSERT_TRUE(get_directory(1).publish_record(
      sign_withdrawal({clip->name, clip->version}, crew).value(), crew.certificate->packet));
  run_for(5s);
  stop_node(kPublisher);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) {
    DiskImage image = copy_disk(pole);
    if (pole != 3) erase_segments(image, clip->id, 0, kAnySegment);
    std::erase_if(image, [&](const auto& item) {
      return item.first.starts_with("ledger-size/") ||
             (pole == 2 && item.first.starts_with("custody/"));
    });
    restore_disk(pole, image);
  }
  run_for(90s);
  EXPECT_EQ(sum_counters(kLostSegmentCounter), 0);
  EXPECT_EQ(count_copies(0), kCustodyCopyCount);
}

}  // namespace
}  // namespace ridgecast::test
