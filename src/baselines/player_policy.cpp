#include "baselines/player_policy.hpp"

#include <boost/circular_buffer.hpp>
#include <numeric>

namespace ridgecast::baselines {
namespace {

/// What a fetch that got nothing counts as, to keep the throughput above zero.
constexpr double kFailedFetchKilobits = 100;

class PlayerPolicy final : public LayerPolicy {
 public:
  PlayerPolicy(const Stream& stream, std::vector<std::uint32_t> total_kbps,
               const PlayerOptions& options)
      : total_kbps_(std::move(total_kbps)),
        options_(options),
        request_lead_(stream.segment_count ? options.clip_buffer : options.live_buffer) {}

  unsigned choose_layer_count(unsigned /*ceiling*/, Duration time_until_due) override {
    if (seconds_per_kilobit_.empty()) return 1;
    const auto& samples = seconds_per_kilobit_;
    const double kbps = options_.uses_lowest_throughput
                            ? 1 / *std::max_element(samples.begin(), samples.end())
                            : samples.size() / std::accumulate(samples.begin(), samples.end(), 0.0);
    const double max_kbps = kbps * options_.safety_factor *
                            to_seconds(time_until_due - options_.reservoir) /
                            to_seconds(kSegmentDuration);
    const unsigned layer_count =
        std::ranges::count_if(total_kbps_, [&](double total) { return total <= max_kbps; });
    return std::clamp(layer_count, 1U, received_layer_count_ + 1);
  }

  void record_fetch(const FetchReport& report) override {
    const double kilobits =
        std::max(static_cast<double>(report.received_bytes) * 8e-3, kFailedFetchKilobits);
    seconds_per_kilobit_.push_back(to_seconds(report.elapsed - report.publication_wait + 1ms) /
                                   kilobits);
    received_layer_count_ = report.received_layer_count;
  }

  Duration get_request_lead() const override { return request_lead_; }
  unsigned get_max_concurrent_fetches() const override { return 1; }

 private:
  std::vector<std::uint32_t> total_kbps_;
  PlayerOptions options_;
  Duration request_lead_;
  boost::circular_buffer<double> seconds_per_kilobit_{options_.throughput_sample_count};
  unsigned received_layer_count_ = 0;
};

}  // namespace

std::unique_ptr<LayerPolicy> create_player_policy(const Stream& stream,
                                                  std::vector<std::uint32_t> total_kbps,
                                                  const PlayerOptions& options) {
  return std::make_unique<PlayerPolicy>(stream, std::move(total_kbps), options);
}

}  // namespace ridgecast::baselines
