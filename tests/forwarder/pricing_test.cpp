#include <gmock/gmock.h>

#include "forwarder/airtime_report.hpp"
#include "forwarder/bid_table.hpp"
#include "forwarder/layer_value.hpp"
#include "forwarder/price_curve.hpp"
#include "link/magnitude.hpp"

namespace ridgecast {
namespace {

constexpr LinkProperties kBackboneRadio{.is_backbone = true};

TEST(MagnitudeTest, RoundTripsWithinFivePercentAndSaturates) {
  for (const double value : {0.01, 1.0, 37.0, 30'000.0, 5e6})
    EXPECT_NEAR(decode_magnitude(encode_magnitude(value)) / value, 1, 0.05) << value;
  EXPECT_EQ(decode_magnitude(encode_magnitude(0)), 0);
  EXPECT_EQ(encode_magnitude(1e300), 255);
}

TEST(AirtimeReportTest, RoundTripsAndRejectsATruncatedReport) {
  Bytes bytes = encode_airtime_report({{0.5, 0.125, 64}, 256, true});
  const AirtimeReport report = decode_airtime_report(bytes).value();
  EXPECT_THAT(report, testing::FieldsAre(testing::FieldsAre(0.5, 0.125, 64), 256, true));
  bytes.pop_back();
  EXPECT_FALSE(decode_airtime_report(bytes));
}

TEST(BidTableTest, SumsTheLatestBidsOfEachReceiverUntilTheyExpire) {
  const Neighbor first{0, LinkAddress{1}};
  const Neighbor second{0, LinkAddress{2}};
  BidTable table;
  table.set_bids(first, {9, 9, 9, 9}, TimePoint{0s});
  table.set_bids(second, {1, 1, 1, 0}, TimePoint{0s});
  table.set_bids(first, {4, 3, 2, 1}, TimePoint{2s});
  EXPECT_EQ(table.sum_bids(TimePoint{2s}), (LayerBids{5, 4, 3, 1}));
  EXPECT_EQ(table.sum_bids(TimePoint{4s}), (LayerBids{4, 3, 2, 1}));
}

TEST(PriceCurveTest, ALayerThatWasWorthAddingIsWorthKeepingAtTheLoadThatItCauses) {
  for (const std::size_t neighbor_count : {1, 5, 12}) {
    const PriceCurve curve(kBackboneRadio, neighbor_count);
    EXPECT_GT(curve.compute_price(0.5, 100) * curve.compute_add_factor(0.2),
              5 * curve.compute_price(0.7, 100));
  }
}

TEST(PriceCurveTest, TheSameLoadCostsMoreAmongManyNeighbors) {
  EXPECT_GT(PriceCurve(kBackboneRadio, 10).compute_price(0.6, 100),
            5 * PriceCurve(kBackboneRadio, 2).compute_price(0.6, 100));
}

TEST(LayerValueTest, AnUnpopularFeedBidsMoreForEachViewerButLessInTotal) {
  Stream feed;
  feed.kind = StreamKind::live;
  const double popular_bid = compute_viewer_bid(feed, 90, 100);
  const double unpopular_bid = compute_viewer_bid(feed, 10, 100);
  EXPECT_GT(unpopular_bid, 2 * popular_bid);
  EXPECT_LT(10 * unpopular_bid, 90 * popular_bid);
}

}  // namespace
}  // namespace ridgecast
