#include "support/test_mesh.hpp"

#include "link/send_socket.hpp"

namespace ridgecast::test {

std::vector<Bytes> make_payloads(std::uint64_t seed, const std::vector<std::size_t>& sizes) {
  SeededRandom random(seed);
  std::vector<Bytes> payloads;
  payloads.reserve(sizes.size());
  for (const std::size_t size : sizes) {
    std::ranges::generate(payloads.emplace_back(size), [&] { return random.draw_bits(); });
  }
  return payloads;
}

class TestMesh::Device final : public LinkDevice {
 public:
  Device(TestMesh& mesh, std::size_t index, bool is_access)
      : mesh_(mesh),
        properties_{.local_address = LinkAddress{index},
                    .is_backbone = !is_access,
                    .is_access = is_access,
                    .unicast_mbps = mesh.unicast_mbps,
                    .broadcast_mbps = 54,
                    .aggregation_frames = 32,
                    .mtu = mesh.mtu},
        drain_timer_(mesh.scheduler, [this] {
          queue_depths_ = {};
          if (on_drained) on_drained();
        }) {
    properties_.channel_id = is_access ? mesh.access_channel_id : mesh.backbone_channel_id;
    properties_.channel_width_mhz = is_access ? 0 : mesh.backbone_width_mhz;
  }

  const LinkProperties& get_properties() const override { return properties_; }
  void send_frame(LinkAddress destination, Frame frame, AccessCategory category) override {
    ++queue_depths_[select_socket(destination, category)];
    drain_timer_.start_no_later_than(mesh_.scheduler.now() + 500us);
    mesh_.transmit_frame(static_cast<std::size_t>(properties_.local_address), properties_.is_access,
                         destination, frame);
  }
  std::size_t get_queue_depth(AccessCategory category) const override {
    return queue_depths_[static_cast<SocketIndex>(category)];
  }
  std::size_t get_broadcast_queue_depth() const override { return queue_depths_[kMulticastSocket]; }
  const LinkStatistics& get_statistics() override { return statistics_; }
  void set_capture_filter(const std::optional<CaptureFilter>& filter) override {
    capture_filter_ = filter;
  }
  void set_capture_handler(CaptureHandler&& handler) override { on_capture_ = std::move(handler); }
  void set_station_event_handler(StationEventHandler&& handler) override {
    on_station_event = std::move(handler);
  }
  void capture_frame(LinkAddress sender, const Frame& frame) {
    if (capture_filter_ && capture_filter_->accepts_sender(sender) &&
        capture_filter_->accepts_fields(frame.get_fields()))
      on_capture_(sender, kBroadcastAddress, frame);
  }
  void set_channel(std::uint16_t channel_id, std::uint16_t width_mhz) {
    properties_.channel_id = channel_id;
    properties_.channel_width_mhz = width_mhz;
  }

  std::function<void()> on_drained;
  StationEventHandler on_station_event;

 private:
  TestMesh& mesh_;
  LinkProperties properties_;
  LinkStatistics statistics_;
  std::array<std::size_t, kSocketCount> queue_depths_{};
  std::optional<CaptureFilter> capture_filter_;
  CaptureHandler on_capture_;
  Timer drain_timer_;
};

struct TestMesh::Host {
  Host(TestMesh& mesh, std::size_t index)
      : storage(mesh.scheduler),
        environment{mesh.scheduler, mesh.random, storage, observer},
        backbone(mesh, index, false),
        access(mesh, index, true) {}

  FaceId get_access_face() const { return config.role == NodeRole::phone ? 0 : 1; }

