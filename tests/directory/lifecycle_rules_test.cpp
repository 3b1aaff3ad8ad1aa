#include <fmt/format.h>

#include "directory/store_fixture.hpp"

namespace ridgecast::directory {
namespace {

class LifecycleRulesTest : public RecordStoreTest {
 protected:
  static constexpr std::string_view kFeedName = "/site/live/feed";
  static constexpr std::string_view kCutName = "/site/live/cut";

  LifecycleRulesTest() {
    host.environment.read_wall_clock = [this] { return get_true_time() + clock_error; };
  }

  SiteTime get_true_time() const {
    return start_time + downtime +
           std::chrono::floor<SiteTime>(host.scheduler.now().time_since_epoch());
  }

  StreamDescription describe_feed(std::uint64_t version = 1) const {
    StreamDescription feed = describe_version(kFeedName, version);
    feed.kind = StreamKind::live;
    feed.origin = camera.get_id();
    feed.segment_count.reset();
    feed.published_at = get_true_time();
    return feed;
  }

  Fingerprint add_camera_record(const StreamDescription& description) {
    const SignedRecord record = sign_record(description, camera);
    add_record(record);
    return get_fingerprint(record.packet);
  }

  void add_progress(SegmentNumber segment_count) {
    add_record({sign_feed_progress({parse_name(kFeedName), 1, segment_count}, pole).value(),
                pole.certificate->packet});
  }

  void replicate_record(const Result<Buffer>& site_record, Age age = 0s) {
    host.store->add_records({{site_record.value(), {}, age}}, KeyRole::pole);
  }

  /// The site time that ends the camera's key was set `age` ago.
  void expire_camera_key(std::chrono::seconds age) {
    replicate_record(sign_site_time({0, get_true_time() - age}, site), age);
  }

  void restart_after_outage(SiteTime duration) {
    downtime += duration;
    host.restart_store();
  }

  const RecordIndex& get_index() { return host.store->get_index(); }
  StreamPtr get_feed() { return host.store->find_stream(feed_id).value(); }

