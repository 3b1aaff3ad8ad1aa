#include "content/sample_site.hpp"
#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

class OutageExpiryTest : public SiteFixture {};

TEST_F(OutageExpiryTest, APublishersListIsIncompleteUntilItHasTheAgesOfReturningPoles) {
  build_site(3, 0);
  const std::size_t laptop = add_node(NodeRole::publisher);
  set_link(laptop, 3);
  write_clip(*get_node(kPublisher)
                  .get_producer()
                  ->start_publication({SampleSite::describe_clip(), create_publisher(), 200s})
                  .value());
  const StreamPtr clip = wait_until_safe();
  run_for(40s);
  for (std::size_t index = 0; index <= pole_count; ++index) stop_node(index);
  run_for(180s);
  ASSERT_EQ(get_error(get_directory(laptop).find_stream(clip->id)), ErrorCode::withdrawn);

  for (std::size_t pole = 1; pole <= pole_count; ++pole) restart_node(pole);
  std::size_t complete_count = 0;
  std::vector<OperationHandle> inventories;
  for (int index = 0; index < 150; ++index) {
    run_for(100ms);
    inventories.push_back(get_node(laptop).get_inventory_service().start_inventory(
        nullptr, kMaxRequestLifetime, [&](const Result<Inventory>& inventory) {
          if (!inventory->is_directory_complete()) return;
          ++complete_count;
          EXPECT_EQ(get_directory(laptop).get_custody_state({clip->id, 0}), CustodyState::required);
        }));
  }
  run_for(kMaxRequestLifetime);
  EXPECT_GT(complete_count, 100);
}

}  // namespace
}  // namespace ridgecast::test
