#include <fmt/format.h>

#include <numeric>

#include "directory/store_fixture.hpp"

namespace ridgecast::directory {
namespace {

/// `withdraw --erase` has listed a source and one of its two cuts.
class ErasureOrderTest : public RecordStoreTest {
 protected:
  static constexpr std::string_view kSource = "/site/live/source";
  static constexpr std::string_view kListedCut = "/site/live/listed";
  static constexpr std::string_view kUnlistedCut = "/site/live/unlisted";

  SignedRecord sign_cut(std::string_view uri) {
    StreamDescription cut = describe_cut(uri, source_id);
    cut.segment_count = 1;
    return sign_record(cut, publisher);
  }
  SignedRecord sign_order(std::vector<StreamId> streams) {
    return {sign_erasure_order({std::move(streams)}, site).value()};
  }
  std::size_t count_restorable_withdrawals() {
    return host.store->get_index().list_history({parse_name(kSource)}).at(0).withdrawals.size();
  }

  StreamId source_id = get_id(kSource, 1);
  StreamId listed_id = get_id(kListedCut, 1);
  StreamId unlisted_id = get_id(kUnlistedCut, 1);
  SignedRecord source = sign_record(describe_version(kSource, 1), publisher);
  SignedRecord withdrawal =
      sign_record(Withdrawal{parse_name(kSource), 1, std::vector<std::uint64_t>(), true}, site);
  Bundle records{source, sign_cut(kListedCut), withdrawal, sign_order({source_id, listed_id})};
  SignedRecord unlisted_cut = sign_cut(kUnlistedCut);
};

TEST_F(ErasureOrderTest, NoArrivalOrderErasesAnUnlistedCut) {
  records.push_back(unlisted_cut);
  std::vector<std::size_t> order(records.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    StoreHost replica(site);
    const RecordIndex& index = replica.store->get_index();
    for (const std::size_t position : order) {
      replica.store->add_records({records[position]}, KeyRole::pole);
      ASSERT_NE(index.get_custody_state({unlisted_id, 0}), CustodyState::erased);
    }
    ASSERT_EQ(index.find_stream(unlisted_id)->status.state, VersionState::withdrawn);
    ASSERT_EQ(index.get_custody_state({source_id, 0}), CustodyState::erased);
    ASSERT_EQ(index.get_custody_state({listed_id, 0}), CustodyState::erased);
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(ErasureOrderTest, RestorationServesOnlyTheUnlistedCut) {
  host.store->add_records(records, KeyRole::pole);
  EXPECT_EQ(count_restorable_withdrawals(), 0);
  add_record(unlisted_cut);
  EXPECT_EQ(count_restorable_withdrawals(), 1);
  add_record(
      {sign_restoration({parse_name(kSource), get_fingerprint(withdrawal.packet)}, site).value()});
  const RecordIndex& index = host.store->get_index();
  EXPECT_THAT(list_names({}), testing::ElementsAre(kUnlistedCut));
  EXPECT_EQ(index.get_custody_state({unlisted_id, 0}), CustodyState::required);
  EXPECT_EQ(index.get_custody_state({source_id, 0}), CustodyState::erased);
  EXPECT_FALSE(index.is_segment_expired({source_id, 0}));
  EXPECT_TRUE(index.is_segment_expired({source_id, 1}));
  add_record(sign_order({unlisted_id}));
  EXPECT_EQ(get_status(kUnlistedCut).state, VersionState::erased);
  EXPECT_EQ(get_status(kSource).state, VersionState::erased);
}

TEST_F(ErasureOrderTest, UnlistedCutOfARevokedKeysVideoStaysInCustody) {
  const Identity editor = issue_publisher("/site/live");
  add_record(source);
  revoke_key(publisher);
  add_record(sign_order({source_id}));
  add_record(sign_record(describe_cut(kUnlistedCut, source_id), editor));
  EXPECT_EQ(get_status(kUnlistedCut).state, VersionState::untrusted);
  EXPECT_EQ(host.store->get_index().get_custody_state({unlisted_id, 0}), CustodyState::required);
}

TEST_F(ErasureOrderTest, TombstoneOfTheSourceErasesNoUnlistedCut) {
  host.max_index_bytes = 32 << 10;
  host.restart_store();
  host.store->add_records(records, KeyRole::pole);
  for (int index = 0; host.store->get_index().find_stream(source_id); ++index) {
    ASSERT_LT(index, 100);
    const auto filler = describe_version(fmt::format("/site/live/{}", index), 1);
    host.store->add_records({sign_record(filler, publisher)}, KeyRole::pole);
  }
  host.flush_writes();
  host.max_index_bytes = kMaxIndexBytes;
  host.restart_store();
  host.store->add_records({unlisted_cut}, KeyRole::pole);
  EXPECT_EQ(host.store->get_index().get_custody_state({unlisted_id, 0}), CustodyState::suspended);
}

}  // namespace
}  // namespace ridgecast::directory
