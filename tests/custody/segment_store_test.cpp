#include "custody/segment_store.hpp"

#include <gmock/gmock.h>

#include "base/memory_storage.hpp"
#include "base/storage_codec.hpp"
#include "content/sample_site.hpp"

namespace ridgecast {
namespace {

class SegmentStoreTest : public testing::Test, public SampleSite {
 protected:
  /// Room for three segments.
  static constexpr std::uint64_t kCapacityBytes = 160'000;

  SegmentStoreTest() { restart_store(); }

  void restart_store() {
    storage.simulate_power_loss();
    store.emplace(environment, kCapacityBytes, max_unpinned_bytes);
  }

  SegmentKey get_key(SegmentNumber number) const { return {stream->id, number}; }

  Segment make_segment(SegmentNumber number, unsigned layer_count = kMaxLayerCount) const {
    Segment segment = package_segment(*stream, number, payloads, publisher).value();
    segment.layers.resize(layer_count);
    return segment;
  }

  Result<unsigned> store_and_sync(const Segment& segment) {
    Result<unsigned> synced;
    return store->store_segment(segment, [&](const auto& result) { synced = result; })
        .and_then([&] {
          scheduler.run_until(scheduler.now() + 1s);
          return synced;
        });
  }

  std::vector<SegmentNumber> list_stored_segments() const {
    std::vector<SegmentNumber> numbers;
    for (auto next = store->find_next_segment(get_key(0)); next;
         next = store->find_next_segment(get_key(*next + 1))) {
      numbers.push_back(*next);
    }
    return numbers;
  }

  void corrupt_value(const std::string& key) {
    Storage::Value value = storage.read_value(key).value();
    value.back() = flip_bit(value.back(), value.back().size() / 2);
    storage.write_value(key, value);
    storage.sync_writes([](const Result<>&) {});
    scheduler.run_until(scheduler.now() + 1s);
  }

  void corrupt_part(std::uint8_t part) {
    corrupt_value(make_storage_key("segment/1/", stream->id, SegmentNumber{0}, part));
  }

