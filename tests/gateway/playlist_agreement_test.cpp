#include <gmock/gmock.h>

#include "gateway/live_playlists.hpp"
#include "support/feed_site.hpp"

namespace ridgecast::gateway {
namespace {

class PlaylistAgreementTest : public test::FeedSite, public testing::Test {
 protected:
  /// Returns what a gateway on `node` that has had no other request gives, as HlsRoutes would.
  std::string rebuild_playlist(std::size_t node, const ndn::Name& requested_name,
                               std::uint32_t generation = 0) {
    Node& pole = mesh.get_node(node);
    LiveEdgeTracker live_edges(pole.get_environment(), pole.get_consumer());
    LivePlaylists playlists(pole.get_environment().scheduler, pole.get_directory(), live_edges,
                            pole.get_inventory_service());
    StreamPtr stream = mesh.await_result<StreamPtr>([&](auto on_done) {
                             return pole.get_consumer().resolve_name(requested_name, 4s, on_done);
                           })
                           .value();
    if (requested_name != name) stream = measure_feed(node, stream);
    open_generation = playlists.find_open_generation(*stream);
    return mesh
        .await_result<std::string>([&](auto on_done) {
          return playlists.build_playlist({requested_name, first->version, stream, {}, generation},
                                          on_done);
        })
        .value();
  }

  StreamPtr measure_feed(std::size_t node, const StreamPtr& stream) {
    return mesh
        .await_result<StreamPtr>([&](auto on_done) {
          return mesh.get_node(node).get_consumer().measure_replaced_feed(stream, on_done);
        })
        .value();
  }

  /// Returns the last line of `playlist`, which has its newest segment's sequence number.
  static std::string get_last_uri(const std::string& playlist) {
    return playlist.substr(playlist.rfind("/hls"));
  }

  std::unique_ptr<test::Camera> camera = start_camera(main_node, 10s);
  const StreamPtr first = get_head();
  std::uint32_t open_generation = 0;
};

TEST_F(PlaylistAgreementTest, AnEndHoldsOnEveryNodeAndAfterARestart) {
  const auto spare = start_camera(spare_node, 4s);
  mesh.set_link(main_node, poles[0], 1.0);
  mesh.run_for(15s);
  const std::string playlist = rebuild_playlist(poles[1], first->versioned_name);
  ASSERT_THAT(playlist, testing::EndsWith("ENDLIST\n"));
  mesh.run_for(1s);
  mesh.kill_node(poles[1]);
  mesh.start_node(poles[1]);
  mesh.set_link(main_node, poles[0]);
  mesh.run_for(30s);
  for (const std::size_t node : {poles[0], poles[1], phone}) {
    EXPECT_EQ(rebuild_playlist(node, first->versioned_name), playlist) << node;
    EXPECT_EQ(open_generation, 1);
    EXPECT_THAT(rebuild_playlist(node, first->versioned_name, 1),
                testing::Not(testing::HasSubstr("ENDLIST")));
  }
}

TEST_F(PlaylistAgreementTest, AnEndHoldsOnOtherPolesWhileOneIsOff) {
  const auto spare = start_camera(spare_node, 4s);
  mesh.kill_node(poles[2]);
  mesh.set_link(main_node, poles[0], 1.0);
  mesh.run_for(15s);
  const std::string playlist = rebuild_playlist(poles[1], first->versioned_name);
  ASSERT_THAT(playlist, testing::EndsWith("ENDLIST\n"));
  mesh.set_link(main_node, poles[0]);
  mesh.run_for(30s);
  EXPECT_EQ(rebuild_playlist(poles[0], first->versioned_name), playlist);
}

TEST_F(PlaylistAgreementTest, AnIsolatedPolesEndIsNotShared) {
  const auto spare = start_camera(spare_node, 4s);
  mesh.set_link(poles[1], poles[2], 1.0);
  mesh.run_for(15s);
  ASSERT_THAT(rebuild_playlist(poles[2], first->versioned_name), testing::EndsWith("ENDLIST\n"));
  mesh.set_link(poles[1], poles[2]);
  mesh.run_for(30s);
  for (const std::size_t node : {poles[2], poles[0]}) {
    EXPECT_THAT(rebuild_playlist(node, first->versioned_name),
                testing::Not(testing::HasSubstr("ENDLIST")))
        << node;
  }
}

TEST_F(PlaylistAgreementTest, AReplacedCamerasLateEndChangesNoNumber) {
  const auto spare = start_camera(spare_node, 20s);
  const std::string uri = get_last_uri(rebuild_playlist(poles[1], name));
  interrupt_feed(camera);
  mesh.run_for(45s);
  ASSERT_FALSE(
      mesh.resolve_name(poles[1], first->versioned_name.to_uri()).value()->is_running_feed());
  EXPECT_THAT(rebuild_playlist(poles[1], name), testing::HasSubstr(uri));
}

TEST_F(PlaylistAgreementTest, APoleThatIsCatchingUpGivesTheSameNumbers) {
  mesh.kill_node(poles.back());
  mesh.run_for(6s);
  camera->finish_feed();
  camera = start_camera(main_node, 12s);
  const std::string uri = get_last_uri(rebuild_playlist(poles[0], name));
  const StreamPtr head = get_head();
  mesh.start_node(poles.back());
  Node& pole = mesh.get_node(poles.back());
  ASSERT_FALSE(pole.get_directory().is_ready());
  LiveEdgeTracker live_edges(pole.get_environment(), pole.get_consumer());
  LivePlaylists playlists(pole.get_environment().scheduler, pole.get_directory(), live_edges,
                          pole.get_inventory_service());
  const Result<std::string> playlist = mesh.await_result<std::string>([&](auto on_done) {
    return playlists.build_playlist({name, first->version, head}, on_done);
  });
  EXPECT_THAT(playlist.value(), testing::HasSubstr(uri));
}

TEST_F(PlaylistAgreementTest, AReplacedFeedWhoseClientHasGoneHasALength) {
  const SegmentNumber segment_count = camera->get_segment_count();
  camera.reset();
  camera = start_camera(main_node, 3s);
  EXPECT_EQ(measure_feed(poles.back(), first)->segment_count, segment_count);
}

}  // namespace
}  // namespace ridgecast::gateway
