#include <cmath>

#include "forwarder/poll_timing.hpp"

namespace ridgecast {
namespace {

/// A request that crosses data in flight has it sent again, so on a wire that loses nothing a node
/// waits for many round trips. On a lossy one, each round of repair waits for one.
class WireTiming final : public PollTiming {
 public:
  using PollTiming::PollTiming;

  /// A wire keeps frames in order, so a request that a later one has overtaken was lost, not late.
  void record_lost_requests(int lost_count) override {
    sample_count_ = std::min(sample_count_ + 1, kMaxSampleCount);
    loss_ratio_ = std::lerp(loss_ratio_, lost_count > 0 ? 1.0 : 0.0, 1.0 / sample_count_);
  }

  TimePoint get_retry_time(const UpstreamRequest& upstream) const override {
    return environment_.now() +
           get_timeout(upstream.is_urgent ? 250ms : 750ms, 1.15, upstream.unanswered_count - 1);
  }

  TimePoint get_poll_time(const PendingEntry& entry) const override {
    const UpstreamRequest& upstream = entry.upstream;
    const Duration limit = entry.get_complete_layer_count() > 0 ? 6s
                           : upstream.is_urgent                 ? 500ms
                                                                : 1s;
    const Duration timeout = get_timeout(limit, 1.25, upstream.idle_poll_count);
    // A later demand can outlive the request that the neighbour holds.
    return std::min(defer_until_overdue(entry, environment_.now() + timeout), upstream.expiry);
  }

 private:
  static constexpr unsigned kMaxSampleCount = 32;
  /// From this share of exchanges with a loss, the timeout is at its shortest.
  static constexpr double kHeavyLossRatio = 0.12;
  static constexpr double kLosslessTimeoutFactor = 12;
  static constexpr double kLossyBackoffFactor = 1.02;
  /// The gap between the frames of a rate-capped wire is no sign of loss.
  static constexpr double kMinTimeoutFrames = 3;

  /// `limit` caps the timeout before its backoff, which `backoff_factor` gives for a lossless wire.
  Duration get_timeout(Duration limit, double backoff_factor, unsigned attempt_index) const {
    const double loss_weight = std::min(loss_ratio_ / kHeavyLossRatio, 1.0);
    const double seconds =
        std::lerp(kLosslessTimeoutFactor, 1.0, loss_weight) * to_seconds(get_round_trip_timeout());
    const Duration timeout =
        std::max(std::min(from_seconds(seconds), limit),
                 from_seconds(kMinTimeoutFrames * face_.get_frame_seconds(false)));
    return back_off(timeout, std::lerp(backoff_factor, kLossyBackoffFactor, loss_weight),
                    attempt_index);
  }

  /// A new wire counts as lossy until a few exchanges have succeeded.
  double loss_ratio_ = 0.25;
  unsigned sample_count_ = 2;
};

}  // namespace

std::unique_ptr<PollTiming> create_wire_timing(Face& face, Environment& environment) {
  return std::make_unique<WireTiming>(face, environment);
}

}  // namespace ridgecast
