#include <gmock/gmock.h>

#include "support/test_mesh.hpp"

namespace ridgecast::test {
namespace {

TEST(CatalogPagingTest, APhoneListsEveryClipOnceAlthoughListedOnesAreWithdrawn) {
  constexpr std::size_t kClipCount = 70;
  TestMesh mesh;
  const std::vector<std::size_t> chain = mesh.add_chain(3);
  const std::size_t phone = mesh.add_node(NodeRole::phone);
  mesh.set_link(phone, chain.back());
  mesh.run_for(5s);
  std::vector<StreamId> expected_ids;
  for (std::size_t index = 0; index < kClipCount; ++index) {
    expected_ids.push_back(
        mesh.publish_clip(chain[0], "/site/" + std::to_string(index), {make_payloads(1)})->id);
  }
  mesh.run_for(5s);

  std::vector<StreamId> listed_ids;
  // Each page takes two replies.
  for (CatalogQuery query{.limit = 30}; listed_ids.size() < kClipCount;) {
    const Result<CatalogPage> page = mesh.await_result<CatalogPage>([&](auto on_done) {
      return mesh.get_node(phone).get_directory().list_catalog(query, 5s, on_done);
    });
    ASSERT_TRUE(page && !page->streams.empty());
    EXPECT_EQ(page->total_count, kClipCount - listed_ids.size());
    for (const StreamPtr& stream : page->streams) listed_ids.push_back(stream->id);
    query.advance_past(page->streams);
    const Stream& first = *page->streams.front();
    ASSERT_TRUE(
        mesh.get_node(chain.back())
            .get_directory()
            .publish_record(
                *sign_withdrawal({.name = first.name, .version = first.version}, mesh.site), {}));
    mesh.run_for(2s);
  }
  EXPECT_THAT(listed_ids, testing::UnorderedElementsAreArray(expected_ids));
}

}  // namespace
}  // namespace ridgecast::test
