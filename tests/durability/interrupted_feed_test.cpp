#include "content/sample_site.hpp"
#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

using testing::ElementsAre;

/// What a client of a feed relies on to lose and repeat no segment.
class InterruptedFeedTest : public SiteFixture {
 protected:
  InterruptedFeedTest() {
    build_site(4);
    PublishRequest request{SampleSite::describe_clip("/site/video"), crew};
    request.description.kind = StreamKind::live;
    feed = get_node(kPublisher).get_producer()->start_publication(request).value();
  }

  void append_segments(SegmentNumber count) {
    for (const SegmentNumber end = sent_count + count; sent_count < end; ++sent_count) {
      run_for(kSegmentDuration);
      stream = feed->select_version();
      ASSERT_TRUE(feed->append_segment(make_payloads(sent_count)));
    }
  }

  void cut_power() {
    feed.reset();
    stop_node(kPublisher);
    get_storage(kPublisher).set_failing(false);
    restart_node(kPublisher);
    ASSERT_TRUE(run_until([&] { return get_directory(kPublisher).is_ready(); }));
  }

  Result<std::unique_ptr<Publication>> finish_feed(SegmentNumber segment_count,
                                                   const std::optional<Identity>& publisher = {}) {
    StreamDescription description = *stream;
    description.segment_count = segment_count;
    description.duration = kSegmentDuration * segment_count;
    return get_node(kPublisher)
        .get_producer()
        ->finish_interrupted_feed(description, publisher.value_or(crew), 0, packet_size);
  }

  void resend_and_expect_in_custody() {
    for (const SegmentNumber number : feed->get_status().missing_segments)
      ASSERT_TRUE(feed->resend_segment({stream->id, number}, make_payloads(number)));
    set_connected(kPublisher, true);
    ASSERT_TRUE(run_until([&] { return feed->get_status().is_safe_to_leave; }, 60s));
    run_for(10s);
    feed.reset();
    stop_node(kPublisher);
    const StreamPtr ended = resolve_name(pole_count, "/site/video").value();
    EXPECT_EQ(ended->id, stream->id);
    EXPECT_EQ(ended->segment_count, sent_count);
    expect_retrievable(pole_count, ended, 0, 0, sent_count);
  }

  const Identity crew = create_publisher();
  std::unique_ptr<Publication> feed;
  StreamPtr stream;
  SegmentNumber sent_count = 0;
  std::size_t packet_size = 0;
};

TEST_F(InterruptedFeedTest, DurableCountStopsAtAFailedWriteUntilItIsResent) {
  set_connected(kPublisher, false);
  append_segments(2);
  EXPECT_EQ(feed->get_status().durable_count, 1);
  run_for(1s);
  get_storage(kPublisher).set_failing(true);
  append_segments(1);
  run_for(1s);
  get_storage(kPublisher).set_failing(false);
  append_segments(2);
  run_for(1s);
  EXPECT_EQ(feed->get_status().durable_count, 2);
  EXPECT_THAT(feed->get_status().missing_segments, ElementsAre(2));
  ASSERT_TRUE(feed->resend_segment({stream->id, 2}, make_payloads(2)));
  run_for(1s);
  EXPECT_EQ(feed->get_status().durable_count, 5);
}

TEST_F(InterruptedFeedTest, CustodyMakesSegmentsDurableWhileTheDiskFails) {
  get_storage(kPublisher).set_failing(true);
  append_segments(3);
  EXPECT_TRUE(run_until([&] { return feed->get_status().durable_count == 3; }));
}

TEST_F(InterruptedFeedTest, PowerLossIsRepairedInTheSameVersion) {
  append_segments(2);
  run_for(1s);
  set_connected(kPublisher, false);
  get_storage(kPublisher).set_failing(true);
  append_segments(3);
  cut_power();
  feed = finish_feed(sent_count).value();
  EXPECT_THAT(feed->get_status().missing_segments, ElementsAre(2, 3, 4));
  EXPECT_FALSE(feed->get_status().is_safe_to_leave);
  resend_and_expect_in_custody();
}

TEST_F(InterruptedFeedTest, AResentSegmentHasItsFirstPacketsAfterTheMtuChanges) {
  set_connected(kPublisher, false);
  get_storage(kPublisher).set_failing(true);
  append_segments(1);
  EXPECT_EQ(feed->get_status().packet_size, kDefaultPacketSize);
  // The client reports the size of a daemon that had a link with a smaller MTU.
  packet_size = 1000;
  cut_power();
  feed = finish_feed(sent_count).value();
  resend_and_expect_in_custody();
  const Segment fetched =
      fetch_segment(pole_count, {.stream = stream, .segment = 0, .purpose = Purpose::transfer})
          .value();
  const Segment expected = package_segment(*stream, 0, make_payloads(0), crew, packet_size).value();
  EXPECT_EQ(fetched.manifest->blocks[0].index_digest, expected.manifest->blocks[0].index_digest);
}

TEST_F(InterruptedFeedTest, AVersionThatTheDiskNeverHadIsRepaired) {
  set_connected(kPublisher, false);
  get_storage(kPublisher).set_failing(true);
  append_segments(3);
  cut_power();
  feed = finish_feed(sent_count).value();
  resend_and_expect_in_custody();
}

TEST_F(InterruptedFeedTest, ASecondPowerLossKeepsTheSignedLength) {
  set_connected(kPublisher, false);
  append_segments(3);
  cut_power();
  feed = finish_feed(sent_count).value();
  run_for(1s);
  cut_power();
  feed = finish_feed(sent_count + 1).value();
  resend_and_expect_in_custody();
}

TEST_F(InterruptedFeedTest, ARequestOfTheOldConnectionCannotRepeatASegment) {
  append_segments(2);
  stream = feed->select_version();
  const auto old_handle = std::exchange(feed, finish_feed(++sent_count).value());
  EXPECT_FALSE(old_handle->append_segment(make_payloads(2)));
  EXPECT_THAT(feed->get_status().missing_segments, ElementsAre(2));
  EXPECT_EQ(feed->get_status().segment_count, 3);
}

TEST_F(InterruptedFeedTest, OnlyItsOwnKeyFinishesAFeed) {
  append_segments(1);
  EXPECT_EQ(get_error(finish_feed(1, create_publisher())), ErrorCode::unauthorized);
  EXPECT_FALSE(feed->resend_segment({stream->id, 1}, make_payloads(1)));
}

}  // namespace
}  // namespace ridgecast::test
