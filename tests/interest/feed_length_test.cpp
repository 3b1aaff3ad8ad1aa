#include "content/naming.hpp"
#include "interest/test_application.hpp"
#include "support/feed_site.hpp"

namespace ridgecast::interest {
namespace {

class LengthQueryTest : public test::FeedSite, public testing::Test {
 protected:
  /// Returns the name of the answer, or nothing after a Nack.
  std::optional<ndn::Name> query_length(std::size_t node) {
    TestApplication consumer(mesh.get_node(node));
    consumer.send_interest(
        {.name = make_length_prefix(versioned_name), .can_be_prefix = true, .must_be_fresh = true});
    mesh.run_for(2s);
    EXPECT_EQ(consumer.data.size() + consumer.nacks.size(), 1);
    return consumer.data.empty() ? std::nullopt : std::optional(consumer.data[0].name);
  }

  std::unique_ptr<test::Camera> camera = start_camera(main_node, 11s);
  const ndn::Name versioned_name = get_head()->versioned_name;
};

TEST_F(LengthQueryTest, AFeedHasALengthOnceItHasEnded) {
  EXPECT_EQ(query_length(poles.back()), std::nullopt);
  camera->finish_feed();
  mesh.run_for(2s);
  EXPECT_EQ(query_length(poles.back()),
            make_length_name(versioned_name, camera->get_segment_count(), /*is_estimated=*/false));
}

TEST_F(LengthQueryTest, AFeedWithNoFinalRevisionHasALength) {
  const SegmentNumber segment_count = camera->get_segment_count();
  const std::uint32_t revision = get_head()->revision;
  interrupt_feed(camera);
  mesh.run_for(60s);
  ASSERT_EQ(get_head()->revision, revision);
  for (const std::size_t node : {poles.back(), phone}) {
    EXPECT_EQ(query_length(node),
              make_length_name(versioned_name, segment_count, get_head()->is_length_estimated));
  }
}

}  // namespace
}  // namespace ridgecast::interest
