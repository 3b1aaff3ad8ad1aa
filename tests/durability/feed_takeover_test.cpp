#include "content/sample_site.hpp"
#include "durability/site_fixture.hpp"
#include "support/camera.hpp"

namespace ridgecast::test {
namespace {

class FeedTakeoverTest : public SiteFixture {
 protected:
  FeedTakeoverTest() {
    build_site(4);
    spare = add_node(NodeRole::publisher);
  }

  StreamPtr resolve_feed() { return resolve_name(2, "/site/video").value(); }

  void expect_running_from(std::size_t camera) {
    const StreamPtr feed = resolve_feed();
    EXPECT_TRUE(feed->is_running_feed());
    EXPECT_EQ(feed->origin, get_node(camera).get_config().identity->get_id());
    run_for(60s);
    EXPECT_EQ(resolve_feed()->version, feed->version);
  }

  std::size_t spare = 0;
};

TEST_F(FeedTakeoverTest, FeedEndsAfterItsClientHasGone) {
  {
    const Camera camera(*this, kPublisher);
    run_for(11s);
  }
  run_for(29s);
  EXPECT_TRUE(resolve_feed()->is_running_feed());
  run_for(3s);
  EXPECT_EQ(resolve_feed()->segment_count, 5);
  EXPECT_EQ(resolve_feed()->duration, 10s);
}

TEST_F(FeedTakeoverTest, RestartedCameraEndsItsFeedAtTheLastSegmentThatPolesStore) {
  PublishRequest request{SampleSite::describe_clip("/site/video"),
                         *get_node(kPublisher).get_config().identity};
  request.description.kind = StreamKind::live;
  auto feed = get_node(kPublisher).get_producer()->start_publication(request).value();
  for (SegmentNumber segment = 0; segment < 6; ++segment) {
    get_storage(kPublisher).set_failing(segment >= 3);
    ASSERT_TRUE(feed->append_segment(make_payloads(segment)));
    run_for(kSegmentDuration);
  }
  run_for(5s);
  feed.reset();
  stop_node(kPublisher);
  get_storage(kPublisher).set_failing(false);
  restart_node(kPublisher);
  run_for(40s);
  EXPECT_EQ(resolve_feed()->segment_count, 6);
}

TEST_F(FeedTakeoverTest, FirstCameraTakesTheNameBackWhenTheSpareEnds) {
  set_link(spare, pole_count);
  const Camera camera(*this, kPublisher);
  run_for(10s);
  {
    const Camera spare_camera(*this, spare);
    run_for(10s);
    expect_running_from(spare);
  }
  run_for(35s);
  expect_running_from(kPublisher);
}

TEST_F(FeedTakeoverTest, FirstCameraTakesTheNameBackWhenTheSpareIsCutOff) {
  set_link(spare, pole_count);
  const Camera camera(*this, kPublisher);
  run_for(10s);
  const Camera spare_camera(*this, spare);
  run_for(10s);
  set_link(spare, pole_count, 1);
  run_for(60s);
  set_link(spare, pole_count);
  expect_running_from(kPublisher);
}

TEST_F(FeedTakeoverTest, LaterCameraTakesOverAlthoughItsVersionWasLower) {
  set_connected(kPublisher, false);
  run_for(30s);
  start_publication(kPublisher, "/site/video", StreamKind::live);
  const Camera camera(*this, kPublisher);
  run_for(5s);
  set_connected(kPublisher, true);
  run_for(20s);
  const Camera spare_camera(*this, spare);
  run_for(10s);
  ASSERT_LT(get_newest_status(spare).stream->version, resolve_feed()->version);
  set_link(spare, pole_count);
  run_for(10s);
  expect_running_from(spare);
}

}  // namespace
}  // namespace ridgecast::test
