#include "directory/store_fixture.hpp"

namespace ridgecast::directory {
namespace {

constexpr std::string_view kName = "/site/live/a";

class StreamRulesTest : public RecordStoreTest {
 protected:
  /// Withdraws one version with the publisher's key, and returns the record's fingerprint.
  Fingerprint withdraw_version(std::string_view uri, std::uint64_t version) {
    const SignedRecord record =
        sign_record(Withdrawal{parse_name(uri), version, std::vector<std::uint64_t>(), true,
                               random.draw_bits()},
                    publisher);
    add_record(record);
    return get_fingerprint(record.packet);
  }

  void add_feed_revision(std::uint32_t revision, SegmentNumber next_segment,
                         std::optional<SegmentNumber> segment_count = {}) {
    StreamDescription feed = describe_version(kName, 1);
    feed.kind = StreamKind::live;
    feed.retention = 100s;
    feed.revision = revision;
    feed.next_segment = next_segment;
    feed.segment_count = segment_count;
    add_stream(feed);
  }

  std::vector<KeptRecord> list_kept_records(Duration cutoff, Duration now) {
    std::vector<KeptRecord> records;
    for (const NameHistory& name : host.store->get_index().list_history({})) {
      for (const VersionHistory& version : name.versions) {
        std::ranges::copy(select_kept_records(version, publisher.get_id(), cutoff, now),
                          std::back_inserter(records));
      }
    }
    return records;
  }
};

TEST_F(StreamRulesTest, WithdrawalSparesALowerVersionThatItsSignerDidNotKnow) {
  add_stream(describe_version(kName, 5));
  withdraw_version(kName, 5);
  add_stream(describe_version(kName, 3));
  EXPECT_EQ(get_latest_version(kName), 3);
}

TEST_F(StreamRulesTest, WithdrawalOfTheMaximumVersionDoesNotBlockTheName) {
  add_stream(describe_version(kName, UINT64_MAX));
  withdraw_name(kName, UINT64_MAX);
  EXPECT_EQ(host.store->get_index().get_highest_version(parse_name(kName)), 0);
  add_stream(describe_version(kName, 1));
  EXPECT_EQ(get_latest_version(kName), 1);
}

TEST_F(StreamRulesTest, WithdrawalOfACutEndsItsCutsUntilItIsRestored) {
  add_stream(describe_version(kName, 1));
  add_stream(describe_cut("/site/live/encore", get_id(kName, 1)));
  StreamDescription solo = describe_cut("/site/live/solo", get_id(kName, 1));
  solo.cut->parents = {get_id("/site/live/encore", 1)};
  add_stream(solo);

  const Fingerprint withdrawal = withdraw_version("/site/live/encore", 1);
  EXPECT_THAT(list_names({}), testing::ElementsAre(kName));
  add_record({sign_restoration({parse_name("/site/live/encore"), withdrawal}, site).value()});
  EXPECT_EQ(list_names({}).size(), 3);
  withdraw_version("/site/live/encore", 1);
  EXPECT_THAT(list_names({}), testing::ElementsAre(kName));
}

TEST_F(StreamRulesTest, ExpiredKeysWithdrawalSpreadsBetweenPolesButNoClientAddsOne) {
  const Identity editor = issue_identity(
      site, {KeyRole::publisher, parse_name("/site"), "editor", start_time + 1h}, random);
  const SignedRecord withdrawal = sign_record(Withdrawal{parse_name(kName), 1}, editor);
  add_stream(describe_version(kName, 1));
  set_site_time(2h);
  EXPECT_FALSE(host.store->add_record(withdrawal));
  EXPECT_THAT(host.store->add_records({withdrawal}, std::nullopt), testing::IsEmpty());
  EXPECT_THAT(host.store->add_records({withdrawal}, KeyRole::publisher), testing::IsEmpty());
  host.store->add_records({withdrawal}, KeyRole::pole);
  EXPECT_EQ(get_status(kName).state, VersionState::withdrawn);
}

TEST_F(StreamRulesTest, ReplacedVersionStaysReplacedAfterItsReplacementEnds) {
  add_stream(describe_version(kName, 1));
  StreamDescription replacement = describe_version(kName, 2);
  replacement.retention = 8s;
  add_stream(replacement);
  run_for(7999ms);
  EXPECT_EQ(get_latest_version(kName), 2);
  run_for(1ms);
  EXPECT_EQ(get_error(parse_name(kName)), ErrorCode::withdrawn);

  add_stream(describe_version("/site/live/source", 1));
  replacement = describe_cut(kName, get_id("/site/live/source", 1));
  replacement.version = 3;
  add_stream(replacement);
  withdraw_version("/site/live/source", 1);
  EXPECT_THAT(list_names({}), testing::IsEmpty());
}

TEST_F(StreamRulesTest, HigherGenerationMovesSiteTimeBackAndRevivesVideo) {
  StreamDescription clip = describe_version(kName, 1);
  clip.retain_until = start_time + 2h;
  add_stream(clip);
  set_site_time(100h);
  EXPECT_EQ(get_status(kName).state, VersionState::expired);
  set_site_time(1h, 1);
  set_site_time(101h);
  EXPECT_EQ(host.trust->get_site_time(), start_time + 1h);
  EXPECT_EQ(get_latest_version(kName), 1);
}

TEST_F(StreamRulesTest, EachSegmentOfAFeedExpiresByItsOwnAge) {
  // Segments 0-9 at 0-18 s, a stall, then segments 10-19 at 60-78 s.
  add_feed_revision(0, 0);
  run_for(60s);
  add_feed_revision(1, 10);
  run_for(30s);
  add_feed_revision(2, 10, 20);
  const std::vector<std::pair<Duration, SegmentNumber>> expected_first_segments{
      {103s, 0}, {104s, 1}, {110s, 4}, {167s, 10}, {168s, 11}, {189s, 20}, {190s, kAnySegment}};
  for (const auto& [time, first_segment] : expected_first_segments) {
    host.scheduler.run_until(TimePoint(time));
    EXPECT_EQ(get_status(kName).first_segment, first_segment) << to_seconds(time);
  }
  EXPECT_EQ(get_status(kName).state, VersionState::expired);
}

TEST_F(StreamRulesTest, AgeSurvivesARestartAndOnlyAPoleCanRaiseIt) {
  StreamDescription clip = describe_version(kName, 1);
  clip.retention = 100s;
  SignedRecord record = sign_record(clip, publisher);
  record.age = 1h;
  host.store->add_records({record}, KeyRole::publisher);
  run_for(91s);
  host.restart_store();
  run_for(8s);
  EXPECT_EQ(get_status(kName).state, VersionState::active);
  run_for(2s);
  EXPECT_EQ(get_status(kName).state, VersionState::expired);
}

TEST_F(StreamRulesTest, APowerLossDoesNotReverseAnExpiry) {
  StreamDescription clip = describe_version(kName, 1);
  clip.retention = 15s;
  add_stream(clip);
  run_for(16s);
  host.restart_store();
  EXPECT_EQ(get_status(kName).state, VersionState::expired);
}

TEST_F(StreamRulesTest, AnOrderlyShutdownLosesNoAge) {
  add_stream(describe_version(kName, 1));
  run_for(29s);
  host.store.reset();
  host.open_store();
  EXPECT_EQ(host.store->get_ages().get_mean_age(), 29s);
}

TEST_F(StreamRulesTest, EachSegmentLeavesCustodyAtItsExpiryOrItsWithdrawal) {
  add_feed_revision(0, 0);
  run_for(120s);
  add_record(
      sign_record(Withdrawal{parse_name(kName), 1, std::vector<std::uint64_t>(), true}, site));
  run_for(10s);
  const auto get_time_since_custody = [&](SegmentNumber segment) {
    return host.store->get_index().get_time_since_custody({get_id(kName, 1), segment});
  };
  EXPECT_EQ(get_time_since_custody(0), 26s);
  EXPECT_EQ(get_time_since_custody(5), 16s);
  EXPECT_EQ(get_time_since_custody(50), 10s);
}

TEST_F(StreamRulesTest, AnErasureKeepsEverySegmentThatThePreviousRevocationKept) {
  // The camera sends a backlog, so the limit of revision 1 is above that of revision 0.
  add_feed_revision(0, 0);
  run_for(10s);
  add_feed_revision(1, 30);
  run_for(30s);
  const std::vector<KeptRecord> previous = list_kept_records(start_time + 20s, start_time + 40s);
  ASSERT_EQ(previous.back().segment_limit, 36);
  revoke_key(publisher, 1, previous);
  const VersionHistory version = host.store->get_index().list_history({}).at(0).versions.at(0);
  const auto list_limits = [&](Duration cutoff) {
    std::vector<SegmentNumber> limits;
    for (const KeptRecord& record :
         extend_for_erasure(version, list_kept_records(start_time + cutoff, start_time + 40s)))
      limits.push_back(record.segment_limit);
    return limits;
  };
  EXPECT_THAT(list_limits(5s), testing::ElementsAre(36, 36));
  EXPECT_THAT(list_limits(12s), testing::ElementsAre(36, 36));
  EXPECT_THAT(list_limits(30s), testing::ElementsAre(41, 41));
}

TEST_F(StreamRulesTest, RevocationKeepsWhatArrivedBeforeTheCutoffDespiteBackdating) {
  add_feed_revision(0, 0);
  add_stream(describe_version("/site/live/goal", 1));
  run_for(40s);
  // The thief ends the feed with no segments, replaces the clip and withdraws the original.
  add_feed_revision(9, 0, 0);
  add_stream(describe_version("/site/live/goal", 2));
  withdraw_version("/site/live/goal", 1);
  run_for(10s);

  revoke_key(publisher, 1);
  EXPECT_THAT(list_names({}), testing::IsEmpty());
  revoke_key(publisher, 2, list_kept_records(start_time + 21s, start_time + 50s));
  EXPECT_EQ(get_latest_version("/site/live/goal"), 1);
  EXPECT_EQ(host.store->find_stream(get_id(kName, 1)).value()->segment_count, 11);
  EXPECT_EQ(host.store->get_index().get_highest_version(parse_name("/site/live/goal")), 2);
}

TEST_F(StreamRulesTest, FullIndexEvictsTheNewestVersionsOfARevokedKeyFirst) {
  RecordAges ages(host.environment, /*is_persistent=*/false);
  TombstoneTable tombstones(host.environment, /*is_persistent=*/false);
  RecordIndex index(host.scheduler, *host.trust, ages, tombstones,
                    {[](const auto&, const auto&) {}, [](auto) {}});
  for (std::uint64_t version = 1; version <= 10; ++version) {
    ages.raise_age(version, {});
    index.insert_record({describe_version(kName, version)},
                        {version, publisher.get_id(), SiteTime::max()});
    run_for(1s);
  }
  index.insert_record({Revocation{publisher.get_id()}}, {});
  index.refresh_streams();
  index.evict_ended_records(index.get_used_bytes() / 2);
  EXPECT_EQ(index.count_versions(parse_name(kName)), 5);
  EXPECT_EQ(index.get_highest_version(parse_name(kName)), 5);
}

TEST_F(StreamRulesTest, TwoWallClocksTogetherAccountForTheTimeThatTheSiteWasOff) {
  const SiteTime now = start_time + 24h;
  RecordHistory record{.age = 1h, .wall_clock_age = 10h, .published_at = now - 10h};
  EXPECT_EQ(estimate_arrival_time(record, now), now - 10h);
  record.wall_clock_age = 1000h;
  EXPECT_EQ(estimate_arrival_time(record, now), now - 10h);
  record = {.age = 1h, .wall_clock_age = 1h, .published_at = 0s};
  EXPECT_EQ(estimate_arrival_time(record, now), now - 1h);
}

TEST_F(StreamRulesTest, ArrivalTimeAfterAnOutageIsALowerBound) {
  const SiteTime arrival_second = start_time + 1h;
  const Duration now = arrival_second + 60s + 500ms;
  // A node that has copied the age can date the record one second later than the first pole.
  for (const std::chrono::seconds wall_clock_age : {60s, 59s}) {
    const RecordHistory record{
        .age = 30s, .wall_clock_age = wall_clock_age, .published_at = start_time};
    EXPECT_LE(estimate_arrival_time(record, now), arrival_second);
    EXPECT_GE(estimate_arrival_time(record, now), arrival_second - 1s);
  }
}

}  // namespace
}  // namespace ridgecast::directory
