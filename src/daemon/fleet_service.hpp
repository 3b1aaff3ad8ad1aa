#pragma once

#include "control/request_handler.hpp"
#include "fleet/distributor.hpp"
#include "fleet/updater.hpp"
#include "telemetry/collector.hpp"

namespace ridgecast {

/// The part that a pole or publisher takes in fleet releases.
class FleetService {
 public:
  /// Only a pole with a `host` runs releases; any other node just passes them on.
  FleetService(Node& node, fleet::ReleaseHost* host);

  telemetry::ReleaseReport get_report();
  /// Returns the control methods of `ridgecast fleet`.
  control::MethodTable list_control_methods(telemetry::Collector& collector);

 private:
  fleet::Distributor distributor_;
  std::optional<fleet::Updater> updater_;
};

}  // namespace ridgecast
