#include "node/node.hpp"

#include "audience/metered_session.hpp"
#include "audience/session_reports.hpp"
#include "consumer/consumer_context.hpp"
#include "custody/custodian.hpp"
#include "custody/segment_store.hpp"
#include "forwarder/forwarder.hpp"
#include "link/link_layer.hpp"
#include "night/sleep_controller.hpp"
#include "node/cpu_controller.hpp"

namespace ridgecast {
namespace {

/// The battery counts as low below the first level, and until it is back above the second.
constexpr double kLowBatteryLevel = 0.2;
constexpr double kRecoveredBatteryLevel = 0.3;

}  // namespace

struct Node::Parts {
  Parts(NodeConfig node_config, Environment& node_environment,
        const std::vector<LinkDevice*>& devices, const Strategy& strategy, bool is_custody_deferred)
      : config(std::move(node_config)),
        environment(node_environment),
        link(environment, devices, config.role),
        trust(config.site_certificate),
        router(create_router(environment, link, trust, config.identity)),
        directory(create_directory(
            environment, link, *router, trust, config.role, config.sharing_kbps > 0,
            config.identity ? config.identity->certificate->not_after : SiteTime::max())),
        announcements(environment.scheduler, *directory,
                      config.identity ? config.identity->certificate->label : "", config.position),
        segment_store(environment, config.custody_bytes, SegmentStore::kMaxUnpinnedBytes,
                      is_custody_deferred ? SegmentStore::Loading::deferred
                                          : SegmentStore::Loading::immediate) {
    link.set_authenticator(router->get_message_authenticator());
    if (config.has_fallback_store) router->advertise_fallback_store();
    if (config.role == NodeRole::relay) cell = cell::Cell::create(environment, link, *router);
    if (config.role == NodeRole::relay && environment.read_overload_time) {
      cpu_controller.emplace(environment,
                             [this] { return cell ? cell->sum_browser_byte_rates() : 0; });
    }
    const TransportConfig transport_config{
        config.role, config.identity ? std::optional(config.identity->get_id()) : std::nullopt,
        config.cache_bytes, config.pending_limit, config.sharing_kbps};
    const TransportContext transport_context{transport_config, environment,   link,      *router,
                                             *directory,       segment_store, cell.get()};
    transport = strategy.create_transport ? strategy.create_transport(transport_context)
                                          : create_forwarder(transport_context);
    directory->add_removal_listener([this](StreamId stream) { transport->purge_stream(stream); });
    // A thief may have supplied a phone's copies, and no other node takes them any longer.
    if (!config.identity)
      trust.set_invalidation_listener([this] { eviction_timer.start_after(0s); });
    consumer = create_consumer(
        {environment, *directory, *transport,
         strategy.create_layer_policy ? strategy.create_layer_policy : create_ceiling_policy,
         [this](const Stream& stream) { return inventory_service->poll_feed_end(stream); },
         [this](const Stream& stream) { return inventory_service->poll_stored_length(stream); }});
    interest_plane =
        create_interest_plane({environment, link, *router, *router, *directory, *transport, trust,
                               config.identity, config.pending_limit});
    // The ndn baseline has taken the plain frames for its own transport.
    if (!link.has_packet_handler()) {
      link.set_packet_handler(
          std::bind_front(&InterestPlane::on_frame_received, interest_plane.get()));
    }

    inventory_service = create_inventory_service(
        {environment, config.identity, trust, link, *router, *router, *router, *directory,
         segment_store, config.issued_poles, config.has_fallback_store});
    if (config.role == NodeRole::relay)
      session_report_receiver.emplace(environment, audience, link);
    if (!config.identity) {
      session_reporter.emplace(environment.scheduler, audience, link, *router);
      return;
    }
    // The evicted video may be that of a withdrawal which the disk has refused so far. Without that
    // record, a restart would take the video for lost.
    segment_store.set_failure_eviction_listener(
        [this] { std::ignore = directory->sync_records([](const Result<>&) {}); });
    directory->set_coverage_source(
        std::bind_front(&InventoryService::poll_coverage, inventory_service.get()));

    directory->set_route_check([this](NodeId node) {
      return node == config.identity->get_id() || router->find_route(node);
    });
    sleep_controller.emplace(night::SleepContext{
        environment, *router, *directory, config.identity->get_id(), config.position,
        [this] { return battery_level; }, [this] { return is_idle_pole(); },
        [this] { return custodian->list_holder_groups(); },
        [this] { return custodian->list_publishers(); },
        [this](bool is_muted) {
          for (std::size_t face = 0; face < link.get_face_count(); ++face)
            link.get_face(face).set_muted(is_muted);
        }});
    if (!is_custody_deferred) start_custody();
  }

  bool is_idle_pole() {
    const TransportUsage usage = transport->get_usage();
    return custodian && !config.has_fallback_store && directory->is_ready() &&
           usage.viewer_count == 0 && usage.pending_count == 0 &&
           sum_stages(audience.count_sessions()).viewer_count == 0 &&
           announcements.get_current().empty() &&
           std::ranges::all_of(producer->list_publications(), [](const PublicationStatus& status) {
             return status.error || status.is_safe_to_leave;
           });
  }

