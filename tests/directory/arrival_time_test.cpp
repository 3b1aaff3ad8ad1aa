#include <fmt/format.h>

#include "directory/age_digests.hpp"
#include "directory/store_fixture.hpp"

namespace ridgecast::directory {
namespace {

class ArrivalTimeTest : public RecordStoreTest {
 protected:
  ArrivalTimeTest() {
    host.environment.read_wall_clock = [this] {
      return start_time + downtime +
             std::chrono::floor<SiteTime>(host.scheduler.now().time_since_epoch());
    };
  }

  SignedRecord sign_clip(std::string_view uri, SiteTime published_after = 0s) {
    StreamDescription clip = describe_version(uri, 1);
    clip.published_at = start_time + published_after;
    return sign_record(clip, guest);
  }

  void replicate_record(SignedRecord record, AgeReport report) {
    record.set_age_report(report);
    host.store->add_records({record}, KeyRole::pole);
  }

  SignedRecord sign_setting(SiteTime offset, std::uint32_t generation,
                            const SignedRecord* replaced = nullptr) {
    TimeSetting setting{generation, start_time + offset};
    if (replaced) setting.replaced_setting = get_fingerprint(replaced->packet);
    return {sign_site_time(setting, site).value()};
  }

  /// Returns all records of `host`, as another pole decodes them from a sync reply.
  Bundle export_records() {
    SyncReply reply;
    for (const Fingerprint fingerprint : host.store->get_index().get_fingerprints().list_range({}))
      reply.records.push_back(host.store->load_record(fingerprint).value());
    return decode_message<SyncReply>(encode_message(reply)).value().records;
  }

