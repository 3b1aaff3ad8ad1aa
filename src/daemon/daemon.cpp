#include "daemon/daemon.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/signal_set.hpp>

#include "base/packet_pool.hpp"
#include "daemon/fleet_service.hpp"
#include "daemon/ndn_socket.hpp"
#include "daemon/radio_switch.hpp"
#include "daemon/service_probe.hpp"
#include "daemon/site_binding.hpp"
#include "gateway/http/tls_certificates.hpp"
#include "gateway/static_files.hpp"
#include "gateway/web_services.hpp"
#include "runtime/battery_monitor.hpp"
#include "runtime/devices.hpp"
#include "runtime/disk_storage.hpp"
#include "runtime/system_random.hpp"
#include "runtime/wall_clock.hpp"

namespace ridgecast {

class LoggingObserver final : public NodeObserver {
 public:
  void on_custody_lost(std::size_t segment_count) override {
    spdlog::error("the disk has lost {} segments in custody; fetching them again", segment_count);
  }
};

/// Returns the keys whose number grows with the stored video and releases. Only a pole has work
/// that needs none of them.
static DeferredCheck get_deferred_check(NodeRole role) {
  if (role != NodeRole::relay) return {};
  return {{"custody/", "fleet-block/", "handover/", "holders/", "segment-index/", "segment/",
           "surplus/"}};
}

/// The members are in order of dependency, so the services end before the node, and the node
/// before its devices and disk.
struct Daemon::Parts {
  Parts(EventLoop& loop, const DaemonConfig& config, const DaemonOverrides& overrides)
      : store_directory(overrides.store_directory.empty() ? config.data_directory
                                                          : overrides.store_directory),
        storage(loop, store_directory, get_deferred_check(config.node.role)),
        environment{.scheduler = loop.get_scheduler(),
                    .random = overrides.random ? *overrides.random : random,
                    .storage = storage,
                    .observer = overrides.observer ? *overrides.observer : observer,
                    .read_wall_clock =
                        overrides.read_wall_clock ? overrides.read_wall_clock : read_wall_clock,
                    .read_overload_time = [&loop] { return loop.get_overload_time(); }},
        node(config.node, bind_storage(config), open_devices(loop, config, overrides),
             overrides.strategy, /*is_custody_deferred=*/storage.is_check_pending()) {
    if (!config.battery_path.empty()) {
      battery_monitor.emplace(loop.get_scheduler(), config.battery_path,
                              std::bind_front(&Node::set_battery_level, &node));
    }
    if (!config.ndn_socket.empty()) {
      ndn_server.emplace(loop, environment.counters, config.ndn_socket, config.ndn_socket_mode,
                         make_ndn_protocol(node.get_interest_plane(), environment.counters));
    }
    web_services.emplace(loop, node, config, [this] { return fleet->get_report(); });
    service_probe.emplace(loop, config, web_services->get_gateway_url());
    storage.run_after_check([this, &loop, config, release_host = overrides.release_host] {
      start_store_services(loop, config, release_host);
    });
  }

  /// Starts what reads the keys of get_deferred_check(). The trial of a release must include that.
  void start_store_services(EventLoop& loop, const DaemonConfig& config,
                            fleet::ReleaseHost* release_host) {
    node.start_custody();
    if (config.node.identity)
      fleet.emplace(node, release_host, [this] { return service_probe->probe_services(); });
    if (fleet) {
      // An operator's map, and the trial of a release, need the radios.
      node.get_sleep_controller().set_radio_switch(create_radio_switch(config, [this] {
        const telemetry::ReleaseState state = fleet->get_report().state;
        return web_services->get_collector().is_collecting() ||
               state == telemetry::ReleaseState::downloading ||
               state == telemetry::ReleaseState::switching;
      }));
    }
    // Last, so that a client that can connect finds every other service running.
    if (!config.control_socket.empty()) {
      control::MethodTable methods;
      if (fleet) methods = fleet->list_control_methods(web_services->get_collector());
      if (fleet) methods.merge(web_services->list_control_methods());
      control_server.emplace(loop, environment.counters, config.control_socket,
                             config.control_socket_mode,
                             control::make_control_protocol(node, methods));
    }
  }

  /// Returns the environment once its store is known to be this site's. A phone stores no records.
  Environment& bind_storage(const DaemonConfig& config) {
    if (config.node.identity)
      bind_to_site(store_directory, environment, *config.node.site_certificate);
    return environment;
  }

  /// Returns the devices of `overrides`, followed by the configured ones.
  std::vector<LinkDevice*> open_devices(EventLoop& loop, const DaemonConfig& config,
                                        const DaemonOverrides& overrides) {
    std::vector<LinkDevice*> faces;
    const auto add_face = [&](const auto& create_device, const auto&... device_config) {
      const auto face = static_cast<FaceId>(faces.size());
      const DeviceContext context{loop, environment.counters,
                                  [this, face](LinkAddress sender, ByteSpan wire) {
                                    node.on_bytes_received({face, sender}, wire);
                                  },
                                  [this, face] { node.on_queue_drained(face); },
                                  [this, face] { node.on_retune(face); }};
      faces.push_back(devices.emplace_back(create_device(context, device_config...)).get());
    };
    for (const auto& create_device : overrides.device_factories) add_face(create_device);
    for (const InterfaceConfig& interface : config.interfaces) {
      add_face(create_interface_device, interface);
    }
    for (const TunnelConfig& tunnel : config.tunnels) {
      const bool is_udp = tunnel.protocol == TunnelConfig::Protocol::udp;
      add_face(is_udp ? create_udp_tunnel : create_tcp_tunnel, tunnel);
    }
    return faces;
  }

  SystemRandom random;
  LoggingObserver observer;
  std::filesystem::path store_directory;
  DiskStorage storage;
  Environment environment;
  std::vector<std::unique_ptr<LinkDevice>> devices;
  Node node;
  std::optional<FleetService> fleet;
  std::optional<BatteryMonitor> battery_monitor;
  std::optional<UnixServer> ndn_server;
  std::optional<UnixServer> control_server;
  std::optional<gateway::WebServices> web_services;
  std::optional<ServiceProbe> service_probe;
};

Daemon::Daemon(EventLoop& loop, const DaemonConfig& config, const DaemonOverrides& overrides) {
  // Queues and unfinished blocks hold packets too, and the slabs of rare sizes are partly empty.
  constexpr std::size_t kUncachedPacketBytes = 16 << 20;
  enable_packet_pool(config.node.cache_bytes + kUncachedPacketBytes);
  loop.call_node([&] { parts_ = std::make_unique<Parts>(loop, config, overrides); });
}

Daemon::~Daemon() = default;

Node& Daemon::get_node() { return parts_->node; }

void check_config_files(const DaemonConfig& config) {
  if (!config.gateway) return;
  const gateway::StaticFiles pages(config.gateway->web_root);
  if (config.gateway->tls_certificates.empty()) return;
  const http::TlsCertificates certificates(config.gateway->tls_certificates, {});
}

void run_until_signal(EventLoop& loop) {
  boost::asio::io_context& io_context = loop.get_io_context();
  boost::asio::signal_set signals(io_context, SIGINT, SIGTERM);
  signals.async_wait([&](const boost::system::error_code&, int) { io_context.stop(); });
  // Well under the 3.5 ms of frames that a face keeps in its driver's queue.
  loop.run_until_stopped(/*wakeup_interval=*/1ms);
}

}  // namespace ridgecast
