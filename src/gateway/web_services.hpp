#pragma once

#include "control/request_handler.hpp"
#include "gateway/gateway.hpp"
#include "telemetry/telemetry_service.hpp"

namespace ridgecast::gateway {

/// A daemon's telemetry, unless it is a phone, and its gateway, if one is configured. The gateway's
/// URL is written to `gateway.url` in the data directory.
class WebServices {
 public:
  WebServices(EventLoop& loop, Node& node, const DaemonConfig& config,
              std::function<telemetry::ReleaseReport()> get_release_report);

  /// The node is not a phone.
  telemetry::Collector& get_collector() { return telemetry_->get_collector(); }
  /// The node is not a phone.
  control::MethodTable list_control_methods();
  /// Returns "" if there is no gateway.
  std::string get_gateway_url() const { return gateway_ ? gateway_->get_url() : ""; }

 private:
  Node& node_;
  std::optional<telemetry::TelemetryService> telemetry_;
  std::optional<Gateway> gateway_;
};

}  // namespace ridgecast::gateway
