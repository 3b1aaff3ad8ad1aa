#include "directory/store_fixture.hpp"

namespace ridgecast::directory {
namespace {

class FeedLengthTest : public RecordStoreTest {
 protected:
  static constexpr std::string_view kFeedName = "/site/live/a";

  Identity issue_key(KeyRole role, std::string_view prefix, SiteTime lifetime = 1000h) {
    return issue_identity(site, {role, parse_name(prefix), "key", start_time + lifetime}, random);
  }

  /// Adds a running revision of `camera`, and returns its fingerprint.
  Fingerprint add_revision(std::uint32_t revision = 0, SegmentNumber next_segment = 0) {
    StreamDescription feed = describe_version(kFeedName, 1);
    feed.kind = StreamKind::live;
    feed.origin = origin.get_id();
    feed.revision = revision;
    feed.next_segment = next_segment;
    feed.segment_count.reset();
    feed.retention = retention;
    const SignedRecord record = sign_record(feed, camera);
    add_record(record);
    return get_fingerprint(record.packet);
  }

  void add_end(FeedEnd feed_end, const Identity& signer) {
    feed_end.name = parse_name(kFeedName);
    feed_end.version = 1;
    add_record({sign_feed_end(feed_end, signer).value(), signer.certificate->packet});
  }

  void add_progress(SegmentNumber segment_count, std::uint32_t revision = 0) {
    add_record(
        {sign_feed_progress({parse_name(kFeedName), 1, segment_count, revision}, pole).value(),
         pole.certificate->packet});
  }

  void add_revocation(std::uint32_t generation, KeptRecord record, bool is_erasure) {
    add_record(
        {sign_revocation({camera.get_id(), generation, {record}, is_erasure}, site).value()});
  }

  StreamPtr get_feed() { return host.store->find_stream(get_id(kFeedName, 1)).value(); }

  CustodyState get_custody_state(SegmentNumber segment) {
    return host.store->get_index().get_custody_state({get_id(kFeedName, 1), segment});
  }

  /// Returns the limit of the last kept revision, for a cutoff this long after the test began.
  SegmentNumber select_limit(Duration cutoff, bool is_history_complete = true) {
    const VersionHistory version = host.store->get_index().list_history({}).at(0).versions.at(0);
    return select_kept_records(version, camera.get_id(), start_time + cutoff,
                               start_time + host.scheduler.now().time_since_epoch(),
                               is_history_complete)
        .back()
        .segment_limit;
  }