  NodeConfig config;
  Strategy strategy;
  MemoryStorage storage;
  NodeObserver observer;
  Environment environment;
  Device backbone;
  Device access;
  std::map<std::size_t, double> loss_by_neighbor;
  /// Absent if the node has no monitor interface.
  std::optional<double> capture_loss_ratio;
  std::size_t sent_symbol_count = 0;
  std::optional<Node> node;
};

TestMesh::TestMesh(std::uint64_t seed)
    : random(seed),
      site(create_site_identity(*ndn::Name::parse_uri("/site"), 1'700'000'000s, random)),
      delivery_timer_(scheduler, [this] { deliver_frames(); }) {}

TestMesh::~TestMesh() = default;

std::size_t TestMesh::add_node(NodeRole role, NodeConfig config, Strategy strategy) {
  const std::size_t index = hosts_.size();
  config.role = role;
  config.site_certificate = site.certificate;
  if (role == NodeRole::relay && !config.identity)
    config.identity = issue_identity(site, {.label = "pole-" + std::to_string(index)}, random);
  if (role == NodeRole::publisher) config.identity = create_publisher();
  Host& host = *hosts_.emplace_back(std::make_unique<Host>(*this, index));
  host.config = std::move(config);
  host.strategy = std::move(strategy);
  start_node(index);
  return index;
}

std::vector<std::size_t> TestMesh::add_chain(std::size_t relay_count, double loss_ratio) {
  std::vector<std::size_t> chain{add_node(NodeRole::publisher)};
  for (std::size_t hop = 0; hop < relay_count; ++hop) {
    chain.push_back(add_node(NodeRole::relay));
    set_link(chain[hop], chain.back(), loss_ratio);
  }
  return chain;
}

void TestMesh::set_link(std::size_t first, std::size_t second, double loss_ratio) {
  hosts_[first]->loss_by_neighbor[second] = loss_ratio;
  hosts_[second]->loss_by_neighbor[first] = loss_ratio;
}

void TestMesh::set_backbone_channel(std::size_t index, std::uint16_t channel_id,
                                    std::uint16_t width_mhz) {
  hosts_[index]->backbone.set_channel(channel_id, width_mhz);
}

void TestMesh::enable_capture(std::size_t index, double loss_ratio) {
  hosts_[index]->capture_loss_ratio = loss_ratio;
}

void TestMesh::inject_captured_frame(std::size_t sender, std::size_t receiver, const Frame& frame) {
  hosts_[receiver]->backbone.capture_frame(LinkAddress{sender}, frame);
}

void TestMesh::inject_station_event(std::size_t index, const StationEvent& event) {
  hosts_[index]->access.on_station_event(event);
}

void TestMesh::kill_node(std::size_t index) {
  Host& host = *hosts_[index];
  host.backbone.on_drained = host.access.on_drained = nullptr;
  host.node.reset();
  host.storage.simulate_power_loss();
}

void TestMesh::start_node(std::size_t index) {
  Host& host = *hosts_[index];
  std::vector<LinkDevice*> devices;
  if (host.config.role != NodeRole::phone) devices.push_back(&host.backbone);
  if (host.config.role != NodeRole::publisher) devices.push_back(&host.access);
  host.node.emplace(host.config, host.environment, devices, host.strategy);
  host.backbone.on_drained = [&host] { host.node->on_queue_drained(0); };
  host.access.on_drained = [&host] { host.node->on_queue_drained(host.get_access_face()); };
}

Node& TestMesh::get_node(std::size_t index) { return hosts_[index]->node.value(); }

NodeConfig& TestMesh::get_config(std::size_t index) { return hosts_[index]->config; }

MemoryStorage& TestMesh::get_storage(std::size_t index) { return hosts_[index]->storage; }

std::size_t TestMesh::get_sent_symbol_count(std::size_t index) const {
  return hosts_[index]->sent_symbol_count;
}

std::uint64_t TestMesh::get_counter(std::size_t index, std::string_view name) {
  return hosts_[index]->environment.counters.get_value(name);
}

Identity TestMesh::create_publisher(std::string_view prefix) {
  return issue_identity(
      site,
      {.role = KeyRole::publisher, .prefix = *ndn::Name::parse_uri(prefix), .label = "publisher"},
      random);
}

bool TestMesh::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = scheduler.now() + timeout;
  while (!condition() && scheduler.now() < deadline) {
    scheduler.advance_to(std::min(scheduler.get_next_expiry(), deadline));
  }
  return condition();
}

Result<StreamPtr> TestMesh::resolve_name(std::size_t index, std::string_view name) {
  return await_result<StreamPtr>([&](auto on_done) {
    return get_node(index).get_consumer().resolve_name(*ndn::Name::parse_uri(name), 5s, on_done);
  });
}

Result<Segment> TestMesh::fetch_segment(std::size_t index, const FetchRequest& request) {
  return await_result<Segment>(
      [&](auto on_done) { return get_node(index).get_consumer().fetch_segment(request, on_done); });
}

std::unique_ptr<Publication> TestMesh::start_publication(std::size_t index, std::string_view name,
                                                         StreamKind kind) {
  const StreamDescription description{
      .name = *ndn::Name::parse_uri(name), .kind = kind, .layer_kbps = {300, 450, 750, 1500}};
  return get_node(index)
      .get_producer()
      ->start_publication({description, create_publisher()})
      .value();
}

StreamPtr TestMesh::publish_clip(std::size_t index, std::string_view name,
                                 const std::vector<std::vector<Bytes>>& segments) {
  const auto publication = start_publication(index, name, StreamKind::clip);
  for (const std::vector<Bytes>& payloads : segments) publication->append_segment(payloads);
  publication->finish_stream(kSegmentDuration * static_cast<int>(segments.size()));
  run_for(6s);
  return publication->get_status().stream;
}

bool TestMesh::is_access_link(std::size_t first, std::size_t second) const {
  return hosts_[first]->config.role == NodeRole::phone ||
         hosts_[second]->config.role == NodeRole::phone;
}

void TestMesh::transmit_frame(std::size_t sender, bool is_access, LinkAddress destination,
                              const Frame& frame) {
  if (!is_access && find_first_message_type(frame) == MessageType::block_symbol)
    ++hosts_[sender]->sent_symbol_count;
  for (const auto& [receiver, loss_ratio] : hosts_[sender]->loss_by_neighbor) {
    const bool is_addressed =
        destination == kBroadcastAddress ? !drops_broadcasts : destination == LinkAddress{receiver};
    const std::optional<double> capture_loss_ratio = hosts_[receiver]->capture_loss_ratio;
    const bool is_captured = !is_addressed && destination != kBroadcastAddress && !is_access &&
                             capture_loss_ratio && random.draw_fraction() >= *capture_loss_ratio;
    if (!(is_addressed || is_captured) || is_access_link(sender, receiver) != is_access ||
        random.draw_fraction() < loss_ratio)
      continue;
    Bytes wire;
    encode_frame(frame, wire);
    if (wire.size() > mtu || (frame_filter && !frame_filter(sender, receiver, wire))) continue;
    transmissions_.push_back(
        {scheduler.now() + link_delay, sender, receiver, std::move(wire), is_captured});
    delivery_timer_.start_no_later_than(transmissions_.front().arrival);
  }
}

void TestMesh::deliver_frames() {
  for (; !transmissions_.empty(); transmissions_.pop_front()) {
    const Transmission& next = transmissions_.front();
    if (next.arrival > scheduler.now()) return delivery_timer_.start_at(next.arrival);
    Host& host = *hosts_[next.receiver];
    const FaceId face = is_access_link(next.sender, next.receiver) ? host.get_access_face() : 0;
    if (!host.node) continue;
    if (!next.is_captured) {
      host.node->on_bytes_received({face, LinkAddress{next.sender}}, next.wire);
    } else if (const std::optional<Frame> frame = decode_frame(next.wire)) {
      inject_captured_frame(next.sender, next.receiver, *frame);
    }
  }
}

}  // namespace ridgecast::test