  SiteTime downtime{};
  Identity guest = issue_identity(
      site, {KeyRole::publisher, parse_name("/site"), "guest", start_time + 1h}, random);
};

TEST_F(ArrivalTimeTest, NodeThatLearnsARecordAfterAnOutageKnowsItsArrivalTime) {
  add_record(sign_clip("/site/a"));
  run_for(31s);
  downtime = 8h;
  host.restart_store();
  StoreHost laptop(site, NodeRole::publisher);
  laptop.environment.read_wall_clock = host.environment.read_wall_clock;
  laptop.store->add_records(export_records(), KeyRole::pole);
  const RecordHistory record =
      laptop.store->get_index().list_history({}).at(0).versions.at(0).revisions.at(0);
  EXPECT_EQ(estimate_arrival_time(record, host.environment.read_wall_clock()), start_time);
  EXPECT_LE(record.age, 31s);
}

TEST_F(ArrivalTimeTest, OnlyAPoleReportsACalendarAge) {
  SignedRecord record = sign_clip("/site/a");
  record.calendar_age = 8h;
  host.store->add_records({record}, KeyRole::publisher);
  EXPECT_EQ(host.store->get_ages().get_calendar_age(get_fingerprint(record.packet)), 0s);
}

TEST_F(ArrivalTimeTest, ClipStaysTrustedIfItsHoldersWereOffWhenItsKeyExpired) {
  add_record(sign_clip("/site/early"));
  add_record(sign_clip("/site/dated-late", 3h));
  run_for(31s);
  downtime = 8h;
  host.restart_store();
  replicate_record({sign_site_time({0, start_time + 2h}, site).value()}, {6h});
  replicate_record(sign_clip("/site/backdated"), {5h});
  EXPECT_THAT(list_names({}), testing::ElementsAre("/site/early"));

  StoreHost other_pole(site);
  other_pole.store->add_records(export_records(), KeyRole::pole);
  EXPECT_TRUE(other_pole.store->find_stream(get_id("/site/early", 1)));
}

TEST_F(ArrivalTimeTest, DigestsRevealACalendarAgeThatDecidesAState) {
  for (int index = 0; index < 100; ++index)
    add_stream(describe_version(fmt::format("/site/live/{}", index), 1));
  replicate_record({sign_site_time({0, start_time + 2h}, site).value()}, {6h});
  const SignedRecord clip = sign_clip("/site/early");
  replicate_record(clip, {});
  StoreHost other_pole(site);
  other_pole.store->add_records(export_records(), KeyRole::pole);
  replicate_record(clip, {0s, 8h});
  host.store->apply_raised_ages();
  SyncReply reply;
  describe_ages(*host.store, {.subject = SyncSubject::age_digests}, reply);
  const auto ranges = list_older_ranges(*other_pole.store, reply.child_hashes);
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_LE(ranges[0].first, get_fingerprint(clip.packet));
  EXPECT_GE(ranges[0].last, get_fingerprint(clip.packet));
}

TEST_F(ArrivalTimeTest, RecordFromBeforeArrivalTimesArrivedWhenItWasPublished) {
  add_record(sign_clip("/site/a"));
  host.flush_writes();
  host.store.reset();
  std::vector<std::string> keys{"running-time/1"};
  host.storage.scan_keys("record-time/1/", [&](std::string_view key) { keys.emplace_back(key); });
  for (const std::string& key : keys) host.storage.erase_value(key);
  downtime = 8h;
  host.open_store();
  const RecordHistory record =
      host.store->get_index().list_history({}).at(0).versions.at(0).revisions.at(0);
  EXPECT_EQ(estimate_arrival_time(record, host.environment.read_wall_clock()), start_time);
}

TEST_F(ArrivalTimeTest, CutoffKeepsUnlistedRecordsThatArrivedBeforeIt) {
  add_record(sign_clip("/site/early"));
  StreamDescription feed = describe_version("/site/feed", 1);
  feed.kind = StreamKind::live;
  feed.segment_count.reset();
  feed.published_at = start_time;
  add_record(sign_record(feed, guest));
  run_for(21s);
  add_record(sign_clip("/site/backdated"));
  run_for(39s);
  // The cutoff is at 20 s, and was signed at 50 s.
  replicate_record(
      {sign_revocation_cutoff({guest.get_id(), 1, start_time + 20s, 30s}, site).value()}, {10s});
  revoke_key(guest, 1);
  EXPECT_THAT(list_names({}), testing::UnorderedElementsAre("/site/early", "/site/feed"));
  EXPECT_EQ(host.store->find_stream(get_id("/site/feed", 1)).value()->segment_count, 11);
  revoke_key(guest, 2);
  EXPECT_THAT(list_names({}), testing::IsEmpty());
}

TEST_F(ArrivalTimeTest, CorrectionThatLeavesAKeyExpiredLeavesItsLateClipUntrusted) {
  const SignedRecord wrong_setting = sign_setting(3h, 0);
  add_record(wrong_setting);
  run_for(60s);
  replicate_record(sign_clip("/site/late"), {});
  add_record(sign_setting(2h, 1, &wrong_setting));
  EXPECT_EQ(get_status("/site/late").state, VersionState::untrusted);
  set_site_time(0h, 2);
  set_site_time(2h, 2);
  EXPECT_EQ(get_status("/site/late").state, VersionState::active);
}

TEST_F(ArrivalTimeTest, SettingThatOvertakesACorrectionKeepsItsOwnAge) {
  const SignedRecord wrong_setting = sign_setting(3h, 0);
  add_record(wrong_setting);
  run_for(60s);
  replicate_record(sign_clip("/site/valid"), {30s});
  replicate_record(sign_setting(2h, 1), {10s});
  replicate_record(sign_setting(0h, 1, &wrong_setting), {60s});
  EXPECT_EQ(get_status("/site/valid").state, VersionState::active);
}

TEST_F(ArrivalTimeTest, SecondCorrectionTakesNoAgeFromASettingThatTheFirstHasUndone) {
  add_record(sign_setting(3h, 0));
  run_for(60s);
  replicate_record(sign_clip("/site/valid"), {30s});
  const SignedRecord later_setting = sign_setting(4h, 1);
  replicate_record(later_setting, {10s});
  replicate_record(sign_setting(2h, 2, &later_setting), {10s});
  EXPECT_EQ(get_status("/site/valid").state, VersionState::active);
}

TEST_F(ArrivalTimeTest, CutoffThatAPublisherDeliversLateCountsFromItsSigning) {
  add_record(sign_clip("/site/early"));
  run_for(30s);
  SignedRecord backdated_clip = sign_clip("/site/backdated");
  backdated_clip.set_age_report({1h});
  host.store->add_records({backdated_clip}, KeyRole::publisher);
  run_for(20s);
  // The cutoff is at 20 s, and was signed then.
  SignedRecord cutoff{sign_revocation_cutoff({guest.get_id(), 1, start_time + 20s}, site).value()};
  cutoff.set_age_report({30s});
  host.store->add_records({cutoff}, KeyRole::publisher);
  revoke_key(guest, 1);
  EXPECT_THAT(list_names({}), testing::ElementsAre("/site/early"));

  cutoff.set_age_report({1h});
  host.store->add_records({cutoff}, KeyRole::publisher);
  run_for(1s);
  EXPECT_THAT(list_names({}), testing::ElementsAre("/site/early"));
}

TEST_F(ArrivalTimeTest, PreliminaryRevocationHasNoEffectUntilItsGenerationIsInForce) {
  const SignedRecord kept_clip = sign_clip("/site/kept");
  add_record(kept_clip);
  add_record(sign_clip("/site/void"));
  add_record({sign_revocation({.key_id = guest.get_id(),
                               .generation = 2,
                               .kept_records = {{get_fingerprint(kept_clip.packet)}},
                               .is_preliminary = true},
                              site)
                  .value()});
  EXPECT_EQ(list_names({}).size(), 2);
  EXPECT_FALSE(host.trust->is_revoked(guest.get_id()));
  revoke_key(guest, 1);
  EXPECT_THAT(list_names({}), testing::IsEmpty());
  revoke_key(guest, 2);
  EXPECT_THAT(list_names({}), testing::ElementsAre("/site/kept"));
  EXPECT_EQ(host.store->get_index()
                .list_corrections(*host.store->get_index().find_stream(get_id("/site/kept", 1)))
                .size(),
            2);
}

TEST_F(ArrivalTimeTest, ErasureOrderErasesExactlyItsStreamsAndOutlastsTheirEviction) {
  host.max_index_bytes = 32 << 10;
  host.restart_store();
  ErasureOrder order;
  for (int index = 0; host.store->add_record(sign_clip(fmt::format("/site/{}", index))); ++index)
    order.streams.push_back(get_id(fmt::format("/site/{}", index), 1));
  const StreamId unlisted_stream = order.streams.back();
  order.streams.pop_back();
  revoke_key(guest, 1);
  add_record({sign_erasure_order(order, site).value()});
  const RecordIndex& index = host.store->get_index();
  EXPECT_EQ(index.get_custody_state({unlisted_stream, 0}), CustodyState::required);
  const SignedRecord new_clip = sign_record(describe_version("/site/live/new", 1), publisher);
  EXPECT_EQ(host.store->add_records({new_clip}, KeyRole::pole).size(), 1);
  for (const StreamId id : order.streams)
    EXPECT_EQ(index.get_custody_state({id, 0}), CustodyState::erased);
}

}  // namespace
}  // namespace ridgecast::directory
