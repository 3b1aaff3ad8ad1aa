#include "baselines/ablation.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <map>

#include "consumer/consumer_context.hpp"
#include "forwarder/forwarder.hpp"

namespace ridgecast::baselines {
namespace {

/// A receiver with a control loop of its own: it drops layers on the first timeout and probes at a
/// fixed interval.
class UndampedPolicy final : public LayerPolicy {
 public:
  UndampedPolicy(Environment& environment, const StreamPtr& stream)
      : default_policy_(create_ceiling_policy(environment, stream)) {}

  unsigned choose_layer_count(unsigned ceiling, Duration /*time_until_due*/) override {
    return std::min(layer_count_, ceiling);
  }

  void record_fetch(const FetchReport& report) override {
    if (report.has_timed_out) {
      success_count_ = 0;
      layer_count_ = std::clamp(report.received_layer_count, 1U, layer_count_);
    } else if (++success_count_ % kSegmentsPerProbe == 0) {
      layer_count_ = std::min(layer_count_ + 1, kMaxLayerCount);
    }
  }

  Duration get_request_lead() const override { return default_policy_->get_request_lead(); }
  unsigned get_max_concurrent_fetches() const override {
    return default_policy_->get_max_concurrent_fetches();
  }

 private:
  static constexpr unsigned kSegmentsPerProbe = 3;

  std::unique_ptr<LayerPolicy> default_policy_;
  unsigned layer_count_ = kMaxLayerCount;
  unsigned success_count_ = 0;
};

}  // namespace

Result<Strategy> create_ablated_strategy(std::string_view mechanism_names) {
  ForwarderOptions options;
  bool use_ranking = true;
  bool use_damping = true;
  const std::map<std::string, bool*> flags{{"admission", &options.use_admission},
                                           {"broadcast", &options.use_broadcast},
                                           {"capture", &options.use_capture},
                                           {"damping", &use_damping},
                                           {"copies", &options.use_nearby_copies},
                                           {"overhearing", &options.use_overhearing},
                                           {"ranking", &use_ranking},
                                           {"standing", &options.use_standing_requests},
                                           {"suppression", &options.use_suppression}};
  std::vector<std::string> names;
  for (const std::string& name : boost::split(names, mechanism_names, boost::is_any_of("-"))) {
    if (!flags.contains(name)) {
      std::string message = fmt::format("unknown mechanism '{}'; expected one of:", name);
      for (const auto& flag : flags) message += " " + flag.first;
      return make_error(ErrorCode::invalid_input, message);
    }
    *flags.at(name) = false;
  }
  if (!use_ranking) options.cache_policy = rank_by_recency;
  Strategy strategy{
      [=](const TransportContext& context) { return create_forwarder(context, options); }};
  if (!use_damping) {
    strategy.create_layer_policy = [](Environment& environment, const StreamPtr& stream) {
      return std::make_unique<UndampedPolicy>(environment, stream);
    };
  }
  return strategy;
}

}  // namespace ridgecast::baselines
