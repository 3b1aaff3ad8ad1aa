#include "control/status.hpp"

#include "link/link_layer.hpp"
#include "night/sleep_controller.hpp"

namespace ridgecast {
namespace {

NodeStatus::Face collect_face_status(LinkLayer& link, FaceId face) {
  const LinkStatistics& statistics = link.get_statistics(face);
  NodeStatus::Face status{link.get_properties(face), statistics.busy_time};
  for (const LinkStatistics::Station& station : statistics.stations) {
    status.attempt_count += station.attempt_count;
    status.failure_count += station.failure_count;
    if (station.link_mbps > 0)
      status.min_link_mbps =
          std::min(station.link_mbps, status.min_link_mbps.value_or(station.link_mbps));
  }
  const LinkDevice& device = link.get_face(face).get_device();
  status.capture_rate = device.get_capture_rate();
  if (const auto schedule = device.get_beacon_schedule()) {
    status.dtim_period = schedule->period;
    status.last_beacon_time = schedule->last_beacon.time_since_epoch();
  }
  return status;
}

}  // namespace

NodeStatus collect_status(Node& node) {
  const NodeConfig& config = node.get_config();
  NodeStatus status{
      .role = config.role,
      .site_prefix = config.site_certificate->prefix,
      .site_time = node.get_trust_store().get_site_time(),
      .is_ready = node.get_directory().is_ready(),
      .is_night = node.get_config().identity && node.get_sleep_controller().is_night(),
      .battery_level = node.get_battery_level(),
      .neighbors = node.get_router().list_neighbors(),
      .routes = node.get_router().list_routes(),
      .usage = node.get_transport().get_usage(),
      .pending_limit = config.pending_limit,
      .cache_limit_bytes = config.cache_bytes,
      .custody_used_bytes = node.get_custody_used_bytes(),
      .custody_limit_bytes = config.custody_bytes,
  };
  if (config.identity) {
    status.id = config.identity->get_id();
    status.label = config.identity->certificate->label;
  }
  LinkLayer& link = node.get_link_layer();
  for (std::size_t face = 0; face < link.get_face_count(); ++face) {
    status.faces.push_back(collect_face_status(link, face));
  }
  if (const Producer* producer = node.get_producer()) {
    status.publications = producer->list_publications();
  }
  constexpr std::string_view kDropPrefix = "drop.";
  for (const auto& [name, value] : node.get_environment().counters.get_values()) {
    if (name.starts_with(kDropPrefix)) {
      status.drops[name.substr(kDropPrefix.size())] = value;
    } else {
      status.counters[name] = value;
    }
  }
  return status;
}

}  // namespace ridgecast
