#include "testbed/emulator/backbone_thread.hpp"

#include "testbed/emulator/host_limits.hpp"

namespace ridgecast::testbed {
namespace {

/// The phones are the last nodes of `plan`, so the others keep their indices.
SitePlan remove_phones(const SitePlan& plan) {
  return {.settings = plan.settings,
          .nodes = {plan.nodes.begin(),
                    std::ranges::find(plan.nodes, DeviceRole::phone, &PlannedNode::role)},
          .pole_count = plan.pole_count,
          .pole_channels = plan.pole_channels,
          .uplink_pole = plan.uplink_pole};
}

}  // namespace

BackboneThread::BackboneThread(const EmulatorContext& context, SiteHosts& hosts)
    : plan_(remove_phones(context.plan)),
      network_(plan_),
      output_(context.output),
      hosts_(hosts),
      media_(context, network_, hosts) {}

void BackboneThread::start_thread(TimePoint run_start) {
  thread_ = std::jthread([this, run_start](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "backbone");
    const RealTimePriority priority;
    output_.capture_error([&] {
      while (!stop.stop_requested()) run_tick(run_start);
    });
  });
}

void BackboneThread::set_power_state(NodeIndex node, PowerState state) {
  if (node < plan_.nodes.size()) post_task([=, this] { network_.set_power_state(node, state); });
}

void BackboneThread::start_fault(std::size_t fault_id, PlannedFault fault) {
  std::erase_if(fault.targets, [&](NodeIndex node) { return node >= plan_.nodes.size(); });
  post_task([=, this] { network_.start_fault(fault_id, fault); });
}

void BackboneThread::end_fault(std::size_t fault_id) {
  post_task([=, this] { network_.end_fault(fault_id); });
}

void BackboneThread::post_task(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
}

void BackboneThread::run_tick(TimePoint run_start) {
  const Duration refresh_time = network_.get_next_refresh_time();
  const Duration end = std::min(media_.wait_for_tick(run_start), refresh_time);
  media_.run_until(end, output_.take_backbone_submissions());
  if (end == refresh_time) refresh_radios();
  const std::lock_guard lock(mutex_);
  for (const auto& task : std::exchange(tasks_, {})) task();
}

void BackboneThread::refresh_radios() {
  DaemonOutput output;
  network_.refresh_radios(media_, output.history);
  std::erase_if(output.history.events, [&](const Event& event) {
    const auto* sample = std::get_if<JamSample>(&event.data);
    return sample != nullptr && !plan_.settings.is_backbone_channel(sample->channel);
  });
  for (std::size_t index = 0; index < network_.get_medium_count(); ++index) {
    std::vector<TracedFrame> traced_frames = network_.get_medium(index).take_traced_frames();
    move_elements(traced_frames, output.traced_frames);
  }
  output_.add_output(output);

  std::vector<std::pair<ProcessIndex, Bytes>> messages;
  for (NodeIndex node = 0; node < plan_.nodes.size(); ++node) {
    for (const Port* port : network_.get_ports(node)) {
      if (!port->is_active || !is_backbone_radio(*port)) continue;
      write_statistics(port->face, port->statistics, messages.emplace_back(node, Bytes()).second);
    }
  }
  hosts_.send_bytes(std::move(messages));
}

}  // namespace ridgecast::testbed
