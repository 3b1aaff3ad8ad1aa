#include "content/sample_site.hpp"
#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

class FeedEndTest : public SiteFixture {
 protected:
  static constexpr std::string_view kFeedName = "/site/live/main";

  std::unique_ptr<Publication> start_feed(const Identity& key) {
    PublishRequest request{SampleSite::describe_clip(kFeedName), key};
    request.description.kind = StreamKind::live;
    return get_node(kPublisher).get_producer()->start_publication(request).value();
  }

  void append_segments(Publication& feed, SegmentNumber count,
                       Duration interval = kSegmentDuration) {
    for (; count > 0; --count) {
      ASSERT_TRUE(feed.append_segment(make_payloads(feed.get_status().segment_count)));
      run_for(interval);
    }
  }

  StreamPtr find_feed(std::size_t index, const Stream& feed) {
    return get_directory(index).find_stream(feed.id).value();
  }

  VersionHistory get_history(std::size_t index) {
    return get_directory(index).list_history({}).at(0).versions.at(0);
  }

  Identity issue_guest_key() {
    return issue_identity(
        site,
        {KeyRole::publisher, parse_name("/site"), "guest", site.certificate->not_before + 24h},
        random);
  }

  void set_site_time(SiteTime offset, std::uint32_t generation = 0) {
    publish_record(1, sign_site_time({generation, site.certificate->not_before + offset}, site));
    run_for(2s);
  }
};

TEST_F(FeedEndTest, FeedOnScheduleCausesNoReports) {
  build_site(4);
  const auto feed = start_feed(create_publisher());
  run_for(kSegmentDuration);
  append_segments(*feed, 60);
  EXPECT_THAT(get_history(4).progress_reports, testing::IsEmpty());
}

TEST_F(FeedEndTest, RestartedDaemonEndsAReplacedVersionOfAnotherKey) {
  build_site(4);
  auto feed = start_feed(create_publisher());
  append_segments(*feed, 4);
  const StreamPtr interrupted = feed->get_status().stream;
  restart_node(kPublisher);
  feed = start_feed(create_publisher());
  append_segments(*feed, 20);
  EXPECT_EQ(find_feed(4, *interrupted)->segment_count, 4);
  EXPECT_FALSE(find_feed(4, *interrupted)->is_length_estimated);
  EXPECT_TRUE(resolve_name(4, kFeedName).value()->is_running_feed());
}

TEST_F(FeedEndTest, CustodiansRaiseTheEndThatACameraWithAnEmptyDiskSignedWithoutThem) {
  build_site(7, 0);
  const auto feed = start_feed(create_publisher());
  append_segments(*feed, kClipSegmentCount);
  run_for(10s);
  const StreamPtr stream = feed->get_status().stream;
  const std::vector<std::size_t> custodians = list_custodians();
  for (const std::size_t pole : custodians) stop_node(pole);
  wipe_node(kPublisher);
  set_link(kPublisher, 7);
  run_for(70s);
  ASSERT_EQ(find_feed(7, *stream)->segment_count, 0);
  EXPECT_TRUE(find_feed(7, *stream)->is_length_estimated);

  stop_node(kPublisher);
  for (const std::size_t pole : custodians) restart_node(pole);
  run_for(15s);
  for (const std::size_t index : {pole_count, add_phone(6)}) {
    const StreamPtr raised = resolve_name(index, kFeedName).value();
    EXPECT_EQ(raised->segment_count, kClipSegmentCount);
    expect_retrievable(index, raised);
  }
}

TEST_F(FeedEndTest, ExpiryKeepsABacklogThatWasDeliveredAfterAnOutageOfAllPoles) {
  build_site(3);
  const auto feed = start_feed(issue_guest_key());
  append_segments(*feed, 2);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) stop_node(pole);
  append_segments(*feed, 15);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) restart_node(pole);
  append_segments(*feed, 8);
  ASSERT_TRUE(run_until([&] { return feed->get_status().fully_acknowledged_count == 25; }, 10s));
  const StreamPtr stream = feed->get_status().stream;
  stop_node(kPublisher);
  set_site_time(25h);
  expect_retrievable(3, find_feed(3, *stream), 0, 0, 25);
}

TEST_F(FeedEndTest, DaemonEndsTheFeedThatAWrongSiteTimeHasStopped) {
  build_site(3);
  const Identity guest = issue_guest_key();
  const auto feed = start_feed(guest);
  append_segments(*feed, 4);
  set_site_time(25h);
  ASSERT_FALSE(feed->append_segment(make_payloads(4)));
  set_site_time(1h, 1);
  run_for(30s);
  EXPECT_EQ(resolve_name(3, kFeedName).value()->segment_count, 4);
}

TEST_F(FeedEndTest, PolesRefuteARevisionThatDisownsTheirSegments) {
  build_site(3);
  const Identity key = create_publisher();
  const auto feed = start_feed(key);
  append_segments(*feed, 10);
  run_for(2s);
  StreamDescription forged = *feed->get_status().stream;
  ++forged.revision;
  forged.next_segment = 0;
  ASSERT_TRUE(get_directory(1).publish_record(sign_stream(forged, key).value()->packet,
                                              key.certificate->packet));
  run_for(2s);
  const Duration now = get_node(3).get_environment().read_wall_clock();
  EXPECT_EQ(select_kept_records(get_history(3), key.get_id(), now - 3s, now).back().segment_limit,
            10);
}

TEST_F(FeedEndTest, PhoneAndPublisherThatRanThroughAnOutageAgreeWithThePoles) {
  build_site(3, 0);
  const std::size_t phone = add_phone(3);
  const std::size_t laptop = add_node(NodeRole::publisher);
  set_link(laptop, 3);
  const StreamPtr first = hand_over_clip("/site/first");
  expect_retrievable(phone, first);
  PublishRequest request{SampleSite::describe_clip("/site/second"), issue_guest_key()};
  write_clip(*get_node(kPublisher).get_producer()->start_publication(request).value());
  wait_until_safe();
  set_site_time(25h);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) stop_node(pole);
  run_for(60s);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) restart_node(pole);
  run_for(20s);
  for (const std::size_t index : {phone, laptop}) EXPECT_TRUE(resolve_name(index, "/site/second"));
}

TEST_F(FeedEndTest, SiteTimeThatWasSetOutOfRangeCountsFromItsArrivalAtThePoles) {
  build_site(3, 0);
  const std::size_t laptop = add_node(NodeRole::publisher);
  // Enough records that ages are compared by digests.
  const Identity crew = create_publisher();
  for (int index = 0; index < 100; ++index) {
    const auto clip = SampleSite::describe_clip("/site/" + std::to_string(index));
    ASSERT_TRUE(get_directory(1).publish_record(sign_stream(clip, crew).value()->packet,
                                                crew.certificate->packet));
  }
  publish_record(laptop, sign_site_time({0, site.certificate->not_before + 25h}, site));
  run_for(30s);
  PublishRequest request{SampleSite::describe_clip("/site/goal"), issue_guest_key()};
  write_clip(*get_node(kPublisher).get_producer()->start_publication(request).value());
  wait_until_safe();
  set_link(laptop, 3);
  run_for(20s);
  for (const std::size_t index : {pole_count, laptop})
    EXPECT_TRUE(resolve_name(index, "/site/goal"));
}

}  // namespace
}  // namespace ridgecast::test
