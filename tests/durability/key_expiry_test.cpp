#include "content/sample_site.hpp"
#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

class GuestKeyTest : public SiteFixture {
 protected:
  GuestKeyTest() { build_site(4); }

  Result<std::unique_ptr<Publication>> start_as_guest(StreamKind kind) {
    PublishRequest request{SampleSite::describe_clip(), guest};
    request.description.kind = kind;
    return get_node(kPublisher).get_producer()->start_publication(request);
  }

  void expire_guest_key() {
    publish_record(pole_count, sign_site_time({.time = guest.certificate->not_after + 1h}, site));
    run_for(1s);
  }

  Identity guest = issue_identity(
      site, {KeyRole::publisher, parse_name("/site"), "guest", site.certificate->not_before + 24h},
      random);
};

TEST_F(GuestKeyTest, ClipPlaysOnANewPhoneAndANewPoleAndIsRepaired) {
  write_clip(*start_as_guest(StreamKind::clip).value());
  const StreamPtr clip = wait_until_safe();
  run_for(30s);
  expire_guest_key();
  run_for(30s);
  EXPECT_EQ(get_error(start_as_guest(StreamKind::clip)), ErrorCode::unauthorized);
  restart_node(kPublisher);
  wait_until_safe();
  stop_node(kPublisher);
  wipe_node(1);
  run_for(90s);
  EXPECT_GE(list_custodians().size(), kCustodyCopyCount);
  expect_retrievable(1, clip);
  expect_retrievable(add_phone(1), clip);
}

TEST_F(GuestKeyTest, RunningFeedEndsWithExactlyItsPublishedSegments) {
  const auto feed = start_as_guest(StreamKind::live).value();
  for (SegmentNumber segment = 0; segment < kClipSegmentCount; ++segment) {
    ASSERT_TRUE(feed->append_segment(make_payloads(segment)));
    run_for(kSegmentDuration);
  }
  expire_guest_key();
  ASSERT_TRUE(run_until([&] {
    return get_node(kPublisher).get_trust_store().get_site_time() > guest.certificate->not_after;
  }));
  EXPECT_EQ(get_error(feed->append_segment(make_payloads(9))), ErrorCode::unauthorized);
  run_for(20s);
  for (const std::size_t index : {pole_count, add_phone(2)}) {
    const StreamPtr stream = resolve_name(index, "/site/live/main").value();
    EXPECT_EQ(stream->segment_count, kClipSegmentCount);
    expect_retrievable(index, stream);
  }
}

TEST_F(GuestKeyTest, ClipThatWasSignedOutOfRangeIsRefusedAfterTheExpiry) {
  set_connected(kPublisher, false);
  const auto clip = start_as_guest(StreamKind::clip).value();
  write_clip(*clip);
  run_for(20s);
  expire_guest_key();
  set_connected(kPublisher, true);
  run_for(30s);
  EXPECT_EQ(clip->get_status().error.value().code, ErrorCode::unauthorized);
  EXPECT_EQ(get_error(resolve_name(1, "/site/live/main")), ErrorCode::not_found);
  EXPECT_THAT(list_custodians(), testing::IsEmpty());
}

}  // namespace
}  // namespace ridgecast::test
