#include <fmt/format.h>

#include "directory/store_fixture.hpp"

namespace ridgecast::directory {
namespace {

/// A pole has evicted an expired clip, an erased cut and a cut of that cut.
class EvictionTest : public RecordStoreTest {
 protected:
  static constexpr std::size_t kSmallIndexBytes = 32 << 10;

  void SetUp() override {
    host.max_index_bytes = kSmallIndexBytes;
    host.restart_store();
    add_stream(describe_version("/site/live/source", 1));
    add_stream(describe_cut("/site/live/parent", get_id("/site/live/source", 1)));
    StreamDescription clip = describe_version("/site/live/expired", 1);
    clip.retention = 20s;
    ended_records = {sign_record(clip, publisher), sign_nested_cut("/site/live/child")};
    host.store->add_records(ended_records, KeyRole::pole);
    withdraw_name("/site/live/parent", 1);
    run_for(30s);
    ASSERT_FALSE(host.store->may_have_evicted_streams());
    for (int index = 0; host.store->get_index().find_stream(get_id("/site/live/parent", 1));
         ++index) {
      ASSERT_LT(index, 100);
      const auto filler = describe_version(fmt::format("/site/live/{}", index), 1);
      host.store->add_records({sign_record(filler, publisher)}, KeyRole::pole);
    }
    host.flush_writes();
    // A higher limit keeps the records that the tests add from being evicted again.
    host.max_index_bytes = kMaxIndexBytes;
    host.restart_store();
    ASSERT_EQ(host.store->get_index().count_versions(clip.name), 0);
  }

  SignedRecord sign_nested_cut(std::string_view uri) {
    StreamDescription cut = describe_cut(uri, get_id("/site/live/source", 1));
    cut.cut->parents = {get_id("/site/live/parent", 1)};
    return sign_record(cut, publisher);
  }

  CustodyState get_custody_state(std::string_view uri) {
    return host.store->get_index().get_custody_state({get_id(uri, 1), 0});
  }

  Bundle ended_records;
};

TEST_F(EvictionTest, EvictedStreamsStayOutOfCustodyAfterARestart) {
  EXPECT_EQ(get_custody_state("/site/live/expired"), CustodyState::suspended);
  EXPECT_EQ(get_custody_state("/site/live/child"), CustodyState::erased);
  EXPECT_EQ(get_custody_state("/site/live/source"), CustodyState::required);
  EXPECT_EQ(get_error(get_id("/site/live/expired", 1)), ErrorCode::withdrawn);
}

TEST_F(EvictionTest, NoClientOrPhoneAddsAnEvictedRecord) {
  for (const SignedRecord& record : ended_records)
    EXPECT_EQ(host.store->add_record(record).error().code, ErrorCode::withdrawn);
  EXPECT_TRUE(host.store->may_have_evicted_streams());
}

TEST_F(EvictionTest, RecordsThatAPublisherReturnsStayEndedAndSpreadAsExpired) {
  const Bundle pushed_records = host.store->add_records(ended_records, KeyRole::publisher);
  EXPECT_EQ(get_status("/site/live/expired").state, VersionState::expired);
  EXPECT_EQ(get_status("/site/live/child").state, VersionState::erased);
  StoreHost new_pole(site);
  new_pole.store->add_records(pushed_records, KeyRole::pole);
  EXPECT_EQ(new_pole.store->find_stream(get_id("/site/live/expired", 1)).error().code,
            ErrorCode::withdrawn);
}

TEST_F(EvictionTest, UnknownCutOfAnEvictedCutSharesItsWithdrawal) {
  add_record(sign_nested_cut("/site/live/late"));
  EXPECT_EQ(get_status("/site/live/late").state, VersionState::erased);
}

TEST_F(EvictionTest, NewPoleWithTheSameRecordsKnowsThatStreamsMayHaveBeenEvicted) {
  StoreHost new_pole(site, NodeRole::relay, kSmallIndexBytes);
  for (const Fingerprint fingerprint : host.store->get_index().get_fingerprints().list_range({}))
    new_pole.store->add_records({host.store->load_record(fingerprint).value()}, KeyRole::pole);
  EXPECT_TRUE(new_pole.store->may_have_evicted_streams());
}

TEST(TombstoneTableTest, DropsTheOldestBeyondItsCapAndRepeatsAFailedWrite) {
  const SampleSite sample;
  StoreHost host(sample.site);
  std::vector<Tombstone> tombstones(200'000);
  for (std::uint64_t index = 0; index < tombstones.size(); ++index)
    tombstones[index] = {StreamId{index}, VersionState::erased};
  TombstoneTable table(host.environment, /*is_persistent=*/true);
  host.storage.set_failing(true);
  table.add_tombstones(tombstones);
  host.storage.set_failing(false);
  host.flush_writes();
  const TombstoneTable reloaded(host.environment, /*is_persistent=*/true);
  EXPECT_EQ(reloaded.find_state(StreamId{0}), std::nullopt);
  EXPECT_EQ(reloaded.find_state(StreamId{4000}), VersionState::erased);
  EXPECT_EQ(reloaded.find_state(StreamId{199'999}), VersionState::erased);
}

}  // namespace
}  // namespace ridgecast::directory