  SiteTime downtime{};
  SiteTime clock_error{};
  StreamId feed_id = get_id(kFeedName, 1);
  Identity camera = issue_identity(
      site, {KeyRole::publisher, parse_name("/site"), "camera", start_time + 10s}, random);
  Identity pole =
      issue_identity(site, {KeyRole::pole, parse_name("/site"), "pole", start_time + 99h}, random);
};

TEST_F(LifecycleRulesTest, LaterCutoffServesOnlyTheCutInAnErasedTail) {
  const Fingerprint revision = add_camera_record(describe_feed());
  replicate_record(sign_revocation({camera.get_id(), 1, {{revision, 4}}, true}, site));
  StreamDescription cut = describe_cut(kCutName, feed_id);
  cut.cut->first_segment = 10;
  cut.segment_count = 2;
  add_stream(cut);
  EXPECT_EQ(get_status(kCutName).state, VersionState::untrusted);
  EXPECT_TRUE(get_index().is_kept_by_cut({feed_id, 11}));
  EXPECT_FALSE(get_index().is_kept_by_cut({feed_id, 9}));
  EXPECT_FALSE(get_feed()->can_serve_segment(10));

  revoke_key(camera, 2, {{revision, 20}});
  EXPECT_EQ(get_status(kCutName).state, VersionState::active);
  EXPECT_EQ(get_feed()->segment_count, 4);
  EXPECT_TRUE(get_feed()->can_serve_segment(11));
  EXPECT_FALSE(get_feed()->can_serve_segment(12));
  EXPECT_FALSE(get_index().is_segment_expired({feed_id, 10}));
  EXPECT_TRUE(get_index().is_segment_expired({feed_id, 9}));

  replicate_record(sign_erasure_order({{get_id(kCutName, 1)}}, site));
  EXPECT_FALSE(get_feed()->can_serve_segment(10));
  EXPECT_FALSE(get_index().is_kept_by_cut({feed_id, 11}));
}

TEST_F(LifecycleRulesTest, CutReturnsWithASourceThatAFullDirectoryHadForgotten) {
  host.max_index_bytes = 32 << 10;
  host.restart_store();
  const SignedRecord source = sign_record(describe_version(kFeedName, 1), camera);
  add_record(source);
  revoke_key(camera, 1);
  replicate_record(sign_erasure_order({{feed_id}}, site));
  for (int index = 0; get_index().find_stream(feed_id); ++index) {
    ASSERT_LT(index, 100);
    const auto filler = describe_version(fmt::format("/site/live/{}", index), 1);
    host.store->add_records({sign_record(filler, publisher)}, KeyRole::pole);
  }
  // The cut's custodians never forget its source, and replicate both records.
  host.store->add_records({sign_record(describe_cut(kCutName, feed_id), publisher), source},
                          KeyRole::pole);
  revoke_key(camera, 2, {{get_fingerprint(source.packet)}});
  EXPECT_EQ(get_error(parse_name(kCutName)), std::nullopt);
}

TEST_F(LifecycleRulesTest, RevocationWaitsForItsListsButNotForEver) {
  const Fingerprint kept = add_camera_record(describe_version("/site/kept", 1));
  add_camera_record(describe_version("/site/void", 1));
  replicate_record(sign_revocation({camera.get_id(), 1, {}, false, false, 1}, site));
  EXPECT_TRUE(host.trust->is_revoked(camera.get_id()));
  EXPECT_EQ(get_status("/site/kept").state, VersionState::active);
  replicate_record(sign_revocation({camera.get_id(), 1, {{kept}}, false, true}, site));
  EXPECT_THAT(list_names({}), testing::ElementsAre("/site/kept"));

  replicate_record(sign_revocation({camera.get_id(), 2, {}, false, false, 1}, site));
  run_for(29s);
  EXPECT_THAT(list_names({}), testing::ElementsAre("/site/kept"));
  run_for(2s);
  EXPECT_THAT(list_names({}), testing::IsEmpty());
  host.restart_store();
  EXPECT_THAT(list_names({}), testing::IsEmpty());
}

TEST_F(LifecycleRulesTest, CutoffKeepsARecordFromItsLastSecond) {
  add_camera_record(describe_feed());
  run_for(500ms);
  replicate_record(sign_revocation_cutoff({camera.get_id(), 1, start_time}, site));
  revoke_key(camera, 1);
  EXPECT_EQ(get_status(kFeedName).state, VersionState::active);
}

TEST_F(LifecycleRulesTest, ClipStaysTrustedIfItsHolderReturnsWithAClockThatIsBehind) {
  StreamDescription clip = describe_version("/site/early", 1);
  clip.published_at = start_time;
  add_camera_record(clip);
  run_for(31s);
  // The clock continues from the time of the shutdown.
  clock_error = -8h;
  restart_after_outage(8h);
  clip.name = parse_name("/site/backdated");
  add_camera_record(clip);
  expire_camera_key(6h);
  EXPECT_THAT(list_names({}), testing::ElementsAre("/site/early"));
}

TEST_F(LifecycleRulesTest, LateClipStaysUntrustedAfterARestartWithARightClock) {
  run_for(100s);
  StreamDescription clip = describe_version("/site/backdated", 1);
  clip.published_at = start_time;
  add_camera_record(clip);
  run_for(31s);
  restart_after_outage(1h);
  expire_camera_key(1h + 100s);
  EXPECT_THAT(list_names({}), testing::IsEmpty());
}

TEST_F(LifecycleRulesTest, CutOffPoleAddsNoSegmentsFromAfterTheExpiry) {
  add_camera_record(describe_feed());
  run_for(120s);
  expire_camera_key(100s);
  add_progress(60);
  // Segments 0-10 were due, and the schedule has a tolerance of two more.
  EXPECT_EQ(get_feed()->segment_count, 13);
  EXPECT_EQ(get_index().get_accounted_count(feed_id), 60);
  EXPECT_EQ(get_index().get_custody_state({feed_id, 59}), CustodyState::required);
}

TEST_F(LifecycleRulesTest, PoleThatWasOffAtTheExpiryAddsAllItsSegmentsWhateverTheClocks) {
  clock_error = -20000h;
  StreamDescription feed = describe_feed();
  feed.published_at = 0s;
  add_camera_record(feed);
  run_for(85s);
  clock_error -= 1h;
  restart_after_outage(1h);
  expire_camera_key(30min);
  add_progress(43);
  EXPECT_EQ(get_feed()->segment_count, 43);
}

TEST_F(LifecycleRulesTest, EarlyEndFreesNoSegmentAndIsRaised) {
  StreamDescription feed = describe_feed();
  feed.retention = 100s;
  add_camera_record(feed);
  run_for(150s);
  add_record(
      {sign_feed_end({feed.name, 1, 2, false, true}, camera).value(), camera.certificate->packet});
  EXPECT_EQ(get_index().get_custody_state({feed_id, 50}), CustodyState::required);
  EXPECT_EQ(get_index().get_accounted_count(feed_id), 2);
  add_progress(75);
  EXPECT_EQ(get_feed()->segment_count, 75);
  run_for(100s);
  EXPECT_EQ(get_index().get_custody_state({feed_id, 74}), CustodyState::suspended);
}

TEST_F(LifecycleRulesTest, FinalRevisionThatSkipsNumbersRevivesNoSegment) {
  StreamDescription feed = describe_feed();
  feed.retention = 20s;
  add_camera_record(feed);
  run_for(60s);
  const SegmentNumber first_segment = get_status(kFeedName).first_segment;
  ASSERT_GT(first_segment, 0);
  feed.revision = 3;
  feed.previous_revision = 0;
  feed.segment_count = 30;
  add_camera_record(feed);
  EXPECT_EQ(get_status(kFeedName).first_segment, first_segment);
}

TEST_F(LifecycleRulesTest, LaterKeyEndsAFeedOnlyIfItCoversTheName) {
  const StreamDescription feed = describe_feed();
  add_camera_record(feed);
  const FeedEnd end{.name = feed.name, .version = 1, .segment_count = 4, .is_from_successor = true};
  EXPECT_FALSE(sign_feed_end(end, pole));
  add_record({sign_feed_end(end, publisher).value(), publisher.certificate->packet});
  EXPECT_EQ(get_feed()->segment_count, 4);
  revoke_key(publisher);
  EXPECT_TRUE(get_feed()->is_running_feed());
}

TEST_F(LifecycleRulesTest, RevocationThatVoidsTheFinalRevisionRevivesNoExpiredFeed) {
  StreamDescription feed = describe_feed();
  feed.retention = 20s;
  const Fingerprint running_revision = add_camera_record(feed);
  run_for(20s);
  feed.revision = 1;
  feed.segment_count = 10;
  add_camera_record(feed);
  run_for(30s);
  revoke_key(camera, 1, {{running_revision, 5}});
  EXPECT_EQ(get_status(kFeedName).state, VersionState::expired);
}

TEST_F(LifecycleRulesTest, PolesRaiseAFinalRevisionUnlessItsKeyIsRevoked) {
  StreamDescription feed = describe_feed();
  feed.segment_count = 3;
  const Fingerprint revision = add_camera_record(feed);
  add_progress(9);
  EXPECT_EQ(get_feed()->segment_count, 9);
  revoke_key(camera, 1, {{revision}});
  EXPECT_EQ(get_feed()->segment_count, 3);
  EXPECT_EQ(get_index().get_accounted_count(feed_id), kAnySegment);
}

TEST_F(LifecycleRulesTest, WrongSiteTimeDoesNotEndTheCustodyOfAnOldClip) {
  StreamDescription clip = describe_version(kFeedName, 1);
  clip.published_at = start_time;
  clip.retain_until = start_time + 2h;
  add_stream(clip);
  set_site_time(3h);
  run_for(119min);
  EXPECT_EQ(get_index().get_custody_state({feed_id, 0}), CustodyState::required);
  run_for(2min);
  EXPECT_EQ(get_index().get_custody_state({feed_id, 0}), CustodyState::suspended);
}

TEST_F(LifecycleRulesTest, DirectoryThatOldErasuresHaveFilledTakesRecordsAgain) {
  host.max_index_bytes = 32 << 10;
  host.restart_store();
  for (int index = 0; index < 80; ++index) {
    const ndn::Name name = parse_name(fmt::format("/site/{}", index));
    add_record(sign_record(Withdrawal{name, 1, std::vector<std::uint64_t>()}, site));
  }
  const SignedRecord new_clip = sign_record(describe_version(kFeedName, 1), publisher);
  ASSERT_FALSE(host.store->add_record(new_clip));
  host.flush_writes();
  const std::uint64_t root_hash = host.get_root_hash();
  host.restart_store();
  EXPECT_EQ(host.get_root_hash(), root_hash);
  EXPECT_TRUE(host.store->add_record(new_clip));
  add_stream(describe_cut(kCutName, get_id("/site/7", 1)));
  add_camera_record(describe_version("/site/7", 1));
  EXPECT_EQ(get_status("/site/7").state, VersionState::erased);
  EXPECT_EQ(get_status(kCutName).state, VersionState::erased);
}

TEST_F(LifecycleRulesTest, CorrectionTakesTheAgeOfASettingThatALaterOneHasSuperseded) {
  const Buffer wrong_setting = sign_site_time({0, start_time + 3h}, site).value();
  replicate_record(wrong_setting);
  run_for(60s);
  host.store->add_records({sign_record(describe_version("/site/late", 1), camera)}, KeyRole::pole);
  replicate_record(sign_site_time({1, start_time + 2h}, site));
  replicate_record(sign_site_time({1, start_time + 1h, get_fingerprint(wrong_setting)}, site));
  EXPECT_EQ(get_status("/site/late").state, VersionState::untrusted);
}

TEST_F(LifecycleRulesTest, OnlyTheWithdrawalOfANameCoversTheContinuationOfItsFeed) {
  add_camera_record(describe_feed());
  StreamDescription continuation = describe_feed(2);
  continuation.first_version = 1;
  add_camera_record(continuation);
  Withdrawal withdrawal{parse_name(kFeedName), 1, std::vector<std::uint64_t>(), true};
  add_record(sign_record(withdrawal, site));
  EXPECT_EQ(get_latest_version(kFeedName), 2);
  withdrawal.covers_continuations = true;
  add_record(sign_record(withdrawal, site));
  EXPECT_EQ(get_error(parse_name(kFeedName)), ErrorCode::withdrawn);
  add_camera_record(describe_feed(3));
  EXPECT_EQ(get_latest_version(kFeedName), 3);
}

}  // namespace
}  // namespace ridgecast::directory
