// Prints the highest nominal base rate, in kbps, that leaves 10% spare capacity when one feed
// takes each of some paths of a scenario. bench/spare_capacity.py calibrates its sites with it.

#include <fmt/core.h>

#include <boost/json.hpp>

#include "promises/raw_goodput.hpp"

namespace ridgecast::testbed {
namespace {

constexpr double kCapacityFactor = 1.1;
constexpr double kRelativeTolerance = 0.01;
constexpr unsigned kCoarsePaceStride = 12;

/// Returns the rate of base-layer packets that each path can carry while all carry it.
double find_max_packet_kbps(const SitePlan& plan, const std::vector<Path>& paths,
                            AccessCategory category) {
  const auto is_sustained = [&](double kbps, unsigned pace_stride) {
    return has_raw_goodput(plan, paths, kCapacityFactor * kbps, category, pace_stride);
  };
  const auto get_tolerance = [](double kbps) { return std::max(kRelativeTolerance * kbps, 1.0); };
  // A rate that fails is simulated at every pace, so the bisection finds a lower bound with few.
  double low = 0;
  double high = 1e3 * plan.settings.backbone.unicast_mbps / 2;
  while (high - low > get_tolerance(high)) {
    const double kbps = (low + high) / 2;
    (is_sustained(kbps, kCoarsePaceStride) ? low : high) = kbps;
  }
  while (is_sustained(low + get_tolerance(low), /*pace_stride=*/1)) low += get_tolerance(low);
  return low;
}

unsigned convert_to_nominal_kbps(SitePlan plan, double packet_kbps) {
  unsigned& nominal_kbps = plan.settings.layer_kbps[0];
  // The overhead depends a little on the rate, so the estimate is refined.
  for (unsigned round = 0; round < 3; ++round)
    nominal_kbps =
        static_cast<unsigned>(nominal_kbps * packet_kbps / compute_base_layer_kbps(plan));
  return nominal_kbps;
}

}  // namespace
}  // namespace ridgecast::testbed

int main(int argc, char** argv) try {
  using namespace ridgecast::testbed;
  if (argc != 3 && (argc != 4 || std::string_view(argv[3]) != "video"))
    throw std::invalid_argument("usage: max_base_rate SCENARIO '[[NODE, ...], ...]' [video]");
  const auto category =
      argc == 4 ? ridgecast::AccessCategory::video : ridgecast::AccessCategory::best_effort;
  const SitePlan plan = build_site_plan(load_scenario(argv[1]));
  const auto paths = boost::json::value_to<std::vector<Path>>(boost::json::parse(argv[2]));
  const double packet_kbps = find_max_packet_kbps(plan, paths, category);
  fmt::print("{}\n", convert_to_nominal_kbps(plan, packet_kbps));
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
