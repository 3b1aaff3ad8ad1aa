#include "gateway/playout/offer_feed.hpp"

#include <gmock/gmock.h>

#include "directory/records.hpp"
#include "directory/replay_offer.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::gateway {
namespace {

class OfferFeedTest : public testing::Test {
 protected:
  static constexpr std::size_t kSegmentCount = 5;

  OfferFeedTest() {
    mesh_.run_for(5s);
    replay_ = mesh_.publish_clip(
        nodes_[0], "/site/goal",
        std::vector(kSegmentCount, test::make_payloads(1, {800, 900, 900, 900})));
    offers_.emplace(mesh_.get_node(nodes_.back()),
                    [this] { message_ = offers_->request_offer(watched_); });
  }

  void publish_record(const Buffer& record) {
    ASSERT_TRUE(mesh_.get_node(nodes_[1]).get_directory().publish_record(record, {}));
  }
  void offer_replay(const ndn::Name& feed) {
    publish_record(sign_show_document(ShowKind::offer, feed, 1,
                                      encode_offer({replay_->versioned_name}), mesh_.site)
                       ->front());
    mesh_.run_for(1s);
  }
  std::uint64_t count_prefetched_segments() {
    return mesh_.get_counter(nodes_.back(), "offer.prefetched_segments");
  }

  test::TestMesh mesh_;
  std::vector<std::size_t> nodes_ = mesh_.add_chain(5);
  ndn::Name watched_ = *ndn::Name::parse_uri("/site/live");
  StreamPtr replay_;
  std::shared_ptr<const std::string> message_;
  std::optional<OfferFeed> offers_;
};

TEST_F(OfferFeedTest, OnlyAPoleWithViewersOfTheFeedFetchesTheReplayAndPromptsUntilItExpires) {
  offer_replay(*ndn::Name::parse_uri("/site/other"));
  EXPECT_EQ(message_, nullptr);
  EXPECT_EQ(count_prefetched_segments(), 0);
  offer_replay(watched_);
  ASSERT_NE(message_, nullptr);
  EXPECT_THAT(*message_, testing::HasSubstr(R"("name":"/site/goal")"));
  EXPECT_EQ(count_prefetched_segments(), kSegmentCount);
  mesh_.run_for(OfferFeed::kOfferLifetime - 2s);
  EXPECT_NE(message_, nullptr);
  mesh_.run_for(2s);
  EXPECT_EQ(message_, nullptr);
}

TEST_F(OfferFeedTest, TheWithdrawalOfTheReplayEndsItsOffer) {
  offer_replay(watched_);
  ASSERT_NE(message_, nullptr);
  publish_record(sign_withdrawal({replay_->name, replay_->version}, mesh_.site).value());
  mesh_.run_for(1s);
  EXPECT_EQ(message_, nullptr);
}

}  // namespace
}  // namespace ridgecast::gateway
