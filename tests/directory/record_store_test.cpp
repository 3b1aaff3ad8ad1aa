#include <fmt/format.h>

#include "base/storage_codec.hpp"
#include "directory/store_fixture.hpp"
#include "security/signed_data.hpp"

namespace ridgecast::directory {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(RecordStoreTest, ResolvesTheHighestVersionAndKeepsOlderOnes) {
  add_stream(describe_version("/site/live/a", 7));
  add_stream(describe_version("/site/live/a", 3));
  EXPECT_EQ(get_latest_version("/site/live/a"), 7);
  EXPECT_EQ(get_latest_version("/site/live/a/v=3"), 3);
  EXPECT_EQ(get_error(parse_name("/site/live/a/v=4")), ErrorCode::not_found);
  EXPECT_EQ(get_error(parse_name("/site/live")), ErrorCode::not_found);
}

TEST_F(RecordStoreTest, IgnoresAReplayedOlderRevision) {
  StreamDescription revised = describe_version("/site/live/a", 1);
  revised.revision = 1;
  EXPECT_TRUE(add_stream(revised));
  add_stream(describe_version("/site/live/a", 1));
  EXPECT_EQ(host.store->find_stream(get_id("/site/live/a", 1)).value()->revision, 1);
}

TEST_F(RecordStoreTest, RejectsEverySingleByteAlteration) {
  const Withdrawal withdrawal{parse_name("/site/live/a"), 1};
  for (const SignedRecord& record :
       {sign_record(describe_clip(), publisher), sign_record(withdrawal, publisher)}) {
    for (std::size_t index = 0; index < record.packet.size(); ++index) {
      EXPECT_FALSE(host.store->add_record({flip_bit(record.packet, index), record.certificate}));
    }
  }
  EXPECT_EQ(host.store->get_index().get_used_bytes(), 0);
}

TEST_F(RecordStoreTest, RejectsRecordsBeyondTheAuthorityOfTheirSigner) {
  const Identity pole = issue_identity(site, {.label = "pole"}, random);
  const Identity other_site = create_site_identity(parse_name("/site"), start_time, random);
  const std::vector<std::pair<std::string, Identity>> cases{
      {"/site/replay/a/32=withdrawal/v=1", publisher},
      {"/site/live/32=revocation/seq=1", publisher},
      {"/site/live/32=time/seq=1800000000", publisher},
      {"/site/live/a/32=restoration/seq=1", publisher},
      {"/site/32=time/seq=9000000000", site},
      {"/site/live/a/32=withdrawal/v=1", pole},
      {"/site/32=time/seq=1800000000", other_site}};
  for (const auto& [uri, signer] : cases) {
    const auto result = host.store->add_record(
        {sign_data({.name = parse_name(uri)}, signer), signer.certificate->packet});
    ASSERT_FALSE(result) << uri;
    EXPECT_EQ(result.error().code, ErrorCode::unauthorized) << uri;
  }
  EXPECT_FALSE(sign_revocation({site.get_id()}, site));
}

TEST_F(RecordStoreTest, WithdrawalEndsEarlierVersionsAndTheirCutsOnly) {
  add_stream(describe_version("/site/live/a", 1));
  add_stream(describe_cut("/site/live/cut", get_id("/site/live/a", 1)));
  std::vector<StreamId> removed;
  host.store->get_listeners().on_removal.emplace_back([&](StreamId id) { removed.push_back(id); });

  withdraw_name("/site/live/a", 2);
  EXPECT_THAT(removed, testing::UnorderedElementsAre(get_id("/site/live/a", 1),
                                                     get_id("/site/live/cut", 1)));
  EXPECT_EQ(get_error(parse_name("/site/live/cut")), ErrorCode::withdrawn);
  EXPECT_THAT(list_names({}), IsEmpty());

  host.flush_writes();
  host.restart_store();
  add_stream(describe_version("/site/live/a", 2));
  EXPECT_EQ(get_error(parse_name("/site/live/a")), ErrorCode::withdrawn);
  EXPECT_EQ(host.store->get_index().get_highest_version(parse_name("/site/live/a")), 2);
  EXPECT_TRUE(add_stream(describe_version("/site/live/a", 3)));
  EXPECT_EQ(get_latest_version("/site/live/a"), 3);
}

TEST_F(RecordStoreTest, RevocationFreesANameThatAStolenKeyHasBlocked) {
  const Identity stolen = issue_publisher("/site/live");
  const std::uint64_t max_version = std::numeric_limits<std::uint64_t>::max();
  add_stream(describe_version("/site/live/a", 1));
  add_record(sign_record(describe_version("/site/live/a", max_version), stolen));
  add_record(sign_record(Withdrawal{parse_name("/site/live/b"), max_version}, stolen));

  revoke_key(stolen);
  host.flush_writes();
  host.restart_store();
  EXPECT_EQ(get_latest_version("/site/live/a"), 1);
  EXPECT_EQ(host.store->get_index().get_highest_version(parse_name("/site/live/a")), 1);
  EXPECT_TRUE(add_stream(describe_version("/site/live/b", 1)));
  EXPECT_FALSE(host.store->add_record(sign_record(describe_version("/site/live/c", 1), stolen)));
}

TEST_F(RecordStoreTest, RevocationStopsServiceButOnlyAWithdrawalEndsCustody) {
  add_stream(describe_version("/site/live/a", 1));
  revoke_key(publisher);
  EXPECT_EQ(get_error(get_id("/site/live/a", 1)), ErrorCode::withdrawn);
  EXPECT_EQ(get_status("/site/live/a").state, VersionState::untrusted);
  withdraw_name("/site/live/a", 1);
  EXPECT_EQ(get_status("/site/live/a").state, VersionState::erased);
}

TEST_F(RecordStoreTest, CutOutlivesTheRetentionPeriodOfItsSource) {
  StreamDescription source = describe_version("/site/live/a", 1);
  source.retain_until = start_time + 1h;
  StreamDescription cut = describe_cut("/site/live/cut", get_id("/site/live/a", 1));
  cut.retain_until = start_time + 3h;
  add_stream(source);
  add_stream(cut);

  set_site_time(2h);
  host.flush_writes();
  host.restart_store();
  EXPECT_THAT(list_names({}), ElementsAre("/site/live/cut"));
  EXPECT_TRUE(host.store->find_stream(get_id("/site/live/a", 1)));

  set_site_time(4h);
  EXPECT_FALSE(host.store->find_stream(get_id("/site/live/a", 1)));
  set_site_time(1h);
  EXPECT_EQ(host.trust->get_site_time(), start_time + 4h);
}

TEST_F(RecordStoreTest, CatalogListsFeedsByNameThenClipsNewestFirst) {
  for (int index = 0; index < 5; ++index) {
    StreamDescription description = describe_version(fmt::format("/site/live/{}", index), 1);
    description.kind = index < 3 ? StreamKind::clip : StreamKind::live;
    description.published_at = std::chrono::seconds(index);
    add_stream(description);
  }
  EXPECT_THAT(list_names({.limit = 3}),
              ElementsAre("/site/live/3", "/site/live/4", "/site/live/2"));
  EXPECT_THAT(list_names({.kind = StreamKind::clip, .offset = 1, .limit = SIZE_MAX}),
              ElementsAre("/site/live/1", "/site/live/0"));
  EXPECT_THAT(list_names({.offset = SIZE_MAX}), IsEmpty());
  EXPECT_THAT(list_names({.prefix = parse_name("/site/other")}), IsEmpty());
}

TEST_F(RecordStoreTest, KeepsRecordsInMemoryUntilAFailingDiskRecovers) {
  host.storage.set_failing(true);
  const SignedRecord record = sign_record(describe_version("/site/live/a", 1), publisher);
  add_record(record);
  host.flush_writes();
  EXPECT_TRUE(host.store->load_record(get_fingerprint(record.packet)));

  host.storage.set_failing(false);
  host.flush_writes();
  host.restart_store();
  EXPECT_EQ(get_latest_version("/site/live/a"), 1);
}

TEST_F(RecordStoreTest, ForgetsACorruptRecordAndAcceptsItAgain) {
  const SignedRecord record = sign_record(describe_version("/site/live/a", 1), publisher);
  add_record(record);
  host.flush_writes();
  host.restart_store();
  const std::string key = make_storage_key("directory/1/", get_fingerprint(record.packet));
  host.storage.write_value(key, {flip_bit(host.storage.read_value(key).value().at(0), 40)});

  EXPECT_EQ(get_error(parse_name("/site/live/a")), ErrorCode::not_ready);
  EXPECT_TRUE(add_record(record));
  EXPECT_EQ(get_latest_version("/site/live/a"), 1);
}

TEST_F(RecordStoreTest, PhoneKeepsTheStreamsInUseWithinItsCapAndWritesNothing) {
  StoreHost phone(site, NodeRole::phone);
  phone.store->add_records({sign_record(describe_version("/site/live/playing", 1), publisher)},
                           KeyRole::pole);
  const StreamPtr playing = phone.store->find_stream(get_id("/site/live/playing", 1)).value();
  for (int index = 0; index < 800; ++index) {
    const auto description = describe_version(fmt::format("/site/live/{}", index), 1);
    ASSERT_EQ(phone.store->add_records({sign_record(description, publisher)}, KeyRole::pole).size(),
              1);
  }
  phone.flush_writes();
  EXPECT_LE(phone.store->get_index().get_used_bytes(), 128 << 10);
  EXPECT_TRUE(phone.store->find_stream(playing->id));
  phone.storage.scan_prefix("", [](std::string_view key, const auto&) { ADD_FAILURE() << key; });
}

}  // namespace
}  // namespace ridgecast::directory
