#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

class FailureEvictionTest : public SiteFixture {};

TEST_F(FailureEvictionTest, APoleStoresTheWithdrawalOfWhatAFailedWriteEvicts) {
  build_site(3, 0);
  const StreamPtr clip = hand_over_clip("/site/clip");
  for (const std::size_t index : {0, 2, 3}) stop_node(index);
  auto publication = start_publication(1, "/site/other", StreamKind::clip);
  ASSERT_TRUE(publication->append_segment(make_payloads(0)));
  run_for(5s);
  get_storage(1).set_failing(true);
  publish_record(1, sign_withdrawal({.name = clip->name,
                                     .version = clip->version,
                                     .other_versions = std::vector<std::uint64_t>(),
                                     .is_reversible = true},
                                    site));
  run_for(500ms);
  ASSERT_TRUE(publication->append_segment(make_payloads(1)));
  get_storage(1).set_failing(false);
  run_for(500ms);
  std::size_t index_entry_count = 0;
  get_storage(1).scan_keys("segment-index/", [&](std::string_view) { ++index_entry_count; });
  ASSERT_EQ(index_entry_count, 2);

  publication.reset();
  restart_node(1);
  ASSERT_TRUE(wait_until_ready(60s));
  EXPECT_EQ(get_error(get_directory(1).find_stream(clip->id)), ErrorCode::withdrawn);
}

}  // namespace
}  // namespace ridgecast::test
