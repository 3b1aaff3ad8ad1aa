#include "alert_log.hpp"

#include "telemetry/telemetry_service.hpp"

namespace ridgecast::testbed {
namespace {

class TelemetryHost final : public Operation {
 public:
  /// `log` is null unless the operator is at `node`.
  TelemetryHost(Node& node, AlertLog* log)
      : scheduler_(node.get_environment().scheduler),
        service_(node, {.position = telemetry::to_map_position(node.get_config().position)}),
        log_(log),
        timer_(scheduler_, [this] { read_map(); }) {
    if (log) timer_.start_at(std::max(TimePoint(log->start), scheduler_.now()));
  }

 private:
  void read_map() {
    timer_.start_after(1s);
    const Duration now = scheduler_.now().time_since_epoch();
    telemetry::Collector& collector = service_.get_collector();
    const auto& nodes = log_->last_nodes = collector.list_nodes();
    log_->last_audience = sum_site_audience(nodes, collector.get_feeds());
    for (const telemetry::Alert& alert : find_alerts(nodes, collector.estimate_date())) {
      auto logged = std::ranges::find_if(log_->alerts, [&](const LoggedAlert& other) {
        return other.alert.pole == alert.pole && other.alert.cause == alert.cause &&
               other.period.end >= now - 1s;
      });
      if (logged == log_->alerts.end()) logged = log_->alerts.insert(logged, {.period = {now}});
      *logged = {std::ranges::find(nodes, alert.pole, &telemetry::PoleStatus::id)->label,
                 alert,
                 {logged->period.start, now}};
    }
  }

  Scheduler& scheduler_;
  telemetry::TelemetryService service_;
  AlertLog* log_;
  Timer timer_;
};

}  // namespace

ServiceFactory create_telemetry_factory(AlertLog& log) {
  return [&log](NodeIndex index, Node& node) -> OperationHandle {
    if (!node.get_config().identity) return nullptr;
    return std::make_unique<TelemetryHost>(node, index == log.pole ? &log : nullptr);
  };
}

}  // namespace ridgecast::testbed
