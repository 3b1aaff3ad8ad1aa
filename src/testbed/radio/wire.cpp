#include "testbed/radio/wire.hpp"

namespace ridgecast::testbed {

Port& Wire::add_port(const Port& port) { return ports_[port.node] = {port}; }

void Wire::set_port_active(Port& port, bool is_active) {
  if (std::exchange(port.is_active, is_active) == is_active) return;
  std::erase_if(completions_, [&](const auto& entry) { return entry.second == port.node; });
  start_transmission(ports_.at(port.node));
}

void Wire::enqueue_frames(Submission& submission) {
  WirePort& port = ports_.at(submission.node);
  const bool was_idle = port.queue.empty();
  const std::size_t accepted_count =
      std::min(submission.frames.size(), port.device.properties.queue_frames - port.queue.size());
  std::ranges::move(std::span(submission.frames).first(accepted_count),
                    std::back_inserter(port.queue));
  DrainedFrames dropped;
  for (const ModelFrame& frame : std::span(submission.frames).subspan(accepted_count))
    dropped.add_frame(frame);
  notify_drained(port, drain_delay_, dropped);
  if (was_idle) start_transmission(port);
}

void Wire::start_transmission(WirePort& port) {
  if (!port.is_active || port.queue.empty()) return;
  ModelFrame& frame = port.queue.front();
  begin_attempt(port, frame);
  completions_.emplace(
      now() + compute_serialization_time(frame.wire_size, port.device.properties.unicast_mbps),
      port.node);
}

bool Wire::draw_delivery(const Port& sender, const Port& receiver) {
  return &receiver != &sender && receiver.is_active && !is_partitioned(sender, receiver) &&
         get_random().draw_fraction() >=
             std::max(sender.faults.loss_rate, receiver.faults.loss_rate);
}

void Wire::run_next_event() {
  WirePort& sender = ports_.at(completions_.extract(completions_.begin()).value().second);
  const auto frames = std::make_shared<FrameBatch>();
  const NodeIndex destination = frames->emplace_back(std::move(sender.queue.front())).destination;
  sender.queue.pop_front();
  auto [receiver, end] = destination == kAllNodes ? std::pair(ports_.begin(), ports_.end())
                                                  : ports_.equal_range(destination);
  for (; receiver != end; ++receiver) {
    if (draw_delivery(sender, receiver->second)) {
      notify_received(receiver->second, delay_, sender.node, frames);
    }
  }
  DrainedFrames drained;
  drained.add_frame(frames->front());
  notify_drained(sender, drain_delay_, drained);
  start_transmission(sender);
}

}  // namespace ridgecast::testbed
