#include "routing/router_mesh.hpp"

#include "routing/control_budget.hpp"
#include "support/test_seed.hpp"

namespace ridgecast::routing::test {
namespace {

bool is_within(const RouterNode& left, const RouterNode& right, double distance) {
  const double x = left.position.x - right.position.x;
  const double y = left.position.y - right.position.y;
  return x * x + y * y <= distance * distance;
}

ndn::Name get_site_prefix() { return *ndn::Name::parse_uri("/site"); }

}  // namespace

RouterNode::RouterNode(RouterMesh& mesh, LinkAddress address, Position position,
                       std::optional<Identity> identity)
    : position(position),
      mesh_(mesh),
      identity_(std::move(identity)),
      properties_{.local_address = address,
                  .is_backbone = true,
                  .is_access = !mesh.options.is_point_to_point,
                  .is_point_to_point = mesh.options.is_point_to_point,
                  .unicast_mbps = 400,
                  .broadcast_mbps = mesh.options.broadcast_mbps,
                  .aggregation_frames = 64},
      environment_{scheduler_, mesh.random, storage_, observer_},
      wakeup_timer_(mesh.scheduler, [this] { run_timers(); }) {
  start_router();
}

Router& RouterNode::get_router() {
  run_timers();
  wakeup_timer_.start_after(0ms);  // The caller may start a timer.
  return *router_;
}

std::uint64_t RouterNode::get_counter(std::string_view name) const {
  return environment_.counters.get_value(name);
}

bool RouterNode::has_stale_session(const RouterNode& other) const {
  return authentication_times_.at(other.to_neighbor()) < other.started_at_;
}

void RouterNode::start_router() {
  kill_router();
  scheduler_.advance_to(mesh_.now());
  trust_.emplace(mesh_.site.certificate);
  router_ = create_router(environment_, *this, *trust_, identity_);
  router_->add_neighbor_listener(
      [this](const NeighborInfo& info) { authentication_times_[info.neighbor] = mesh_.now(); });
  started_at_ = mesh_.now();
  set_paused(false);
}

void RouterNode::kill_router() {
  handlers_.clear();
  router_.reset();
}

void RouterNode::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  run_timers();
}

void RouterNode::receive_message(const SentMessage& message) {
  if (!is_running() || !handlers_.contains(message.type)) return;
  scheduler_.advance_to(mesh_.now());
  handlers_[message.type]({0, message.sender}, message.body);
  run_timers();
}

void RouterNode::send_message(Neighbor destination, MessageType type, ByteSpan body) {
  if (type == MessageType::routing || type == MessageType::handshake) {
    airtime += compute_control_airtime(properties_, destination.address == kBroadcastAddress,
                                       body.size() + kMessageOverhead);
  }
  mesh_.transmit_message({get_address(), destination.address, type, {body.begin(), body.end()}});
}

void RouterNode::set_handler(MessageType type, Handler handler) {
  handlers_[type] = std::move(handler);
}

void RouterNode::run_timers() {
  if (!is_running()) return;
  scheduler_.advance_to(mesh_.now());
  wakeup_timer_.start_no_later_than(scheduler_.get_next_expiry());
}

RouterMesh::RouterMesh(const MeshOptions& initial_options)
    : options(initial_options),
      random(get_test_seed(options.seed)),
      site(create_site_identity(get_site_prefix(), 1'800'000'000s, random)) {}

RouterNode& RouterMesh::add_node(Position position, std::optional<Identity> identity) {
  return nodes.emplace_back(*this, LinkAddress{nodes.size()}, position, std::move(identity));
}

RouterNode& RouterMesh::add_pole(Position position) {
  return add_node(position, issue_identity(site, {KeyRole::pole, {}, "pole"}, random));
}

RouterNode& RouterMesh::add_publisher(Position position) {
  return add_node(position,
                  issue_identity(site, {KeyRole::publisher, get_site_prefix(), "camera"}, random));
}

void RouterMesh::add_grid(int column_count, int row_count) {
  const auto draw_coordinate = [&](int index) {
    return 50 * index + 20 * random.draw_fraction() - 10;
  };
  for (int index = 0; index < column_count * row_count; ++index) {
    add_pole({draw_coordinate(index % column_count), draw_coordinate(index / column_count)});
  }
}

void RouterMesh::add_chain(int pole_count) {
  for (int index = 0; index < pole_count; ++index) add_pole({80.0 * index, 0});
}

bool RouterMesh::run_until(const std::function<bool()>& condition, Duration timeout) {
  constexpr int kStepCount = 50;
  for (int step = 0; step < kStepCount; ++step) {
    if (condition()) return true;
    run_for(timeout / kStepCount);
  }
  return condition();
}

void RouterMesh::transmit_message(const SentMessage& message) {
  TimePoint departure = now();
  if (options.dtim_period > 0ms && message.type == MessageType::beacon &&
      message.destination == kBroadcastAddress) {
    departure += options.dtim_period - now().time_since_epoch() % options.dtim_period;
  }
  const TimePoint arrival = departure + options.delay + random.draw_duration(0ms, options.jitter);
  in_flight_.emplace(arrival, message);
  delivery_timer_.start_no_later_than(arrival);
}

void RouterMesh::deliver_next_message() {
  SentMessage message = std::move(in_flight_.extract(in_flight_.begin()).mapped());
  if (!in_flight_.empty()) delivery_timer_.start_at(in_flight_.begin()->first);
  if (!filter_message(message)) return;
  const RouterNode& sender = get_node(message.sender);
  const auto deliver_message = [&](RouterNode& receiver, double loss) {
    if (&receiver != &sender && is_within(sender, receiver, options.range_m) &&
        random.draw_fraction() >= loss) {
      receiver.receive_message(message);
    }
  };
  if (message.destination == kBroadcastAddress) {
    for (RouterNode& receiver : nodes) deliver_message(receiver, options.broadcast_loss);
  } else if (message.destination < LinkAddress{nodes.size()}) {
    deliver_message(get_node(message.destination), options.unicast_loss);
  }
}

std::uint64_t RouterMesh::sum_counter(std::string_view name) const {
  std::uint64_t sum = 0;
  for (const RouterNode& node : nodes) sum += node.get_counter(name);
  return sum;
}

Duration RouterMesh::take_peak_airtime() {
  Duration peak{};
  for (const RouterNode& center : nodes) {
    Duration sum{};
    for (const RouterNode& node : nodes) sum += is_within(center, node, 130) ? node.airtime : 0us;
    peak = std::max(peak, sum);
  }
  for (RouterNode& node : nodes) node.airtime = {};
  return peak;
}

std::vector<RouterNode*> RouterMesh::trace_path(RouterNode& source, NodeId destination,
                                                std::optional<StreamId> stream) {
  std::vector<RouterNode*> path{&source};
  while (path.back()->is_running() && std::ranges::count(path, path.back()) == 1) {
    const auto next_hop = path.back()->get_router().select_next_hop(destination, stream, {});
    if (!next_hop) break;
    path.push_back(&get_node(next_hop->address));
  }
  return path;
}

bool RouterMesh::is_reachable_everywhere(RouterNode& destination) {
  return std::ranges::count_if(nodes, [&](RouterNode& node) {
           return node.is_running() &&
                  trace_path(node, destination.get_id()).back() != &destination;
         }) == 0;
}

bool RouterMesh::has_converged() {
  const std::size_t running_count = std::ranges::count_if(nodes, &RouterNode::is_running);
  return std::ranges::all_of(nodes, [&](RouterNode& node) {
    return !node.is_running() || node.get_router().list_routes().size() == running_count - 1;
  });
}

}  // namespace ridgecast::routing::test
