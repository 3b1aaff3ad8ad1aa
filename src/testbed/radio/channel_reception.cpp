// Rules 3 to 6: which receivers get the frames of a transmission that has just ended.

#include "testbed/radio/channel.hpp"
#include "link/messages.hpp"
#include <cstdio>
#include <cstdlib>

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

void log_frame(const Radio& sender, const ModelFrame& frame, int index, RadioTime airtime, int outcome) {
  static FILE* file = std::getenv("BB_TX") ? std::fopen(std::getenv("BB_TX"), "w") : nullptr;
  if (!file || !frame.contents) return;
  int type = 0; unsigned stream = 0; long segment = -2; int a = 0, b = 0, c = 0;
  visit_messages(*frame.contents, [&](MessageType t, ByteSpan body) {
    if (type != 0 || t == MessageType::credential) return;
    type = int(t);
    const auto set = [&](SegmentKey key) { stream = std::uint64_t(key.stream) % 10007; segment = int(key.segment); };
    if (t == MessageType::block_symbol) { if (auto h = decode_symbol_header(body)) { set(h->key); a = h->layer; b = h->symbol >= h->packet_count; } }
    else if (t == MessageType::manifest) { if (auto h = decode_manifest_header(body)) set(h->key); }
    else if (t == MessageType::block_request) { if (auto h = decode_block_request(body)) { set(h->key); a = h->playback_layer_count; b = h->lifetime == 0s ? -1 : h->sequence; c = h->has_manifest + 2 * h->is_urgent + 4 * h->is_after_broadcast + 8 * h->repeat_delay.has_value(); } }
    else if (t == MessageType::block_status) { if (auto h = decode_block_status(body)) { set(h->key); a = h->refusal.has_value(); } }
    else if (t == MessageType::routing) { ByteReader r(body); r.read_integer<std::uint8_t>(); ByteReader q(r.read_element().value); a = q.has_more() ? q.read_element().type : 0; if (a == 13 && q.has_more() && q.read_element().type == 3) a = 3; }
  });
  std::fprintf(file, "%ld %u %d %d %ld %d %d %u %ld %d %d %d %d %d %u\n", long(sender.emission.start.count() / 1000), unsigned(sender.node), int(frame.destination), index, long(airtime.count() / 1000), outcome, type, stream, segment, a, b, c, int(frame.is_retry), int(frame.category), unsigned(frame.wire_size));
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
  if (!is_access_) log_frame(sender, frame, 0, end - start, 0);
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
    if (!is_access_) log_frame(sender, frame, index, frame_time + overhead_share, int(outcomes_[index]));
    if (index + 1 == outcomes_.size() ||
        sender.queue.get_selected_frame(index + 1).kind != frame.kind) {
      record_usage(sender, frame.destination, frame.kind, std::exchange(usage, {}));
    }
  }
}

void Channel::record_usage(Radio& sender, NodeIndex destination, FrameKind kind,
                           const AirtimeUsage& usage) {
  const bool is_broadcast = destination == kAllNodes;
  if (!is_access_ && usage.failed_handshake_count > 0) log_frame(sender, sender.queue.get_selected_frame(0), 0, usage.airtime, 9);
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
