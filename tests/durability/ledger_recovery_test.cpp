#include "content/sample_site.hpp"
#include "durability/disk_image_fixture.hpp"

namespace ridgecast::test {
namespace {

class LedgerRecoveryTest : public DiskImageFixture {
 protected:
  /// Restarts `node` with no neighbour, and without the keys that start with any of `prefixes`.
  void restart_alone(std::size_t node, const std::vector<std::string>& prefixes) {
    run_for(5s);
    set_connected(node, false);
    DiskImage image = copy_disk(node);
    for (const std::string& prefix : prefixes) {
      EXPECT_GT(std::erase_if(image, [&](auto& item) { return item.first.starts_with(prefix); }),
                0);
    }
    restore_disk(node, image);
    run_for(10s);
  }

  /// Flips a bit in the byte at `offset` of the last key that starts with `prefix`.
  void corrupt_key(std::size_t node, std::string_view prefix, std::size_t offset) {
    DiskImage image = copy_disk(node);
    auto entry = image.extract(std::prev(image.lower_bound(std::string(prefix) + "\xff\xff")));
    ASSERT_TRUE(entry.key().starts_with(prefix));
    entry.key().at(prefix.size() + offset) ^= 1;
    image.insert(std::move(entry));
    restore_disk(node, image);
    run_for(10s);
  }

  /// Has poles 1 to 3 take a clip, and a cut of two of its segments, and lets the clip expire.
  void place_cut_of_expired_clip() {
    const PublishRequest request{SampleSite::describe_clip(), create_publisher(), 30s};
    Producer& producer = *get_node(kPublisher).get_producer();
    write_clip(*producer.start_publication(request).value());
    const StreamPtr source = wait_until_safe();
    const StreamDescription description{.name = parse_name("/site/cut"),
                                        .layer_kbps = source->layer_kbps,
                                        .segment_count = 2,
                                        .cut = {{source->id, 1}}};
    EXPECT_TRUE(producer.start_publication({description, create_publisher()})
                    .value()
                    ->finish_stream(2 * kSegmentDuration));
    run_for(1s);
    cut = wait_until_safe();
    run_for(60s);
  }

  StreamPtr cut;
};

TEST_F(LedgerRecoveryTest, PoleRebuildsTheEntriesOfItsOwnPublication) {
  build_site(3);
  write_clip(*start_publication(1, "/site/goal", StreamKind::clip));
  const StreamPtr clip = wait_until_safe(1);
  const std::uint64_t expected_bytes = get_node(1).get_custody_used_bytes();
  restart_alone(1, {"custody/", "handover/", "publication/", "released/", "ledger-size/"});
  EXPECT_EQ(get_node(1).get_custody_used_bytes(), expected_bytes);
}

TEST_F(LedgerRecoveryTest, PoleRebuildsTheEntriesOfACutOfExpiredVideo) {
  build_site(3);
  place_cut_of_expired_clip();
  const std::uint64_t expected_bytes = get_node(1).get_custody_used_bytes();
  ASSERT_GT(expected_bytes, 0);
  restart_alone(1, {make_storage_key("custody/1/", cut->id)});
  restart_alone(2, {"custody/", "ledger-size/"});
  for (const std::size_t pole : {1, 2}) {
    EXPECT_EQ(get_node(pole).get_custody_used_bytes(), expected_bytes) << pole;
  }
}

TEST_F(LedgerRecoveryTest, PoleRebuildsEntriesOnceItsLostRecordsReturn) {
  build_site(4, 0, {1 << 20, 1 << 20, 1 << 20, 0});
  hand_over_clip("/site/goal");
  const std::uint64_t expected_bytes = get_node(2).get_custody_used_bytes();
  for (const std::size_t node : {0, 1, 3}) stop_node(node);
  restart_alone(2, {"custody/", "directory/"});
  set_connected(2, true);
  run_for(20s);
  EXPECT_EQ(get_node(2).get_custody_used_bytes(), expected_bytes);
}

TEST_F(LedgerRecoveryTest, PoleRebuildsTheEntriesOfARestoredClipAfterASecondRestart) {
  build_site(3);
  const StreamPtr clip = hand_over_clip("/site/goal");
  hand_over_clip("/site/other");
  const std::uint64_t expected_bytes = get_node(1).get_custody_used_bytes();
  const Result<Buffer> restoration = withdraw_reversibly(1, *clip);
  restart_alone(1, {make_storage_key("custody/1/", clip->id)});
  restart_alone(1, {});
  publish_record(1, restoration);
  run_for(10s);
  EXPECT_EQ(get_node(1).get_custody_used_bytes(), expected_bytes);
}

TEST_F(LedgerRecoveryTest, PoleRebuildsAnEntryWhoseStoredKeyIsCorrupt) {
  build_site(3);
  hand_over_clip("/site/goal");
  run_for(5s);
  const std::uint64_t expected_bytes = get_node(1).get_custody_used_bytes();
  set_connected(1, false);
  corrupt_key(1, "custody/1/", 21);
  EXPECT_EQ(get_node(1).get_custody_used_bytes(), expected_bytes);
}

TEST_F(LedgerRecoveryTest, CorruptKeyDoesNotLengthenAPublication) {
  build_site(3);
  hand_over_clip("/site/goal");
  run_for(5s);
  corrupt_key(kPublisher, "handover/1/", 10);
  EXPECT_EQ(get_newest_status().segment_count, kClipSegmentCount);
  wait_until_safe();
}

TEST_F(LedgerRecoveryTest, PublicationThatHasLostAllItsKeysIsResumed) {
  build_site(3);
  set_connected(kPublisher, false);
  run_for(20s);
  write_clip(*start_publication(kPublisher, "/site/goal", StreamKind::clip));
  restart_alone(kPublisher, {"handover/", "publication/", "released/", "ledger-size/"});
  ASSERT_EQ(get_node(kPublisher).get_producer()->list_publications().size(), 1);
  EXPECT_FALSE(get_newest_status().is_safe_to_leave);
  set_connected(kPublisher, true);
  const StreamPtr clip = wait_until_safe();
  stop_node(kPublisher);
  expect_retrievable(1, clip);
}

TEST_F(LedgerRecoveryTest, OneOfManyPublicationsThatHasLostAllItsKeysIsResumed) {
  build_site(3);
  set_connected(kPublisher, false);
  StreamPtr clip;
  for (int index = 0; index < 40; ++index)
    clip = publish_clip(kPublisher, "/site/" + std::to_string(index), {make_small_payloads()});
  restart_alone(kPublisher, {make_storage_key("handover/1/", clip->id),
                             make_storage_key("publication/1/", clip->id),
                             make_storage_key("released/1/", clip->id)});
  set_connected(kPublisher, true);
  EXPECT_TRUE(run_until([&] { return count_stored_segments(3, clip->id) == 1; }, 60s));
}

TEST_F(LedgerRecoveryTest, SavedRecordOfADiscardedClipIsNotPublished) {
  build_site(3);
  set_connected(kPublisher, false);
  run_for(20s);
  write_clip(*start_publication(kPublisher, "/site/goal", StreamKind::clip));
  restart_alone(kPublisher, {"handover/", "released/", "segment", "directory/"});
  set_connected(kPublisher, true);
  run_for(20s);
  EXPECT_TRUE(get_node(kPublisher).get_producer()->list_publications().empty());
  EXPECT_EQ(get_error(resolve_name(1, "/site/goal")), ErrorCode::not_found);
}

}  // namespace
}  // namespace ridgecast::test
