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
  FleetService(Node& node, fleet::ReleaseHost* host,
               std::function<fleet::Services()> probe_services);

  telemetry::ReleaseReport get_report();
  /// Returns the control methods of `ridgecast fleet`.
  control::MethodTable list_control_methods(telemetry::Collector& collector);

 private:
  /// Returns nothing until an earlier call has fetched and read that configuration of the order.
  std::optional<Bytes> poll_config(fleet::FileId file);

  fleet::Distributor distributor_;
  std::optional<fleet::Updater> updater_;
  /// The configuration that poll_config() has read last.
  Bytes config_contents_;
  OperationHandle config_read_;
};

}  // namespace ridgecast
