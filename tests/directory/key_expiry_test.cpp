#include "directory/store_fixture.hpp"

namespace ridgecast::directory {
namespace {

class KeyExpiryTest : public RecordStoreTest {
 protected:
  static constexpr std::string_view kName = "/site/live/a";

  static StreamDescription describe_feed(std::uint32_t revision = 0,
                                         std::optional<SegmentNumber> segment_count = {}) {
    StreamDescription feed = describe_version(kName, 1);
    feed.kind = StreamKind::live;
    feed.revision = revision;
    feed.segment_count = segment_count;
    return feed;
  }

  /// Adds a record of `guest` as a pole reports it.
  void replicate_record(const StreamDescription& description, Age age) {
    SignedRecord record = sign_record(description, guest);
    record.age = age;
    host.store->add_records({record}, KeyRole::pole);
  }

  void end_feed(SegmentNumber segment_count, const Identity& signer) {
    add_record({sign_feed_end({parse_name(kName), 1, segment_count}, signer).value(),
                signer.certificate->packet});
  }

  StreamPtr get_stream() { return host.store->find_stream(get_id(kName, 1)).value(); }

  Identity guest = issue_identity(
      site, {KeyRole::publisher, parse_name("/site"), "guest", start_time + 1h}, random);
};

TEST_F(KeyExpiryTest, ClipAndItsCutKeepPlayingAcrossLaterSettingsAndARestart) {
  add_record(sign_record(describe_version(kName, 1), guest));
  add_stream(describe_cut("/site/live/cut", get_id(kName, 1)));
  for (const SiteTime offset : {2h, 3h}) {
    run_for(60s);
    set_site_time(offset);
    host.flush_writes();
    host.restart_store();
    EXPECT_THAT(list_names({}), testing::UnorderedElementsAre(kName, "/site/live/cut"));
  }
}

TEST_F(KeyExpiryTest, LateRecordIsRefusedFromAllButPolesWhateverItsDate) {
  set_site_time(2h);
  StreamDescription clip = describe_version(kName, 1);
  clip.published_at = start_time;
  SignedRecord record = sign_record(clip, guest);
  record.age = 10h;
  EXPECT_EQ(host.store->add_record(record).error().code, ErrorCode::unauthorized);
  host.store->add_records({record}, KeyRole::publisher);
  host.store->add_records({record}, std::nullopt);
  EXPECT_EQ(get_error(parse_name(kName)), ErrorCode::not_found);
}

TEST_F(KeyExpiryTest, RecordFromACutOffPoleCountsOnlyIfItIsOlderThanTheExpiry) {
  set_site_time(2h);
  run_for(60s);
  // A later setting does not move the expiry.
  set_site_time(3h);
  replicate_record(describe_version(kName, 1), 61s);
  replicate_record(describe_version(kName, 2), 50s);
  EXPECT_EQ(get_latest_version(kName), 1);
  EXPECT_EQ(get_status(kName, 2).state, VersionState::untrusted);

  replicate_record(describe_version(kName, 2), 70s);
  run_for(1s);
  EXPECT_EQ(get_latest_version(kName), 2);
}

TEST_F(KeyExpiryTest, RunningFeedEndsAtTheExpiryAndALateRevisionDoesNotChangeIt) {
  add_record(sign_record(describe_feed(), guest));
  run_for(21s);
  set_site_time(2h);
  run_for(60s);
  replicate_record(describe_feed(1, 0), 0s);
  // Segments 0-10 were due, and the schedule has a tolerance of two more.
  EXPECT_EQ(get_stream()->segment_count, 13);
  EXPECT_TRUE(get_stream()->is_length_estimated);

  end_feed(11, publisher);
  end_feed(10, site);
  EXPECT_EQ(get_stream()->segment_count, 11);
  EXPECT_FALSE(get_stream()->is_length_estimated);
  revoke_key(publisher);
  EXPECT_EQ(get_stream()->segment_count, 10);
  end_feed(1000, site);
  EXPECT_EQ(get_stream()->segment_count, 13);

  set_site_time(0h, 1);
  EXPECT_EQ(get_stream()->revision, 1);
}

TEST_F(KeyExpiryTest, FeedEndNeedsAuthorityAndAnExpiredKey) {
  EXPECT_FALSE(sign_feed_end({parse_name("/site/replay/a"), 1, 0}, publisher));
  add_record(sign_record(describe_feed(), guest));
  end_feed(0, publisher);
  EXPECT_TRUE(get_stream()->is_running_feed());
}

TEST_F(KeyExpiryTest, PrefixRecordEndsWithItsKey) {
  add_record(
      sign_record({.name = parse_name(kName), .version = 1, .kind = StreamKind::prefix}, guest));
  set_site_time(2h);
  EXPECT_EQ(get_error(parse_name(kName)), ErrorCode::withdrawn);
}

}  // namespace
}  // namespace ridgecast::directory
