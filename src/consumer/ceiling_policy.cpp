#include "consumer/consumer_context.hpp"
#include "consumer/tuning.hpp"

namespace ridgecast {
namespace {

class CeilingPolicy final : public LayerPolicy {
 public:
  explicit CeilingPolicy(Environment& environment) : environment_(environment) {}

  unsigned choose_layer_count(unsigned ceiling, Duration /*time_until_due*/) override {
    return ceiling;
  }

  void record_fetch(const FetchReport& report) override {
    if (report.has_timed_out) environment_.counters.increment("consumer.late_segments");
  }

  Duration get_request_lead() const override { return kConsumerTuning.request_lead; }
  unsigned get_max_concurrent_fetches() const override { return 4; }

 private:
  Environment& environment_;
};

}  // namespace

std::unique_ptr<LayerPolicy> create_ceiling_policy(Environment& environment,
                                                   const StreamPtr& /*stream*/) {
  return std::make_unique<CeilingPolicy>(environment);
}

}  // namespace ridgecast
