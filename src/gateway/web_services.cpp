#include "gateway/web_services.hpp"

#include <spdlog/spdlog.h>

#include "gateway/pole_json.hpp"
#include "runtime/failure.hpp"
#include "runtime/files.hpp"

namespace ridgecast::gateway {

WebServices::WebServices(EventLoop& loop, Node& node, const DaemonConfig& config,
                         std::function<telemetry::ReleaseReport()> get_release_report)
    : node_(node) {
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

control::MethodTable WebServices::list_control_methods() {
  const auto poll_path = [this](const control::Message& request) {
    NodeId pole = node_.get_config().identity->get_id();
    if (const std::string label = request.header.value("pole", ""); !label.empty()) {
      const std::vector<telemetry::PoleStatus> poles = get_collector().list_poles();
      const auto found = std::ranges::find(poles, label, &telemetry::PoleStatus::label);
      if (found == poles.end()) {
        // A label is known once its pole has reported.
        if (std::ranges::any_of(
                poles, [](const auto& other) { return other.label.empty() && !other.is_silent; }))
          return control::Message();
        throw Failure(ErrorCode::not_found, fmt::format("no pole in reach is named '{}'", label));
      }
      pole = found->id;
    }
    return control::Message{Json(
        get_or_throw(get_collector().poll_path(request.header.at("name").get<ndn::Name>(), pole)))};
  };
  return {{"poll_path", poll_path}};
}

}  // namespace ridgecast::gateway
