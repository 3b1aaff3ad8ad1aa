#include "testbed/simulator/simulated_node.hpp"

#include "testbed/driver/model_device.hpp"

namespace ridgecast::testbed {
namespace {

/// A socket's buffer holds about this much of a busy pole's input.
constexpr Duration kMaxSocketDelay = 500ms;

}  // namespace

class SimulatedNode::Device final : public ModelDevice {
 public:
  Device(SimulatedNode& owner, const Port& port, Counters& counters,
         std::function<void()> on_queue_drained)
      : ModelDevice(port.device, owner.scheduler_, counters, std::move(on_queue_drained)),
        owner_(owner),
        port_(port) {}

 private:
  const LinkStatistics& get_radio_sample() const override { return port_.statistics; }
  void submit_frame(NodeIndex destination, Frame&& frame, AccessCategory category) override {
    const Duration now = owner_.scheduler_.now().time_since_epoch();
    ModelFrame audited = create_audited_frame(owner_.services_.auditor, port_, now, destination,
                                              std::move(frame), category, owner_.output_.history);
    if (owner_.cpu_) owner_.cpu_->charge_transmission(audited);
    append_submission(owner_.output_.submissions[port_.medium_index], port_, now,
                      std::move(audited));
  }

  SimulatedNode& owner_;
  const Port& port_;
};

struct SimulatedNode::PoweredState {
  explicit PoweredState(SimulatedNode& owner)
      : recorder(owner.workload_spec_.node, owner.scheduler_, {}, owner.output_.history),
        environment{.scheduler = owner.scheduler_,
                    .random = owner.random_,
                    .storage = owner.storage_,
                    .observer = recorder,
                    .read_wall_clock =
                        [this, start = owner.workload_spec_.wall_clock_start] {
                          return recorder.read_wall_clock(start);
                        },
                    .interner = &owner.services_.interner,
                    .read_overload_time =
                        owner.cpu_ ? std::bind_front(&CpuModel::get_overload_time, owner.cpu_.get())
                                   : std::function<Duration()>()},
        node(owner.config_, environment, create_devices(owner), owner.services_.strategy),
        workload(owner.workload_spec_, node, list_kernel_ports(devices), recorder,
                 owner.services_.digest_cache) {}

  std::vector<LinkDevice*> create_devices(SimulatedNode& owner) {
    std::vector<LinkDevice*> pointers;
    for (const Port* port : owner.ports_) {
      devices.push_back(
          std::make_unique<Device>(owner, *port, environment.counters,
                                   [this, face = port->face] { node.on_queue_drained(face); }));
      pointers.push_back(devices.back().get());
    }
    return pointers;
  }

