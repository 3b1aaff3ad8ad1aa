// The state of a feed whose key is revoked after the feed has ended.
#include "directory/store_fixture.hpp"

namespace ridgecast::directory {
namespace {

class RevokedExpiredFeedTest : public RecordStoreTest {
 protected:
  static constexpr std::string_view kUri = "/site/live/feed";
  static constexpr SegmentNumber kSegmentCount = 5;

  RevokedExpiredFeedTest() {
    feed.kind = StreamKind::live;
    feed.segment_count.reset();
    feed.retention = 100s;
    feed.origin = publisher.get_id();
    add_stream(feed);
    run_for(kSegmentCount * kSegmentDuration);
  }

  void add_final_revision() {
    ++feed.revision;
    feed.segment_count = kSegmentCount;
    add_stream(feed);
  }

  void add_origin_end(bool is_lower_bound) {
    const FeedEnd end{feed.name, feed.version, kSegmentCount, is_lower_bound};
    add_record({sign_feed_end(end, publisher).value(), publisher.certificate->packet});
  }

  VersionState revoke_after(Duration delay) {
    run_for(delay);
    revoke_key(publisher);
    return get_status(kUri).state;
  }

  StreamDescription feed = describe_version(kUri, 1);
};

TEST_F(RevokedExpiredFeedTest, StaysExpiredAfterItsFinalRevision) {
  add_final_revision();
  EXPECT_EQ(revoke_after(101s), VersionState::expired);
  host.restart_store();
  EXPECT_EQ(get_status(kUri).state, VersionState::expired);
}

TEST_F(RevokedExpiredFeedTest, StaysExpiredAfterItsOriginsEnd) {
  add_origin_end(/*is_lower_bound=*/false);
  EXPECT_EQ(revoke_after(101s), VersionState::expired);
}

TEST_F(RevokedExpiredFeedTest, IsUntrustedIfRevokedWithinItsRetentionPeriod) {
  add_final_revision();
  EXPECT_EQ(revoke_after(50s), VersionState::untrusted);
  run_for(60s);
  EXPECT_EQ(get_status(kUri).state, VersionState::untrusted);
}

TEST_F(RevokedExpiredFeedTest, IsUntrustedIfAPoleStoresMoreThanItsEnd) {
  add_final_revision();
  const Identity pole =
      issue_identity(site, {.role = KeyRole::pole, .prefix = feed.name, .label = "pole"}, random);
  const FeedProgress progress{feed.name, feed.version, kSegmentCount + 1};
  add_record({sign_feed_progress(progress, pole).value(), pole.certificate->packet});
  EXPECT_EQ(revoke_after(101s), VersionState::untrusted);
}

TEST_F(RevokedExpiredFeedTest, IsUntrustedIfItsEndIsALowerBound) {
  add_origin_end(/*is_lower_bound=*/true);
  EXPECT_EQ(revoke_after(101s), VersionState::untrusted);
}

}  // namespace
}  // namespace ridgecast::directory
