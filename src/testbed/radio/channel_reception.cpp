// Rules 3 to 6: which receivers get the frames of a transmission that has just ended.

#include "testbed/radio/channel.hpp"

namespace ridgecast::testbed {
namespace {

void add_attempt(AirtimeUsage& usage, const ModelFrame& frame, RadioTime airtime) {
  usage.airtime += airtime;
  usage.byte_count += frame.wire_size;
  ++usage.frame_count;
  if (!frame.is_retry) return;
  ++usage.retry_count;
  usage.retry_airtime += airtime;
}

}  // namespace

bool Channel::has_collision(const Radio& sender, const Radio& receiver, RadioTime start,
                            RadioTime end) const {
  return std::ranges::any_of(sender.interferers, [&](const Emission& other) {
    return other.start < end && start < other.end &&
           is_within_range(other.position, receiver.position, settings_.interference_range_m);
  });
}

Radio* Channel::find_radio(NodeIndex node) const {
  const auto found = radios_by_node_.find(node);
  return found == radios_by_node_.end() ? nullptr : found->second;
}

Radio* Channel::find_receiver(const Radio& sender, NodeIndex destination) const {
  Radio* receiver = find_radio(destination);
  const bool is_reachable = receiver != nullptr && receiver != &sender && receiver->is_active &&
                            !receiver->beacon_request && !is_partitioned(sender, *receiver) &&
                            can_exchange_frames(sender, *receiver) &&
                            is_within_range(sender.position, receiver->position, settings_.range_m);
  return is_reachable ? receiver : nullptr;
}

FrameOutcome Channel::draw_outcome(Radio& sender, const Radio& receiver, NodeIndex receiver_node,
                                   RadioTime start, RadioTime end) {
  if (has_collision(sender, receiver, start, end)) return FrameOutcome::collision;
  return loss_.draw_outcome(sender.links[receiver_node], sender, receiver, start, get_random());
}

void Channel::finish_broadcast(Radio& sender) {
  const auto frames = std::make_shared<FrameBatch>();
  const ModelFrame& frame = frames->emplace_back(std::move(sender.queue.get_selected_frame(0)));
  const RadioTime start = sender.emission.start;
  const RadioTime end = sender.emission.end;
  AirtimeUsage usage{.transmission_count = 1};
  add_attempt(usage, frame, end - start);
  update_neighbors(sender);
  recipients_.clear();
  for (const BroadcastReceiver& receiver : sender.receivers) {
    const FrameOutcome outcome =
        receiver.is_partitioned ? FrameOutcome::unreachable
                                : draw_outcome(sender, *receiver.radio, receiver.node, start, end);
    usage.add_outcome(outcome);
    if (outcome != FrameOutcome::delivered) continue;
    recipients_.push_back(receiver);
    if (is_access_ && receiver.node == sender.device.associated_pole)
      record_station_activity(*radios_by_node_.at(receiver.node), sender.node);
  }
  notify_broadcast(recipients_, settings_.delay, sender.node, frames);
  record_usage(sender, kAllNodes, frame.kind, usage);
}

void Channel::finish_unicast(Radio& sender) {
  const NodeIndex destination = sender.queue.get_selected_frame(0).destination;
  if (capture_.is_active()) {
    update_neighbors(sender);
    capture_.capture_aggregate(sender, find_radio(destination),
                               get_notification_time(settings_.delay), get_sink());
  }
  Radio* receiver = find_receiver(sender, destination);
  draw_aggregate_outcomes(sender, receiver);
  record_aggregate(sender);
  if (sender.access_point && !settings_.rate_steps.empty())
    sender.counters.set_rate(destination, sender.emission_mbps);
  FrameBatch delivered;
  delivered.reserve(std::ranges::count(outcomes_, FrameOutcome::delivered));
  bool has_dropped = false;
  for (std::size_t index = 0; index < outcomes_.size(); ++index) {
    ModelFrame& frame = sender.queue.get_selected_frame(index);
    if (outcomes_[index] == FrameOutcome::delivered) {
      delivered.push_back(std::move(frame));
    } else if (frame.attempt_count > settings_.retry_limit) {
      frame.contents.reset();
      has_dropped = true;
    }
  }
  const QueueIndex queue = sender.queue.get_selected_queue();
  delivered.empty() && !has_dropped ? sender.access.double_window(queue)
                                    : sender.access.reset_window(queue);
  if (delivered.empty()) return;
  if (receiver->access_point) {
    record_station_activity(*receiver, sender.node);
  } else if (sender.access_point) {
    // The station was awake when the transmission started, so nothing is left to release.
    AccessPoint::Station* station = sender.access_point->find_station(receiver->node);
    if (station != nullptr && !station->has_left()) station->active_at = now();
  }
  receive_management_frames(sender, *receiver, delivered);
  if (delivered.empty()) return;
  notify_received(*receiver, settings_.delay, sender.node,
                  std::make_shared<FrameBatch>(std::move(delivered)));
}

void Channel::draw_aggregate_outcomes(Radio& sender, const Radio* receiver) {
  outcomes_.assign(sender.queue.get_selected_count(), FrameOutcome::unreachable);
  if (receiver == nullptr) return;
  std::erase_if(sender.interferers, [&](const Emission& other) {
    return !is_within_range(other.position, receiver->position, settings_.interference_range_m);
  });
  // The preamble counts as part of the first frame.
  RadioTime start = sender.emission.start + sender.get_handshake_time();
  RadioTime end = start + kPreambleTime;
  for (std::size_t index = 0; index < outcomes_.size(); ++index, start = end) {
    end +=
        compute_frame_time(sender.queue.get_selected_frame(index).wire_size, sender.emission_mbps);
    outcomes_[index] = draw_outcome(sender, *receiver, receiver->node, start, end);
  }
}

void Channel::record_aggregate(Radio& sender) {
  const RadioTime overhead_share =
      (sender.get_handshake_time() + kPreambleTime + kAcknowledgementTime) / std::ssize(outcomes_);
  AirtimeUsage usage{.transmission_count = 1};
  for (std::size_t index = 0; index < outcomes_.size(); ++index) {
    const ModelFrame& frame = sender.queue.get_selected_frame(index);
    const RadioTime frame_time = compute_frame_time(frame.wire_size, sender.emission_mbps);
    add_attempt(usage, frame, frame_time + overhead_share);
    usage.add_outcome(outcomes_[index], frame_time);
    if (index + 1 == outcomes_.size() ||
        sender.queue.get_selected_frame(index + 1).kind != frame.kind) {
      record_usage(sender, frame.destination, frame.kind, std::exchange(usage, {}));
    }
  }
}

void Channel::record_usage(Radio& sender, NodeIndex destination, FrameKind kind,
                           const AirtimeUsage& usage) {
  const bool is_broadcast = destination == kAllNodes;
  sender.counters.add_usage(is_broadcast, kind, usage);
  if (!is_broadcast && usage.frame_count > 0 && sender.device.has_transmit_status) {
    sender.counters.add_attempts(
        destination, usage.frame_count,
        usage.frame_count - usage.get_outcome_count(FrameOutcome::delivered));
  }
  sender.accountant->add_usage(is_broadcast, kind, usage);
  ledger_.add_usage({is_access_, is_broadcast, kind}, usage);
}

}  // namespace ridgecast::testbed
