#include "testbed/browser/page_policy.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kMaxBufferedTime = 8s;
constexpr double kMaxLinkUtilization = 0.6;
constexpr double kMaxLinkGrowthFactor = 1.5;
constexpr double kMinLinkKbps = 500;
constexpr double kMaxLinkKbps = 8000;

class PagePolicy final : public LayerPolicy {
 public:
  explicit PagePolicy(StreamPtr stream) : stream_(std::move(stream)) {}

  unsigned choose_layer_count(unsigned ceiling, Duration /*time_until_due*/) override {
    double spare_kbps = link_kbps_ * kMaxLinkUtilization;
    const auto is_fitting = [&](std::uint32_t kbps) { return (spare_kbps -= kbps) >= 0; };
    return std::clamp<unsigned>(std::ranges::count_if(stream_->layer_kbps, is_fitting), 1, ceiling);
  }

  void record_fetch(const FetchReport& report) override {
    if (report.has_timed_out && report.requested_layer_count == 1) return;
    const double kbps = report.has_timed_out ? link_kbps_ / 2
                                             : static_cast<double>(report.received_bytes) * 8e-3 /
                                                   to_seconds(report.elapsed + 1ms);
    link_kbps_ =
        std::clamp(std::min(kbps, link_kbps_ * kMaxLinkGrowthFactor), kMinLinkKbps, kMaxLinkKbps);
  }

  Duration get_request_lead() const override { return kMaxBufferedTime; }
  unsigned get_max_concurrent_fetches() const override { return 1; }

 private:
  StreamPtr stream_;
  double link_kbps_ = kMaxLinkKbps;
};

}  // namespace

std::unique_ptr<LayerPolicy> create_page_policy(const StreamPtr& stream) {
  return std::make_unique<PagePolicy>(stream);
}

}  // namespace ridgecast::testbed
