#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

using UnheardRecordTest = SiteFixture;

// It is expected to fail: see tests/open_bugs.cmake.
TEST_F(UnheardRecordTest, RestartedPoleThatHearsNoNeighborYetServesNoWithdrawnVideo) {
  build_site(3, 0);
  const StreamPtr clip = hand_over_clip("/site/clip");
  run_for(10s);
  stop_node(3);
  publish_record(1, sign_withdrawal({clip->name, clip->version}, site));
  run_for(60s);
  set_connected(3, false);
  restart_node(3);
  run_for(1s);
  EXPECT_FALSE(resolve_name(3, "/site/clip"));
}

}  // namespace
}  // namespace ridgecast::test