  void start_custody() {
    const CustodyContext custody_context{
        environment, *config.identity, trust,      *router,       *router,           *router,
        *router,     *directory,       *transport, segment_store, *inventory_service};
    if (config.role == NodeRole::relay)
      custodian = create_custodian(custody_context, config.custody_bytes);
    producer = create_producer(custody_context, link, *inventory_service);
  }

  NodeConfig config;
  Environment& environment;
  LinkLayer link;
  TrustStore trust;
  std::unique_ptr<Router> router;
  std::unique_ptr<Directory> directory;
  LocalAnnouncements announcements;
  audience::AudienceLedger audience{environment};
  std::optional<audience::SessionReporter> session_reporter;
  std::optional<audience::SessionReportReceiver> session_report_receiver;
  SegmentStore segment_store;
  std::unique_ptr<cell::Cell> cell;
  std::optional<CpuController> cpu_controller;
  std::unique_ptr<SegmentTransport> transport;
  Timer eviction_timer{environment.scheduler,
                       [this] { transport->evict_streams_of_invalid_keys(); }};
  std::unique_ptr<Consumer> consumer;
  std::unique_ptr<InterestPlane> interest_plane;
  std::unique_ptr<InventoryService> inventory_service;
  std::unique_ptr<Custodian> custodian;
  std::unique_ptr<Producer> producer;
  std::optional<night::SleepController> sleep_controller;
  std::optional<double> battery_level;
  bool is_battery_low = false;
};

Node::Node(NodeConfig config, Environment& environment, const std::vector<LinkDevice*>& devices,
           const Strategy& strategy, bool is_custody_deferred)
    : parts_(std::make_unique<Parts>(std::move(config), environment, devices, strategy,
                                     is_custody_deferred)) {}

Node::~Node() = default;

void Node::start_custody() {
  if (parts_->segment_store.is_loaded()) return;
  parts_->segment_store.load_entries();
  parts_->start_custody();
  if (parts_->custodian && parts_->is_battery_low) parts_->custodian->set_battery_low(true);
}

void Node::on_frame_received(Neighbor sender, const Frame& frame) {
  if (parts_->sleep_controller && parts_->sleep_controller->is_asleep()) return;
  parts_->link.on_frame_received(sender, frame);
}

void Node::on_bytes_received(Neighbor sender, ByteSpan wire) {
  if (const auto frame = decode_frame(wire)) {
    on_frame_received(sender, *frame);
  } else {
    parts_->environment.counters.increment("drop.malformed_frame");
  }
}

void Node::on_queue_drained(FaceId face) { parts_->link.get_face(face).schedule_poll(); }

void Node::on_retune(FaceId face) {
  parts_->link.get_face(face).on_retune();
  parts_->router->on_retune(face);
}

void Node::set_battery_level(std::optional<double> fraction) {
  parts_->battery_level = fraction;
  if (!fraction) return;
  const bool is_low =
      *fraction < (parts_->is_battery_low ? kRecoveredBatteryLevel : kLowBatteryLevel);
  if (std::exchange(parts_->is_battery_low, is_low) == is_low) return;
  parts_->router->set_battery_low(is_low);
  parts_->transport->set_battery_low(is_low);
  if (parts_->custodian) parts_->custodian->set_battery_low(is_low);
}

OperationHandle Node::start_session(const ndn::Name& name, SessionObserver& observer) {
  return std::make_unique<audience::MeteredSession>(parts_->environment.scheduler, parts_->audience,
                                                    *parts_->consumer, name, observer);
}

const NodeConfig& Node::get_config() const { return parts_->config; }
Environment& Node::get_environment() { return parts_->environment; }
Consumer& Node::get_consumer() { return *parts_->consumer; }
Producer* Node::get_producer() { return parts_->producer.get(); }
Directory& Node::get_directory() { return *parts_->directory; }
LocalAnnouncements& Node::get_announcements() { return parts_->announcements; }
audience::AudienceLedger& Node::get_audience() { return parts_->audience; }
InventoryService& Node::get_inventory_service() { return *parts_->inventory_service; }
Router& Node::get_router() { return *parts_->router; }
TrustStore& Node::get_trust_store() { return parts_->trust; }
SegmentTransport& Node::get_transport() { return *parts_->transport; }
cell::Cell* Node::get_cell() { return parts_->cell.get(); }
LinkLayer& Node::get_link_layer() { return parts_->link; }
InterestPlane& Node::get_interest_plane() { return *parts_->interest_plane; }
night::SleepController& Node::get_sleep_controller() { return parts_->sleep_controller.value(); }
std::optional<double> Node::get_battery_level() const { return parts_->battery_level; }
bool Node::is_battery_low() const { return parts_->is_battery_low; }
std::uint64_t Node::get_custody_used_bytes() const {
  return parts_->segment_store.get_pinned_bytes();
}
std::uint64_t Node::get_missing_disk_bytes(std::uint64_t write_bytes) {
  const std::uint64_t evictable_bytes =
      parts_->segment_store.get_used_bytes() - get_custody_used_bytes();
  const std::uint64_t missing_bytes = get_environment().storage.get_missing_bytes(write_bytes);
  return missing_bytes - std::min(missing_bytes, evictable_bytes);
}
void Node::free_disk_space(std::uint64_t write_bytes) {
  parts_->segment_store.free_disk_space(write_bytes);
}

}  // namespace ridgecast
