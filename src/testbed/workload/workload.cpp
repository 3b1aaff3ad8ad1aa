#include "testbed/workload/workload.hpp"

#include <list>
#include <nlohmann/json.hpp>

#include "runtime/config.hpp"
#include "testbed/browser/mesh_backend.hpp"
#include "testbed/cdn/cdn_backend.hpp"
#include "testbed/workload/announcer.hpp"
#include "testbed/workload/content_publisher.hpp"
#include "testbed/workload/probes.hpp"
#include "testbed/workload/request_flood.hpp"
#include "testbed/workload/viewer.hpp"

namespace ridgecast::testbed {
namespace {

constexpr std::size_t kCdnConnectionLimit = 16384;

std::vector<Duration> list_stop_times(const WorkloadSpec& spec) {
  std::vector<Duration> times = spec.power_loss_times;
  times.push_back(spec.duration);
  return times;
}

/// Rule 12.
Duration draw_page_open_time(const WorkloadSpec& spec) {
  const Duration tap = SessionSchedule(*spec.viewer, spec.seed).draw_first_session().period.start;
  const Duration earliest = std::max<Duration>(tap - 60s, 0s);
  const Duration latest = std::max<Duration>(tap - 5s, 0s);
  return SeededRandom(derive_seed(spec.seed, "page")).draw_duration(earliest, latest);
}

}  // namespace

struct Workload::Parts {
  WorkloadSpec spec;
  Node& node;
  NodeRecorder& recorder;
  PayloadDigestCache& digest_cache;
  UsageProbe usage_probe{node, recorder, list_stop_times(spec)};
  AuditProbe audit_probe{node, recorder, digest_cache};
  std::unique_ptr<ClipProbe> clip_probe;
  std::unique_ptr<HttpHost> http_host;
  std::unique_ptr<GatewayBackend> backend;
  /// Null unless the strategy is `cdn`.
  CachingProxy* proxy = nullptr;
  std::unique_ptr<GatewayServer> server;
  std::unique_ptr<Page> page;
  std::list<ContentPublisher> publishers;
  std::list<Announcer> announcers;
  std::unique_ptr<Viewer> viewer;
  std::unique_ptr<RequestFlood> flood;

  void record_announcements(const nlohmann::json& announcements) {
    if (!spec.should_record_announcements) return;
    AnnouncementsReceived event;
    for (const nlohmann::json& announcement : announcements)
      event.ids.push_back(announcement.at("id"));
    recorder.record_event(std::move(event));
  }

  void start_http(const std::vector<KernelPort*>& ports, PoleConnector connect_to_pole) {
    http_host = std::make_unique<HttpHost>(node, ports, spec.path_mtu - kTcpHeaderSize);
    if (connect_to_pole) http_host->connect_to_pole = std::move(connect_to_pole);
    if (!spec.is_http_server) {
      page = std::make_unique<Page>(*http_host, recorder.to_time_point(draw_page_open_time(spec)),
                                    spec.is_cdn() ? 0 : node.get_config().cache_bytes,
                                    std::bind_front(&Parts::record_announcements, this));
      return;
    }
    if (spec.is_cdn()) {
      auto cdn = std::make_unique<CdnBackend>(*http_host, spec.rendition_kbps);
      proxy = &cdn->get_proxy();
      backend = std::move(cdn);
    } else {
      backend = std::make_unique<MeshBackend>(
          *http_host, std::bind_front(&PayloadDigestCache::slice_layer, &digest_cache));
    }
    server = std::make_unique<GatewayServer>(
        *http_host, *backend,
        spec.is_cdn() ? kCdnConnectionLimit : GatewayConfig().max_connections);
  }

  void start_viewer() {
    const auto starter = [this](const ndn::Name& name, Player& player) -> OperationHandle {
      if (page) return page->start_session(name, player);
      return node.get_consumer().start_session(name, player);
    };
    viewer = std::make_unique<Viewer>(spec, Player::Context{starter, recorder, digest_cache});
  }
};

Workload::Workload(const WorkloadSpec& spec, Node& node, const std::vector<KernelPort*>& ports,
                   NodeRecorder& recorder, PayloadDigestCache& digest_cache,
                   PoleConnector connect_to_pole)
    : parts_(new Parts{spec, node, recorder, digest_cache}) {
  if (const std::optional<Identity>& identity = node.get_config().identity) {
    recorder.record_event(NodeStarted{static_cast<std::uint64_t>(identity->get_id())});
  }
  if (spec.is_clip_probe) parts_->clip_probe = std::make_unique<ClipProbe>(node, recorder);
  if (spec.is_http_server || (spec.viewer && (spec.viewer->is_browser || spec.is_cdn())))
    parts_->start_http(ports, std::move(connect_to_pole));
  const std::optional<Duration> power_lost_at = spec.find_last_power_loss(recorder.get_run_time());
  for (const PublicationSpec& publication : parts_->spec.publications) {
    if (!publication.is_live && publication.publish_at < power_lost_at) continue;
    parts_->publishers.emplace_back(publication, parts_->spec, node, recorder, parts_->proxy);
  }
  for (const AnnouncementSpec& announcement : parts_->spec.announcements)
    parts_->announcers.emplace_back(announcement, node, recorder);
  if (spec.viewer) parts_->start_viewer();
}

Workload::~Workload() = default;

void Workload::handle_command(const WorkloadCommand& command) {
  if (command.clock_offset) parts_->recorder.set_clock_offset(*command.clock_offset);
  if (command.flood_rate) parts_->flood.reset();
  if (command.flood_rate > 0) {
    const std::uint64_t seed =
        derive_seed(parts_->spec.seed, "flood", parts_->recorder.get_run_time().count());
    parts_->flood = std::make_unique<RequestFlood>(parts_->node, *command.flood_rate, seed);
  }
  if (command.should_clear_cache) parts_->node.get_transport().clear_cache();
  if (command.audit_fetch) parts_->audit_probe.start_fetch(*command.audit_fetch);
}

}  // namespace ridgecast::testbed
