#include "gateway/web_services.hpp"

#include <spdlog/spdlog.h>

#include "runtime/files.hpp"

namespace ridgecast::gateway {

WebServices::WebServices(EventLoop& loop, Node& node, const DaemonConfig& config,
                         std::function<telemetry::ReleaseReport()> get_release_report) {
  if (config.node.identity) {
    telemetry::PoleDetails details;
    details.get_release_report = std::move(get_release_report);
    details.has_battery = !config.battery_path.empty();
    details.position = telemetry::to_map_position(config.node.position);
    telemetry_.emplace(node, std::move(details));
  }
  if (config.gateway) {
    gateway_.emplace(loop, node, *config.gateway,
                     config.node.role == NodeRole::relay ? &get_collector() : nullptr);
    const std::filesystem::path url_path = config.data_directory / "gateway.url";
    try {
      remove(url_path);
      create_file(url_path, gateway_->get_url() + '\n', FileAccess::world_readable);
    } catch (const std::runtime_error& error) {
      spdlog::warn("{}", error.what());  // A pole with a full disk still serves.
    }
  }
}

}  // namespace ridgecast::gateway
