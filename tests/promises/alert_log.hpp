#pragma once

#include "telemetry/alerts.hpp"
#include "telemetry/site_audience.hpp"
#include "testbed/simulator/simulator.hpp"

namespace ridgecast::testbed {

/// One uninterrupted appearance of an alert on the valley map.
struct LoggedAlert {
  std::string label;
  telemetry::Alert alert;
  Interval period;
};

/// An operator who reads the valley map at `pole` once a second, from `start` on.
struct AlertLog {
  std::optional<NodeIndex> pole;
  Duration start{};
  std::vector<LoggedAlert> alerts;
  std::vector<telemetry::PoleStatus> last_nodes;
  telemetry::SiteAudience last_audience;
};

/// Returns a factory that runs telemetry on the poles and publishers, and fills `log`.
ServiceFactory create_telemetry_factory(AlertLog& log);

}  // namespace ridgecast::testbed
