#include "routing/holder_search.hpp"

#include <gtest/gtest.h>

#include "routing/router_mesh.hpp"

namespace ridgecast::routing::test {
namespace {

class HolderSearchTest : public testing::Test {
 protected:
  static NodeId make_holder(RouterNode& node) {
    node.get_router().set_held_layer_counter(
        [](const HolderQuery& query) { return query.layer_count <= 2 ? 2 : 0; });
    return node.get_id();
  }
  void start_search(RouterNode& node, SegmentNumber segment, unsigned layer_count = 1) {
    searches.push_back(node.get_router().find_holder(
        {{StreamId{7}, segment}, layer_count},
        [this](const Result<FoundHolder>& result) {
          result ? holders.push_back(result->id) : errors.push_back(result.error().code);
        },
        [this](const FoundHolder& holder) { degraded_holders.push_back(holder); }));
  }
  void start_grid() {
    mesh.add_grid(12, 5);
    mesh.run_for(5s);
  }

  RouterMesh mesh{kLoadedMesh};
  std::vector<OperationHandle> searches;
  std::vector<NodeId> holders;
  std::vector<FoundHolder> degraded_holders;
  std::vector<ErrorCode> errors;
};

TEST_F(HolderSearchTest, FindsOnlyHolderAtEndOfLossyChain) {
  mesh.add_chain(15);
  mesh.run_for(10s);
  const NodeId holder = make_holder(mesh.nodes.back());
  for (SegmentNumber segment = 0; segment < 100; ++segment) {
    start_search(mesh.nodes.front(), segment);
    mesh.run_for(5s);
  }
  EXPECT_EQ(std::ranges::count(holders, holder), 100);
}

TEST_F(HolderSearchTest, MergesSearchesOfAllPoles) {
  start_grid();
  const NodeId holder = make_holder(mesh.nodes.back());
  for (std::size_t index = 0; index < 59; ++index) {
    start_search(mesh.nodes[index], 0);
    mesh.run_for(5ms);
  }
  mesh.run_for(1s);
  EXPECT_EQ(std::ranges::count(holders, holder), 59);
  EXPECT_LT(mesh.sum_counter("routing.search_queries"), 3 * mesh.nodes.size());
}

TEST_F(HolderSearchTest, CompletesHundredsOfConcurrentSearches) {
  start_grid();
  const NodeId holder = make_holder(mesh.nodes.back());
  for (SegmentNumber segment = 0; segment < 300; ++segment) {
    start_search(mesh.nodes[mesh.random.draw_index(59)], segment);
  }
  mesh.run_for(5s);
  EXPECT_EQ(std::ranges::count(holders, holder), 300);
}

TEST_F(HolderSearchTest, NearbyHolderStopsExpansion) {
  mesh.options.broadcast_loss = 0;
  start_grid();
  make_holder(mesh.nodes.back());
  const NodeId nearby_holder = make_holder(mesh.nodes[1]);
  start_search(mesh.nodes[0], 0);
  mesh.run_for(1s);
  EXPECT_EQ(holders, std::vector{nearby_holder});
  EXPECT_EQ(mesh.sum_counter("routing.search_queries"), 1);
}

TEST_F(HolderSearchTest, HolderBehindUnreliableLinkIsLastChoice) {
  mesh.add_chain(8);
  mesh.run_for(5s);
  RouterNode& searcher = mesh.nodes[1];
  for (int index = 0; index < 4; ++index) {
    searcher.get_router().report_silence(mesh.nodes[0].to_neighbor());
    mesh.run_for(500ms);
  }
  const NodeId degraded_holder = make_holder(mesh.nodes[0]);
  start_search(searcher, 0);
  mesh.run_for(500ms);
  EXPECT_TRUE(holders.empty());
  EXPECT_EQ(degraded_holders.at(0).id, degraded_holder);
  EXPECT_EQ(degraded_holders.at(0).layer_count, 2);
  mesh.run_for(4500ms);
  const NodeId distant_holder = make_holder(mesh.nodes.back());
  start_search(searcher, 0);
  mesh.run_for(5s);
  EXPECT_EQ(holders, (std::vector{degraded_holder, distant_holder}));
}

TEST_F(HolderSearchTest, HolderFindsAnotherHolder) {
  start_grid();
  make_holder(mesh.nodes[0]);
  const NodeId other_holder = make_holder(mesh.nodes.back());
  start_search(mesh.nodes[0], 0);
  mesh.run_for(5s);
  EXPECT_EQ(holders, std::vector{other_holder});
}

TEST_F(HolderSearchTest, EndsWithNotFoundWhenNoPoleHasEnoughLayers) {
  start_grid();
  make_holder(mesh.nodes[1]);
  start_search(mesh.nodes[0], 0, 3);
  mesh.run_for(5s);
  EXPECT_EQ(errors, std::vector{ErrorCode::not_found});
  const std::uint64_t query_count = mesh.sum_counter("routing.search_queries");
  mesh.run_for(10s);
  EXPECT_EQ(mesh.sum_counter("routing.search_queries"), query_count);
}

TEST_F(HolderSearchTest, DestroyingHandleCancelsSearch) {
  start_grid();
  make_holder(mesh.nodes.back());
  start_search(mesh.nodes[0], 0);
  mesh.run_for(10ms);
  searches.clear();
  mesh.run_for(5s);
  EXPECT_TRUE(holders.empty() && errors.empty());
}

TEST_F(HolderSearchTest, FloodOfSearchesIsCappedAndEachOneEnds) {
  start_grid();
  mesh.take_peak_airtime();
  constexpr std::size_t kSearchCount = 10'000;
  for (SegmentNumber segment = 0; segment < kSearchCount; ++segment) {
    start_search(mesh.nodes[0], segment);
    mesh.run_for(1ms);
  }
  mesh.run_for(5s);
  EXPECT_EQ(errors.size(), kSearchCount);
  EXPECT_GT(std::ranges::count(errors, ErrorCode::congestion), 0);
  EXPECT_LT(to_seconds(mesh.take_peak_airtime()) / 15, 0.1);
}

TEST_F(HolderSearchTest, PhoneIsRefused) {
  start_search(mesh.add_phone({}), 0);
  EXPECT_TRUE(errors.empty());
  mesh.run_for(1ms);
  EXPECT_EQ(errors, std::vector{ErrorCode::unauthorized});
}

}  // namespace
}  // namespace ridgecast::routing::test
