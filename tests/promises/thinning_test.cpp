#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

class ThinningTest : public testing::Test {
 protected:
  /// One pole, whose radio carries a little over 200 whole base layers.
  void simulate_pole(int viewer_count, int thinned_kbps = 200) {
    result = simulate_and_check(
        build_test_plan(parse_scenario(fmt::format(R"(
      duration_s = 60
      media.thinned_kbps = {}
      relays.positions = [[0, 0]]
      cameras = [{{ name = "/site/main", position = [30, 10] }}]
      [[audience]]
      count = {}
      client = "browser"
      area = {{ center = [0, 0], radius_m = 15 }}
      watch = ["/site/main"]
      start_s = [10, 35]
    )",
                                                   thinned_kbps, viewer_count))));
    EXPECT_TRUE(result.has_passed());
  }
  double get_metric(std::string_view pointer) const {
    return result.summary.at_pointer(pointer).to_number<double>();
  }

  CheckResult result;
};

TEST_F(ThinningTest, APoleWithRoomThinsNothing) {
  simulate_pole(150);
  EXPECT_EQ(get_metric("/thinned_ratio"), 0);
}

TEST_F(ThinningTest, AFullPoleServesMoreViewersOfVideoThatCanBeThinned) {
  simulate_pole(300, /*thinned_kbps=*/300);
  EXPECT_EQ(get_metric("/thinned_ratio"), 0);
  const double unthinned_good_ratio = get_metric("/good_session_ratio");
  simulate_pole(300);
  EXPECT_GT(get_metric("/thinned_ratio"), 0.5);
  EXPECT_GT(get_metric("/good_session_ratio"), 1.15 * unthinned_good_ratio);
}

}  // namespace
}  // namespace ridgecast::testbed