  std::vector<std::unique_ptr<Device>> devices;
  NodeRecorder recorder;
  Environment environment;
  Node node;
  Workload workload;
  OperationHandle service;
};

SimulatedNode::SimulatedNode(const SitePlan& plan, NodeConfig config,
                             const std::vector<Port*>& ports, SharedServices& services,
                             NodeOutput& output)
    : index_(ports.front()->node),
      services_(services),
      output_(output),
      ports_(ports),
      workload_spec_(create_workload_spec(plan, ports.front()->node, services.strategy_name)),
      random_(derive_seed(plan.settings.seed, "node", workload_spec_.node)),
      config_(std::move(config)) {
  if (config_.role == NodeRole::relay && plan.settings.relay_cpu_percent > 0)
    cpu_ = std::make_unique<CpuModel>(plan.settings.relay_cpu_percent / 100);
}

SimulatedNode::~SimulatedNode() { power_off(); }

void SimulatedNode::power_on(Duration time) {
  scheduler_.advance_to(TimePoint(time));
  powered_ = std::make_unique<PoweredState>(*this);
  if (services_.start_service) {
    powered_->service = services_.start_service(workload_spec_.node, powered_->node);
  }
}

void SimulatedNode::power_off() {
  if (!powered_) return;
  for (const auto& [name, value] : powered_->environment.counters.get_values()) {
    counters_.increment(name, value);
  }
  // A device that loses power records nothing more, whatever its destructors report.
  const std::size_t event_count = output_.history.events.size();
  powered_.reset();
  output_.history.events.resize(event_count);
  storage_.simulate_power_loss();
  inbox_.clear();
  is_paused_ = false;
}

void SimulatedNode::resume_execution(Duration time) {
  is_paused_ = false;
  scheduler_.advance_to(TimePoint(time));
}

void SimulatedNode::handle_command(Duration time, const WorkloadCommand& command) {
  scheduler_.advance_to(TimePoint(time));
  powered_->workload.handle_command(command);
}

void SimulatedNode::add_to_inbox(const Notification& notification) {
  auto position = inbox_.end();
  while (position != inbox_.begin() && std::prev(position)->time > notification.time) --position;
  inbox_.insert(position, notification);
}

Duration SimulatedNode::get_next_event_time() const {
  if (!powered_ || is_paused_) return kNever;
  return cpu_ ? std::max(get_ready_time(), cpu_->get_free_time().time_since_epoch())
              : get_ready_time();
}

Duration SimulatedNode::get_ready_time() const {
  return std::min(scheduler_.get_next_expiry().time_since_epoch(),
                  inbox_.empty() ? kNever : inbox_.front().time);
}

void SimulatedNode::prefetch_node() const {
  if (powered_) prefetch_line(&powered_->node);
}

const Notification& SimulatedNode::address_notification(Delivery delivery) const {
  delivery.notification->node = index_;
  delivery.notification->face = delivery.face;
  return *delivery.notification;
}

void SimulatedNode::run_until(Duration end, std::span<const Delivery> deliveries) {
  if (!powered_) return;
  const auto get_time = [](Delivery delivery) { return delivery.notification->time; };
  const bool can_skip_inbox = !is_paused_ && !cpu_ && inbox_.empty() && !deliveries.empty() &&
                              get_time(deliveries.back()) < end &&
                              std::ranges::is_sorted(deliveries, {}, get_time);
  for (const Delivery delivery : deliveries) {
    const Notification& notification = address_notification(delivery);
    can_skip_inbox ? deliver_notification(notification) : add_to_inbox(notification);
  }
  if (is_paused_) return;
  if (cpu_) return run_cpu_until(end);
  auto next = inbox_.begin();
  for (; next != inbox_.end() && next->time < end; ++next) deliver_notification(*next);
  inbox_.erase(inbox_.begin(), next);
  scheduler_.run_until(TimePoint(end - 1us));
}

void SimulatedNode::run_cpu_until(Duration end) {
  while (true) {
    const Duration ready_at = get_ready_time();
    const TimePoint now = std::max({TimePoint(ready_at), cpu_->get_free_time(), scheduler_.now()});
    if (now >= TimePoint(end)) return;
    cpu_->begin_turn(TimePoint(ready_at), now);
    // As in EventLoop, the input precedes the overdue timers.
    Timer input_timer(scheduler_, [&] {
      auto next = inbox_.begin();
      for (; next != inbox_.end() && TimePoint(next->time) <= now; ++next) {
        if (next->frames && now > TimePoint(next->time + kMaxSocketDelay)) {
          powered_->environment.counters.increment("drop.socket_overflow");
          continue;
        }
        cpu_->charge_reception(*next);
        dispatch_notification(*next);
      }
      inbox_.erase(inbox_.begin(), next);
    });
    input_timer.start_after(0s);
    scheduler_.advance_to(now);
  }
}

void SimulatedNode::deliver_notification(const Notification& notification) {
  scheduler_.run_until(TimePoint(notification.time));
  dispatch_notification(notification);
}

void SimulatedNode::dispatch_notification(const Notification& notification) {
  Node& node = powered_->node;
  Device& device = *powered_->devices[notification.face];
  if (!notification.frames) return device.report_device_event(notification, node);
  audit_reception(services_.auditor, notification, output_.history);
  const Neighbor sender{notification.face, to_link_address(notification.sender)};
  if (notification.type == Notification::Type::beacon_reported)
    return device.deliver_beacon_report(sender.address, *notification.frames->front().contents);
  if (notification.type == Notification::Type::frames_captured) {
    const LinkAddress addressee = to_link_address(notification.addressee);
    return notification.visit_frames([&](const ModelFrame& frame) {
      frame.is_altered
          ? device.on_bytes_captured(sender.address, addressee, frame.contents->fragment)
          : device.on_frame_captured(sender.address, addressee, *frame.contents);
    });
  }
  for (const ModelFrame& frame : *notification.frames) {
    if (!frame.kind.is_tcp()) {
      frame.is_altered ? node.on_bytes_received(sender, frame.contents->fragment)
                       : node.on_frame_received(sender, *frame.contents);
    } else if (!frame.is_altered) {
      device.deliver_tcp_frame(sender.address, *frame.contents);
    }
  }
}

}  // namespace ridgecast::testbed