  Identity camera = issue_key(KeyRole::publisher, "/site", 1h);
  /// The daemon's key does not cover the feed's name.
  Identity origin = issue_key(KeyRole::publisher, "/site/other");
  Identity pole = issue_key(KeyRole::pole, "/site");
  std::optional<std::chrono::seconds> retention;
};

TEST_F(FeedLengthTest, OnlyTheOriginEndsAFeedWhoseKeyIsValid) {
  add_revision();
  add_end({.segment_count = 1}, publisher);
  add_end({.segment_count = 1, .is_from_origin = true}, publisher);
  add_end({.segment_count = 1}, site);
  add_progress(2);
  EXPECT_TRUE(get_feed()->is_running_feed());
  add_end({.segment_count = 3, .is_from_origin = true}, origin);
  EXPECT_EQ(get_feed()->segment_count, 3);
  EXPECT_FALSE(sign_feed_progress({parse_name(kFeedName), 1, 9}, publisher));
}

TEST_F(FeedLengthTest, LowerBoundOfZeroKeepsCustodyAndIsRaised) {
  add_revision();
  add_end({.segment_count = 0, .is_lower_bound = true, .is_from_origin = true}, origin);
  EXPECT_TRUE(get_feed()->is_length_estimated);
  EXPECT_EQ(get_custody_state(5), CustodyState::required);
  add_progress(12);
  host.flush_writes();
  host.restart_store();
  EXPECT_EQ(get_feed()->segment_count, 12);
  add_end({.segment_count = 12, .is_from_origin = true}, origin);
  EXPECT_FALSE(get_feed()->is_length_estimated);
}

TEST_F(FeedLengthTest, LowerBoundDoesNotShortenTheRetentionOfLaterSegments) {
  retention = 100s;
  add_revision();
  run_for(60s);
  add_end({.segment_count = 2, .is_lower_bound = true, .is_from_origin = true}, origin);
  run_for(99s);
  EXPECT_EQ(get_custody_state(29), CustodyState::required);
  run_for(1s);
  EXPECT_EQ(get_status(kFeedName).state, VersionState::expired);
  EXPECT_EQ(get_status(kFeedName).first_segment, kAnySegment);
}

TEST_F(FeedLengthTest, ExpiryKeepsWhatPolesStoredAheadOfTheSchedule) {
  add_revision();
  run_for(4s);
  add_progress(20);
  run_for(10s);
  set_site_time(2h);
  add_end({.segment_count = 25}, site);
  EXPECT_EQ(get_feed()->segment_count, 25);
}

TEST_F(FeedLengthTest, EndFromACorrectedExpiryDoesNotApplyAtTheNextOne) {
  add_revision();
  run_for(4s);
  set_site_time(2h);
  add_end({.segment_count = 2}, site);
  EXPECT_EQ(get_feed()->segment_count, 2);
  set_site_time(0h, 1);
  run_for(28s);
  set_site_time(3h, 1);
  EXPECT_GE(get_feed()->segment_count, 16);
  EXPECT_TRUE(get_feed()->is_length_estimated);
  add_end({.segment_count = 16, .generations = {.site_time = 1}}, site);
  EXPECT_EQ(get_feed()->segment_count, 16);
}

TEST_F(FeedLengthTest, CutoffKeepsABacklogThatPolesHadStoredByThen) {
  add_revision();
  run_for(2s);
  add_progress(20);
  run_for(20s);
  add_progress(500);
  EXPECT_EQ(select_limit(1s), 1);
  EXPECT_EQ(select_limit(12s), 26);
}

TEST_F(FeedLengthTest, StallLowersTheLimitUnlessAPoleRefutesIt) {
  add_revision();
  run_for(30s);
  add_revision(1, 2);
  add_progress(40, 1);
  EXPECT_EQ(select_limit(28s), 2);
  EXPECT_EQ(select_limit(28s, /*is_history_complete=*/false), 15);
  add_progress(14, 0);
  EXPECT_EQ(select_limit(28s), 14);
}

TEST_F(FeedLengthTest, RevocationWithoutErasureNeverWidensAnErasure) {
  const Fingerprint revision = add_revision();
  add_revocation(2, {revision, 10}, /*is_erasure=*/true);
  for (const std::uint32_t generation : {2, 3}) {
    add_revocation(generation, {revision, 0}, /*is_erasure=*/false);
    EXPECT_EQ(get_custody_state(0), CustodyState::required);
    EXPECT_EQ(get_custody_state(9), CustodyState::required);
    EXPECT_EQ(get_custody_state(10), CustodyState::erased);
  }
  add_revocation(4, {revision, 15}, /*is_erasure=*/false);
  EXPECT_EQ(get_feed()->segment_count, 10);
  add_revocation(5, {revision, 4}, /*is_erasure=*/true);
  EXPECT_EQ(get_custody_state(4), CustodyState::erased);
}

TEST_F(FeedLengthTest, MeasuredEndOfARevokedFeedErasesNothingAndIsRaisedUpToTheLimit) {
  add_revocation(1, {add_revision(), 9}, /*is_erasure=*/true);
  add_end({.segment_count = 0, .is_lower_bound = true, .generations = {.revocation = 1}}, site);
  EXPECT_EQ(get_feed()->segment_count, 0);
  EXPECT_EQ(get_custody_state(0), CustodyState::required);
  add_progress(5);
  EXPECT_EQ(get_feed()->segment_count, 5);
  add_progress(50);
  EXPECT_EQ(get_feed()->segment_count, 9);
}

TEST_F(FeedLengthTest, CutIntoAnErasedTailIsErasedOnlyIfAnOrderListsIt) {
  const Fingerprint revision = add_revision();
  add_stream(describe_version("/site/live/cut", 0));
  StreamDescription cut = describe_cut("/site/live/cut", get_id(kFeedName, 1));
  cut.segment_count = 5;
  add_stream(cut);
  StreamDescription child = describe_cut("/site/live/child", get_id(kFeedName, 1));
  child.segment_count = 2;
  child.cut->parents = {get_id("/site/live/cut", 1)};
  add_stream(child);
  add_revocation(1, {revision, 4}, /*is_erasure=*/true);
  EXPECT_EQ(get_status("/site/live/cut").state, VersionState::untrusted);
  add_record({sign_erasure_order({{get_id("/site/live/cut", 1)}}, site).value()});
  EXPECT_EQ(get_status("/site/live/cut").state, VersionState::erased);
  EXPECT_EQ(get_error(parse_name("/site/live/cut")), ErrorCode::withdrawn);
  EXPECT_EQ(get_status("/site/live/child").state, VersionState::active);
}

TEST_F(FeedLengthTest, AnyArrivalOrderGivesTheSameLengthAndErasesNoMore) {
  const Fingerprint revision = add_revision();
  add_end({.segment_count = 3, .is_lower_bound = true, .generations = {.revocation = 3}}, site);
  add_progress(5);
  add_revocation(1, {revision, 9}, /*is_erasure=*/true);
  add_revocation(1, {revision, 1}, /*is_erasure=*/false);
  add_revocation(3, {}, /*is_erasure=*/false);
  add_record({sign_revocation({camera.get_id(), 3, {{revision, 12}}, false, true}, site).value()});
  Bundle records;
  for (const Fingerprint fingerprint : host.store->get_index().get_fingerprints().list_range({}))
    records.push_back(host.store->load_record(fingerprint).value());
  for (int trial = 0; trial < 100; ++trial) {
    for (std::size_t index = 1; index < records.size(); ++index)
      std::swap(records[index], records[random.draw_index(index + 1)]);
    StoreHost replica(site);
    const RecordIndex& index = replica.store->get_index();
    for (const SignedRecord& record : records) {
      replica.store->add_records({record}, KeyRole::pole);
      ASSERT_EQ(index.get_custody_state({get_id(kFeedName, 1), 8}), CustodyState::required);
    }
    ASSERT_EQ(replica.store->find_stream(get_id(kFeedName, 1)).value()->segment_count, 5);
    ASSERT_EQ(index.get_custody_state({get_id(kFeedName, 1), 9}), CustodyState::erased);
  }
}

TEST_F(FeedLengthTest, SiteTimeEndsTheRetentionOfAnOldFeedSegmentBySegment) {
  StreamDescription feed = describe_version(kFeedName, 1);
  feed.kind = StreamKind::live;
  feed.segment_count = 3600;
  feed.retain_until = start_time + 2h;
  add_stream(feed);
  set_site_time(3h);
  EXPECT_EQ(get_status(kFeedName).first_segment, 1800);
  set_site_time(4h);
  EXPECT_EQ(get_status(kFeedName).state, VersionState::expired);
}

}  // namespace
}  // namespace ridgecast::directory
