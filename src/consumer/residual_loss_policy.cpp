#include "consumer/consumer_context.hpp"

#include "base/knob.hpp"
namespace ridgecast {
namespace {

/// A live request then reaches the camera before its segment is published.
constexpr Duration kRequestLead = 5500ms;
/// In a session's first seconds its segments have less time, and ceilings are still settling.
constexpr Duration kSettlingTime = 10s;
/// One miss can be a handover or a long fade, so a layer is dropped on the second in a row.
constexpr unsigned kMaxMissCount = 2;
constexpr Duration kMinProbeDelay = 6s;
constexpr Duration kMaxProbeDelay = 60s;

class ResidualLossPolicy final : public LayerPolicy {
 public:
  explicit ResidualLossPolicy(Environment& environment) : environment_(environment) {}

  unsigned choose_layer_count(unsigned ceiling, Duration /*time_until_due*/) override {
    const TimePoint now = environment_.now();
    if (layer_count_ < kMaxLayerCount && now >= next_probe_at_) {
      ++layer_count_;
      next_probe_at_ = draw_time_after(probe_delay_);
    }
    return KNOB(NOPOL,1) > 0 ? ceiling : std::min(layer_count_, ceiling);
  }

  void record_fetch(const FetchReport& report) override {
    if (!report.has_timed_out) {
      miss_count_ = 0;
      probe_delay_ = std::max(probe_delay_ - 1s, kMinProbeDelay);
      return;
    }
    environment_.counters.increment("consumer.late_segments");
    // With no base layer the cause is an outage, which says nothing about capacity.
    if (report.received_layer_count == 0 || environment_.now() < settled_at_) return;
    if (++miss_count_ < kMaxMissCount) return;
    miss_count_ = 0;
    layer_count_ = std::min(
        layer_count_, std::max(report.received_layer_count, report.requested_layer_count - 1));
    next_probe_at_ = draw_time_after(probe_delay_);
    probe_delay_ = std::min(2 * probe_delay_, kMaxProbeDelay);
  }

  Duration get_request_lead() const override { return kRequestLead; }
  unsigned get_max_concurrent_fetches() const override { return 4; }

 private:
  /// Randomised, so that the receivers behind one hop do not all climb together.
  TimePoint draw_time_after(Duration delay) {
    return environment_.now() + environment_.random.draw_duration(delay, 2 * delay);
  }

  Environment& environment_;
  TimePoint settled_at_ = environment_.now() + kSettlingTime;
  unsigned layer_count_ = kMaxLayerCount;
  unsigned miss_count_ = 0;
  Duration probe_delay_ = kMinProbeDelay;
  TimePoint next_probe_at_;
};

}  // namespace

std::unique_ptr<LayerPolicy> create_residual_loss_policy(Environment& environment,
                                                         const StreamPtr& /*stream*/) {
  return std::make_unique<ResidualLossPolicy>(environment);
}

}  // namespace ridgecast