  StreamPtr stream = sign_stream(describe_clip(), publisher).value();
  std::vector<Bytes> payloads = draw_payloads({4000, 6000, 10'000, 20'000});
  std::uint64_t max_unpinned_bytes = kCapacityBytes;
  Scheduler scheduler;
  MemoryStorage storage{scheduler};
  NodeObserver observer;
  Environment environment{scheduler, random, storage, observer};
  std::optional<SegmentStore> store;
};

TEST_F(SegmentStoreTest, UnreadablePartIsServedAgainOnceItCanBeRead) {
  ASSERT_TRUE(store_and_sync(make_segment(0)));
  const std::string key =
      make_storage_key("segment/1/", stream->id, SegmentNumber{0}, std::uint8_t{1});
  const Storage::Value value = storage.read_value(key).value();
  storage.erase_value(key);
  EXPECT_FALSE(store->verify_segment(*stream, 0, 1));
  scheduler.run_until(scheduler.now() + 1min);
  EXPECT_EQ(store->get_layer_count(get_key(0)), 0);
  storage.write_value(key, value);
  scheduler.run_until(scheduler.now() + 2s);
  EXPECT_TRUE(store->verify_segment(*stream, 0, kMaxLayerCount));
}

TEST_F(SegmentStoreTest, FailedErasureIsRepeatedButSparesWhatWasStoredAgain) {
  for (const SegmentNumber number : {0, 1}) ASSERT_TRUE(store_and_sync(make_segment(number)));
  storage.set_failing(true);
  store->discard_stream(stream->id);
  scheduler.run_until(scheduler.now() + 12s);
  storage.set_failing(false);
  ASSERT_TRUE(store_and_sync(make_segment(1, 2)));
  scheduler.run_until(scheduler.now() + 10s);
  restart_store();
  EXPECT_THAT(list_stored_segments(), testing::ElementsAre(1));
  EXPECT_EQ(store->get_layer_count(get_key(1)), 2);
}

TEST_F(SegmentStoreTest, ReleasingAnEvictedSegmentKeepsALaterPin) {
  ASSERT_TRUE(store_and_sync(make_segment(0)));
  store->retain_segment(get_key(0), scheduler.now());
  for (const SegmentNumber number : {1, 2, 3}) {
    store->pin_segment(get_key(number));
    ASSERT_TRUE(store_and_sync(make_segment(number)));
  }
  ASSERT_THAT(list_stored_segments(), testing::ElementsAre(1, 2, 3));
  store->unpin_segment(get_key(1));
  store->pin_segment(get_key(0));
  ASSERT_TRUE(store_and_sync(make_segment(0)));
  store->release_segment(get_key(0));
  store->discard_stream(stream->id);
  EXPECT_THAT(list_stored_segments(), testing::ElementsAre(0, 2, 3));
}

TEST_F(SegmentStoreTest, PowerLossKeepsExactlyTheSyncedLayers) {
  EXPECT_EQ(store_and_sync(make_segment(5, 1)).value(), 1);
  EXPECT_EQ(store_and_sync(make_segment(5, 2)).value(), 2);
  ASSERT_TRUE(store->store_segment(make_segment(5), [](const auto&) { ADD_FAILURE(); }));
  restart_store();

  EXPECT_EQ(store->get_layer_count(get_key(5)), 2);
  EXPECT_EQ(store->find_last_segment(stream->id), 5);
  Segment loaded{store->load_manifest(*stream, 5)};
  for (unsigned layer = 0; layer < 2; ++layer) {
    loaded.layers.push_back(store->load_layer(*loaded.manifest, layer).value());
    EXPECT_EQ(assemble_layer(loaded, layer), payloads[layer]);
  }
}

TEST_F(SegmentStoreTest, FullStoreEvictsTheOldestUnpinnedSegmentAndNeverAPinnedOne) {
  store->pin_segment(get_key(0));
  for (SegmentNumber number = 0; number < 4; ++number) {
    ASSERT_TRUE(store_and_sync(make_segment(number)));
  }
  EXPECT_EQ(store->get_layer_count(get_key(1)), 0);

  store->pin_segment(get_key(2));
  store->pin_segment(get_key(3));
  EXPECT_FALSE(store_and_sync(make_segment(4)));
  store->discard_stream(stream->id);
  for (const SegmentNumber number : {0, 2, 3})
    EXPECT_EQ(store->get_layer_count(get_key(number)), 4);
  EXPECT_LE(store->get_used_bytes(), kCapacityBytes);
}

TEST_F(SegmentStoreTest, LimitOfUnpinnedSegmentsHoldsAfterACrashWithPinnedOnes) {
  max_unpinned_bytes = kCapacityBytes / 3;
  restart_store();
  for (SegmentNumber number = 0; number < 3; ++number) {
    store->pin_segment(get_key(number));
    ASSERT_TRUE(store_and_sync(make_segment(number)));
  }
  restart_store();
  store->protect_unpinned_segments([](SegmentKey key) { return key.segment == 0; });
  ASSERT_TRUE(store_and_sync(make_segment(3)));
  EXPECT_THAT(list_stored_segments(), testing::ElementsAre(0, 3));
  store->discard_stream(stream->id);
  EXPECT_EQ(store->get_used_bytes(), 0);
}

TEST_F(SegmentStoreTest, RetainedSegmentsAreEvictedInTheOrderOfTheirCustodyEnds) {
  for (SegmentNumber number = 0; number < 3; ++number) {
    ASSERT_TRUE(store_and_sync(make_segment(number)));
    store->retain_segment(get_key(number), scheduler.now() - 1h * number);
  }
  // A cut has held segment 2 until now.
  store->retain_segment(get_key(2), scheduler.now());
  store->pin_segment(get_key(3));
  ASSERT_TRUE(store_and_sync(make_segment(3)));
  EXPECT_THAT(list_stored_segments(), testing::ElementsAre(0, 2, 3));
  store->set_custody_end(get_key(2), scheduler.now() - 2h);
  ASSERT_TRUE(store_and_sync(make_segment(4)));
  EXPECT_THAT(list_stored_segments(), testing::ElementsAre(0, 3, 4));
}

TEST_F(SegmentStoreTest, WritesOnAFullDiskEvictUnpinnedSegmentsOnceAndSucceed) {
  for (SegmentNumber number = 0; number < 2; ++number)
    ASSERT_TRUE(store_and_sync(make_segment(number, 1)));
  store->retain_segment(get_key(0), scheduler.now());
  std::vector<unsigned> layer_counts;
  storage.set_failing(true);
  for (SegmentNumber number = 2; number < 4; ++number) {
    ASSERT_TRUE(store->store_segment(make_segment(number), [&](const Result<unsigned>& count) {
      layer_counts.push_back(count.value_or(0));
    }));
  }
  storage.set_failing(false);
  scheduler.run_until(scheduler.now() + 1s);
  EXPECT_THAT(layer_counts, testing::ElementsAre(4, 4));
  restart_store();
  EXPECT_THAT(list_stored_segments(), testing::ElementsAre(0, 2, 3));
}

TEST_F(SegmentStoreTest, FailedSyncForgetsOnlyTheNewLayers) {
  ASSERT_TRUE(store_and_sync(make_segment(0, 1)));
  const std::uint64_t used_bytes = store->get_used_bytes();
  storage.set_failing(true);
  EXPECT_FALSE(store_and_sync(make_segment(0)));
  EXPECT_EQ(store->get_layer_count(get_key(0)), 1);
  EXPECT_EQ(store->get_used_bytes(), used_bytes);
}

TEST_F(SegmentStoreTest, DoesNotConfirmALayerAboveOneWhoseWriteFailed) {
  storage.set_failing(true);
  ASSERT_TRUE(store->store_segment(make_segment(0, 1), [](const auto&) {}));
  storage.set_failing(false);
  EXPECT_EQ(store_and_sync(make_segment(0, 2)).value(), 0);
}

TEST_F(SegmentStoreTest, DoesNotConfirmALayerAboveOneWhoseWriteIsBeingRetried) {
  // The failed write evicts this segment, and is then retried.
  ASSERT_TRUE(store_and_sync(make_segment(1, 1)));
  std::vector<unsigned> layer_counts;
  const auto record_count = [&](const Result<unsigned>& count) {
    layer_counts.push_back(count.value_or(0));
  };
  storage.set_failing(true);
  ASSERT_TRUE(store->store_segment(make_segment(0, 1), record_count));
  storage.set_failing(false);
  ASSERT_TRUE(store->store_segment(make_segment(0), record_count));
  scheduler.run_until(scheduler.now() + 1s);
  // The second write is synced before the retry of the base layer.
  EXPECT_THAT(layer_counts, testing::ElementsAre(0, kMaxLayerCount));
  restart_store();
  EXPECT_TRUE(store->verify_segment(*stream, 0, kMaxLayerCount));
}

TEST_F(SegmentStoreTest, ReportsCorruptPartsAndAcceptsTheirRepair) {
  const Segment segment = make_segment(0);
  ASSERT_TRUE(store_and_sync(segment));
  std::vector<SegmentKey> reported;
  store->set_corruption_listener([&](SegmentKey key) { reported.push_back(key); });

  corrupt_part(3);
  EXPECT_FALSE(store->load_layer(*segment.manifest, 2));
  EXPECT_EQ(store->get_layer_count(get_key(0)), 2);
  corrupt_part(0);
  EXPECT_FALSE(store->load_manifest(*stream, 0));
  EXPECT_THAT(reported, testing::ElementsAre(get_key(0), get_key(0)));

  EXPECT_EQ(store_and_sync(make_segment(0, 3)).value(), 4);
  EXPECT_TRUE(store->load_layer(*store->load_manifest(*stream, 0), 2));
}

TEST_F(SegmentStoreTest, RebuildsACorruptIndexEntry) {
  ASSERT_TRUE(store_and_sync(make_segment(0)));
  const std::uint64_t used_bytes = store->get_used_bytes();
  corrupt_value(make_storage_key("segment-index/1/", stream->id, SegmentNumber{0}));
  restart_store();
  EXPECT_EQ(store->get_layer_count(get_key(0)), 4);
  EXPECT_EQ(store->get_used_bytes(), used_bytes);
}

TEST_F(SegmentStoreTest, LeavesKeysOfAnotherFormatVersionAlone) {
  const std::string key = make_storage_key("segment-index/2/", stream->id, SegmentNumber{0});
  storage.write_value(key, {Buffer(Bytes(3))});
  ASSERT_TRUE(store_and_sync(make_segment(0)));
  restart_store();
  store->discard_stream(stream->id);
  EXPECT_EQ(store->get_used_bytes(), 0);
  EXPECT_TRUE(storage.read_value(key));
}

}  // namespace
}  // namespace ridgecast
